package execute

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/leader/source"
	"gossipmap/internal/measurement"
	"gossipmap/internal/timing"
)

func TestBatchPassesThroughItsStates(t *testing.T) {
	s := newScript(t)
	b := s.runBatch()
	require.Equal(t, source.Checking, b.State)
	require.LessOrEqual(t, s.checks[1].Cutoff, b.Batch.CheckedAt.Sub(s.origin))
	for _, observation := range []measurement.Observation{
		{Prober: "p0", Incarnation: 9}, {Prober: "p0", Incarnation: 1, Hits: []measurement.Hit{{Layer: 5}}},
		{Prober: "p0", Incarnation: 1}, {Prober: "p0", Incarnation: 1}, {Prober: "p1", Incarnation: 2},
	} {
		observation.Sweep, observation.Batch = 1, 1
		s.AddObservation(&observation)
	}
	s.advanceTime(time.Second)
	result := s.TakeOutcomes()[0].Result
	require.Equal(t, []*measurement.Observation{
		{Sweep: 1, Batch: 1, Prober: "p0", Incarnation: 1}, {Sweep: 1, Batch: 1, Prober: "p1", Incarnation: 2},
	}, result.Observations)
	s.MarkSaved(result.Batch, s.now)

	require.Empty(t, s.runBatch().Batch.HorizonBatches)
	s.advanceTime(timing.AbsenceHorizon)
	confirming := s.runBatch()
	require.Equal(t, []measurement.BatchID{1, 2}, confirming.Batch.HorizonBatches)
	require.Equal(t, source.AwaitingHorizon, b.State)
	s.MarkSaved(&confirming.Batch, s.now)
	require.Equal(t, source.Finished, b.State)
}

func TestUnstagedPeerGetsNoReleaseAndShowsNoAbsence(t *testing.T) {
	s := newScript(t)
	s.unanswering.Set(3)
	b := s.runBatch()
	require.Equal(t, source.Staging, b.State)
	s.advanceTime(timing.StagingTimeout)
	require.True(t, s.hasInjected(b, 2))
	require.False(t, s.hasInjected(b, 3))
	require.Equal(t, []measurement.PeerIndex{3}, b.Batch.Unconfirmed)
	require.EqualValues(t, 1, b.release.Replacements[3], "it can copy the decoy of peer 0")
	require.Equal(t, 1, b.release.UnlistedReplacements)
}

func TestPlanAboveTheBudgetIsNotReleased(t *testing.T) {
	s := newScript(t)
	s.runBatch()
	waiting := s.addBatch(8)
	s.advanceTime(3 * time.Second)
	require.Equal(t, source.Staging, waiting.State, "the first batch's sink role is unsettled")
	oversized := s.addBatch(9)
	s.advanceTime(timing.AbsenceHorizon + 3*time.Second)
	require.NotNil(t, waiting.release)
	require.Nil(t, oversized.release)
	require.Contains(t, s.TakeOutcomes(), Outcome{Batch: oversized.Batch.ID})
}

func TestCopiedDecoysOfSeveralBumpsCountAsAChain(t *testing.T) {
	layers := []measurement.Layer{{Sinks: []measurement.PeerIndex{0, 1, 2, 3}}}
	require.Equal(t, 3, newRoleTable(layers, 0, []int{5, 10, 12, 25}, 5).copiedCount)
	require.Equal(t, 1, newRoleTable(layers, 0, []int{10, 10, 11, 12}, 10).copiedCount)
}

func TestPartialStagingKeepsDecoysLast(t *testing.T) {
	b := batch{roles: newRoleTable([]measurement.Layer{{Sinks: []measurement.PeerIndex{0}}, {}, {}}, 0, []int{10}, 10)}
	require.EqualValues(t, 0b110, b.selectLayers(0, 0b111, 2))
}

func TestExclusiveReleaseWaitsForTheExpiryAcrossLeadersAndClockSteps(t *testing.T) {
	s := newScript(t)
	first := s.runBatch()
	s.advanceTime(30 * time.Second)
	s.config.Anchor.Cluster = s.origin.Add(time.Hour)
	s.changeLeader()
	b := first
	for b.Batch.Members == nil {
		b = s.runBatch()
	}
	s.advanceTime(5 * time.Second)
	require.Equal(t, first.Slot.Channel, b.Slot.Channel)
	require.Greater(t, b.release.StartAt.Sub(first.release.LastEchoAt), time.Minute+timing.MinHitReserve)
}

func TestPeerThatMissedAReleaseGetsNoLaterOneFirst(t *testing.T) {
	s := newScript(t)
	s.awaitExclusiveChannels()
	missed := s.addBatch(1)
	s.advanceTime(timing.LeaderTick)
	s.unanswering.Set(3)
	next := s.addBatch(1)
	s.advanceTime(time.Second)
	s.disconnected.Set(3)
	next.peers[3].isStaged = true // by a write that arrived just before the connection failed
	s.advanceTime(time.Second)
	require.Empty(t, missed.Unstaged)
	require.Equal(t, []measurement.PeerIndex{3}, next.Unstaged)
}

func TestAbandonedBatchEndsItsChannel(t *testing.T) {
	s := newScript(t)
	s.awaitExclusiveChannels()
	abandoned := s.addBatch(1)
	s.advanceTime(timing.LeaderTick)
	s.changeLeader()
	s.runBatch() // an open one replaces the channel
	next := s.runBatch()
	require.NotNil(t, next.Batch.Members)
	require.NotEqual(t, abandoned.Slot.Channel, next.Slot.Channel)
}

func TestNewLeaderReservesTheCreditsOfSavedGrants(t *testing.T) {
	s := newScript(t)
	s.unanswering.Set(3)
	s.addBatch(4)
	s.advanceTime(time.Second)
	s.changeLeader()
	require.LessOrEqual(t, s.issuer.Ledger.GetAllowance(3, 0, s.now.Add(gossip.IdleTimeout)), 6)
	require.Greater(t, s.quietUntil.Sub(s.now), gossip.FloodWindow)
}

func TestNextSweepWaitsForAReleaseThatMayStillSpread(t *testing.T) {
	s := newScript(t)
	for b := s.addBatch(1); b.release == nil; {
		s.advanceTime(timing.LeaderTick)
	}
	s.config.Sweep.ID++
	s.changeLeader()
	require.Greater(t, s.quietUntil.Sub(s.now), gossip.ChannelExpiry)
}

func TestBatchIDsAndChannelsAreNotReusedAfterARestore(t *testing.T) {
	s := newScript(t)
	backup := maps.Clone(s.config.State)
	for lost := s.runBatch(); s.config.RestoreCount < 2; {
		s.config.State, s.config.RestoreCount = maps.Clone(backup), s.config.RestoreCount+1
		s.changeLeader()
		restored := s.runBatch()
		require.Greater(t, restored.Batch.ID, lost.Batch.ID+1_000_000)
		require.NotEqual(t, lost.Slot.Channel, restored.Slot.Channel)
		lost = restored
	}
}

func TestReleaseWaitsForTheRestOfATruncatedFrame(t *testing.T) {
	s := newScript(t)
	s.sweep.Settings.MaxLinkDelay = 3 * time.Second
	frame := s.queueFrame(s.rules.budget, s.now)
	s.advanceTime(2 * time.Second)
	s.rules.budget = 6
	s.advanceTime(timing.LeaderTick)
	next := s.runBatch()
	require.GreaterOrEqual(t, next.release.StartAt.Sub(frame.release.StartAt), 9*time.Second)
}
