package plan

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/pairs"
)

// timedNetwork runs proof layers on a network with fixed link delays.
type timedNetwork struct {
	request *Request
	random  *rand.Rand
	delays  map[measurement.Probe]float64
	// relayTimes holds each peer's usual relay time, and relayNoise the range of its variation.
	relayTimes []float64
	relayNoise float64
}

func newTimedNetwork(table *pairs.Table, relayNoise float64) *timedNetwork {
	n := &timedNetwork{request: newProofRequest(table, true), random: rand.New(rand.NewPCG(1, 1)), delays: map[measurement.Probe]float64{}, relayNoise: relayNoise}
	n.request.Timing, n.request.Shape.SinkRoleLimit = &Timing{}, 2
	for _, link := range listLinks(table) {
		n.delays[link] = 10 + 150*n.random.Float64()
	}
	for range table.GetPeerCount() {
		n.relayTimes = append(n.relayTimes, 1+9*n.random.Float64())
	}
	return n
}

// runPass probes each link until its source's marker has reached its sink, and no sink
// without a target of that source. It returns the numbers of layers and of failed probes.
func (n *timedNetwork) runPass(t *testing.T, isStrict bool) (layerCount, failureCount int) {
	planner := createPlanner(t, "", 1)
	for n.request.Proofs = newProofRequest(n.request.Table, isStrict).Proofs; len(n.request.Proofs) > 0; {
		layers := planner.PlanLayers(n.request)
		require.NoError(t, checkShape(n.request, layers))
		require.NotEmpty(t, layers)
		observation, relayTimes := &measurement.Observation{}, slices.Clone(n.relayTimes)
		for peer := range relayTimes {
			relayTimes[peer] += n.relayNoise * n.random.Float64()
			observation.Peers = append(observation.Peers, measurement.PeerRecord{Peer: peerIndex(peer), EchoAt: measurement.Microseconds(1000 * relayTimes[peer])})
		}
		isProved := map[measurement.Probe]bool{}
		for index, layer := range layers {
			require.NoError(t, checkStars(n.request.Table, layer.Targets))
			hits := n.spreadMarkers(&layer, uint8(index), relayTimes)
			observation.Hits = append(observation.Hits, hits...)
			for _, hit := range hits {
				if probe := (measurement.Probe{Source: hit.Source, Sink: hit.Peer}); slices.Contains(layer.Targets, probe) {
					isProved[normalizeProbe(probe)] = true
				} else {
					failureCount++
				}
			}
		}
		n.request.Timing.AddResult(&measurement.Result{
			Batch: &measurement.Batch{Plan: measurement.Plan{Layers: layers}, PeerCount: len(relayTimes)}, Observations: []*measurement.Observation{observation},
		})
		n.request.Proofs = slices.DeleteFunc(n.request.Proofs, func(proof Proof) bool { return isProved[normalizeProbe(proof.Probe)] })
		layerCount += len(layers)
		require.Less(t, layerCount, 2000)
	}
	return layerCount, failureCount
}

// spreadMarkers returns the hits of layer, in order of time.
func (n *timedNetwork) spreadMarkers(layer *measurement.Layer, layerIndex uint8, relayTimes []float64) (hits []measurement.Hit) {
	levels, offers := layer.GetLevels(len(relayTimes)), map[peerIndex]measurement.Hit{}
	for _, sink := range layer.Sinks {
		offers[sink] = measurement.Hit{At: math.MaxInt32}
	}
	relayMarker := func(sender, source peerIndex, at measurement.Microseconds) {
		for _, neighbor := range n.request.Table.GetNeighbors(sender) {
			if offer, hasDecoy := offers[neighbor]; hasDecoy && levels[source] >= levels[neighbor] {
				if arrival := at + measurement.Microseconds(1000*n.delays[normalizeProbe(measurement.Probe{Source: sender, Sink: neighbor})]); arrival < offer.At {
					offers[neighbor] = measurement.Hit{Peer: neighbor, Source: source, Layer: layerIndex, At: arrival}
				}
			}
		}
	}
	for _, source := range layer.Sources {
		relayMarker(source, source, measurement.Microseconds(1000*relayTimes[source]))
	}
	for {
		first := measurement.Hit{At: math.MaxInt32}
		for _, sink := range layer.Sinks {
			if offer, hasDecoy := offers[sink]; hasDecoy && offer.At < first.At {
				first = offer
			}
		}
		if first.At == math.MaxInt32 {
			return hits
		}
		delete(offers, first.Peer)
		hits = append(hits, first)
		relayMarker(first.Peer, first.Source, first.At)
	}
}

func TestExactTimingShortensAPassAndLosesNoProbe(t *testing.T) {
	for _, isStrict := range []bool{true, false} {
		network := newTimedNetwork(generateNetwork(400, 8000, 2, 1), 0)
		untimedCount, _ := network.runPass(t, isStrict)
		timedCount, failureCount := network.runPass(t, isStrict)
		require.Zero(t, failureCount)
		require.Less(t, timedCount, untimedCount*2/3, "strict is %t", isStrict)
	}
}

func TestMarginsFollowTheNoise(t *testing.T) {
	for _, relayNoise := range []float64{10, 100, 1000} {
		network := newTimedNetwork(generateNetwork(400, 4000, 0, 1), relayNoise)
		network.runPass(t, true)
		_, failureCount := network.runPass(t, true)
		require.Less(t, failureCount, 4000/20, "relay noise of %g ms", relayNoise)
	}
}

func TestLinkIsOverdueOnlyIfALaterMarkerWins(t *testing.T) {
	timing, link := &Timing{}, measurement.Probe{Source: 0, Sink: 2}
	addHit := func(source peerIndex, at measurement.Microseconds, firstSourceLevel uint8) {
		layer := measurement.Layer{Sources: []peerIndex{0, 1}, SourceLevels: []uint8{firstSourceLevel, 1}, Sinks: []peerIndex{2}, SinkLevels: []uint8{1}}
		timing.AddResult(&measurement.Result{
			Batch: &measurement.Batch{Plan: measurement.Plan{Layers: []measurement.Layer{layer}}, PeerCount: 3},
			Observations: []*measurement.Observation{{
				Peers: []measurement.PeerRecord{{Peer: 0, EchoAt: 1}, {Peer: 1, EchoAt: 1}, {Peer: 2, EchoAt: 1}},
				Hits:  []measurement.Hit{{Peer: 2, Source: source, At: at}},
			}},
		})
	}
	addHit(0, 50_000, 1)
	addHit(1, 20_000, 1)
	require.False(t, timing.IsOverdue(link), "an earlier marker won")
	addHit(1, 90_000, 0)
	require.False(t, timing.IsOverdue(link), "the source's level was too low")
	addHit(1, 90_000, 1)
	require.True(t, timing.IsOverdue(link))
	addHit(0, 50_000, 1)
	require.False(t, timing.IsOverdue(link), "a marker has crossed it since")
}
