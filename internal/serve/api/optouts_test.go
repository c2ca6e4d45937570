package api_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/client"
	"gossipmap/internal/serve/api/apitest"
	"gossipmap/internal/storage/archive"
	"gossipmap/internal/storage/replica/replicatest"
)

const optOutEntry = "192.0.2.0/24"

// saveOptOutFile saves entries as the file of the last member, and optOutEntry as unmatched.
func (s *session) saveOptOutFile(entries ...string) {
	store := archive.New(s.Members[len(s.Members)-1].GetNode())
	replicatest.WaitUntil(s.t, "the opt-out file is saved", func() bool {
		isSaved, err := store.SubmitOptOutFile(s.t.Context(), entries, nil)
		return err == nil && isSaved
	})
	require.NoError(s.t, s.NewWriter().SetUnmatchedOptOuts(s.t.Context(), []string{optOutEntry}))
}

func TestOptOutIsListedAndRemoved(t *testing.T) {
	t.Parallel()
	s := startSession(t, nil)
	s.saveOptOutFile(optOutEntry)
	s.requireResponse("GET /v1/cluster", "", http.StatusOK, `"unmatched_entries":["`+optOutEntry+`"]`)
	s.requireResponse("GET /v1/opt-outs", "", http.StatusOK, `"listed_by":["`+s.Members[2].Config.Name+`"],"unmatched":true`)
	leader, err := client.New(client.Config{URLs: []string{s.GetStoreLeaderURL()}})
	require.NoError(t, err)
	defer leader.Close()
	require.Equal(t, http.StatusConflict, client.GetStatusCode(leader.RemoveOptOut(t.Context(), optOutEntry)))

	s.saveOptOutFile()
	require.NoError(t, leader.RemoveOptOut(t.Context(), optOutEntry))
	require.Equal(t, http.StatusNotFound, client.GetStatusCode(leader.RemoveOptOut(t.Context(), optOutEntry)))
	list, err := leader.ListOptOuts(t.Context())
	require.NoError(t, err)
	require.Empty(t, list.Entries)
}

func TestStatusNamesNoOptOutToReader(t *testing.T) {
	t.Parallel()
	credentials, readToken := apitest.IssueCredentials(t)
	s := startSession(t, credentials)
	s.saveOptOutFile(optOutEntry)
	received := s.send("GET /v1/cluster", "", "Authorization: Bearer "+readToken)
	require.Contains(t, received.body, `"unmatched_count":1`)
	require.NotContains(t, received.body, optOutEntry)
}
