package directory

import (
	"fmt"
	"maps"
	"net/url"
	"regexp"
	"slices"
	"strings"
)

// minTimestamp is below any date such as 20270108 and any Unix time.
const minTimestamp = 10_000_000

var (
	previousLinkPattern     = regexp.MustCompile(`(?i)<([^>]*)>[^<]*\brel="?(?:[^",;]* )?prev(?:ious)?(?:[\s",;]|$)`)
	previousRelationPattern = regexp.MustCompile(`(?i)"rel(ation)?"\s*:\s*"prev(ious)?"`)
	emptyRelationPattern    = regexp.MustCompile(`(?i)"(href|ur[il])"\s*:\s*(null|"")`)
	rangeOffsetPattern      = regexp.MustCompile(`^(?:\w+[ =])?(\d+)-`)
	// positionPattern matches the path of a field that locates a page. Its groups are the path of its object, with a final dot,
	// and one of: a page number, an offset, an offset whose name can also mean a time, and a reference to the previous page.
	positionPattern = regexp.MustCompile(`^(|.*?\.)(?:((?:current[_-]?)?page(?:[._-]?(?:number|num|no|index))?)|` +
		`((?:page[._-]?)?offset|skip|start[_-]?(?:at|index))|(start(?:[_-]?(?:row|record|position|offset))?|from|first[_-]?result)|` +
		`((?:_?links\.)?prev(?:ious)?(?:[_-]?page)?(?:[_-]?(?:ur[il]|link|cursor|token|offset)|\.href|\.url)?))$`)
	// pagingPathPattern and pagingURLPattern match a path and a URL that can only refer to pages.
	pagingPathPattern = regexp.MustCompile(`(^|\.)(pagination|paging|pager|page(_?info)?|_?links)\.|prev(ious)?[_-]?page([_-]?(ur[il]|link))?$`)
	pagingURLPattern  = regexp.MustCompile(`(?i)[?&](page[^=&]*|offset|skip|cursor)=|/page/\d`)
	// These match PATH=VALUE.
	earlierCrawlPattern  = regexp.MustCompile(`prev(ious)?=\d{4}`)
	firstPageFlagPattern = regexp.MustCompile(`(^|\.)((is[_-]?)?first([_-]?page)?=true|has[_-]?prev(ious)?([_-]?page)?=false)$`)
)

// positionKind is the index of a group of positionPattern.
type positionKind int

const (
	positionPageNumber positionKind = iota + 2
	positionOffset
	positionOffsetOrTime
	positionPrevious
)

// pagePosition is a field, a query parameter or a header that locates a page among the others.
type pagePosition struct {
	field
	kind positionKind
	// source is "field", "query parameter" or "header".
	source string
}

// checkFirstPage fails if first, the page at which the reading starts, shows an earlier page.
// next is its successor or nil, and entryCount counts its entries.
func checkFirstPage(first *page, next *url.URL, envelope []field, entriesPath string, entryCount int) error {
	parameters := listQueryParameters(first.location)
	positions := slices.Concat(listPositions("field", envelope, entriesPath), listPositions("query parameter", parameters, ""), listHeaderPositions(first))
	for _, f := range parameters {
		if isCursorParameter(f) {
			positions = append(positions, pagePosition{f, positionPrevious, "query parameter"})
		}
	}
	isPaged := next != nil || slices.ContainsFunc(slices.Concat(envelope, parameters), isPagingField)
	hasCount := slices.ContainsFunc(envelope, func(f field) bool {
		return parseCount(f.value) == entryCount && entryCountNamePattern.MatchString(f.path[strings.LastIndex(f.path, ".")+1:])
	})
	// Some servers give even the first page a predecessor.
	isFirst := extendsURL(next, first.location) ||
		slices.ContainsFunc(envelope, func(f field) bool { return firstPageFlagPattern.MatchString(f.path + "=" + f.value) }) ||
		slices.ContainsFunc(positions, func(p pagePosition) bool { return p.kind != positionPrevious && p.value == "0" })
	nextPositions := listPositions("query parameter", listQueryParameters(next), "")
	for _, p := range positions {
		// In a document without pages, "offset" can be that of a clock, and "previous" an earlier crawl.
		refersToPages := isPaged || pagingPathPattern.MatchString(p.path) || p.source != "field" && p.kind != positionOffsetOrTime
		// Counting can start at 1. An offset that next repeats is that of the next page, or a filter.
		number := parseCount(p.value)
		isLaterOffset := number > 1 && !slices.ContainsFunc(nextPositions, p.hasEqualValue)
		var showsEarlierPage bool
		switch p.kind {
		case positionPageNumber:
			showsEarlierPage = number > 1
		case positionOffset:
			showsEarlierPage = isLaterOffset && (refersToPages || hasCount) && (number < minTimestamp || !strings.HasSuffix(p.path, "at"))
		case positionOffsetOrTime:
			showsEarlierPage = isLaterOffset && refersToPages && number < minTimestamp
		case positionPrevious:
			showsEarlierPage = !isFirst && (refersToPages || pagingURLPattern.MatchString(p.value)) && p.namesOtherPage(first.location, positions)
		}
		if showsEarlierPage {
			return fmt.Errorf("the %s %q shows an earlier page that was not read: give the URL of the first page, or join all pages in one document without that %[1]s", p.source, p.path)
		}
	}
	return nil
}

