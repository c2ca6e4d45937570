package api_test

import (
	"encoding/json"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/evidence/evidencetest"
	"gossipmap/internal/measurement"
)

func TestListsHavePages(t *testing.T) {
	s := startSession(t, nil)
	for id := measurement.SweepID(1); id <= 3; id++ {
		s.Publish(evidencetest.RunSweep(t, id, "a", "b"))
	}
	type record struct{ ID, Number int }
	for _, list := range []string{"/v1/sweeps", "/v1/snapshots"} {
		for query, expected := range map[string][]int{ // the records, then next_after
			"": {1, 2, 3, 0}, "?limit=2": {1, 2, 2}, "?limit=2&after=2": {3, 0}, "?limit=3": {1, 2, 3, 0}, "?after=18446744073709551615": {0},
			"?order=newest&limit=1": {3, 3}, "?order=newest&after=3": {2, 1, 0}, "?order=newest&after=1": {0}, "?until=2001-01-01&limit=1": {0},
		} {
			var page struct {
				Sweeps, Snapshots []record
				NextAfter         int `json:"next_after"`
			}
			require.NoError(t, json.Unmarshal([]byte(s.send("GET "+list+query, "").body), &page))
			var actual []int
			for _, listed := range append(page.Sweeps, page.Snapshots...) {
				actual = append(actual, listed.ID+listed.Number)
			}
			require.Equal(t, expected, append(actual, page.NextAfter), list+query)
		}
		require.NotContains(t, s.send("GET "+list, "").body, "next_after", "clients of 8c0d70b accept no other member")
		for _, query := range []string{"?order=up", "?limit=-1", "?after=x"} {
			require.Equal(t, http.StatusBadRequest, s.send("GET "+list+query, "").statusCode, query)
		}
	}
}
