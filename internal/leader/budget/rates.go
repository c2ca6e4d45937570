package budget

import (
	"time"

	"gossipmap/internal/timing"
)

const (
	latenessBinWidth = 25 * time.Millisecond
	latenessBinCount = 640
	// rateDecay is the weight that each batch leaves to the earlier ones. Slow links show late in a
	// sweep, when faster markers no longer hit their sinks first.
	rateDecay = 0.95
	// minWaveProbability applies just after a wave. The first batches have no such hits, because each of their sinks has many sources.
	minWaveProbability = 0.01
)

// HitRates is the recent distribution of the time from the last echo of a release to a hit.
type HitRates struct {
	// SinkCount counts each peer once for each batch in which it was a sink.
	SinkCount float32
	// HitCounts has one element for each latenessBinWidth.
	HitCounts []float32
}

// RecordBatch adds a batch with sinkCount peers that have a sink role.
func (r *HitRates) RecordBatch(sinkCount int) {
	r.SinkCount = r.SinkCount*rateDecay + float32(sinkCount)
	for bin := range r.HitCounts {
		r.HitCounts[bin] *= rateDecay
	}
}

// RecordHits adds count hits with the given lateness.
func (r *HitRates) RecordHits(count int, lateness time.Duration) {
	if lateness >= 0 {
		bin := getLatenessBin(lateness)
		r.HitCounts = append(r.HitCounts, make([]float32, max(0, bin+1-len(r.HitCounts)))...)
		r.HitCounts[bin] += float32(count)
	}
}

func getLatenessBin(lateness time.Duration) int {
	return int(min(lateness/latenessBinWidth, latenessBinCount-1))
}

// estimateProbability returns the probability that a sink has a hit with at least the given lateness.
func (r *HitRates) estimateProbability(lateness time.Duration) float64 {
	if lateness < 0 {
		return 1
	}
	var hitCount float32
	if lateness <= timing.MinHitReserve { // such hits are common enough for a small sample to have missed one
		hitCount = 1
	}
	for _, count := range r.HitCounts[min(getLatenessBin(lateness), len(r.HitCounts)):] {
		hitCount += count
	}
	probability := min(1, float64(hitCount/max(1, r.SinkCount)))
	if lateness <= timing.WaveTime {
		return max(probability, minWaveProbability)
	}
	return probability
}