func (p pagePosition) hasEqualValue(other pagePosition) bool {
	return p.kind == other.kind && p.value == other.value
}

// namesOtherPage reports whether p is the URL, number or cursor of a page other than the one with location and positions.
func (p pagePosition) namesOtherPage(location *url.URL, positions []pagePosition) bool {
	hasPageNumber := func(value string) bool {
		return slices.ContainsFunc(positions, pagePosition{field: field{value: value}, kind: positionPageNumber}.hasEqualValue)
	}
	switch {
	case slices.Contains([]string{"", "false", "null", "0", "-1", "*"}, p.value):
		return false
	case strings.ContainsAny(p.value, "/?"):
		target, err := location.Parse(p.value)
		hasPageParameter := slices.ContainsFunc(positions, func(other pagePosition) bool {
			return other.kind == positionPageNumber && other.source == "query parameter"
		})
		return err != nil || !extendsURL(target, location) || !hasPageParameter && !extendsURL(location, target)
	case cursorPattern.MatchString(p.path):
		return !hasPageNumber("1")
	case hasPageNumber(p.value), parseCount(p.value) < 0:
		return false
	default: // a bare "previous" can be the date or size of an earlier crawl
		return !earlierCrawlPattern.MatchString(p.path + "=" + p.value)
	}
}

// isPagingField reports whether f is a page size, or shows whether a page follows.
func isPagingField(f field) bool {
	return pageSizePattern.MatchString(f.path) || deniesNextPage(f) || continuationPattern.MatchString(f.path) || lastPageFlagPattern.MatchString(f.path+"="+f.value)
}

// listPositions returns those of fields that locate the entries at entriesPath.
func listPositions(source string, fields []field, entriesPath string) (positions []pagePosition) {
	for _, f := range fields {
		match := positionPattern.FindStringSubmatch(f.path)
		if match == nil || !isBesideEntries(strings.TrimSuffix(match[1], "links."), entriesPath) {
			continue
		}
		for kind := positionPageNumber; kind <= positionPrevious; kind++ {
			if match[kind] != "" {
				positions = append(positions, pagePosition{f, kind, source})
			}
		}
	}
	return positions
}

func listHeaderPositions(current *page) (positions []pagePosition) {
	if match := previousLinkPattern.FindStringSubmatch(strings.Join(current.header.Values("Link"), ",")); match != nil {
		positions = append(positions, pagePosition{field{path: "Link", value: match[1]}, positionPrevious, "header"})
	}
	if match := rangeOffsetPattern.FindStringSubmatch(current.header.Get("Content-Range")); match != nil {
		positions = append(positions, pagePosition{field{path: "Content-Range", value: match[1]}, positionOffset, "header"})
	}
	for _, h := range listPagingHeaders(current.header) {
		if pageNumberNamePattern.MatchString(h.path) && parseCount(h.value) > 1 {
			positions = append(positions, pagePosition{field{path: h.headerName, value: h.value}, positionPageNumber, "header"})
		}
	}
	return positions
}

// listQueryParameters gives page[number] the path page.number, and $skip and _skip the path skip. location may be nil.
func listQueryParameters(location *url.URL) (parameters []field) {
	if location == nil {
		return nil
	}
	query, replacer := location.Query(), strings.NewReplacer("[", ".", "]", "", "$", "")
	for _, name := range slices.Sorted(maps.Keys(query)) {
		parameters = append(parameters, field{path: replacer.Replace(strings.ToLower(strings.TrimLeft(name, "_"))), value: query.Get(name)})
	}
	return parameters
}

// extendsURL reports whether extended, which may be nil, has the path and every query parameter of base.
// If the URL of the next page does, base selects no page, and so gets the first.
func extendsURL(extended, base *url.URL) bool {
	parameters := listQueryParameters(extended)
	return extended != nil && extended.Path == base.Path &&
		!slices.ContainsFunc(listQueryParameters(base), func(f field) bool { return !slices.Contains(parameters, f) })
}
