package sweep_test

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep"
	"gossipmap/internal/sweep/sweeptest"
	"gossipmap/internal/verify"
	"gossipmap/snapshot"
)

var wholeSweep = sweeptest.Interval{End: sweeptest.Forever}

func TestDeadEntriesAndAliasesAreUnknownAndDoNotDegradeTheMap(t *testing.T) {
	t.Parallel()
	const peerCount, alias = 40, 40
	network := sweeptest.NewRandomNetwork(peerCount, 120, 1)
	for range 60 {
		network.AddPeer(sweeptest.Peer{Disconnected: wholeSweep}, 0)
	}
	run := startRun(t, network, 1)
	run.AdvanceUntil(time.Second)
	run.Events = append(run.Events, measurement.Event{Calibration: &measurement.Calibration{
		Peers: []measurement.PeerCalibration{{Peer: alias, AliasOf: new(measurement.PeerIndex(7))}},
	}})
	require.NoError(t, run.ReplaceEngine())
	result := finishRun(t, run)

	assert.InDelta(t, 1, checkMap(t, network, result), 0)
	assert.Equal(t, snapshot.Quality{Grade: snapshot.GradeGood, Reasons: []string{}}, result.Quality)
	assert.Zero(t, result.Coverage.EstimatedHiddenRelays)
	assert.Equal(t, []string{"40"}, result.Peers[7].Aliases)
	assert.Equal(t, "7", result.Peers[alias].AliasOf)
	for index, peer := range result.Peers {
		assert.Equal(t, index >= peerCount, peer.Status == snapshot.StatusUnknown, peer.ID)
		assert.Equal(t, index >= peerCount, peer.Rules == snapshot.PeerRules{}, peer.ID)
	}
}

// buildSnapshot returns the map of the given events, which must verify.
func buildSnapshot(t *testing.T, events []measurement.Event) *snapshot.Snapshot {
	t.Helper()
	engine, err := sweep.New(sweeptest.NewRecord(), nil, 1)
	require.NoError(t, err)
	for _, event := range events {
		engine.Apply(event)
	}
	result, err := engine.BuildSnapshot(time.Time{})
	require.NoError(t, err)
	require.NoError(t, verify.CheckSnapshot(result, sweeptest.ListEvents(events)))
	return result
}

func TestWhatRestsOnUnconfirmedAbsencesIsUndecided(t *testing.T) {
	t.Parallel()
	run := startRun(t, sweeptest.NewRandomNetwork(40, 160, 1), 1)
	complete := finishRun(t, run)
	for _, event := range run.Events {
		if event.Result != nil {
			event.Result.Batch.HorizonBatches = nil
		}
	}
	assert.Zero(t, complete.Coverage.UndecidedPairCount)
	assert.Zero(t, buildSnapshot(t, run.Events).Coverage.AbsentPairCount)
}

func TestHubIsMappedWithRecheckedStarsThatVerify(t *testing.T) {
	t.Parallel()
	network := sweeptest.NewRandomNetwork(200, 400, 1)
	network.AddPeer(sweeptest.Peer{}, 20*time.Millisecond, rand.New(rand.NewPCG(1, 1)).Perm(200)[:180]...)
	run := startRun(t, network, 1)
	finishRun(t, run)
	result := buildSnapshot(t, run.Events)

	assert.InDelta(t, 1, checkMap(t, network, result), 0)
	assert.True(t, slices.ContainsFunc(result.Links, func(link snapshot.Link) bool { return link.Evidence[1].Kind == snapshot.ProofRecheckedStar }))
}

// The slow link also prolongs the sweep past the horizon of the closed link's absence.
func TestSlowClosedAndChangedLinksAreUndecided(t *testing.T) {
	t.Parallel()
	network := sweeptest.NewRandomNetwork(40, 160, 1)
	network.Links[0].Delay = 8 * time.Second
	run := startRunWithSettings(t, network, func(s *measurement.Settings) { s.MaxWindow = 100 * time.Second }) // no time for a later instant
	advanceToInstant(t, run)
	network.Links[3].Closed = sweeptest.Interval{Start: run.Elapsed, End: sweeptest.Forever}
	network.Links[6].Delay += 200 * time.Millisecond
	result := finishRun(t, run)

	assert.Equal(t, [][2]string{{"0", "1"}, {"3", "4"}, {"6", "7"}}, result.UndecidedPairs)
	assert.InDelta(t, 10000, result.Coverage.AbsenceHorizonMs, 0)
}

// The peer has two links, so its path passes every probe in which it is not accounted for.
func TestDelistedPeerThatKeepsRelayingLeavesNoFalseLink(t *testing.T) {
	t.Parallel()
	for start := 20 * time.Second; start < 80*time.Second; start += 10 * time.Second {
		network := sweeptest.NewRandomNetwork(30, 60, 1)
		relay := network.AddPeer(sweeptest.Peer{Delisted: sweeptest.Interval{Start: start, End: sweeptest.Forever}}, 400*time.Millisecond, 20)
		network.Links = append(network.Links, sweeptest.Link{A: 5, B: relay, Delay: time.Millisecond})
		assert.InDelta(t, 1, checkMap(t, network, finishRun(t, startRun(t, network, 1))), 2.0/60, "delisted at %s", start)
	}
}

