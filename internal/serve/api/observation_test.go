package api_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/client"
	"gossipmap/internal/measurement"
	"gossipmap/internal/storage/archive"
	"gossipmap/internal/storage/replica/replicatest"
)

func TestConflictingObservationHasItsOwnID(t *testing.T) {
	s := startSession(t, nil)
	replicatest.WaitUntil(t, "the observation is saved", func() bool {
		for _, member := range s.Members {
			if leadership := replicatest.GetLeadership(member.GetNode()); leadership != nil {
				observation := &measurement.Observation{Sweep: 1, Batch: 1, Prober: "p0"}
				_, err := archive.New(member.GetNode()).NewWriter(leadership).SaveConflictingObservation(t.Context(), observation)
				return err == nil
			}
		}
		return false
	})
	require.Contains(t, s.send("GET /v1/observations/1-1-p0~2", "").body, `"id":"1-1-p0~2"`)

	apiClient, err := client.New(client.Config{URLs: []string{s.GetFollowerURL()}})
	require.NoError(t, err)
	defer apiClient.Close()
	observation, err := apiClient.GetObservation(t.Context(), "1-1-p0~2")
	require.NoError(t, err)
	require.EqualValues(t, "1-1-p0~2", observation.ID())
}
