package pairing

import (
	"gonum.org/v1/gonum/floats"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/pairs"
)

// A link can be false if two paths share its probes: a non-expiring relay or a closing link carries the control channel, and a
// relay without the fill or an opening link carries the filled one. The pairs that pass on the control channel and then
// fail count the first kind of path, and the census gives the chance of the second.

// Group holds pairs that have passed the same screening.
type Group struct {
	// Links holds those with both proofs, and Failures those that have passed on a control channel and were then shown absent.
	Links, Failures []measurement.Probe
}

// EstimateRisks returns, for each of group.Links, the chance that two paths have carried its probes.
// passRate is that of the census, and table holds the mapped links.
func EstimateRisks(group Group, table *pairs.Table, passRate float64, transits *Transits) []float64 {
	weighPair := newPairWeight(table)
	weights, buckets := make([]float64, len(group.Links)), make([]int, len(group.Links))
	var bucketWeights [unknownChange + 1]float64
	for index, link := range group.Links {
		weights[index], buckets[index] = weighPair(link), transits.getChangeBucket(link)
		bucketWeights[buckets[index]] += weights[index]
	}
	expectedCount := 0.0
	for _, failure := range group.Failures {
		expectedCount += min(1, passRate*weighPair(failure))
	}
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

// newPairWeight returns a function that predicts how many hidden common neighbors a pair has, relative to the mapped ones:
// those that it has, which shows clusters, and as many as its degrees would give it at random. It is above 0.
func newPairWeight(table *pairs.Table) func(measurement.Probe) float64 {
	var endCount, pathCount float64
	for peer := range measurement.PeerIndex(table.GetPeerCount()) {
		degree := float64(len(table.GetNeighbors(peer)))
		endCount, pathCount = endCount+degree, pathCount+degree*degree
	}
	return func(pair measurement.Probe) float64 {
		first, second := table.GetNeighbors(pair.Source), table.GetNeighbors(pair.Sink)
		weight := float64(1+len(first)) * float64(1+len(second)) * (1 + pathCount) / (1 + endCount*endCount)
		for len(first) > 0 && len(second) > 0 {
			switch {
			case first[0] < second[0]:
				first = first[1:]
			case first[0] > second[0]:
				second = second[1:]
			default:
				weight, first, second = weight+1, first[1:], second[1:]
			}
		}
		return weight
	}
}
