package execute

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/control"
	"gossipmap/internal/leader/canary"
	"gossipmap/internal/leader/channel"
	"gossipmap/internal/leader/source"
	"gossipmap/internal/leader/state"
	"gossipmap/internal/measurement"
	"gossipmap/internal/timing"
)

// runBatches returns the batches that it has planned during duration. Each ends after its release.
func (s *script) runBatches(duration time.Duration) (batches []*batch) {
	for end := s.now.Add(duration); s.now.Before(end); {
		batches = append(batches, s.addBatch(4))
		for _, b := range s.batches {
			if b.State == source.Checking {
				b.enterState(source.Finished, s.now)
			}
		}
	}
	return batches
}

func TestVanishedPeerStaysAMemberUntilTheChannelHasExpiredThere(t *testing.T) {
	s := newScript(t)
	s.awaitExclusiveChannels()
	used := s.runBatch()
	s.disconnected.Set(3)
	for id := used.Slot.Channel &^ (1<<32 - 1); id <= used.Slot.Channel+uint64(s.counters.LastChannel); id++ {
		if id != used.Slot.Channel {
			s.pool.RemoveChannel(id, s.now)
		}
	}
	for s.now.Sub(used.release.LastEchoAt) < time.Minute+s.pool.HitReserve {
		chosen, _ := s.pool.ChooseChannel(0, s.now)
		require.True(t, chosen.Members.Test(3))
		s.advanceTime(time.Second)
	}
	s.advanceTime(time.Second)
	chosen, _ := s.pool.ChooseChannel(0, s.now)
	require.False(t, chosen.Members.Test(3))
	require.EqualValues(t, peerCount-1, chosen.Members.Count())
}

func TestRotationExcludesEachVanishedPeerWithinSeconds(t *testing.T) {
	s := newScript(t)
	s.disconnected.Set(11)
	s.runBatches(80 * time.Second)
	for peer := uint(3); peer < 6; peer++ {
		s.disconnected.Set(peer)
		s.runBatches(s.pool.HitReserve + 15*time.Second)
		exclusiveCount := 0
		for _, b := range s.runBatches(20 * time.Second) {
			if b.channel != nil {
				require.False(t, b.Batch.Members.Contains(measurement.PeerIndex(peer)))
				exclusiveCount++
			}
		}
		require.Greater(t, exclusiveCount, 5)
	}
}

func TestOutageLeavesAnExclusiveChannel(t *testing.T) {
	const outage = 38 * time.Second
	for start := 70 * time.Second; start < 140*time.Second; start += 11 * time.Second {
		s := newScript(t)
		s.runBatches(start)
		s.now = s.now.Add(outage)
		s.changeLeader()
		survivorCount := 0
		for s.placement.Update(s.now); ; {
			chosen, _ := s.pool.ChooseChannel(outage, s.now)
			if chosen == nil {
				break
			}
			if s.anchor.Convert(s.now).Sub(chosen.Channel.RefreshedAt) < time.Minute {
				survivorCount++
			}
			s.pool.RemoveChannel(chosen.Channel.NextSlot.Channel, s.now)
		}
		require.Positive(t, survivorCount, "outage from %s", start)
	}
}

func TestLongSweepKeepsExclusiveChannelsWithinThePoolOfAPeer(t *testing.T) {
	s := newScript(t)
	s.disconnected.Set(11)
	s.runBatches(80 * time.Second)
	batches, exclusiveCount := s.runBatches(30*time.Minute), 0
	for _, b := range batches {
		if b.channel != nil {
			exclusiveCount++
		}
	}
	require.Greater(t, exclusiveCount, len(batches)*3/4)
	var heldCount uint32
	for key := range s.config.State {
		var record channel.Record
		if strings.HasPrefix(key, state.ChannelPrefix) {
			require.NoError(t, state.DecodeValue(s.config.State, key, &record))
			heldCount += record.NextSlot.ReleaseSequence + record.RenewalCount
		}
	}
	require.Less(t, int(heldCount), gossip.MaxHeldMessages*3/4)
}

// startCanaryScript returns a script whose canaries have their roles.
func startCanaryScript(t *testing.T) (*script, *canary.Test) {
	t.Helper()
	s := newScript(t)
	s.config.Sweep.Settings.Canaries = true
	s.changeLeader()
	test := s.GetCanaryTest()
	for id := uint64(1); test.CountMissingChannels(s.now) > 0; id += measurement.MaxCanaryBurst {
		test.AddSeed(channel.Relay{Slot: measurement.Slot{Channel: id}}, measurement.MaxCanaryBurst, s.anchor.Convert(s.now), s.now)
	}
	for !test.NeedsRoles(&measurement.Progress{}, s.now) {
		s.runBatches(time.Second)
	}
	test.SetRoles(&measurement.CanaryRoles{Sources: []measurement.CanaryMask{1, 0}, Sinks: []measurement.CanaryMask{0, 1}})
	return s, test
}

// delayCanaries starts no burst during duration. The renewals go on.
func (s *script) delayCanaries(duration time.Duration) {
	s.sweep.Settings.Canaries = false
	s.advanceTime(duration)
}

func TestChannelIsUsedOnlyOnceItHasBeenIdleAsLongAsTheCanaries(t *testing.T) {
	for _, delay := range []time.Duration{0, 45 * time.Second} {
		s, test := startCanaryScript(t)
		test.SetInstant(s.anchor.Convert(s.now))
		s.delayCanaries(delay)
		s.sweep.Settings.Canaries = true
		minIdleTime, used := max(gossip.ChannelExpiry, gossip.ChannelExpiry*72/100+delay), map[uint64]bool{}
		for _, b := range s.runBatches(40 * time.Second) {
			if b.channel != nil && !used[b.Slot.Channel] {
				used[b.Slot.Channel] = true
				require.Greater(t, b.channel.LongestIdleTime, minIdleTime)
			}
		}
		require.NotEmpty(t, used)
		require.True(t, test.CoversSecondProofs())
		require.Zero(t, test.CountMissingChannels(s.now), "late canaries need no new seeds")
	}
}

