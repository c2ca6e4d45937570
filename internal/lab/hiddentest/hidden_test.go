package hiddentest

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/lab/score"
	"gossipmap/internal/lab/simulator/virtual"
	"gossipmap/internal/lab/truth"
	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/hidden"
	"gossipmap/internal/sweep/pairs"
	"gossipmap/scenarios"
	"gossipmap/snapshot"
)

// discoveryBatchCount is what the cap on gossip leaves on the scenario living.
const discoveryBatchCount = 250

func loadSmallNetwork(t testing.TB, overrides ...string) *scenario.Scenario {
	config, err := scenarios.Load("living", append([]string{"network.peers=600", "network.links=3600", "mapper.probers=8"}, overrides...)...)
	require.NoError(t, err)
	return config
}

// mapNetwork runs discovery, the instant and confirmation.
func (s *sweep) mapNetwork() {
	s.runBatches(discoveryBatchCount)
	s.commitInstant()
	s.runBatches(hidden.MaxBatchCount)
}

func getShare(ratio score.Ratio) float64 { return float64(ratio.Count) / float64(ratio.Total) }

// Small networks have more coincidences, so the mapper withholds more of their links than of those in BenchmarkScenarios.
func TestMapsHiddenPeers(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name                      string
		overrides                 []string
		lag                       lagModel
		minRecall, maxHalfWidthMs float64
	}{
		{name: "without lag", minRecall: 0.75, maxHalfWidthMs: 8},
		{name: "with lag", lag: lagModel{virtual.Machines{Count: 4, PacketRate: 6000}, 3 * time.Millisecond}, minRecall: 0.75, maxHalfWidthMs: 15},
		{name: "with classes, silent peers, dead entries and churn", minRecall: 0.35, maxHalfWidthMs: 10, overrides: []string{
			"network.peer_classes=[{share: 0.2, replace_bump_percent: 25}]", "network.silent_fraction=0.03", "network.directory.dead_fraction=0.1",
			"network.churn={links_per_hour: 0.2, peers_per_hour: 0.1}",
		}},
		{name: "behind NAT", minRecall: 0.6, maxHalfWidthMs: 10, overrides: []string{
			"network.peers=900", "network.links=6000", "network.unreachable_fraction=0.5", "network.unreachable_outbound_links=8",
		}},
		{name: "with many links between hidden peers", minRecall: 0.15, maxHalfWidthMs: 10, overrides: []string{
			"network.peers=1200", "network.links=8400", "network.unreachable_fraction=0.5",
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			s := startSweep(t, loadSmallNetwork(t, test.overrides...), test.lag)
			results := map[measurement.BatchID]*measurement.Result{}
			s.handleResult = func(result *measurement.Result) { results[result.Batch.ID] = result }
			s.mapNetwork()
			built, accuracy := s.scoreMap(s.network.BuildTruth())
			t.Logf("%d batches, estimated precision %.4f, %d withheld: %+v", s.batchCount, built.Precision, built.WithheldLinkCount, accuracy)
			assert.GreaterOrEqual(t, getShare(accuracy.Recall), test.minRecall)
			// False links come in groups, and a small map has few, so the limit includes one standard deviation.
			expectedFalseCount := (1 - hidden.MinPrecision) * float64(accuracy.Precision.Total)
			assert.LessOrEqual(t, float64(accuracy.Precision.Total-accuracy.Precision.Count), expectedFalseCount+math.Sqrt(expectedFalseCount))
			assert.GreaterOrEqual(t, built.Precision, hidden.MinPrecision)
			assert.GreaterOrEqual(t, getShare(accuracy.Delay.Coverage), 0.95)
			assert.LessOrEqual(t, accuracy.Delay.MedianHalfWidthMs, test.maxHalfWidthMs)
			assert.Zero(t, s.network.GetCounters().FloodDrops)
			for _, peer := range built.Peers {
				for _, link := range peer.Links {
					checkEvidence(t, s, results, link)
				}
			}
		})
	}
}

// checkEvidence applies the rules of docs/hidden-peers.md to the saved results.
func checkEvidence(t *testing.T, s *sweep, results map[measurement.BatchID]*measurement.Result, link snapshot.HiddenLink) {
	require.Len(t, link.Evidence, 2)
	first, second, sink := link.Evidence[0], link.Evidence[1], s.graph.indexes[link.Peer]
	require.True(t, results[first.BatchID].Batch.CheckedAt.Before(s.instant))
	require.True(t, results[second.BatchID].Batch.ReleasedAt.After(s.instant))
	require.NotEqual(t, first.Source, second.Source)
	require.NotEqual(t, first.Prober, second.Prober)
	for _, evidence := range link.Evidence {
		result, source := results[evidence.BatchID], s.graph.indexes[evidence.Source]
		require.Contains(t, result.Batch.Layers[evidence.Layer].Sources, source)
		require.True(t, slices.Contains(result.Batch.Layers[evidence.Layer].Sinks, sink))
		require.NotContains(t, s.graph.neighbors[sink], source)
		index := slices.IndexFunc(result.Observations, func(o *measurement.Observation) bool { return o.ID() == evidence.ObservationID })
		require.True(t, slices.ContainsFunc(result.Observations[index].Hits, func(hit measurement.Hit) bool {
			return hit.Peer == sink && hit.Source == source && int(hit.Layer) == evidence.Layer && hit.BeforeCheck
		}), "observation %s lacks the hit of %+v", evidence.ObservationID, evidence)
	}
}

