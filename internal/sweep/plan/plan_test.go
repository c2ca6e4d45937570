package plan

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/pairs"
)

func getDefaultShape() measurement.Shape { return measurement.Shape{LayerCount: 6, SinkRoleLimit: 1} }

func drawShape(t *rapid.T) measurement.Shape {
	return measurement.Shape{LayerCount: rapid.IntRange(1, 32).Draw(t, "layer count"), SinkRoleLimit: rapid.IntRange(1, 4).Draw(t, "sink role limit")}
}

func createPlanner(t require.TestingT, name string, seed uint64) Planner {
	planner, err := New(name, seed)
	require.NoError(t, err)
	return planner
}

// runDiscovery plans until the planner is idle, requires that every link is then proved
// and every other pair absent, and returns the number of batches.
func runDiscovery(t require.TestingT, m *model, planner Planner, maxBatchCount int) int {
	batchCount := 0
	for isRunning := true; isRunning; {
		layers := planner.PlanLayers(&m.request)
		require.NoError(t, checkShape(&m.request, layers))
		batchCount += min(1, len(layers))
		require.LessOrEqual(t, batchCount, maxBatchCount, "batch count")
		isRunning = m.runBatch(layers)
	}
	require.Zero(t, m.request.Table.CountUndecidedPairs(nil))
	require.Equal(t, listLinks(m.truth), listLinks(m.request.Table))
	require.Len(t, m.proved, m.truth.GetCandidateCount())
	return batchCount
}

// newProofRequest marks the undecided pairs of table absent and requests each link.
func newProofRequest(table *pairs.Table, strict bool) *Request {
	for a := range peerIndex(table.GetPeerCount()) {
		for _, b := range slices.Collect(table.UndecidedAmong(a, pairs.NewFullSet(table.GetPeerCount()))) {
			table.SetState(a, b, pairs.Absent)
		}
	}
	request := &Request{Table: table, Constraints: measurement.Constraints{Shape: getDefaultShape()}, Discover: true}
	for _, link := range listLinks(table) {
		request.Proofs = append(request.Proofs, Proof{Probe: link, Strict: strict})
	}
	return request
}

// runProofPass plans until no request is left, and returns the number of batches.
func runProofPass(t require.TestingT, request *Request) int {
	planner, batchCount := createPlanner(t, "", 1), 0
	for ; len(request.Proofs) > 0; batchCount++ {
		layers, isServed := planner.PlanLayers(request), make(map[measurement.Probe]bool)
		require.NoError(t, checkShape(request, layers))
		require.NoError(t, checkTargets(request, layers))
		for _, layer := range layers {
			for _, target := range layer.Targets {
				isServed[normalizeProbe(target)] = true
			}
		}
		require.NotEmpty(t, isServed)
		request.Proofs = slices.DeleteFunc(request.Proofs, func(proof Proof) bool { return isServed[normalizeProbe(proof.Probe)] })
	}
	return batchCount
}

// generateRequest returns a request with every kind of pair and proof.
func generateRequest(peerCount, maxDegree int, random *rand.Rand) *Request {
	request := &Request{Table: pairs.NewTable(peerCount), Blocked: pairs.NewSet(peerCount), Discover: random.IntN(4) > 0}
	absentShare, linkShare := random.Float64()*1.2, float64(maxDegree)/float64(peerCount)
	for a := range peerIndex(peerCount) {
		if random.IntN(10) == 0 {
			request.Blocked.Add(a)
		}
		for b := range a {
			isLink := random.Float64() < linkShare
			if isLink && random.IntN(20) > 0 { // a few requests are for other pairs
				request.Table.SetState(a, b, pairs.Candidate)
			} else if random.Float64() < absentShare {
				request.Table.SetState(a, b, pairs.Absent)
			}
			if isLink && random.IntN(3) > 0 {
				request.Proofs = append(request.Proofs, Proof{
					Probe: measurement.Probe{Source: a, Sink: b}, Strict: random.IntN(2) == 0, Direction: Direction(random.IntN(2)),
				})
			}
		}
	}
	return request
}

