package directory

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

var (
	nextLinkPattern     = regexp.MustCompile(`(?i)<([^>]*)>[^<]*\brel="?(?:[^",;]* )?next\b`)
	nextRelationPattern = regexp.MustCompile(`(?i)"rel(ation)?"\s*:\s*"next"`)
	// These match the paths of fields around the entries of a JSON document.
	nextURLPattern      = regexp.MustCompile(`(^|\.)next(_?page)?(_?url|_?link|\.href)?$`)
	continuationPattern = regexp.MustCompile(`(^|\.)(next([_-]?page)?([_-]?(ur[il]|link|token|cursor|key|offset|marker|id))?(\..*)?|(is_?)?truncated)$`)
	hasMorePattern      = regexp.MustCompile(`(^|\.)(more|has[_-]?(more|next([_-]?page)?))$`)
	// A last page can have a cursor too, if it also shows that no page follows.
	cursorPattern    = regexp.MustCompile(`(cursor|continu(e|ation)|(continuation|page|pagination)[_-]?token|scroll_?id|evaluatedkey|(^|\.)(marker|bookmark)|(paging|cursors)\.after)$`)
	pageCountPattern = regexp.MustCompile(`(^|\.)((total|num)?[_-]?pages|last[_-]?page|page[_-]?count)$`)
	pagePattern      = regexp.MustCompile(`(^|\.)((current[_-]?)?page([_-]?(number|num|no|index))?|per_?page|page_?size|offset|limit)$`)
	pageSizePattern  = regexp.MustCompile(`(^|\.)((items[_-]?)?per[_-]?page|page[_-]?size|limit|max[_-]?(results|items|records|rows))$`)
	// wholeCountPattern matches the name of a total that cannot be the count of one page.
	wholeCountPattern = regexp.MustCompile(`total|found|match|filtered|hit`)
	// subsetPattern matches the name of a count of usable peers. Its first group is a negation.
	subsetPattern = regexp.MustCompile(`(un|in|dis|no[nt][_-]?)?(reach|online|active|a?live|good|healthy|connect|dialable|crawlable|` +
		`respon(sive|d)|list(ed|ening)|public|succe|valid|available|(^|[_-])(up|ok)($|[_-]))`)
	// entryCountNamePattern matches the name of a number that can count the entries of one page.
	entryCountNamePattern = regexp.MustCompile(`^((item|result|row|record)s?[_-]?)?(count|size|length)$|^(items|results|rows|records|to|end|take|top)$|return|show|display|fetched|page|limit`)
	// These match PATH=VALUE of a flag. Their first group is the path of its object, with a final dot.
	lastPageFlagPattern = regexp.MustCompile(`^(.*\.|)(?:is[_-]?)?(?:last(?:[_-]?page)?|final[_-]?page|end[_-]?of[_-]?(?:list|results|records|data|stream))=(true|false)$`)
	partialFlagPattern  = regexp.MustCompile(`^(.*\.|)(?:(?:is|has)[_-]?)?(?:(?:first(?:[_-]?page)?|complete)=false|` +
		`(?:partial|incomplete|more|prev(?:ious)?)(?:[_-]?(?:results?|items|records|rows|data|pages?|peers|nodes))?(?:[_-]?available)?=true)$`)
	// backwardCursorPattern matches a cursor of an earlier page.
	backwardCursorPattern = regexp.MustCompile(`(^|[._-])(prev|before)`)
	// metadataPathPattern matches the objects that describe the entries beside them.
	metadataPathPattern = regexp.MustCompile(`^(([_@]?meta(_?data)?|pagination|paging|pager|page|(page|result)?_?info|@odata)\.)*$`)
	// summaryPathPattern matches an object whose total can count either the entries or a superset of them.
	summaryPathPattern = regexp.MustCompile(`(^|\.)_?(stats|statistics|summary|counts|totals)\.((peer|node|item|result|record)s\.)?`)
)

// findNextPage returns the location of the page after current, or nil if it names none.
func findNextPage(current *url.URL, header http.Header, envelope []field) (*url.URL, error) {
	if match := nextLinkPattern.FindStringSubmatch(strings.Join(header.Values("Link"), ",")); match != nil {
		return resolvePage(current, match[1])
	}
	if index := slices.IndexFunc(envelope, func(f field) bool { return isNextURL(current, f) }); index >= 0 {
		return resolvePage(current, envelope[index].value)
	}
	return nil, nil
}

