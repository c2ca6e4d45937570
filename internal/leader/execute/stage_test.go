package execute

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/measurement"
	"gossipmap/internal/timing"
)

func TestOnlyPeersWithStalledWritesStageAhead(t *testing.T) {
	const stalledPeer, awaitedPeer = 3, 5
	s := newScript(t)
	s.unanswering.Set(stalledPeer)
	s.runBatch()
	s.unanswering.Clear(stalledPeer)
	s.advanceTime(timing.StagingTimeout)

	s.unanswering.Set(awaitedPeer)
	first, second := s.addBatch(2), s.addBatch(2)
	s.advanceTime(time.Second)
	require.Nil(t, first.release)
	require.Len(t, s.writes[second.Batch.ID], 1)
	require.EqualValues(t, stalledPeer, s.writes[second.Batch.ID][0].Peer)

	s.advanceTime(2 * timing.StagingTimeout)
	require.Equal(t, []measurement.PeerIndex{awaitedPeer}, second.Unstaged)
}
