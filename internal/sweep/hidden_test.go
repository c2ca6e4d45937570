package sweep_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/sweeptest"
	"gossipmap/internal/verify"
	"gossipmap/snapshot"
)

func newNetworkWithRelays(peerCount, linkCount, relayCount int, seed uint64) *sweeptest.Network {
	network := sweeptest.NewRandomNetwork(peerCount, linkCount, seed)
	for index := range relayCount {
		network.Peers[index*peerCount/relayCount].Hidden = true
	}
	return network
}

func TestHiddenRelaysLeaveNoFalseLinkAndCostNoRecall(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		relayCount := 1 + int(seed)
		network := newNetworkWithRelays(150, 750, relayCount, seed)
		result := finishRun(t, startRun(t, network, seed))

		assert.InDelta(t, 1, checkMap(t, network, result), 0)
		assert.InEpsilon(t, relayCount, result.Coverage.EstimatedHiddenRelays, 0.6)
	})
}

// The added relay's other links are slower than any path to its nearest peer, so it copies
// that peer whatever the origins are, and no repetition makes its false pairs fail.
func TestRelayThatAlwaysCopiesOnePeerLeavesNoFalseLink(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		network := sweeptest.NewRandomNetwork(120, 600, seed)
		relay := network.AddPeer(sweeptest.Peer{Hidden: true}, 400*time.Millisecond, []int{25, 45, 65, 85}[:1+seed]...)
		network.Links = append(network.Links, sweeptest.Link{A: 10, B: relay, Delay: 10 * time.Millisecond})
		result := finishRun(t, startRun(t, network, seed))
		assert.InDelta(t, 1, checkMap(t, network, result), 0)

		openResult := finishRun(t, startOpenRun(t, network, 0.05))
		assert.Greater(t, len(openResult.Links), len(result.Links), "open batches must be deceived")
	})
}

func hasInstant(event measurement.Event) bool { return event.Instant != nil }

func countInstants(events []measurement.Event) (count int) {
	for _, event := range events {
		if hasInstant(event) {
			count++
		}
	}
	return count
}

func advanceToInstant(t *testing.T, run *sweeptest.Run) {
	t.Helper()
	for !slices.ContainsFunc(run.Events, hasInstant) {
		require.False(t, run.AdvanceUntil(run.Elapsed+time.Second))
	}
}

// Peer 7 stops answering probers at the first instant, and so counts as a relay 60 s later. The link 10-25 opens in between.
func TestRelayDetectedAfterTheInstantCausesANewInstant(t *testing.T) {
	t.Parallel()
	network := sweeptest.NewRandomNetwork(120, 600, 1)
	network.Links = append(network.Links, sweeptest.Link{A: 10, B: 25, Delay: 30 * time.Millisecond, Closed: wholeSweep})
	run := startRun(t, network, 1)
	advanceToInstant(t, run)
	network.Peers[7].Disconnected = sweeptest.Interval{Start: run.Elapsed, End: run.Elapsed + 65*time.Second}
	network.Links[len(network.Links)-1].Closed.End = run.Elapsed + 5*time.Second
	result := finishRun(t, run)
	assert.InDelta(t, 1, checkMap(t, network, result), 0)
	assert.Positive(t, result.Coverage.EstimatedHiddenRelays)
	assert.Equal(t, 2, countInstants(run.Events))

	require.NoError(t, run.ReplaceEngine())
	assert.Equal(t, result, finishRun(t, run))
}

// The relay's pairs pass in all open batches. One of them becomes a real link after the instant.
func TestRelayedPairThatOpensAfterTheInstantIsNotPublished(t *testing.T) {
	t.Parallel()
	network := sweeptest.NewRandomNetwork(120, 600, 1)
	relay := network.AddPeer(sweeptest.Peer{Hidden: true}, 400*time.Millisecond, 25, 35, 45, 65, 85)
	network.Links = append(network.Links,
		sweeptest.Link{A: 10, B: relay, Delay: 10 * time.Millisecond},
		sweeptest.Link{A: 10, B: 35, Delay: 30 * time.Millisecond, Closed: sweeptest.Interval{End: sweeptest.Forever}})
	run := startRun(t, network, 1)
	advanceToInstant(t, run)
	network.Links[len(network.Links)-1].Closed.End = run.Elapsed
	result := finishRun(t, run)
	assert.InDelta(t, 1, checkMap(t, network, result), 0)
	assert.Contains(t, result.UndecidedPairs, [2]string{"10", "35"})

	require.NoError(t, run.ReplaceEngine())
	assert.Equal(t, result, finishRun(t, run))
}

func TestDetectionAtAnyTimeLeavesTheMapComplete(t *testing.T) {
	t.Parallel()
	for start := 45 * time.Second; start < 65*time.Second; start += 1500 * time.Millisecond {
		network := sweeptest.NewRandomNetwork(30, 60, 1)
		network.AddPeer(sweeptest.Peer{Hidden: true, Offline: sweeptest.Interval{End: start}}, 5*time.Millisecond, 0, 3, 6, 9, 12, 15, 18, 21, 24, 27)
		assert.InDelta(t, 1, checkMap(t, network, finishRun(t, startRun(t, network, 1))), 0, "relay from %s", start)
	}
}