func isNextURL(current *url.URL, f field) bool {
	return nextURLPattern.MatchString(f.path) && current.Scheme != "file" && strings.ContainsAny(f.value, "/?")
}

// checkLastPage fails if last has a sign of further pages other than a URL. Both counts include the earlier pages.
// It returns firstPageError, the result of checkFirstPage, unless a total shows that no entry is missing.
func checkLastPage(last *page, envelope []field, entriesPath string, pageCount, entryCount int, firstPageError error) error {
	next, _ := findNextPage(last.location, last.header, envelope) // the caller has reported any error
	isLast, err := checkPageFlags(envelope, entriesPath, pageCount)
	if err != nil {
		return err
	}
	deniesMore := isLast || pageCount > 1 && next == nil || slices.ContainsFunc(envelope, deniesNextPage)
	earlierPagePath := findEarlierPageField(envelope, entriesPath, pageCount)
	for _, name := range []string{"total", "total-count", "total-pages", "next-page", "next-cursor"} {
		envelope = append(envelope, field{path: name, value: last.header.Get("X-" + name)})
	}
	if unit, total, _ := strings.Cut(last.header.Get("Content-Range"), "/"); !strings.HasPrefix(unit, "bytes") {
		envelope = append(envelope, field{path: "total", value: total})
	}
	isPage := slices.ContainsFunc(envelope, func(f field) bool { return pagePattern.MatchString(f.path) })
	totalPattern, hasEnd, fullPagePath := compileTotalPattern(entriesPath), deniesMore, ""
	hasAllEntries := false
	for _, f := range envelope {
		number := parseCount(f.value)
		total := totalPattern.FindStringSubmatch(f.path)
		isTotal := total != nil && (isPage || isBesideEntries(total[1], entriesPath))
		isAmbiguous := isTotal && !wholeCountPattern.MatchString(f.path[len(total[1]):]) // it can be that of the page
		hasEnd = hasEnd || number > 0 && (isTotal && !isAmbiguous || pageCountPattern.MatchString(f.path))
		hasAllEntries = hasAllEntries || isTotal && !isAmbiguous && number == entryCount
		if number > 0 && number == entryCount && pageSizePattern.MatchString(f.path) {
			fullPagePath = f.path
		}
		switch {
		case f.value == "" || f.value == "false" || f.value == "0" || isNextURL(last.location, f):
		case continuationPattern.MatchString(f.path), hasMorePattern.MatchString(f.path),
			!deniesMore && cursorPattern.MatchString(f.path) && !backwardCursorPattern.MatchString(f.path),
			number > pageCount && pageCountPattern.MatchString(f.path),
			number > entryCount && isTotal:
			return newFurtherEntriesError(f.path, entryCount)
		}
	}
	if firstPageError != nil && !hasAllEntries {
		return firstPageError
	}
	if earlierPagePath != "" && !hasAllEntries {
		return newPartialDocumentError(earlierPagePath)
	}
	if hasEnd {
		return nil
	}
	if fullPagePath != "" {
		return fmt.Errorf("the field %q shows that the page is full with %d entries, and none shows that it is the last: join all pages in one document without that field", fullPagePath, entryCount)
	}
	return cmp.Or(checkSummaryTotals(envelope, totalPattern, entriesPath, entryCount), checkPagingNames(last.header, envelope, entriesPath, pageCount, entryCount))
}

func newFurtherEntriesError(path string, entryCount int) error {
	return fmt.Errorf("the field %q shows that entries follow the first %d, without a URL that can be read: join all pages in one document without that field", path, entryCount)
}

func newPartialDocumentError(path string) error {
	return fmt.Errorf("the field %q shows that the document has only some of the entries: join all pages in one document without that field", path)
}

// findEarlierPageField returns the path of a page number above the pageCount that were read, or "".
func findEarlierPageField(envelope []field, entriesPath string, pageCount int) string {
	for _, p := range listPositions("field", envelope, entriesPath) {
		if p.kind == positionPageNumber && parseCount(p.value) > pageCount {
			return p.path
		}
	}
	return ""
}

// parseCount returns 0 unless value is an integer.
func parseCount(value string) int {
	count, _ := strconv.Atoi(strings.ReplaceAll(strings.TrimSuffix(value, ".0"), ",", ""))
	return count
}