func TestLayersKeepTheShapeAndCrossOnlyTargets(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		seed := rapid.Uint64().Draw(t, "seed")
		request := generateRequest(rapid.IntRange(0, 200).Draw(t, "peer count"), rapid.IntRange(0, 30).Draw(t, "degree"), rand.New(rand.NewPCG(seed, 0)))
		request.Shape = drawShape(t)
		layers := createPlanner(t, "", seed).PlanLayers(request)
		require.NoError(t, checkShape(request, layers))
		require.NoError(t, checkTargets(request, layers))
		hasProof := slices.ContainsFunc(request.Proofs, func(proof Proof) bool {
			return !request.Blocked.Contains(proof.Source) && !request.Blocked.Contains(proof.Sink)
		})
		require.Equal(t, hasProof || request.Discover && request.Table.CountUndecidedPairs(request.Blocked) > 0, len(layers) > 0)
		require.Equal(t, layers, createPlanner(t, "", seed).PlanLayers(request), "plans with equal seeds")
	})
}

func TestLayersKeepTheSinkRoleLimitOfEachPeer(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const peerCount = 60
		request := generateRequest(peerCount, 8, rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)))
		request.Shape, request.IsExclusive = drawShape(t), rapid.Bool().Draw(t, "exclusive")
		request.Budget = 1 + request.Shape.LayerCount + request.Shape.SinkRoleLimit + rapid.IntRange(0, 2).Draw(t, "common backlog")
		request.SinkRoleLimits = rapid.SliceOfN(rapid.Uint8Max(uint8(request.Shape.SinkRoleLimit)), peerCount-2, peerCount).Draw(t, "limits")
		request.SinkRoleCap, request.NonSinks = rapid.IntRange(0, 2).Draw(t, "cap"), []peerIndex{0, 1, 2, peerCount}
		name := rapid.SampledFrom([]string{NameAdaptive, NameSingleSink, NameRandomGroups}).Draw(t, "planner")
		require.NoError(t, checkShape(request, createPlanner(t, name, 1).PlanLayers(request)))
	})
}

func TestEveryPlannerCompletesSmallNetworks(t *testing.T) {
	for _, name := range []string{NameAdaptive, NameSinglePair, NameSingleSink, NameRandomGroups} {
		t.Run(name, rapid.MakeCheck(func(t *rapid.T) {
			seed, peerCount := rapid.Uint64().Draw(t, "seed"), rapid.IntRange(1, 14).Draw(t, "peer count")
			truth := generateNetwork(peerCount, rapid.IntRange(0, 2*peerCount*peerCount).Draw(t, "link count"), 0, seed)
			runDiscovery(t, newModel(truth, drawShape(t), seed), createPlanner(t, name, seed), 5000)
		}))
	}
}

func TestDiscoveryBatchCount(t *testing.T) {
	for _, network := range []struct{ linkCount, hubCount, maxBatchCount int }{{8500, 0, 38}, {4000, 4, 66}} {
		truth := generateNetwork(1000, network.linkCount, network.hubCount, 1)
		runDiscovery(t, newModel(truth, getDefaultShape(), 1), createPlanner(t, "", 1), network.maxBatchCount)
	}
}

// Peers whose pairs are undecided only among themselves must be split into sinks and
// sources. As sinks of the same layer they test nothing.
func TestUndecidedCliqueShrinksGeometrically(t *testing.T) {
	const cliqueSize = 300
	m := newModel(generateNetwork(2000, 17_000, 0, 1), getDefaultShape(), 1)
	m.request.Table = newProofRequest(generateNetwork(2000, 17_000, 0, 1), true).Table
	for _, link := range listLinks(m.truth) {
		m.proved[link] = true
	}
	for a := range peerIndex(cliqueSize) {
		for b := range a {
			if m.request.Table.GetState(a, b) == pairs.Absent {
				m.request.Table.SetState(a, b, pairs.Undecided)
			}
		}
	}
	runDiscovery(t, m, createPlanner(t, "", 1), 12)
}

