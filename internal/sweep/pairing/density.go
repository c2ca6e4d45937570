package pairing

import (
	"math/rand/v2"
	"slices"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/plan"
)

const (
	// A layer of the sample has roleShare of the peers, and at least minRoleCount, as sources, and as
	// many as sinks. Most peers then have at most one neighbor in either role.
	roleShare, minRoleCount = 0.015, 20
	// MinSampledPeerCount peers give enough hits for an estimate.
	MinSampledPeerCount = 500
	// The sample is complete with sampleSize repeated hits, or after maxRoundCount batches.
	sampleSize, maxRoundCount = 100, 6
	// minMissCount misses exceed what closed links and lost frames explain.
	minMissCount = 8
	// A path through a relay misses relayMissShare of its repetitions. At most maxRelayedShare of the hits are attributed to such paths.
	relayMissShare, maxRelayedShare = 0.4, 0.5
)

// RelaySample estimates, from sparse exclusive batches, how many sources can reach a peer through non-expiring relays. An odd round has
// random roles. The next repeats its hits with other origins: a link passes again, and a relay then mostly copies another neighbor.
// The zero value has no result.
type RelaySample struct {
	// round is the number of results.
	round uint8
	// hits holds, by layer, the earliest hit of each marker of the latest odd round.
	hits [][]measurement.Probe
	// hitCount counts the hits of the odd rounds. unitHitCount is their expected number at a mean degree of 1.
	hitCount, unitHitCount float64
	passCount, missCount   int
}

// PlanRound returns the plan of the next batch among usable, which it reorders. canBeSink reports whether a peer has a sink role.
func (r *RelaySample) PlanRound(usable []measurement.PeerIndex, canBeSink func(measurement.PeerIndex) bool, layerCount int, random *rand.Rand) measurement.Plan {
	planned := measurement.Plan{RelaySampleRound: r.round + 1, OriginRule: measurement.OriginsVaried}
	if r.round%2 == 1 {
		for _, hits := range r.hits[:min(len(r.hits), layerCount)] {
			var layer measurement.Layer
			for _, hit := range hits {
				if slices.Contains(usable, hit.Source) && slices.Contains(usable, hit.Sink) && canBeSink(hit.Sink) {
					layer.Sources, layer.Sinks, layer.Targets = append(layer.Sources, hit.Source), append(layer.Sinks, hit.Sink), append(layer.Targets, hit)
				}
			}
			planned.Layers = append(planned.Layers, layer)
		}
		return planned
	}
	random.Shuffle(len(usable), func(i, j int) { usable[i], usable[j] = usable[j], usable[i] })
	for count := max(minRoleCount, int(roleShare*float64(len(usable)))); len(planned.Layers) < layerCount && len(usable) >= 2*count; usable = usable[2*count:] {
		sinks := slices.DeleteFunc(slices.Clone(usable[count:2*count]), func(peer measurement.PeerIndex) bool { return !canBeSink(peer) })
		planned.Layers = append(planned.Layers, measurement.Layer{Sources: slices.Sorted(slices.Values(usable[:count])), Sinks: sinks})
	}
	return planned
}

// AddResult takes a valid result, and ignores any but that of the next round.
func (r *RelaySample) AddResult(result *measurement.Result) {
	if result.Batch.RelaySampleRound != r.round+1 {
		return
	}
	// A peer has a role in only one layer.
	sources, earliestSinks, transits := map[measurement.PeerIndex]measurement.PeerIndex{}, map[measurement.PeerIndex]measurement.PeerIndex{}, map[measurement.PeerIndex]float32{}
	for hit, transit := range plan.ReadTransits(result) {
		sources[hit.Sink] = hit.Source
		if earliest, isKnown := transits[hit.Source]; !isKnown || transit < earliest {
			earliestSinks[hit.Source], transits[hit.Source] = hit.Sink, transit
		}
	}
	if r.round++; r.round%2 == 0 {
		r.countRepetitions(result.Batch.Layers, sources)
		return
	}
	r.hits, r.hitCount = make([][]measurement.Probe, len(result.Batch.Layers)), r.hitCount+float64(len(sources))
	for index, layer := range result.Batch.Layers {
		r.unitHitCount += float64(len(layer.Sources)*len(layer.Sinks)) / float64(result.Batch.PeerCount)
		for _, source := range layer.Sources {
			if sink, isHit := earliestSinks[source]; isHit {
				r.hits[index] = append(r.hits[index], measurement.Probe{Source: source, Sink: sink})
			}
		}
	}
}

// countRepetitions omits the sinks that another marker has hit. sources maps each sink with a hit to the marker's source.
func (r *RelaySample) countRepetitions(layers []measurement.Layer, sources map[measurement.PeerIndex]measurement.PeerIndex) {
	for _, layer := range layers {
		for _, target := range layer.Targets {
			if source, isHit := sources[target.Sink]; !isHit {
				r.missCount++
			} else if source == target.Source {
				r.passCount++
			}
		}
	}
}

// IsComplete reports whether the sample needs no further round.
func (r *RelaySample) IsComplete() bool {
	return r.round >= maxRoundCount || r.passCount+r.missCount >= sampleSize
}

// EstimateDegrees returns the mean numbers of sources that reach a peer over a link, and only through relays. Both are 0 until the sample is complete.
func (r *RelaySample) EstimateDegrees() (linked, relayed float64) {
	if !r.IsComplete() || r.hitCount == 0 {
		return 0, 0
	}
	degree := r.hitCount / r.unitHitCount
	if r.missCount >= minMissCount {
		relayed = degree * min(maxRelayedShare, float64(r.missCount)/float64(r.missCount+r.passCount)/relayMissShare)
	}
	return degree - relayed, relayed
}
