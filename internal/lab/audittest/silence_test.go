package audittest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/leader/channel"
	"gossipmap/internal/measurement"
)

// Releases do not wait for silent peers, so a wrong verdict removes the spacing of bursts.
func TestPeerIsSilentOnlyIfItsProbersReceivedOtherEchoes(t *testing.T) {
	for otherEchoAt, expectedIsSilent := range []bool{false, true} {
		other := measurement.Microseconds(otherEchoAt)
		observation := &measurement.Observation{Peers: []measurement.PeerRecord{
			{Peer: 0, Held: 1}, {Peer: 1, Held: 1, EchoAt: other}, {Peer: 2, Held: 1, EchoAt: other},
		}}
		result := &measurement.Result{Batch: &measurement.Batch{PeerCount: 3}, Observations: []*measurement.Observation{observation, observation}}
		var pool channel.Pool
		for id := range uint64(10) {
			pool.RecordResult(id, result, time.Time{})
		}
		require.Equal(t, expectedIsSilent, pool.IsSilent(0))
	}
}
