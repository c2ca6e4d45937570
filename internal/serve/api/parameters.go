package api

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"gossipmap/internal/serve/query"
	"gossipmap/internal/storage/archive"
)

// repeatableParameters form a selection. No other query parameter may occur twice.
var repeatableParameters = []string{"peer", "attribute", "from_peer", "from_attribute", "to_peer", "to_attribute"}

// checkParameterNames keeps a misspelled, malformed or repeated query parameter from being ignored.
func checkParameterNames(r *http.Request, knownNames ...string) error {
	parameters, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return newStatusError(http.StatusBadRequest, "invalid query: %w; percent-encode each value", err)
	}
	for _, name := range slices.Sorted(maps.Keys(parameters)) {
		switch {
		case len(knownNames) == 0:
			return newStatusError(http.StatusBadRequest, "query parameter %q is unknown: this operation has none", name)
		case !slices.Contains(knownNames, name):
			return newStatusError(http.StatusBadRequest, "query parameter %q is not one of %s", name, strings.Join(knownNames, ", "))
		case len(parameters[name]) > 1 && !slices.Contains(repeatableParameters, name):
			return newStatusError(http.StatusBadRequest, "query parameter %q has %d values, expected 1", name, len(parameters[name]))
		}
	}
	return nil
}

func parsePeriod(r *http.Request) (query.Period, error) {
	period, err := query.ParsePeriod(r.URL.Query().Get("since"), r.URL.Query().Get("until"))
	if err != nil {
		return period, &statusError{err, http.StatusBadRequest}
	}
	return period, nil
}

// parseParameter returns 0 for an absent query parameter.
func parseParameter(r *http.Request, name string, limit uint64) (uint64, error) {
	text := cmp.Or(r.URL.Query().Get(name), "0")
	value, err := strconv.ParseUint(text, 10, 64)
	if err != nil || value > limit {
		return 0, fmt.Errorf("%s %q is not an integer from 0 to %d", name, text, limit)
	}
	return value, nil
}

// parsePage reads the query parameters of a list. Without a limit, the page has all records.
func parsePage(r *http.Request) (archive.Page, error) {
	period, err := parsePeriod(r)
	if err != nil {
		return archive.Page{}, err
	}
	order := cmp.Or(r.URL.Query().Get("order"), "oldest")
	if order != "oldest" && order != "newest" {
		return archive.Page{}, newStatusError(http.StatusBadRequest, "order %q is not oldest or newest", order)
	}
	limit, limitErr := parseParameter(r, "limit", math.MaxInt32)
	after, afterErr := parseParameter(r, "after", math.MaxUint64)
	if err := cmp.Or(limitErr, afterErr); err != nil {
		return archive.Page{}, &statusError{err, http.StatusBadRequest}
	}
	page := archive.Page{IsNewestFirst: order == "newest", After: after, Limit: int(limit)}
	if period != (query.Period{}) {
		page.Period = period
	}
	return page, nil
}

// writePage omits next_after on the last page.
func writePage(w http.ResponseWriter, name string, records any, nextAfter uint64) error {
	body := map[string]any{name: records}
	if nextAfter != 0 {
		body["next_after"] = nextAfter
	}
	return writeJSON(w, http.StatusOK, body)
}
