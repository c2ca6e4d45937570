package directory

import (
	"errors"
	"fmt"
	"maps"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
)

// The names in these lists are results of normalizeName.
var (
	nextNames     = []string{"next", "nexturl", "nextlink", "nexthref", "nextpage", "nextpageurl", "nextpagelink"}
	previousNames = []string{"prev", "prevurl", "prevhref", "prevpageurl", "previous", "previousurl", "previoushref"}
	hasMoreNames  = []string{"hasmore", "hasnext", "hasnextpage"}
	totalNames    = []string{"total", "totalcount", "totalitems", "totalresults", "totalelements", "totalrecords", "totalpeers", "totalnodes"}
	// metadataNames name the objects that describe the entries beside them.
	metadataNames = []string{"meta", "metadata", "pagination", "paging", "page", "pageinfo", "links"}
	// pagingHeaderWords are parts of the names of headers that can refer to pages.
	pagingHeaderWords = []string{"page", "pagin", "next", "more", "cursor", "offset", "total", "continuation", "marker", "content-range"}
)

// linkPattern matches the target and the relations of one link in a Link header (RFC 8288).
var linkPattern = regexp.MustCompile(`(?i)<([^>]*)>[^<]*?\brel=("[^"]*"|[^\s,;]*)`)

// normalizeName returns the letters of a name in lower case.
func normalizeName(name string) string {
	return strings.Map(func(r rune) rune {
		if !unicode.IsLetter(r) {
			return -1
		}
		return unicode.ToLower(r)
	}, name)
}

// findLink returns the target of the link in the header of p that has one of relations, or "".
func (p *page) findLink(relations ...string) string {
	for _, link := range linkPattern.FindAllStringSubmatch(strings.Join(p.header.Values("Link"), ","), -1) {
		if slices.ContainsFunc(strings.Fields(link[2]), func(name string) bool { return slices.Contains(relations, normalizeName(name)) }) {
			return link[1]
		}
	}
	return ""
}

// listValues returns the nonempty values of the fields with one of names. A field counts if it is in
// an object that encloses the entries, or in the metadata of such an object.
func (p *page) listValues(entriesPath string, names []string) (values []string) {
	skippedNames := slices.Clone(metadataNames)
	for name := range strings.SplitSeq(entriesPath, ".") {
		skippedNames = append(skippedNames, normalizeName(name))
	}
	for _, f := range p.envelope {
		name := ""
		for part := range strings.SplitSeq(f.path, ".") {
			if part = normalizeName(part); name != "" || !slices.Contains(skippedNames, part) {
				name += part
			}
		}
		if f.value != "" && f.value != "false" && slices.Contains(names, name) {
			values = append(values, f.value)
		}
	}
	return values
}

// findReference returns the URL in a Link header or a field with one of names, or "".
func (p *page) findReference(entriesPath string, names []string) string {
	references := slices.DeleteFunc(p.listValues(entriesPath, names), func(value string) bool { return !strings.ContainsAny(value, "/?") })
	if link := p.findLink(names...); link != "" || len(references) == 0 {
		return link
	}
	return references[0]
}

// findNextPage returns nil if p names no next page, or is a file. It stays on the server of p, so that no other gets its credentials.
func (p *page) findNextPage(entriesPath string) (*url.URL, error) {
	reference := p.findReference(entriesPath, nextNames)
	if reference == "" || p.location.Scheme == "file" {
		return nil, nil
	}
	next, err := p.location.Parse(reference)
	if err != nil || next.Scheme != p.location.Scheme || next.Host != p.location.Host {
		return nil, errors.New("the URL of the next page is invalid, or has another scheme or host")
	}
	next.User = p.location.User
	return next, nil
}

// listPagingHeaders returns each header that can refer to pages as NAME: VALUES, in sorted order.
func (p *page) listPagingHeaders() (headers []string) {
	for _, name := range slices.Sorted(maps.Keys(p.header)) {
		isPaging := slices.ContainsFunc(pagingHeaderWords, func(word string) bool { return strings.Contains(strings.ToLower(name), word) })
		if isPaging || name == "Link" && p.findLink("next", "prev", "previous", "first", "last") != "" {
			headers = append(headers, fmt.Sprintf("%s: %s", name, p.header[name]))
		}
	}
	return headers
}

// findTotal returns the largest entry count that p states for the whole directory, or -1.
func (p *page) findTotal(entriesPath string) int {
	lastName := normalizeName(entriesPath[strings.LastIndex(entriesPath, ".")+1:])
	values := p.listValues(entriesPath, append([]string{"total" + lastName}, totalNames...))
	values = append(values, p.header.Get("X-Total-Count"), p.header.Get("X-Total"), p.header.Get("Total-Count"))
	if unit, value, _ := strings.Cut(p.header.Get("Content-Range"), "/"); !strings.HasPrefix(unit, "bytes") {
		values = append(values, value)
	}
	total := -1
	for _, value := range values {
		if count, err := strconv.Atoi(strings.TrimSuffix(value, ".0")); err == nil {
			total = max(total, count)
		}
	}
	return total
}

// checkComplete fails unless pages, which are consecutive and have entryCount entries, are the whole directory.
func checkComplete(pages []*page, entriesPath string, entryCount int) error {
	first, last := pages[0], pages[len(pages)-1]
	total, reason := last.findTotal(entriesPath), ""
	if total < 0 {
		total = first.findTotal(entriesPath)
	}
	switch isFile := first.location.Scheme == "file"; {
	case total > entryCount:
		reason = fmt.Sprintf("it states a total of %d", total)
	case len(last.listValues(entriesPath, hasMoreNames)) > 0, isFile && last.findReference(entriesPath, nextNames) != "":
		reason = "it shows a next page that cannot be read"
	case total == entryCount:
	case len(pages) > 1:
		if first.findReference(entriesPath, previousNames) != "" || hasLaterPosition(first.location, pages[1].location) {
			reason = "its URL can be that of a later page, and it states no matching total"
		}
	case isFile:
	case first.location.RawQuery != "" || len(first.envelope) > 0 || len(first.listPagingHeaders()) > 0:
		reason = "it has a query, a paging header or fields beside its entries, and states no matching total"
	}
	if reason == "" {
		return nil
	}
	return fmt.Errorf("the %d entries can be only a part of the directory, because %s: if they are all, set --directory-complete", entryCount, reason)
}

// hasLaterPosition reports whether first has a query parameter that second changes, with a value other than 0 or 1.
func hasLaterPosition(first, second *url.URL) bool {
	secondQuery := second.Query()
	for name, values := range first.Query() {
		if secondQuery.Has(name) && secondQuery.Get(name) != values[0] && !slices.Contains([]string{"", "0", "1"}, values[0]) {
			return true
		}
	}
	return false
}
