package cuttest

import (
	"flag"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/lab/simulator"
	"gossipmap/internal/lab/simulator/virtual"
	"gossipmap/internal/leader"
	"gossipmap/internal/measurement"
	"gossipmap/internal/status"
	"gossipmap/internal/verify"
	"gossipmap/protocol"
	"gossipmap/snapshot"
)

var (
	firstSeed  = flag.Uint64("seed", 1, "seed of the first run of each test")
	seedCount  = flag.Uint64("seeds", 1, "runs of each seeded test")
	logsLeader = flag.Bool("log", false, "print the leader's log")
)

// testbed is a random network with a cluster.
type testbed struct {
	*Network
	t              *testing.T
	cluster        *simulator.Cluster
	listed, hidden []*Node
	proberCount    int
}

func runSeeds(t *testing.T, run func(t *testing.T, seed uint64)) {
	t.Helper()
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Log("seed", seed)
		run(t, seed)
	}
}

// newTestbed gives each link 5 to 155 ms, and a tenth of them up to 800 ms more.
func newTestbed(t *testing.T, seed uint64, listedCount, hiddenCount, meanDegree int) *testbed {
	t.Helper()
	config, err := scenario.Load("../../../scenarios/demo.yaml", "network.peers=16", "network.links=32")
	require.NoError(t, err)
	clock, err := virtual.New(config)
	require.NoError(t, err)
	b := &testbed{Network: NewNetwork(clock, rand.New(rand.NewPCG(seed, 0))), t: t, proberCount: 4}
	for range listedCount + hiddenCount {
		b.AddNode()
	}
	b.listed, b.hidden = b.Nodes[:listedCount:listedCount], slices.Clone(b.Nodes[listedCount:])
	for _, node := range b.listed {
		b.ListNode(node, node.ID)
	}
	for len(b.Links) < len(b.Nodes)*meanDegree/2 {
		b.OpenLink(b.drawNode(b.Nodes), b.drawNode(b.Nodes), b.drawDelay())
	}
	return b
}

func (b *testbed) drawNode(nodes []*Node) *Node { return nodes[b.random.IntN(len(nodes))] }

func (b *testbed) drawDelay() time.Duration {
	delayMs := 5 + b.random.IntN(150)
	if b.random.IntN(10) == 0 {
		delayMs += b.random.IntN(800)
	}
	return time.Duration(delayMs) * time.Millisecond
}

func (b *testbed) drawUnlinkedPair() [2]*Node {
	for {
		if ends := [2]*Node{b.drawNode(b.listed), b.drawNode(b.listed)}; ends[0] != ends[1] && b.FindLink(ends[0], ends[1]) == nil {
			return ends
		}
	}
}

// addParallelRelays joins count unlinked pairs by two hidden nodes, each 5 ms from one end and 2.5 s from the other.
func (b *testbed) addParallelRelays(count int, client Client) {
	for range count {
		ends := b.drawUnlinkedPair()
		for side := range 2 {
			relay := b.AddNode()
			relay.Client = client
			b.OpenLink(relay, ends[side], 5*time.Millisecond)
			b.OpenLink(relay, ends[1-side], 2500*time.Millisecond)
		}
	}
}

func (b *testbed) repeatEvery(interval time.Duration, action func()) {
	b.ScheduleAfter(interval, func() {
		action()
		b.repeatEvery(interval, action)
	})
}

// startChurn replaces a link every 5 minutes for each node. Like go-ethereum's peer dropper, it closes no new link.
func (b *testbed) startChurn() {
	oldCount := len(b.Links)
	b.repeatEvery(5*time.Minute/time.Duration(len(b.Nodes)), func() {
		b.Links[b.random.IntN(oldCount)].Close()
		b.OpenLink(b.drawNode(b.Nodes), b.drawNode(b.Nodes), b.drawDelay())
	})
}

func (b *testbed) startCluster(flags ...string) {
	flagSet, logger := new(pflag.FlagSet), slog.New(slog.DiscardHandler)
	mapper := leader.NewConfig(flagSet, protocol.Capabilities{CutLayers: true, GetPeerKey: func(address string) string { return address }})
	mapper.Preparer = b.Network
	require.NoError(b.t, flagSet.Parse(append([]string{"--sweep-interval=0"}, flags...)))
	require.NoError(b.t, mapper.Resolve())
	if *logsLeader {
		logger = slog.New(slog.NewTextHandler(b.t.Output(), &slog.HandlerOptions{ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
			if attribute.Key == slog.TimeKey {
				return slog.Duration(slog.TimeKey, b.GetTime().Round(time.Millisecond))
			}
			return attribute
		}}))
	}
	regions := slices.Repeat([]scenario.Region{scenario.CoordinatorRegion}, b.proberCount)
	b.cluster = simulator.StartModelCluster(b.Network, b.Network.Network, *mapper, regions, rand.New(rand.NewPCG(b.random.Uint64(), 0)), logger)
	b.AdvanceTime(2 * time.Second)
}