// checkPageFlags fails if a flag beside the entries shows that some are missing. isLast means that a flag marks the last page.
func checkPageFlags(envelope []field, entriesPath string, pageCount int) (isLast bool, err error) {
	for _, f := range envelope {
		matchesFlag := func(pattern *regexp.Regexp) bool {
			match := pattern.FindStringSubmatch(f.path + "=" + f.value)
			return match != nil && isBesideEntries(match[1], entriesPath)
		}
		switch {
		case f.value != "true" && f.value != "false":
		case pageCount > 1 && (strings.Contains(f.path, "first") || strings.Contains(f.path, "prev")): // the earlier pages were read
		case f.value == "true" && matchesFlag(lastPageFlagPattern):
			isLast = true
		case matchesFlag(lastPageFlagPattern), matchesFlag(partialFlagPattern):
			return false, newPartialDocumentError(f.path)
		}
	}
	return isLast, nil
}

// checkSummaryTotals fails if a total above entryCount is in a summary such as "stats", or beside the entry count of a page.
// A summary that also counts the entries as a subset, such as "reachable", describes a complete list.
func checkSummaryTotals(envelope []field, totalPattern *regexp.Regexp, entriesPath string, entryCount int) error {
	hasSubsetCount, pageObjects := false, map[string]bool{}
	for _, f := range envelope {
		if entryCount == 0 || parseCount(f.value) != entryCount {
			continue
		}
		if nameIndex := strings.LastIndex(f.path, ".") + 1; entryCountNamePattern.MatchString(f.path[nameIndex:]) {
			pageObjects[f.path[:nameIndex]] = pageObjects[f.path[:nameIndex]] || f.path[nameIndex:] != "count" // a sum has a count and a total too
		} else if subset := subsetPattern.FindStringSubmatch(f.path[nameIndex:]); subset != nil && subset[1] == "" {
			hasSubsetCount = true
		}
	}
	for _, f := range envelope {
		if hasSubsetCount || parseCount(f.value) <= entryCount {
			continue
		}
		if total := totalPattern.FindStringSubmatch(f.path); total != nil &&
			(pageObjects[total[1]] || isBesideEntries(summaryPathPattern.ReplaceAllString(total[1], "$1"), entriesPath)) {
			return newFurtherEntriesError(f.path, entryCount)
		}
	}
	return nil
}

// compileTotalPattern matches the path of a count of entries. The first group is the path of its object, with a final dot.
func compileTotalPattern(entriesPath string) *regexp.Regexp {
	nouns := []string{"item|result|element|entr(?:y|ie)|record|row|hit|doc|document|object|matche?|peer|node"}
	for name := range strings.SplitSeq(entriesPath, ".") {
		nouns = append(nouns, regexp.QuoteMeta(strings.ToValidUTF8(strings.TrimSuffix(name, "s"), "")))
	}
	name := strings.NewReplacer("NOUN", "(?:"+strings.Join(nouns, "|")+")s?", "_", "[_ -]?").Replace(
		`(?:estimated|approximate|grand|NOUN)?_total(?:_(?:num|number_of))?(?:_NOUN)?(?:_(?:count|size|found|available))?|` +
			`(?:NOUN_)?count(?:_total)?|(?:n|nb|num|number)(?:_of)?_(?:NOUN|found|matched)|NOUN_(?:found|filtered)`)
	return regexp.MustCompile(`^(.*?\.|)(?:\w+:)?(?:` + name + `)(?:\.value)?$`)
}

// isBesideEntries reports whether the object at path encloses the entries, or is metadata of one that does. path has a final dot.
func isBesideEntries(path, entriesPath string) bool {
	for name := range strings.SplitSeq(entriesPath, ".") {
		rest, isAncestor := strings.CutPrefix(path, name+".")
		if !isAncestor {
			break
		}
		path = rest
	}
	return metadataPathPattern.MatchString(path)
}

func deniesNextPage(f field) bool {
	return f.value == "false" && hasMorePattern.MatchString(f.path) || (f.value == "" || f.value == "false") && continuationPattern.MatchString(f.path)
}

// resolvePage stays on the server of current, so that no other gets its credentials.
func resolvePage(current *url.URL, reference string) (*url.URL, error) {
	next, err := current.Parse(reference)
	if err != nil || next.Scheme != current.Scheme || next.Host != current.Host {
		return nil, errors.New("the URL of the next page is invalid, or has another scheme or host")
	}
	next.User = current.User
	return next, nil
}
