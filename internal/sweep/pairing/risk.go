package pairing

import (
	"gonum.org/v1/gonum/floats"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/pairs"
)

// A link can be false if two paths share its probes: a non-expiring relay or a closing link carries the control channel, and a
// relay without the fill or an opening link carries the filled one. The pairs that pass on the control channel and then
// fail count the first kind of path, and the census gives the chance of the second.

// The pairs that a relay carries again and again have ends near it, and so near each other. Another
// relay then carries them sharedRegionFactor times as often as random pairs, with the retries.
const sharedRegionFactor = 4

// Group holds pairs that have passed the same screening.
type Group struct {
	// Links holds those with both proofs, and Failures those that have passed on a control channel and were then shown absent.
	Links, Failures []measurement.Probe
	// FreshPaths holds those that a control probe has refuted, and that have passed on a filled channel. It is empty unless the screening was
	// on unpaired channels, which leaves such pairs instead of Failures. RelayedDegree is then that of RelaySample.EstimateDegrees,
	// times the number of the group's pairs that each of FreshPaths stands for.
	FreshPaths    []measurement.Probe
	RelayedDegree float64
}

// EstimateRisks returns, for each of group.Links, the chance that two paths have carried its probes.
// passRates is the result of Census.EstimatePassRates, and table holds the mapped links.
func EstimateRisks(group Group, table *pairs.Table, passRates Weights, transits *Transits) []float64 {
	randomFactor := getRandomFactor(table)
	weights, buckets := make([]float64, len(group.Links)), make([]int, len(group.Links))
	var bucketWeights [unknownChange + 1]float64
	for index, link := range group.Links {
		both := weighPair(table, randomFactor, link)
		weights[index], buckets[index] = both.Clustered+both.Random, transits.getChangeBucket(link)
		bucketWeights[buckets[index]] += weights[index]
	}
	meanDegree := 1 + 2*float64(table.GetCandidateCount())/float64(table.GetPeerCount())
	controlRate := sharedRegionFactor * group.RelayedDegree / float64(table.GetPeerCount()) / (randomFactor * meanDegree * meanDegree)
	expectedCount := EstimateSecondPaths(group.Failures, table, passRates) + EstimateSecondPaths(group.FreshPaths, table, Weights{controlRate, controlRate})
	// A false link has the transits of two paths, so it is in a bucket with that bucket's share. A bucket without a link holds none.
	unknownShare := bucketWeights[unknownChange] / floats.Sum(bucketWeights[:])
	risks := make([]float64, len(group.Links))
	for index, bucket := range buckets {
		share := unknownShare
		if bucket != unknownChange {
			share = (1 - unknownShare) * changeShares[bucket]
		}
		risks[index] = min(1, expectedCount*share*weights[index]/bucketWeights[bucket])
	}
	return risks
}

// EstimateSecondPaths returns the expected number of probes, whose pairs have no link, that pass at passRates.
func EstimateSecondPaths(probes []measurement.Probe, table *pairs.Table, passRates Weights) float64 {
	var sum Weights
	randomFactor := getRandomFactor(table)
	for _, probe := range probes {
		sum.add(weighPair(table, randomFactor, probe))
	}
	return max(passRates.Clustered*sum.Clustered, passRates.Random*sum.Random)
}

// Weights predicts how many hidden common neighbors pairs have, relative to the mapped ones, in two ways. Hidden peers
// may be in the clusters of the mapped ones, or may choose their neighbors at random.
type Weights struct{ Clustered, Random float64 }

func (w *Weights) add(other Weights) {
	w.Clustered, w.Random = w.Clustered+other.Clustered, w.Random+other.Random
}

// getRandomFactor returns the common neighbors that a pair has at random, for each unit of the product of its weighDegree.
func getRandomFactor(table *pairs.Table) float64 {
	var endCount, pathCount float64
	for peer := range measurement.PeerIndex(table.GetPeerCount()) {
		degree := float64(len(table.GetNeighbors(peer)))
		endCount, pathCount = endCount+weighDegree(table, peer), pathCount+degree*(degree-1)
	}
	return (1 + pathCount) / (endCount * endCount)
}

// weighDegree is above 0, because a peer without a mapped link can have hidden ones.
func weighDegree(table *pairs.Table, peer measurement.PeerIndex) float64 {
	return float64(1 + len(table.GetNeighbors(peer)))
}

func weighPair(table *pairs.Table, randomFactor float64, pair measurement.Probe) Weights {
	weights := Weights{Random: randomFactor * weighDegree(table, pair.Source) * weighDegree(table, pair.Sink)}
	for first, second := table.GetNeighbors(pair.Source), table.GetNeighbors(pair.Sink); len(first) > 0 && len(second) > 0; {
		switch {
		case first[0] < second[0]:
			first = first[1:]
		case first[0] > second[0]:
			second = second[1:]
		default:
			weights.Clustered, first, second = weights.Clustered+1, first[1:], second[1:]
		}
	}
	return weights
}
