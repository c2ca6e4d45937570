package api

import (
	"cmp"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
)

// checkParameterNames keeps a misspelled or malformed query parameter from selecting a default.
func checkParameterNames(r *http.Request, knownNames ...string) error {
	parameters, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return newStatusError(http.StatusBadRequest, "invalid query: %w; percent-encode each value", err)
	}
	for _, name := range slices.Sorted(maps.Keys(parameters)) {
		if !slices.Contains(knownNames, name) {
			return newStatusError(http.StatusBadRequest, "query parameter %q is not one of %s", name, strings.Join(knownNames, ", "))
		}
	}
	return nil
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
