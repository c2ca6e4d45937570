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
	// hits holds the pairs whose markers have reached a sink, and tested sums all pairs of a source and a sink.
	hits   map[[2]measurement.PeerIndex]int
	tested Weights
}

// Evidence is what the other batches of a sweep add to its census.
type Evidence struct {
	// RelayCount is the estimated number of hidden relays.
	RelayCount float64
	// FreshPairCount pairs are known to have a fresh path: the census omits those that are candidates at its time.
	FreshPairCount int
	// IsLink reports whether the pair of a hit has passed on a control channel since, which no relay without the fills can carry.
	IsLink func(measurement.Probe) bool
	// ClosureShare of the pairs that have passed on a control channel and then failed are links that have closed.
	ClosureShare float64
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
	if c.hits == nil {
		c.hits = map[[2]measurement.PeerIndex]int{}
	}
	isCounted := map[layerHit]bool{}
	for _, observation := range result.Observations {
		for _, hit := range observation.Hits {
			if key := (layerHit{hit.Peer, hit.Layer}); !isCounted[key] {
				isCounted[key] = true
				c.hits[measurement.Probe{Source: hit.Source, Sink: hit.Peer}.Normalize()]++
			}
		}
	}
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

// countHits returns the hits of the pairs for which isLink is false, and those of the others.
func (c *Census) countHits(isLink func(measurement.Probe) bool) (unexplainedCount, linkCount int) {
	for ends, count := range c.hits {
		if isLink(measurement.Probe{Source: ends[0], Sink: ends[1]}) {
			linkCount += count
		} else {
			unexplainedCount += count
		}
	}
	return unexplainedCount, linkCount
}

// EstimatePassRates returns the chance that a pair without a link passes on a filled channel, for each unit of its Weights.
// It omits a new link after a closed one, which the risk of reopened links covers.
func (c *Census) EstimatePassRates(evidence Evidence, table *pairs.Table) Weights {
	// A relay copies one neighbor in a batch, so at the mean degree it adds 1/endCount to the rate.
	endCount := float64(2 * max(1, table.GetCandidateCount()))
	priorWeight := priorHitCount * endCount / (priorFreshShare * (evidence.RelayCount + undetectedRelayCount))
	knownRate := float64(2*evidence.FreshPairCount*table.GetPeerCount()) / (endCount * endCount)
	hitCount := priorHitCount
	if evidence.RelayCount > 0 { // otherwise all hits are new links, and all failures closed ones
		unexplainedCount, linkCount := c.countHits(evidence.IsLink)
		hitCount += float64(unexplainedCount) + (1-evidence.ClosureShare)*float64(linkCount)
	}
	return Weights{Clustered: knownRate + hitCount/(c.tested.Clustered+priorWeight), Random: knownRate + hitCount/(c.tested.Random+priorWeight)}
}

// IsPrecise reports whether a further batch would hardly change the pass rate.
func (c *Census) IsPrecise() bool { return len(c.hits) >= preciseHitCount }

// HasHit reports whether a marker has crossed a pair without a known link.
func (c *Census) HasHit() bool { return len(c.hits) > 0 }

// IsHit reports whether a marker has crossed pair.
func (c *Census) IsHit(pair measurement.Probe) bool { return c.hits[pair.Normalize()] > 0 }