func startRunWithCanaries(t *testing.T, network *sweeptest.Network, seed uint64) *sweeptest.Run {
	t.Helper()
	record := sweeptest.NewRecord()
	record.Settings.Canaries = true
	run, err := sweeptest.NewRun(network, record, nil, seed)
	require.NoError(t, err)
	return run
}

func hasAlarm(event measurement.Event) bool { return event.Alarm != nil }

func TestHiddenRelaysThatKeepChannelsLeaveNoFalseLink(t *testing.T) {
	runSeeds(t, 10, func(t *testing.T, seed uint64) {
		network := newNetworkWithRelays(100, 500, 4, seed)
		network.Peers[0].KeepsChannels, network.Peers[50].KeepsChannels = true, true
		run := startRunWithCanaries(t, network, seed)
		result := finishRun(t, run)
		assert.InDelta(t, 1, checkMap(t, network, result), 0)
		assert.True(t, slices.ContainsFunc(run.Events, hasAlarm))
		require.NoError(t, verify.CheckSnapshot(withCurrentRules(result), sweeptest.ListEvents(run.Events)))
	})
}

func withCurrentRules(result *snapshot.Snapshot) *snapshot.Snapshot {
	result.ProofRulesVersion = verify.RulesVersion
	return result
}

func TestLinksThatOpenAroundTheCanariesCauseNoAlarm(t *testing.T) {
	runSeeds(t, 2, func(t *testing.T, seed uint64) {
		network := sweeptest.NewRandomNetwork(150, 750, seed)
		for index := range 30 {
			network.Links[index].Closed = sweeptest.Interval{End: 58 * time.Second}
		}
		run := startRunWithCanaries(t, network, seed)
		checkMap(t, network, finishRun(t, run))
		assert.False(t, slices.ContainsFunc(run.Events, hasAlarm))
	})
}

func startOpenRun(t *testing.T, network *sweeptest.Network, maxFalseLinks float64) *sweeptest.Run {
	t.Helper()
	record := sweeptest.NewRecord()
	record.Settings.ExclusiveChannels, record.Settings.MaxFalseLinks = false, maxFalseLinks
	run, err := sweeptest.NewRun(network, record, nil, 1)
	require.NoError(t, err)
	return run
}

func TestNetworkWithoutChannelExpiryIsRefused(t *testing.T) {
	t.Parallel()
	network := sweeptest.NewRandomNetwork(50, 150, 1)
	network.KeepsChannels = true
	_, err := startRun(t, network, 1).FinishSweep()
	require.ErrorContains(t, err, "on a channel that should have expired there")
}

func TestRelaysWithoutExclusiveChannelsAreRefusedUnlessTheLimitIsRaised(t *testing.T) {
	t.Parallel()
	network := newNetworkWithRelays(150, 300, 10, 1)
	refused := startOpenRun(t, network, 0.05)
	_, err := refused.FinishSweep()
	assert.Less(t, refused.Elapsed, time.Minute)
	require.ErrorContains(t, err, "a false link, which exceeds max_false_links (0.05)")
	assert.Greater(t, finishRun(t, startOpenRun(t, network, 100)).Coverage.ExpectedFalseLinks, 0.05)
}

func TestRepetitionRemovesRelaysThatCopyDifferentPeers(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		network := newNetworkWithRelays(150, 750, 1+int(seed), seed)
		assert.Greater(t, checkMap(t, network, finishRun(t, startOpenRun(t, network, 100))), 0.9)
	})
}

// The relay has two links, so it is not detected. A link with the delay of its path opens after the instant.
func TestUndetectedRelayCarriesNoFirstProof(t *testing.T) {
	t.Parallel()
	network := sweeptest.NewRandomNetwork(60, 180, 1)
	relay := network.AddPeer(sweeptest.Peer{Hidden: true}, 400*time.Millisecond, 25)
	network.Links = append(network.Links,
		sweeptest.Link{A: 10, B: relay, Delay: time.Millisecond}, sweeptest.Link{A: 10, B: 25, Delay: 401 * time.Millisecond, Closed: wholeSweep})
	run := startRun(t, network, 1)
	advanceToInstant(t, run)
	instant := run.Events[slices.IndexFunc(run.Events, hasInstant)].Instant.Sub(sweeptest.NewRecord().StartedAt)
	network.Links[len(network.Links)-1].Closed.End = instant + time.Millisecond
	result := finishRun(t, run)

	assert.Zero(t, result.Coverage.EstimatedHiddenRelays)
	assert.InDelta(t, 1, checkMap(t, network, result), 0)
}

func TestRelayCountIsEstimatedUpToAHiddenMajority(t *testing.T) {
	runSeeds(t, 3, func(t *testing.T, seed uint64) {
		relayCount := []int{30, 150, 225}[seed]
		result := finishRun(t, startRun(t, newNetworkWithRelays(300, 2400, relayCount, seed), seed))
		assert.InEpsilon(t, relayCount, result.Coverage.EstimatedHiddenRelays, 0.45)
	})
}
