package pairing

import (
	"math/rand/v2"
	"slices"

	"gonum.org/v1/gonum/floats"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/pairs"
)

const (
	// Before the census, priorFreshShare of the hidden relays are assumed to lack the fill and never to expire a channel.
	// That assumption has the weight of priorHitCount hits, and stands for a census that is too small to show such a relay.
	priorFreshShare, priorHitCount = 0.05, 0.5
	// undetectedRelayCount is added to the estimated number of hidden relays.
	undetectedRelayCount = 1
	// preciseHitCount hits give the pass rate within a third.
	preciseHitCount = 10
)

// Census is a batch on a filled channel whose markers can cross no known link. Only a new link, or a
// hidden relay that lacks the fill, can cause a hit. It relates their number to that of the mapped peers.
type Census struct {
	// hitCount counts the markers that have reached a sink, and tested sums the pairs of a source and a sink.
	hitCount float64
	tested   Weights
}

// PlanCensus returns up to layerCount layers with random sinks, each of which is a sink once. A source is adjacent to no sink
// of its layer. The roles go to members of usable, whose pairs must be decided.
func PlanCensus(table *pairs.Table, usable, nonSinks pairs.Set, layerCount int, random *rand.Rand) (layers []measurement.Layer) {
	peers := slices.Collect(usable.All())
	random.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	unused := slices.DeleteFunc(slices.Clone(peers), nonSinks.Contains)
	for range layerCount {
		var layer measurement.Layer
		closed := pairs.NewSet(table.GetPeerCount())
		for closedCount := 0; len(unused) > 0 && 2*closedCount < len(peers); unused = unused[1:] { // sinks times sources is then about highest
			if sink := unused[0]; !closed.Contains(sink) {
				layer.Sinks = append(layer.Sinks, sink)
				closedCount += addNew(closed, append(slices.Clone(table.GetNeighbors(sink)), sink))
			}
		}
		layer.Sources = slices.DeleteFunc(slices.Clone(peers), closed.Contains)
		if len(layer.Sinks) > 0 && len(layer.Sources) > 0 {
			slices.Sort(layer.Sources)
			layers = append(layers, layer)
		}
	}
	return layers
}

// addNew adds peers to set, and returns the number that it lacked.
func addNew(set pairs.Set, peers []measurement.PeerIndex) (count int) {
	for _, peer := range peers {
		if !set.Contains(peer) {
			set.Add(peer)
			count++
		}
	}
	return count
}

// IsCensus reports whether batch is on a filled channel, and has no target.
func IsCensus(batch *measurement.Batch) bool {
	use, isPaired := batch.GetPairUse()
	return isPaired && !use.IsControl && !slices.ContainsFunc(batch.Layers, func(layer measurement.Layer) bool { return len(layer.Targets) > 0 })
}

// AddResult takes a valid result for which IsCensus is true, before table has it.
func (c *Census) AddResult(result *measurement.Result, table *pairs.Table) {
	type layerHit struct {
		sink  measurement.PeerIndex
		layer uint8
	}
	hits := map[layerHit]bool{}
	for _, observation := range result.Observations {
		for _, hit := range observation.Hits {
			hits[layerHit{hit.Peer, hit.Layer}] = true
		}
	}
	c.hitCount += float64(len(hits))
	unconfirmed := pairs.NewSet(table.GetPeerCount(), result.Batch.Unconfirmed...)
	countNeighbors := func(peers []measurement.PeerIndex) (counts []float64, degreeWeight float64) {
		counts = make([]float64, table.GetPeerCount())
		for _, peer := range slices.DeleteFunc(slices.Clone(peers), unconfirmed.Contains) {
			degreeWeight += weighDegree(table, peer)
			for _, neighbor := range table.GetNeighbors(peer) {
				counts[neighbor]++
			}
		}
		return counts, degreeWeight
	}
	randomFactor := getRandomFactor(table)
	for _, layer := range result.Batch.Layers {
		sourceCounts, sourceWeight := countNeighbors(layer.Sources)
		sinkCounts, sinkWeight := countNeighbors(layer.Sinks)
		c.tested.add(Weights{Clustered: floats.Dot(sourceCounts, sinkCounts), Random: randomFactor * sourceWeight * sinkWeight})
	}
}

// EstimatePassRates returns the chance that a pair without a link passes on a filled channel, for each unit of its Weights.
// freshPairCount pairs are known to have a fresh path: the census omits those that are candidates at its time.
func (c *Census) EstimatePassRates(relayCount float64, freshPairCount int, table *pairs.Table) Weights {
	// A relay copies one neighbor in a batch, so at the mean degree it adds 1/endCount to the rate.
	endCount := float64(2 * max(1, table.GetCandidateCount()))
	priorWeight := priorHitCount * endCount / (priorFreshShare * (relayCount + undetectedRelayCount))
	knownRate := float64(2*freshPairCount*table.GetPeerCount()) / (endCount * endCount)
	hitCount := priorHitCount
	if relayCount > 0 { // otherwise the hits are new links and the failures closed ones, which the risk of reopened links covers
		hitCount += c.hitCount
	}
	return Weights{Clustered: knownRate + hitCount/(c.tested.Clustered+priorWeight), Random: knownRate + hitCount/(c.tested.Random+priorWeight)}
}

// IsPrecise reports whether a further batch would hardly change the pass rate.
func (c *Census) IsPrecise() bool { return c.hitCount >= preciseHitCount }

// HasHit reports whether a marker has crossed a pair without a known link.
func (c *Census) HasHit() bool { return c.hitCount > 0 }