func TestReplayGivesSameMap(t *testing.T) {
	t.Parallel()
	s := startSweep(t, loadSmallNetwork(t, "seed=2"), lagModel{machines: virtual.Machines{Count: 4, PacketRate: 20000}})
	replayed := hidden.NewMapper(s.graph, 99)
	s.handleResult = replayed.AddResult
	s.runBatches(70)
	s.commitInstant()
	replayed.SetInstant(s.instant)
	s.runBatches(10)
	expected := s.mapper.BuildMap(s.graph.ids)
	require.NotEmpty(t, expected.Peers)
	assert.Equal(t, expected, replayed.BuildMap(s.graph.ids))
	assert.Equal(t, s.mapper.NeedsBatches(), replayed.NeedsBatches())
}

func TestEndsEarlyWithoutRelay(t *testing.T) {
	t.Parallel()
	s := startSweep(t, loadSmallNetwork(t, "network.unreachable_fraction=0", "network.churn={links_per_hour: 0, peers_per_hour: 0}"), lagModel{})
	assert.InDelta(t, 10, s.runBatches(discoveryBatchCount), 2)
	s.commitInstant()
	assert.Zero(t, s.runBatches(discoveryBatchCount))
	assert.Equal(t, hidden.Map{}, s.mapper.BuildMap(s.graph.ids))
}

// The second instant shows that a confirmation does not outlive the instant that it followed.
func TestOmitsLinksThatClosedBeforeInstant(t *testing.T) {
	t.Parallel()
	s := startSweep(t, loadSmallNetwork(t, "seed=3", "network.churn={links_per_hour: 0, peers_per_hour: 0}"), lagModel{})
	assert.Less(t, s.runBatches(discoveryBatchCount), discoveryBatchCount, "discovery must end when it finds nothing more")
	s.commitInstant()
	assert.Empty(t, s.mapper.BuildMap(s.graph.ids).Peers, "no link has a pass after the instant")
	s.runBatches(hidden.MaxBatchCount)
	history, isHidden, closedCount := s.network.BuildTruth(), map[string]bool{}, 0
	firstMap, firstInstant := s.mapper.BuildMap(s.graph.ids), s.instant
	for _, peer := range history.Peers {
		isHidden[peer.ID] = peer.Kind == truth.KindUnreachable
	}
	for index, link := range history.Links {
		if isHidden[link.A] != isHidden[link.B] && closedCount < 12 {
			s.network.InterruptLink(index, time.Hour)
			closedCount++
		}
	}
	s.network.AdvanceTime(time.Second)
	s.commitInstant()
	s.runBatches(hidden.MaxBatchCount)
	history, secondMap := s.network.BuildTruth(), s.mapper.BuildMap(s.graph.ids)
	countClosedLinks := func(built hidden.Map) int {
		return scorePeers(built, history, firstInstant).Precision.Count - scorePeers(built, history, s.instant).Precision.Count
	}
	assert.Greater(t, countClosedLinks(firstMap), closedCount/2)
	assert.Zero(t, countClosedLinks(secondMap))
	assert.Greater(t, len(secondMap.Peers), len(firstMap.Peers)*3/4)
}

func TestPlansObeyConstraints(t *testing.T) {
	t.Parallel()
	s := startSweep(t, loadSmallNetwork(t, "seed=4"), lagModel{machines: virtual.Machines{Count: 4, PacketRate: 20000}})
	s.runBatches(45)
	peerCount, deferredCount := len(s.graph.ids), 0
	constraints := measurement.Constraints{Shape: measurement.Shape{LayerCount: 5, SinkRoleLimit: 2}, SinkRoleLimits: make([]uint8, peerCount-3)}
	usable := pairs.NewSet(peerCount)
	for _, peer := range s.graph.observable {
		if peer%7 != 0 {
			usable.Add(peer)
		}
		if peer%5 == 0 {
			constraints.NonSinks = append(constraints.NonSinks, peer)
		}
	}
	for peer := range constraints.SinkRoleLimits {
		constraints.SinkRoleLimits[peer] = uint8(min(peer%11, 2))
	}
	for range 8 {
		plan, isPlanned := s.mapper.PlanBatch(constraints, usable, peerCount)
		require.True(t, isPlanned)
		require.LessOrEqual(t, len(plan.Layers), constraints.Shape.LayerCount)
		var decoyHolders []measurement.PeerIndex
		for _, layer := range plan.Layers {
			require.Subset(t, plan.Origins, layer.Sources)
			if decoyHolders = append(decoyHolders, layer.Sinks...); layer.IsDeferred {
				decoyHolders, deferredCount = append(decoyHolders, layer.Sources...), deferredCount+1
			}
		}
		require.NotEmpty(t, decoyHolders)
		for index, peer := range decoyHolders {
			require.NotContains(t, decoyHolders[:index], peer, "a second sink role")
			require.True(t, usable.Contains(peer) && peer%5 != 0 && peer%11 != 0 && int(peer) < len(constraints.SinkRoleLimits), "peer %d must have no sink role", peer)
		}
		require.False(t, slices.ContainsFunc(plan.Origins, func(peer measurement.PeerIndex) bool { return !usable.Contains(peer) }))
	}
	assert.Positive(t, deferredCount)
}
