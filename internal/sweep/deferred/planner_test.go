package deferred

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/pairs"
	"gossipmap/internal/sweep/plan"
)

type linkKey [2]peerIndex

func newLinkKey(a, b peerIndex) linkKey { return linkKey{min(a, b), max(a, b)} }

// newRequest asks for three layers on a random graph. With a skew above 1, low indexes are hubs with many triangles.
func newRequest(peerCount, linkCount int, skew float64) (*Request, []plan.Proof) {
	random, table, delays := rand.New(rand.NewPCG(1, 2)), pairs.NewTable(peerCount), map[linkKey]float32{}
	drawPeer := func() peerIndex { return peerIndex(math.Pow(random.Float64(), skew) * float64(peerCount)) }
	var links []plan.Proof
	for len(links) < linkCount {
		if a, b := drawPeer(), drawPeer(); a != b && delays[newLinkKey(a, b)] == 0 {
			delays[newLinkKey(a, b)] = float32(55 * math.Exp(0.6*random.NormFloat64()))
			table.SetState(a, b, pairs.Candidate)
			links = append(links, plan.Proof{Probe: measurement.Probe{Source: a, Sink: b}})
		}
	}
	return &Request{
		Constraints: measurement.Constraints{Shape: measurement.Shape{LayerCount: 5, SinkRoleLimit: 1}},
		Table:       table, Usable: pairs.NewFullSet(peerCount), Samples: &Tally{}, MaxLayerCount: 3,
		EstimateDelay: func(probe measurement.Probe) float32 { return delays[newLinkKey(probe.Source, probe.Sink)] },
	}, links
}

// spreadMarkers applies the peers' rules to planned, and returns its result.
func spreadMarkers(request *Request, planned measurement.Plan) *measurement.Result {
	observation, peerCount := &measurement.Observation{}, request.Table.GetPeerCount()
	for layerIndex, layer := range planned.Layers {
		levels, decoys := layer.GetLevels(peerCount), pairs.NewSet(peerCount, slices.Concat(layer.Sources, layer.Sinks)...)
		var arrivals []measurement.Hit
		addArrival := func(hit measurement.Hit) {
			index, _ := slices.BinarySearchFunc(arrivals, hit, func(a, b measurement.Hit) int { return cmp.Compare(a.At, b.At) })
			arrivals = slices.Insert(arrivals, index, hit)
		}
		for _, source := range layer.Sources {
			at := measurement.Microseconds(planned.MarkerWindow.Microseconds() * int64(levels[source]) / math.MaxUint8)
			addArrival(measurement.Hit{Peer: source, Source: source, Layer: uint8(layerIndex), At: at})
		}
		for len(arrivals) > 0 {
			hit := arrivals[0]
			if arrivals = arrivals[1:]; !decoys.Contains(hit.Peer) {
				continue
			}
			decoys.Remove(hit.Peer)
			observation.Hits = append(observation.Hits, hit)
			for _, neighbor := range request.Table.GetNeighbors(hit.Peer) {
				if decoys.Contains(neighbor) && levels[neighbor] <= levels[hit.Source] {
					delay := measurement.Microseconds(1000 * request.EstimateDelay(measurement.Probe{Source: hit.Peer, Sink: neighbor}))
					addArrival(measurement.Hit{Peer: neighbor, Source: hit.Source, Layer: hit.Layer, At: hit.At + delay})
				}
			}
		}
	}
	return &measurement.Result{Batch: &measurement.Batch{Plan: planned}, Observations: []*measurement.Observation{observation}}
}

// requireStars fails unless each marker was held by exactly its planned sinks, of which no two are linked.
func requireStars(t *testing.T, request *Request, result *measurement.Result) {
	t.Helper()
	for layerIndex, layer := range result.Batch.Layers {
		expected, actual := map[peerIndex]peerIndex{}, map[peerIndex]peerIndex{}
		for _, target := range layer.Targets {
			expected[target.Sink], expected[target.Source] = target.Source, target.Source
		}
		for _, hit := range result.Observations[0].Hits {
			if int(hit.Layer) == layerIndex {
				actual[hit.Peer] = hit.Source
			}
		}
		require.Equal(t, expected, actual)
		for _, target := range layer.Targets {
			require.False(t, slices.ContainsFunc(request.Table.GetNeighbors(target.Sink), func(neighbor peerIndex) bool {
				source, hasRole := actual[neighbor]
				return hasRole && source == target.Source && neighbor != source
			}))
		}
	}
}