// runSweep returns the record of a new sweep once it has ended.
func (b *testbed) runSweep() (record measurement.Sweep) {
	b.t.Helper()
	if b.cluster == nil {
		b.startCluster()
	}
	var id measurement.SweepID
	b.cluster.GetLeader().StartSweep(status.SweepRequest{}, b.GetWallTime(), func(started measurement.Sweep, err error) {
		require.NoError(b.t, err)
		id = started.ID
	})
	for deadline := b.GetTime() + 2*time.Hour; record.ID != id || record.EndedAt.IsZero(); {
		require.Less(b.t, b.GetTime(), deadline)
		b.AdvanceTime(time.Second)
		var err error
		record, err = b.cluster.Store.GetLatestSweep(b.t.Context())
		require.NoError(b.t, err)
		require.NoError(b.t, b.cluster.GetLeader().Err())
	}
	return record
}

// outcome compares a map with the truth.
type outcome struct {
	*snapshot.Snapshot
	record measurement.Sweep
	// stableCount is the number of links between standard listed nodes that were open in the whole window.
	stableCount, missedCount  int
	falseLinks, falseAbsences [][2]string
	// coverage is the share of the links whose bounds contain their delay.
	coverage float64
}

// mapNetwork is publishMap, and also requires that the map has no false link or absence at its instant.
func (b *testbed) mapNetwork() outcome {
	b.t.Helper()
	result := b.publishMap()
	require.Empty(b.t, result.falseLinks, "false links")
	require.Empty(b.t, result.falseAbsences, "false absences")
	return result
}

// publishMap requires a map that verifies, from a sweep that keeps the budget.
func (b *testbed) publishMap() outcome {
	b.t.Helper()
	record := b.runSweep()
	require.Equal(b.t, measurement.OutcomePublished, record.Outcome, record.Reason)
	published, err := b.cluster.Store.LoadSnapshot(b.t.Context(), record.Snapshot)
	require.NoError(b.t, err)
	require.NoError(b.t, verify.CheckSnapshot(published, b.cluster.Store.ReadEvents(b.t.Context(), record.ID, 0)))
	for _, reason := range published.Quality.Reasons {
		require.NotContains(b.t, reason, "verification rejected")
	}
	require.LessOrEqual(b.t, max(b.PeakWriteCount, b.PeakPendingCount), record.Settings.Budget)
	result := b.compareWithTruth(published)
	result.record = record
	b.t.Logf("%d rounds, %.0f s, %d of %d stable links, %d undecided pairs, coverage %.3f, %.2g false links expected, %g hidden relays, %v",
		record.BatchCount, record.EndedAt.Sub(record.StartedAt).Seconds(), result.stableCount-result.missedCount, result.stableCount,
		published.Coverage.UndecidedPairCount, result.coverage, published.Coverage.ExpectedFalseLinks, published.Coverage.EstimatedHiddenRelays, published.Quality.Reasons)
	return result
}

func (b *testbed) compareWithTruth(published *snapshot.Snapshot) outcome {
	newKey := func(a, b string) [2]string { return [2]string{min(a, b), max(a, b)} }
	unmatched, isUndecided, isDecided := map[[2]string]snapshot.Delay{}, map[[2]string]bool{}, map[string]bool{}
	for _, link := range published.Links {
		unmatched[newKey(link.A, link.B)] = link.Delay
	}
	for _, ends := range published.UndecidedPairs {
		isUndecided[newKey(ends[0], ends[1])] = true
	}
	for _, peer := range published.Peers {
		isDecided[peer.ID] = !peer.UndecidedByDefault
	}
	result, window := outcome{Snapshot: published}, published.Window
	isMappable := func(node *Node) bool { return node.Client == ClientStandard && slices.Contains(b.listed, node) }
	for _, link := range b.Links {
		isOpenAt := func(at snapshot.Time) bool {
			return snapshot.NewTime(link.OpenedAt) <= at && (link.ClosedAt.IsZero() || snapshot.NewTime(link.ClosedAt) > at)
		}
		if !isOpenAt(window.Instant) {
			continue
		}
		ends, delayMs := newKey(link.Ends[0].ID, link.Ends[1].ID), link.Delay.Seconds()*1000
		delay, isPublished := unmatched[ends]
		delete(unmatched, ends)
		if !isPublished && !isUndecided[ends] && isDecided[ends[0]] && isDecided[ends[1]] {
			result.falseAbsences = append(result.falseAbsences, ends)
		}
		if isPublished && delay.Lower <= delayMs && delayMs <= delay.Upper {
			result.coverage += 1 / float64(len(published.Links))
		}
		if isOpenAt(window.Start) && isOpenAt(window.End) && isMappable(link.Ends[0]) && isMappable(link.Ends[1]) {
			if result.stableCount++; !isPublished {
				result.missedCount++
			}
		}
	}
	result.falseLinks = slices.Collect(maps.Keys(unmatched))
	return result
}
