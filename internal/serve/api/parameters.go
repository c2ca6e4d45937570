package api

import (
	"maps"
	"net/http"
	"slices"
	"strings"
)

// checkParameterNames keeps a misspelled query parameter from selecting a default.
func checkParameterNames(r *http.Request, knownNames ...string) error {
	for _, name := range slices.Sorted(maps.Keys(r.URL.Query())) {
		if !slices.Contains(knownNames, name) {
			return newStatusError(http.StatusBadRequest, "query parameter %q is not one of %s", name, strings.Join(knownNames, ", "))
		}
	}
	return nil
}