func TestLateCanariesDoNotCoverEarlierBatches(t *testing.T) {
	s, test := startCanaryScript(t)
	instant := s.anchor.Convert(s.now)
	test.SetInstant(instant)
	s.delayCanaries(32 * time.Second)
	require.True(t, slices.ContainsFunc(s.runBatches(5*time.Second), func(b *batch) bool { return b.channel != nil }))
	s.delayCanaries(10 * time.Second)
	require.True(t, test.CoversSecondProofs())
	s.changeLeader()
	s.advanceTime(10 * time.Second)
	test = s.GetCanaryTest()
	test.SetInstant(instant)
	require.False(t, test.CoversSecondProofs())

	test.SetInstant(s.anchor.Convert(s.now))
	require.True(t, slices.ContainsFunc(s.runBatches(20*time.Second), func(b *batch) bool { return b.channel != nil }))
	require.True(t, test.CoversSecondProofs())
}

// A non-expiring relay gets a burst only from its neighbors among the sources, and all of those links can be slow.
func TestReleaseAfterACanaryBurstWaitsForTheSlowestLink(t *testing.T) {
	const lateness = 2 * time.Second
	s, test := startCanaryScript(t)
	test.SetRoles(&measurement.CanaryRoles{Sources: []measurement.CanaryMask{0b111, 0}, Sinks: []measurement.CanaryMask{0, 1}, HasLowDegrees: true})
	s.record.Tail.RecordHit(1, lateness, s.now)
	for _, isDue := range []bool{true, false} {
		for test.IsBurstDue(s.now.Add(time.Second)) != isDue {
			s.advanceTime(timing.LeaderTick)
		}
	}
	startedAt := s.now
	s.advanceTime(time.Second)
	earliest, isKnown := s.guard.GetBurstTime()
	require.True(t, isKnown)
	require.Greater(t, earliest.Sub(startedAt), lateness+gossip.FloodWindow)
}

func TestBurstThatReachesNoSourceIsRepeated(t *testing.T) {
	s, test := startCanaryScript(t)
	s.advanceTime(10 * time.Second)
	s.disconnected.Set(0)
	s.advanceTime(30 * time.Second)
	report, _ := test.TakeReport(s.now)
	require.False(t, report.IsRoundComplete)
	s.disconnected.Clear(0)
	s.advanceTime(15 * time.Second)
	report, _ = test.TakeReport(s.now)
	require.True(t, report.IsRoundComplete)
}

func TestEngineGetsOnlyOneSecondCanaryTest(t *testing.T) {
	s, test := startCanaryScript(t)
	verdict := measurement.CanaryVerdict{HasPassed: true, NeedsSecondTest: true}
	require.True(t, test.ApplyVerdict(verdict))
	report, _ := test.TakeReport(s.now)
	require.True(t, report.IsRestarted)
	require.False(t, test.HasPassed())

	test.AddSeed(channel.Relay{Slot: measurement.Slot{Channel: 100}}, 1, s.anchor.Convert(s.now), s.now)
	test.SetRoles(&measurement.CanaryRoles{})
	require.True(t, test.ApplyVerdict(verdict))
	require.True(t, test.HasPassed())
	require.False(t, test.ApplyVerdict(verdict))
}

func TestOpenBatchWaitsLongerAfterAnExclusiveOneUntilTheCanariesHavePassed(t *testing.T) {
	s, _ := startCanaryScript(t)
	s.advanceTime(35 * time.Second)
	exclusive := s.addBatch(1)
	require.NotNil(t, exclusive.channel)
	s.pool.RemoveAllChannels(s.now)
	open := s.addBatch(1)
	s.advanceTime(5 * time.Second)
	require.GreaterOrEqual(t, open.release.StartAt.Sub(exclusive.release.LastEchoAt), gossip.FloodWindow+timing.WaveTime)
}

func TestNewLeaderReportsACompleteRoundWithoutAnInjection(t *testing.T) {
	s, test := startCanaryScript(t)
	s.advanceTime(35 * time.Second)
	test.AddLeaks([]control.Hit{{Probe: measurement.Probe{Sink: 1}}})
	expected, _ := test.TakeReport(s.now)
	require.Len(t, expected.Leaks, 1)
	s.advanceTime(timing.LeaderTick)
	s.changeLeader()
	s.advanceTime(timing.LeaderTick)
	report, _ := s.GetCanaryTest().TakeReport(s.now)
	require.True(t, report.IsRoundComplete)
	require.Equal(t, expected.Leaks, report.Leaks)
	require.False(t, s.GetCanaryTest().IsBurstDue(s.now))
}

func TestCanariesThatHaveExpiredAtTheirSourcesDoNotPass(t *testing.T) {
	for _, hasExpired := range []bool{false, true} {
		s, test := startCanaryScript(t)
		var report measurement.CanaryReport
		for end := s.now.Add(time.Minute); s.now.Before(end) && !report.IsRoundComplete && !report.IsRestarted; report, _ = test.TakeReport(s.now) {
			s.advanceTime(timing.LeaderTick)
			for _, update := range slices.Concat(s.updates["p0"], s.updates["p1"]) {
				if hasExpired {
					update.Answers[0].Held = 0
				}
			}
		}
		require.Equal(t, hasExpired, report.IsRestarted)
		require.Equal(t, !hasExpired, report.IsRoundComplete)
	}
}
