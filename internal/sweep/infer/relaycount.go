package infer

import (
	"math"
	"slices"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/pairs"
	"gossipmap/snapshot"

	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/stat"
)

// journal/hidden-peer-estimate.md has the measurements behind these constants.
const (
	// The pairs that a relay makes pass, as multiples of the mapped peers' mean degree and of relayTally.clustering.
	// copiedPeerFactor allows for the different peers that a relay copies before its pairs have their first verdicts.
	minDegreeFactor, copiedPeerFactor, maxDegreeFactor         = 0.4, 1.35, 2
	minClusteringFactor, clusteringFactor, maxClusteringFactor = 0.7, 3, 4
	// minPairsPerRelay is the least for relays with two mapped neighbors.
	minPairsPerRelay = 0.4
	// deviationCount is the half-width of a count's 95% interval, in standard deviations.
	deviationCount = 2
	// A false pair shows before most absences do, so all have by the time that completeOpenShare of the pairs are tested.
	completeOpenShare  = 0.85
	maxPairSampleCount = 1000
	// There is no upper bound below minOpenShare, or above maxRelaysPerPeer for each mapped peer: further relays would then add few false pairs.
	minOpenShare     = 0.1
	maxRelaysPerPeer = 10
)

// relayTally summarizes the passes and failures of all pairs.
type relayTally struct {
	// failedCount counts the pairs that passed before their first absence. A pass after an absence does not
	// count, because the number of those depends on the plans.
	failedCount float64
	// openedCount counts the links that have followed an absence. As many of the failed pairs are expected to be links that closed.
	openedCount float64
	// clustering is the mean number of other failed pairs at the end of a failed pair, beyond what the degrees explain.
	// It is 0 if each relay has two mapped neighbors, and grows with their number.
	clustering            float64
	peerCount, meanDegree float64
	// openShare is the result of measureOpenShare.
	openShare float64
}

// EstimateRelayCount returns the number of hidden relays, or 0 if none is detected. A non-expiring relay that always
// copies one neighbor shows only on filled channels, so with channel pairs a lower bound of 1 is a detection too.
func (s *State) EstimateRelayCount(mapped pairs.Set) float64 {
	if !s.isRelayDetected && !s.usesPairs() || mapped.Count() == 0 {
		return 0
	}
	tally := s.tallyPairs(mapped)
	if lower, _ := tally.boundCount(); !s.isRelayDetected && lower < 1 {
		return 0
	}
	return max(tally.estimateCount(), float64(s.SelectPeers(s.WasUnreachable).Count()), 1)
}

// BoundRelayCount returns an interval that contains the result of EstimateRelayCount.
func (s *State) BoundRelayCount(mapped pairs.Set) *snapshot.CountBounds {
	if mapped.Count() == 0 {
		return &snapshot.CountBounds{}
	}
	estimate := s.EstimateRelayCount(mapped)
	lower, upper := s.tallyPairs(mapped).boundCount()
	bounds := &snapshot.CountBounds{Lower: int(min(math.Ceil(lower), estimate))}
	// Without exclusive batches, a relay that always copies one neighbor makes no pair fail.
	if s.exclusiveBatchCount > 0 && !math.IsInf(upper, 1) {
		bounds.Upper = new(int(math.Ceil(max(upper, estimate))))
	}
	return bounds
}

// estimateCount assumes that a relay has as many mapped neighbors as a mapped peer, unless the clustering shows
// fewer. In each batch it connects the peer that it copies to the others.
func (t relayTally) estimateCount() float64 {
	pairsPerRelay := min(copiedPeerFactor*max(1, t.meanDegree-1), 1+clusteringFactor*t.clustering)
	return (t.failedCount - t.openedCount) / (pairsPerRelay * t.getObservedShare())
}

// getObservedShare returns the share of the relays' pairs that the open batches have shown. It
// exceeds openShare, because the pairs that are tested first have more chances to pass.
func (t relayTally) getObservedShare() float64 {
	return math.Sqrt(min(1, t.openShare/completeOpenShare))
}

// boundCount returns an infinite upper bound if the tally gives none.
func (t relayTally) boundCount() (lower, upper float64) {
	pairCount, margin := t.failedCount-t.openedCount, deviationCount*math.Sqrt(t.failedCount+t.openedCount)
	fewestPairs := max(minPairsPerRelay, min(minDegreeFactor*t.meanDegree, minClusteringFactor*t.clustering)) * t.getObservedShare()
	mostPairs := max(maxDegreeFactor*max(1, t.meanDegree), maxClusteringFactor*t.clustering)
	lower, upper = max(0, pairCount-margin)/mostPairs, (max(0, pairCount)+margin+deviationCount)/fewestPairs
	if t.openShare < minOpenShare || upper > maxRelaysPerPeer*t.peerCount {
		return lower, math.Inf(1)
	}
	return lower, upper
}

func (s *State) tallyPairs(mapped pairs.Set) relayTally {
	tally, peerFailures := relayTally{peerCount: float64(mapped.Count())}, make([]float64, len(s.peers))
	for history := range s.Histories() {
		if len(history.failedRuns) == 0 || history.failedRuns[0].isReopened {
			if history.IsReopened() && history.current.hasExclusivePass() {
				tally.openedCount++
			}
			continue
		}
		tally.failedCount++
		peerFailures[history.A]++
		peerFailures[history.B]++
	}
	peers := slices.Collect(mapped.All())
	failures, degrees := make([]float64, len(peers)), make([]float64, len(peers))
	for index, peer := range peers {
		failures[index], degrees[index] = peerFailures[peer], float64(s.peers[peer].openPairCount)
	}
	tally.clustering, tally.meanDegree, tally.openShare = measureClustering(failures, degrees), stat.Mean(degrees, nil), s.measureOpenShare(peers)
	return tally
}

// measureClustering takes the failed pairs and the links of each peer. Its sum has the
// expectation 0 if both are Poisson counts whose means are proportional.
func measureClustering(failures, degrees []float64) float64 {
	failureSum, excess := floats.Sum(failures), 0.0
	ratio := failureSum / max(1, floats.Sum(degrees))
	for index, count := range failures {
		expectedCount := ratio * degrees[index]
		excess += (count-expectedCount)*(count-expectedCount) - count - ratio*expectedCount
	}
	return max(0, excess) / max(1, failureSum)
}

// measureOpenShare samples the share of the pairs of peers that have passed a probe or that an open batch has shown absent.
// The others were first tested in exclusive batches, where no relay shows.
func (s *State) measureOpenShare(peers []measurement.PeerIndex) float64 {
	openLayers := slices.DeleteFunc(slices.Clone(s.layers), func(applied *layer) bool { return applied.batch.isExclusive() })
	sampleCount, testedCount := min(len(peers)-1, maxPairSampleCount), 0
	for index := range sampleCount {
		if a, b := peers[index], peers[(index+len(peers)/3+1)%len(peers)]; areAllAbsent(openLayers, a, b) || s.GetHistory(a, b) != nil {
			testedCount++
		}
	}
	return float64(1+testedCount) / float64(1+sampleCount)
}