func TestStarsSampleNearlyAllLinksWithoutBeingOvertaken(t *testing.T) {
	for name, testCase := range map[string]struct {
		linkCount, batchCount int
		skew                  float64
	}{"degree 17": {8700, 5, 1}, "degree 60": {30_000, 20, 1}, "hubs": {8700, 10, 2}} {
		request, links := newRequest(1000, testCase.linkCount, testCase.skew)
		for request.Batch = range measurement.BatchID(testCase.batchCount) {
			planned, _ := PlanBatch(request)
			result := spreadMarkers(request, planned)
			requireStars(t, request, result)
			request.Samples.AddResult(result, false)
		}
		unsampled := slices.DeleteFunc(links, func(link plan.Proof) bool { return request.Samples.getLink(link.Source, link.Sink).sampleCount > 0 })
		assert.Less(t, len(unsampled), testCase.linkCount*5/100, name)
	}
}

func TestStrictProofsGetOneSinkInTheRequestedDirection(t *testing.T) {
	request, links := newRequest(1000, 8700, 1)
	request.Proofs, request.IsStrict = links[:4000], true
	planned, servedCount := PlanBatch(request)
	requireStars(t, request, spreadMarkers(request, planned))
	assert.Greater(t, servedCount, 1100)
	for _, layer := range planned.Layers {
		sinkCounts := map[peerIndex]int{}
		for _, target := range layer.Targets {
			sinkCounts[target.Source]++
		}
		request.Proofs = slices.DeleteFunc(request.Proofs, func(proof plan.Proof) bool {
			return sinkCounts[proof.Source] == 1 && slices.Contains(layer.Targets, proof.Probe)
		})
	}
	assert.Len(t, request.Proofs, 4000-servedCount)
}

func TestSourcesAndSinksKeepTheLimitsOfSinkRoles(t *testing.T) {
	const peerCount = 300
	request, _ := newRequest(peerCount, 3000, 1)
	request.Shape, request.NonSinks = measurement.Shape{LayerCount: 3, SinkRoleLimit: 3}, []peerIndex{3}
	request.Usable.Remove(7)
	for peer := range peerCount {
		request.SinkRoleLimits = append(request.SinkRoleLimits, uint8(peer%4))
	}
	planned, _ := PlanBatch(request)
	roleCounts := make([]uint8, peerCount)
	for _, layer := range planned.Layers {
		for _, peer := range slices.Concat(layer.Sources, layer.Sinks) {
			roleCounts[peer]++
			require.LessOrEqual(t, roleCounts[peer], request.SinkRoleLimits[peer])
		}
	}
	assert.EqualValues(t, 3, slices.Max(roleCounts))
	assert.Zero(t, roleCounts[3]+roleCounts[7])
}

func TestFailedProbeIsRepeatedTwiceAndForAProofOnlyIfOvertaken(t *testing.T) {
	for isOvertaken, repeatedCount := range map[bool]int{true: 5, false: 0} {
		request, links := newRequest(100, 5, 1)
		request.Proofs, request.MaxLayerCount = links, 1
		for _, expected := range []struct{ servedCount, layerCount int }{{5, 1}, {repeatedCount, 1}, {repeatedCount, 1}, {0, 0}} {
			planned, servedCount := PlanBatch(request)
			require.Equal(t, expected.servedCount, servedCount)
			require.Len(t, planned.Layers, expected.layerCount)
			result := spreadMarkers(request, planned)
			var hits []measurement.Hit
			for _, hit := range result.Observations[0].Hits {
				if hit.Peer == hit.Source {
					hits = append(hits, hit)
				} else if hit.Source++; isOvertaken {
					hits = append(hits, hit)
				}
			}
			result.Observations[0].Hits = hits
			request.Samples.AddResult(result, false)
		}
	}
}

