package directory

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strings"
)

// pagingWords matches a sequence of the words that can surround "next" or "total" in a name that refers to pages.
// A name with any other word, such as next_crawl or X-Total-Time, does not refer to them.
const pagingWords = `(?:has|is|page|paging|pagination|batch|number|num|index|start|starting|offset|position|ur[il]|link|href|token|cursor|marker|` +
	`key|id|max|count|(?:item|result|record|row|element|peer|node)s?|entries)*`

var (
	// These match a result of normalizeName.
	successorNamePattern  = regexp.MustCompile(`^` + pagingWords + `(?:next|more|after|continuation|skiptoken)` + pagingWords + `$`)
	totalNamePattern      = regexp.MustCompile(`^` + pagingWords + `total` + pagingWords + `$`)
	pageCountNamePattern  = regexp.MustCompile(`^` + pagingWords + `(?:totalpages|(?:total)?pagecount)$`)
	pageNumberNamePattern = regexp.MustCompile(`^(?:current)?page(?:number)?$`)

	nameDecorationPattern = regexp.MustCompile(`^.*[.:]|[^a-z\d]`)
	linkObjectPattern     = regexp.MustCompile(`(^|\.)(_?links|(\w+:)?view)\.$`)
	// usageHeaderPattern matches a header that counts something other than entries.
	usageHeaderPattern = regexp.MustCompile(`rate|limit|quota|credit|time|duration|cache|db|sql|quer|request|retry|byte`)
	// unrelatedHeaderPattern matches a header that ends in a common word, such as per-page. pagingPrefixPattern has the exceptions.
	unrelatedHeaderPattern = regexp.MustCompile(`^[^-]+-(?:page|next|more|after|total)$`)
	pagingPrefixPattern    = regexp.MustCompile(`^(?:wp|paging|pagination)-`)
	// timeValuePattern matches a date, a time of day, a Unix time, a duration and a time zone.
	timeValuePattern = regexp.MustCompile(`^\d{4}-\d\d-\d\d|\d\d:\d\d|^(20\d{6}|\d{10}|\d{13})(\.\d+)?$|^-?[\d.]+ ?(ms|[smhdw])$|^[A-Z][a-z]+/[A-Z]`)
	// opaqueTokenPattern matches a value that is no number, with or without a unit.
	opaqueTokenPattern = regexp.MustCompile(`^\d*[A-Za-z]\S{7,}$`)
)

// normalizeName returns the last name of path, which is in lower case, without its namespace and punctuation.
func normalizeName(path string) string {
	return nameDecorationPattern.ReplaceAllString(path, "")
}

// canBeCursor is false for a value that means none, and for a time, which is usually a filter or a schedule.
func canBeCursor(value string) bool {
	return !slices.Contains([]string{"", "false", "no", "null", "none", "0", "-1"}, strings.ToLower(value)) && !timeValuePattern.MatchString(value)
}

// isCursorParameter reports whether only an earlier page can have issued the value of a query parameter.
func isCursorParameter(f field) bool {
	return !strings.EqualFold(f.value, "true") && (cursorPattern.MatchString(f.path) ||
		successorNamePattern.MatchString(normalizeName(strings.ReplaceAll(f.path, ".", ""))) && canBeCursor(f.value) && !strings.HasPrefix(f.value, "/"))
}

// pagingHeader is a header that refers to pages, or a member of its JSON object. Its path is a result of normalizeName.
type pagingHeader struct {
	field
	headerName string
}

// listPagingHeaders ignores the prefix X- and one further word, which can name a vendor. The result is sorted.
func listPagingHeaders(header http.Header) (headers []pagingHeader) {
	for _, headerName := range slices.Sorted(maps.Keys(header)) {
		addHeader := func(name, value string) bool {
			name = normalizeName(strings.ToLower(name))
			isPaging := successorNamePattern.MatchString(name) || totalNamePattern.MatchString(name) ||
				pageCountNamePattern.MatchString(name) || pageNumberNamePattern.MatchString(name)
			if isPaging {
				headers = append(headers, pagingHeader{field{path: name, value: value}, headerName})
			}
			return isPaging
		}
		name, value := strings.TrimPrefix(strings.ToLower(headerName), "x-"), header.Get(headerName)
		_, suffix, _ := strings.Cut(name, "-")
		canHaveVendor := pagingPrefixPattern.MatchString(name) || !unrelatedHeaderPattern.MatchString(name)
		if usageHeaderPattern.MatchString(name) || addHeader(name, value) || canHaveVendor && addHeader(suffix, value) {
			continue
		}
		var members map[string]json.RawMessage
		if strings.Contains(name, "pagin") && json.Unmarshal([]byte(value), &members) == nil {
			for _, member := range slices.Sorted(maps.Keys(members)) {
				addHeader(member, strings.Trim(string(members[member]), `"`))
			}
		}
	}
	return headers
}

// checkPagingNames fails if a header, or a field beside the entries, shows further pages by a name that consists of pagingWords.
// It takes a last page whose fields do not show the end of the directory. Both counts include the earlier pages.
func checkPagingNames(header http.Header, envelope []field, entriesPath string, pageCount, entryCount int) error {
	hasEnd, countHeaderName, successorHeaderName := false, "", ""
	for _, h := range listPagingHeaders(header) {
		readCount := entryCount
		switch {
		case successorNamePattern.MatchString(h.path):
			if hasEnd = hasEnd || strings.EqualFold(h.value, "false"); canBeCursor(h.value) {
				successorHeaderName = h.headerName
			}
			continue
		case pageCountNamePattern.MatchString(h.path):
			readCount = pageCount
		case !totalNamePattern.MatchString(h.path):
			continue
		}
		if hasEnd = hasEnd || parseCount(h.value) == readCount; parseCount(h.value) > readCount {
			countHeaderName = h.headerName
		}
	}
	switch {
	case countHeaderName != "":
		return newPagingHeaderError(countHeaderName, entryCount)
	case hasEnd:
		return nil
	case successorHeaderName != "":
		return newPagingHeaderError(successorHeaderName, entryCount)
	}
	for _, f := range envelope {
		name, parent := normalizeName(f.path), f.path[:strings.LastIndex(f.path, ".")+1]
		isCount := name == "after" && parseCount(f.value) > 0 // as in "before": 900, "after": 40
		if (successorNamePattern.MatchString(name) && !isCount || name == "offset" && opaqueTokenPattern.MatchString(f.value)) &&
			canBeCursor(f.value) && isBesideEntries(linkObjectPattern.ReplaceAllString(parent, "$1"), entriesPath) {
			return newFurtherEntriesError(f.path, entryCount)
		}
	}
	return nil
}

func newPagingHeaderError(headerName string, entryCount int) error {
	return fmt.Errorf("the header %q shows that entries follow the first %d, without a URL that can be read: join all pages in one document", headerName, entryCount)
}
