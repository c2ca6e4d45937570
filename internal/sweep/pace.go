package sweep

import (
	"cmp"
	"math"
	"slices"
	"time"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/draft"
	"gossipmap/internal/sweep/pairs"
)

const (
	// maxBatchPeriod is the most that one batch adds to the probing time, so that an outage
	// neither ends a phase nor distorts a rate.
	maxBatchPeriod = 4 * time.Second
	// trendBatchCount is the number of batches over which rates are measured.
	trendBatchCount = 8
	// linkDensityMargin allows for links being denser among the last undecided pairs.
	linkDensityMargin = 2
	// passLayersPerDegree is the usual length of a proof pass, for each unit of the mean degree of a link's end.
	passLayersPerDegree = 3.0
)

// pace measures how fast a sweep gets on.
type pace struct {
	// batchCount leaves out timing batches, and open batches if they cannot do the work.
	batchCount    int
	maxLayerCount int
	// probingTime is the duration of all batches with layers, and layerTime the recent time for each layer with a sink.
	probingTime, layerTime time.Duration
	lastReleasedAt         time.Time
	// outageTime is the rest of the time between those batches.
	outageTime time.Duration
	// periods holds the whole time between the latest of those batches, oldest first.
	periods []time.Duration
	// first is the first survey for the current objective, and recent the latest ones, oldest first.
	first  workSample
	recent []workSample
}

type workSample struct {
	at                                                          time.Duration
	linkCount, historyCount, undecidedPairCount, remainingCount float64
}

// hasProbed reports whether a batch with a layer has a result. Calibration precedes that.
func (p *pace) hasProbed() bool { return !p.lastReleasedAt.IsZero() }

func (p *pace) addBatch(batch *measurement.Batch, needsExclusiveBatch bool) {
	if len(batch.Layers) == 0 {
		return
	}
	period := min(maxBatchPeriod, batch.ReleasedAt.Sub(p.lastReleasedAt))
	if p.hasProbed() {
		p.outageTime += batch.ReleasedAt.Sub(p.lastReleasedAt) - period
		p.periods = append(p.periods[max(0, len(p.periods)+1-trendBatchCount):], batch.ReleasedAt.Sub(p.lastReleasedAt))
	}
	p.lastReleasedAt = batch.ReleasedAt
	p.maxLayerCount = max(p.maxLayerCount, len(batch.Layers))
	if len(batch.Layers[0].Sinks) > 0 && !batch.IsTiming() && len(batch.Layers) >= p.maxLayerCount/2 { // otherwise the work ran out
		p.layerTime = cmp.Or(p.layerTime, period/time.Duration(len(batch.Layers)))
		p.layerTime += (period/time.Duration(len(batch.Layers)) - p.layerTime) / trendBatchCount
	}
	if (batch.Members != nil || !needsExclusiveBatch) && !batch.IsTiming() {
		p.batchCount++
	}
	p.probingTime += period
}

func (p *pace) recordWork(current *work, isRestart bool) {
	sample := workSample{p.probingTime, float64(current.linkCount), float64(current.historyCount), float64(current.undecidedPairCount), current.countUnfinished()}
	if isRestart {
		p.first, p.recent = sample, nil
	}
	p.recent = slices.DeleteFunc(p.recent, func(earlier workSample) bool { return earlier.at == sample.at })
	p.recent = append(p.recent[max(0, len(p.recent)-trendBatchCount):], sample)
}

func (p *pace) getLatest() workSample { return p.recent[len(p.recent)-1] }

// estimatePassTime returns the time that one proof of every link takes.
func (s *sequencer) estimatePassTime() time.Duration {
	return time.Duration(estimatePassLayerCount(s.state.GetTable()) * float64(s.pace.layerTime))
}

// estimatePassLayerCount returns the layers that one proof of each candidate link in table takes.
func estimatePassLayerCount(table *pairs.Table) float64 {
	degrees := make([]int, table.GetPeerCount())
	for peer := range degrees {
		degrees[peer] = len(table.GetNeighbors(measurement.PeerIndex(peer)))
	}
	return convertDegreesToLayers(degrees)
}

// convertDegreesToLayers returns the layers that one proof of each link takes, if the peers have the given degrees.
func convertDegreesToLayers(degrees []int) float64 {
	sum, squareSum := 0, 0
	for _, degree := range degrees {
		sum, squareSum = sum+degree, squareSum+degree*degree
	}
	return passLayersPerDegree * float64(squareSum) / float64(max(1, sum))
}

// estimateMissedLinks estimates the links among the undecided pairs, from their share among the
// pairs that were decided last. Without such pairs it assumes the worst, unless isSlow.
func (p *pace) estimateMissedLinks(current *work, isSlow bool) float64 {
	oldest, latest := p.recent[len(p.recent)/2], p.getLatest()
	decidedCount := oldest.undecidedPairCount - latest.undecidedPairCount
	if decidedCount <= 0 && !isSlow {
		return latest.undecidedPairCount
	}
	meanDensity := latest.linkCount / float64(max(1, draft.CountPairs(current.awaited.Count())))
	return latest.undecidedPairCount * min(1, max(meanDensity, linkDensityMargin*(latest.historyCount-oldest.historyCount)/max(1, decidedCount)))
}

// estimateDiscoverySeconds returns the time until the remaining work is a leftover, or
// +Inf without progress. The logarithm of its share of all pairs grows as a power of
// time. Its exponent is measured, and is 1 among hubs and about 4 without them.
func (p *pace) estimateDiscoverySeconds(current *work) float64 {
	pairCount, finalCount := float64(draft.CountPairs(current.awaited.Count())), leftoverShare*float64(current.linkCount)
	oldest, latest := p.recent[0], p.getLatest()
	done, left := math.Log((1+pairCount)/(1+latest.remainingCount)), math.Log((1+latest.remainingCount)/(1+finalCount))
	if left <= 0 {
		return 0
	}
	if done <= 0 || latest.at == 0 {
		return math.Inf(1)
	}
	meanRate := done / latest.at.Seconds()
	recentRate := math.Log((1+oldest.remainingCount)/(1+latest.remainingCount)) / max(1, (latest.at-oldest.at).Seconds())
	exponent := max(recentRate/meanRate, 1+2/(1+done)) // the first batches find links, and decide few pairs
	return latest.at.Seconds() * (math.Pow(1+left/done, 1/exponent) - 1)
}