func TestLagIsJudgedAgainstTheJitterAndLengthensTheWindow(t *testing.T) {
	newResult := func(releaseLag, markerLag measurement.Microseconds) *measurement.Result {
		return &measurement.Result{
			Batch:        &measurement.Batch{Plan: measurement.Plan{Layers: []measurement.Layer{{}, {IsDeferred: true}, {IsDeferred: true}}, MarkerWindow: time.Second}},
			Observations: []*measurement.Observation{{}, {}, {ReleaseLag: releaseLag, MarkerLag: markerLag}},
		}
	}
	for jitter, expectedLag := range map[time.Duration]bool{2 * time.Millisecond: true, 10 * time.Millisecond: false} {
		var monitor LagMonitor
		monitor.AddJitter(jitter)
		assert.False(t, monitor.AddResult(newResult(30_000, 0)))
		assert.Equal(t, expectedLag, monitor.IsWaveLagging())
		initial := monitor.GetLayerTime()
		assert.Equal(t, expectedLag, monitor.AddResult(newResult(30_000, 30_000)))
		assert.Equal(t, expectedLag, monitor.GetLayerTime() > initial)
		assert.Less(t, monitor.GetLayerTime(), initial*3/2)
		monitor.AddResult(newResult(30_000, 7000))
		assert.Equal(t, initial, monitor.GetLayerTime())
	}
}

func TestOneLowMeasurementDoesNotCapTheJitter(t *testing.T) {
	var monitor LagMonitor
	monitor.AddJitter(time.Millisecond)
	monitor.AddJitter(2 * time.Millisecond)
	assert.Greater(t, monitor.GetMaxJitter(), 2*time.Millisecond)
	monitor.AddResult(&measurement.Result{Batch: &measurement.Batch{}, Observations: []*measurement.Observation{{ReleaseLag: 30_000}}})
	assert.InEpsilon(t, 1600*time.Microsecond, monitor.GetMaxJitter(), 0.1)
}

func BenchmarkPlanBatch(b *testing.B) {
	for name, size := range map[string][2]int{"observatory": {15_000, 130_000}, "dense": {25_000, 1_000_000}} {
		request, _ := newRequest(size[0], size[1], 1)
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				PlanBatch(request)
			}
		})
	}
}

func TestDeferredLayerUsesOnlyTheSpareRolesOfAPlan(t *testing.T) {
	const peerCount = 300
	for ordinaryCount, expectedCount := range map[int]int{6: 6, 5: 5, 4: 5} {
		request, _ := newRequest(peerCount, 3000, 1)
		request.Shape = measurement.Shape{LayerCount: 6, SinkRoleLimit: 1}
		ordinary := measurement.Plan{Layers: make([]measurement.Layer, ordinaryCount)}
		for peer := range peerIndex(peerCount / 3) {
			layer := &ordinary.Layers[int(peer)%ordinaryCount]
			layer.Sinks = append(layer.Sinks, peer)
		}
		planned := ExtendPlan(request, ordinary)
		require.Len(t, planned.Layers, expectedCount)
		require.Equal(t, ordinary.Layers[:expectedCount-1], planned.Layers[:planned.CountOrdinaryLayers()])
		assert.Greater(t, len(planned.Layers[expectedCount-1].Targets), peerCount/3)
		holders := slices.Clone(planned.Layers[expectedCount-1].Sources)
		for _, layer := range planned.Layers {
			holders = append(holders, layer.Sinks...)
		}
		assert.Len(t, holders, pairs.NewSet(peerCount, holders...).Count(), "a peer has two sink roles")
	}
}

func TestRefutedLinksAndUnevenSamplesDoNotCount(t *testing.T) {
	request, links := newRequest(100, 4, 1)
	addSamples := func(link plan.Proof, count int) {
		layer := measurement.Layer{IsDeferred: true, Sources: []peerIndex{link.Source}, Sinks: []peerIndex{link.Sink}, Targets: []measurement.Probe{link.Probe}}
		request.Samples.AddResult(spreadMarkers(request, measurement.Plan{Layers: slices.Repeat([]measurement.Layer{layer}, count)}), false)
	}
	for _, link := range links[:3] {
		addSamples(link, 3)
	}
	assert.Equal(t, 7, request.Samples.CountSamples(request.Table))
	addSamples(links[3], 2)
	assert.Equal(t, 11, request.Samples.CountSamples(request.Table))
	request.Table.SetState(links[0].Source, links[0].Sink, pairs.Absent)
	assert.Equal(t, 8, request.Samples.CountSamples(request.Table))
}

func TestSuspectsAreProbedOnlyForProofs(t *testing.T) {
	request, links := newRequest(100, 300, 1)
	request.Proofs, request.IsSuspect = links[:1], func(peerIndex, peerIndex) bool { return true }
	planned, _ := PlanBatch(request)
	require.Len(t, planned.Layers, 1)
	require.Len(t, planned.Layers[0].Targets, 1)
	target := planned.Layers[0].Targets[0]
	assert.Equal(t, newLinkKey(links[0].Source, links[0].Sink), newLinkKey(target.Source, target.Sink))
}