func TestWeaknessesDegradeTheMap(t *testing.T) {
	t.Parallel()
	network, record := sweeptest.NewRandomNetwork(20, 50, 1), sweeptest.NewRecord()
	network.Peers[1].Silent, network.Peers[2].Silent, network.Peers[3].Silent = true, true, true
	record.Settings.ExclusiveChannels = false
	run, err := sweeptest.NewRun(network, record, nil, 1)
	require.NoError(t, err)
	quality := finishRun(t, run).Quality

	assert.Equal(t, snapshot.GradeDegraded, quality.Grade)
	for _, expected := range []string{"3 of the 20 listed peers", "was waived"} {
		assert.Contains(t, strings.Join(quality.Reasons, "\n"), expected)
	}
}

// Each closed link returns with its old delay, which neither the topology nor a transit reveals.
// It returns in exclusive batches and no peer has two such links, so no hidden relay can explain it.
func TestRedialedLinksAreEstimatedAndWithheld(t *testing.T) {
	t.Parallel()
	network, random := sweeptest.NewRandomNetwork(200, 600, 1), rand.New(rand.NewPCG(1, 1))
	for index := range 100 {
		start := 56*time.Second + time.Duration(random.Int64N(int64(6*time.Second)))
		network.Links[2*index].Closed = sweeptest.Interval{Start: start, End: start + 10*time.Second}
	}
	run := startRun(t, network, 1)
	_, err := run.FinishSweep()
	require.ErrorContains(t, err, "withheld to keep within max_false_links (0.05)")

	record := sweeptest.NewRecord()
	record.Settings.MaxFalseLinks = 1000
	complete, err := replayEvents(t, record, run.Events).BuildSnapshot(time.Time{})
	require.NoError(t, err)
	record.Settings.MaxFalseLinks = 0.8 * complete.Coverage.ExpectedFalseLinks
	result, err := replayEvents(t, record, run.Events).BuildSnapshot(time.Time{})
	require.NoError(t, err)

	require.NoError(t, verify.CheckSnapshot(result, sweeptest.ListEvents(run.Events)))
	require.NotEmpty(t, result.UncertainLinks)
	assert.InDelta(t, 0.99, result.Coverage.ExpectedFalseLinks/record.Settings.MaxFalseLinks, 0.01, "the limit, less at most the risk of one link")
	assert.Contains(t, strings.Join(result.Quality.Reasons, "\n"), "closed and reopened around the instant")

	// This limit permits published links that were closed at the instant. All other checks of checkMap apply.
	for _, published := range result.Links {
		for index, link := range network.Links {
			if sortPair(strconv.Itoa(link.A), strconv.Itoa(link.B)) == sortPair(published.A, published.B) {
				network.Links[index].Closed = sweeptest.Interval{}
			}
		}
	}
	assert.Positive(t, checkMap(t, network, result))
}

func TestRiskiestLinksAreWithheldAboveTheLimit(t *testing.T) {
	t.Parallel()
	const ringSize, cliqueSize = 60, 6
	network := sweeptest.NewRandomNetwork(ringSize, 120, 1)
	for neighbors := []int{0}; len(neighbors) < cliqueSize; {
		neighbors = append(neighbors, network.AddPeer(sweeptest.Peer{}, 20*time.Millisecond, neighbors...))
	}
	limit := finishRun(t, startRun(t, network, 1)).Coverage.ExpectedFalseLinks / 4
	result := finishRun(t, startRunWithSettings(t, network, func(s *measurement.Settings) { s.MaxFalseLinks, s.MaxWindow = limit, 100*time.Second })) // no time for sampling

	require.NotEmpty(t, result.UncertainLinks)
	assert.Len(t, network.Links, len(result.Links)+len(result.UncertainLinks))
	assert.Len(t, result.UndecidedPairs, len(result.UncertainLinks))
	assert.LessOrEqual(t, result.Coverage.ExpectedFalseLinks, limit)
	assert.Equal(t, snapshot.GradeDegraded, result.Quality.Grade)
	for _, link := range result.UncertainLinks {
		assert.Subset(t, []string{"0", "60", "61", "62", "63", "64"}, []string{link.A, link.B})
	}
}

// The relay's pair passes in open batches and fails in exclusive ones, as a link that closed does.
func TestUndetectedRelayIsNotTakenForChurn(t *testing.T) {
	runSeeds(t, 8, func(t *testing.T, seed uint64) {
		network := sweeptest.NewRandomNetwork(8, 13, seed)
		for position := range 3 {
			relay := network.AddPeer(sweeptest.Peer{Hidden: true}, 400*time.Millisecond, position+4)
			network.Links = append(network.Links, sweeptest.Link{A: position, B: relay, Delay: time.Millisecond})
		}
		result := finishRun(t, startRun(t, network, seed))
		assert.Empty(t, result.UncertainLinks)
		assert.InDelta(t, 1, checkMap(t, network, result), 0)
	})
}

func TestPairsThatPassAgainInExclusiveBatchesMakeRelaysCount(t *testing.T) {
	t.Parallel()
	network, record := newNetworkWithRelays(100, 500, 4, 1), sweeptest.NewRecord()
	for index := 3; index < 100; index += 5 {
		network.Links[index].Closed = sweeptest.Interval{Start: 15 * time.Second, End: 66 * time.Second}
	}
	record.Settings.MaxFalseLinks = 1000
	run, err := sweeptest.NewRun(network, record, nil, 1)
	require.NoError(t, err)
	result := finishRun(t, run)

	assert.Greater(t, result.Coverage.ExpectedFalseLinks, 5*result.Coverage.EstimatedHiddenRelays)
	assert.Contains(t, strings.Join(result.Quality.Reasons, "\n"), "passed again in exclusive batches")
}