func TestDefaultPlannerNeedsAFifthOfEachBaseline(t *testing.T) {
	countBatches := func(name string) int {
		return runDiscovery(t, newModel(generateNetwork(120, 600, 0, 1), getDefaultShape(), 1), createPlanner(t, name, 1), 5000)
	}
	defaultCount := countBatches("")
	for _, name := range []string{NameSinglePair, NameSingleSink, NameRandomGroups + ":8:8"} {
		require.Greater(t, countBatches(name), 5*defaultCount, name)
	}
}

func TestStrictPassUsesMostSinkRoles(t *testing.T) {
	request := newProofRequest(generateNetwork(2400, 20_400, 0, 1), true)
	require.LessOrEqual(t, runProofPass(t, request), 13, "the sink roles alone need 9 batches")
}

func TestHubsGetAStrictProofInNearlyEveryLayer(t *testing.T) {
	table := generateNetwork(1500, 6000, 3, 1)
	require.LessOrEqual(t, 6*runProofPass(t, newProofRequest(table, true)), len(table.GetNeighbors(0))*13/10)
}

func TestStarsProveAHubInFewBatches(t *testing.T) {
	require.LessOrEqual(t, runProofPass(t, newProofRequest(generateNetwork(3000, 0, 1, 1), false)), 1)
}

func TestNewPeerIsDecidedDuringAProofPass(t *testing.T) {
	const peerCount = 1000
	request := newProofRequest(generateNetwork(peerCount, 8000, 0, 1), false)
	request.Table.Grow(peerCount + 1)
	untested := pairs.NewFullSet(peerCount)
	for _, layer := range createPlanner(t, "", 1).PlanLayers(request) {
		// As a sink, the new peer would be hit and decide nothing.
		untested.Subtract(predictCoverage(peerCount+1, &layer, pairs.NewSet(peerCount+1, peerCount)).GetPartners(peerCount))
	}
	require.Less(t, untested.Count(), peerCount/2)
}

func TestPlanInFlightIsNotRepeatedUnlessItsSinkWasHit(t *testing.T) {
	request := &Request{Table: pairs.NewTable(3), Constraints: measurement.Constraints{Shape: getDefaultShape()}, Discover: true}
	request.Table.SetState(1, 2, pairs.Absent)
	request.InFlight = []measurement.Plan{{Layers: []measurement.Layer{{Sources: []peerIndex{1, 2}, Sinks: []peerIndex{0}}}}, {}}
	require.Empty(t, createPlanner(t, "", 1).PlanLayers(request))

	request.EarlyHits = [][]measurement.Probe{{{Source: 1, Sink: 0}, {Source: -1, Sink: 0}, {Source: 1, Sink: 99}}}
	layers := createPlanner(t, "", 1).PlanLayers(request)
	require.NotEmpty(t, layers)
	for _, layer := range layers {
		require.ElementsMatch(t, []peerIndex{0, 2}, slices.Concat(layer.Sources, layer.Sinks))
	}
}

func TestNewRejectsInvalidNames(t *testing.T) {
	_, err := New("greedy", 1)
	require.ErrorContains(t, err, `unknown planner "greedy"`)
	for _, percentages := range []string{"", "6", "0:3", "60:60", "NaN:3", "6:3:1"} {
		_, err = New(NameRandomGroups+":"+percentages, 1)
		require.ErrorContains(t, err, fmt.Sprintf("percentages %q", percentages))
	}
}

// BenchmarkPlanLayers plans one batch at several points of a full-size sweep.
func BenchmarkPlanLayers(b *testing.B) {
	m, planner := newModel(generateNetwork(15_000, 130_000, 0, 1), getDefaultShape(), 1), createPlanner(b, "", 1)
	measureRequest := func(name string, request *Request) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				planner.PlanLayers(request)
			}
		})
	}
	for batchCount := 1; m.runBatch(planner.PlanLayers(&m.request)); batchCount++ {
		if batchCount%5 == 0 {
			measureRequest(fmt.Sprintf("discovery/batch=%d", batchCount), &m.request)
		}
	}
	measureRequest("proofs", newProofRequest(m.request.Table, false))
}
