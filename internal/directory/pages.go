package directory

import (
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
	nextLinkPattern = regexp.MustCompile(`(?i)<([^>]*)>[^<]*\brel="?(?:[^",;]* )?next\b`)
	// These match the paths of fields around the entries of a JSON document.
	nextURLPattern      = regexp.MustCompile(`(^|\.)next(_?page)?(_?url|_?link|\.href)?$`)
	continuationPattern = regexp.MustCompile(`(^|\.)(next(_?page)?(_?(url|link|token|cursor|key|offset))?|has_?(more|next(_?page)?))$`)
	pagePattern         = regexp.MustCompile(`(^|\.)(page|per_?page|page_?size|offset|limit)$`)
	totalPattern        = regexp.MustCompile(`(^|\.)(count|total(_?(count|items|results))?)$`)
)

// findNextPage returns the location of the page after current, or nil if that is the last one.
// It fails if there are signs of further pages that it cannot read. entryCount includes the earlier pages.
func findNextPage(current *url.URL, header http.Header, envelope []field, entryCount int) (*url.URL, error) {
	if match := nextLinkPattern.FindStringSubmatch(strings.Join(header.Values("Link"), ",")); match != nil {
		return resolvePage(current, match[1])
	}
	var err error
	isPage := slices.ContainsFunc(envelope, func(f field) bool { return pagePattern.MatchString(f.path) })
	for _, f := range envelope {
		total, _ := strconv.Atoi(f.value) // 0 unless it is a number
		switch {
		case f.value == "" || f.value == "false" || f.value == "0":
		case nextURLPattern.MatchString(f.path) && current.Scheme != "file" && strings.ContainsAny(f.value, "/?"):
			return resolvePage(current, f.value)
		case continuationPattern.MatchString(f.path) || isPage && total > entryCount && totalPattern.MatchString(f.path):
			err = fmt.Errorf("the field %q shows that entries follow the first %d, without a URL that can be read: join all pages in one document", f.path, entryCount)
		}
	}
	return nil, err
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
