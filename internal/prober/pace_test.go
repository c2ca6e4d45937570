package prober

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/control"
	"gossipmap/internal/measurement"
	"gossipmap/internal/timing"
)

// countRequestsByTick grants a query for each of peerCount connected peers, with answers due after window.
func countRequestsByTick(t *testing.T, peerCount int, window time.Duration, isRelease bool) (counts []int) {
	s := newShardScript(t, peerCount, false)
	s.answerDials(peerCount, time.Second)
	grant := &control.Grant{ID: 1, Batch: 1, AnswerBy: s.now + window, Deadline: s.now + timing.Lease}
	for peer := range measurement.PeerIndex(peerCount) {
		grant.Writes = append(grant.Writes, control.Write{Peer: peer, Release: isRelease, FrameSize: 1, Allowance: 1})
	}
	s.sendCommand(control.Command{Watches: []*control.Watch{{Batch: 1}}, Grants: []*control.Grant{grant}})
	for sentCount := 0; sentCount < peerCount; s.advanceTime(timing.ProberTick) {
		require.Less(t, s.now, grant.Deadline)
		counts, sentCount = append(counts, len(s.requests)-sentCount), len(s.requests)
	}
	return counts
}

func TestWritesAreSpreadEvenlyAndLeaveTimeForTheirAnswers(t *testing.T) {
	counts := countRequestsByTick(t, 480, time.Second, false)
	require.LessOrEqual(t, slices.Max(counts), 12)
	require.Less(t, time.Duration(len(counts))*timing.ProberTick, time.Second)
}

func TestQuotaLimitsLateWritesButNoRelease(t *testing.T) {
	require.Equal(t, slices.Repeat([]int{minTickQuota}, 4), countRequestsByTick(t, 4*minTickQuota, 0, false))
	require.Equal(t, []int{480}, countRequestsByTick(t, 480, 0, true))
}

func TestCheckSharesTheRequestOfAWrite(t *testing.T) {
	s := newScript(t)
	grant := s.newGrant(control.Write{Layers: 1, FrameSize: 1, Allowance: 1})
	grant.Batch, grant.NotBefore = 2, s.now+timing.WaveTime
	s.sendCommand(control.Command{
		Watches: []*control.Watch{{Batch: 2, LayerCount: 1, Peers: []measurement.PeerIndex{0}, Ranks: []uint32{decoyRank}}},
		Grants:  []*control.Grant{grant}, Checks: []control.Check{{Batch: 1, PeerCount: 9, NotBefore: grant.NotBefore}},
	})
	s.advanceTime(time.Second)
	require.Len(t, s.requests, 1)
	s.answerLatest(false, true, true, false, true, true)
	require.True(t, s.hasReported(control.UpdateStaged))
	require.EqualValues(t, 0b110, s.observations[0].Peers[0].Held)
}
