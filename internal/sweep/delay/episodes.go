package delay

import (
	"math"
	"slices"

	"gossipmap/internal/platform/parallel"
)

const (
	// A period has at least pairsPerPeriod pairs, each of which has four echoes.
	pairsPerPeriod                 = 32
	minPeriodCount, maxPeriodCount = 16, 1024
	// The noise of a period is the upper quartile of its residuals, because one lagging machine affects only some.
	periodNoiseFraction = 0.75
	// quietPeriodFraction is the quantile of the periods that is assumed to have no lag.
	quietPeriodFraction = 0.15
	// quietNoisePerJitter is the noise of that period if there is only jitter, less a tolerance.
	quietNoisePerJitter = 1.6
	episodeRoundCount   = 3
	// A period of a wave can seem waveLevelTolerance times as noisy as a quiet one by chance.
	waveLevelTolerance = 1.5
)

// episodeFinder divides a sweep into short periods with equal numbers of echoes of one class.
// Lag comes in episodes, such as a queue or a pause of a machine, and spares the other periods.
type episodeFinder struct {
	// boundaries holds the start of each period but the first.
	boundaries []float32
	// levels holds the noise of a sample in each period, relative to a quiet one.
	levels []float32
	pairs  []periodPair
	// residuals is the buffer of refineLevels for each period.
	residuals [][]float64
}

// periodPair is a samplePair with the periods of each sample's echoes.
type periodPair struct {
	periods  [2][2]uint16
	residual float32
}

func (e *episodeFinder) listPeriods(timing *sample) [2]uint16 {
	source, _ := slices.BinarySearch(e.boundaries, timing.relayedAt)
	sink, _ := slices.BinarySearch(e.boundaries, timing.relayedAt+float32(timing.transit))
	return [2]uint16{uint16(source), uint16(sink)}
}

func (e *episodeFinder) getLevel(periods [2]uint16) float32 {
	return max(e.levels[periods[0]], e.levels[periods[1]])
}

// findEpisodes sets sample.episodeLevel in all samples of class. It lowers the jitter to what the quiet periods of marker windows allow.
func (f *offsetFit) findEpisodes(class sampleClass) {
	var pairs []samplePair
	for pair := range f.iteratePairs(f.links, 1+countPairs(f.links)/(16*pairsPerPeriod*maxPeriodCount)) {
		if pair.first.class == class && pair.second.class == class {
			pairs = append(pairs, pair)
		}
	}
	periodCount := min(len(pairs)/pairsPerPeriod, maxPeriodCount)
	if periodCount < minPeriodCount {
		return
	}
	finder, quietNoise := newEpisodeFinder(pairs, periodCount), 0.0
	for range episodeRoundCount {
		quietNoise = finder.refineLevels()
	}
	tolerance := float32(waveLevelTolerance)
	if class == deferredClass {
		tolerance = 1
		// The fit absorbs much of the noise of deferred pairs if they are few, because it discounts waves.
		quietNoise /= math.Sqrt(1 - f.computeLeverage(selectEvenly(pairs)))
		f.jitter = max(min(f.jitter, quietNoise/quietNoisePerJitter), minJitter)
	}
	parallel.ProcessIndexes(len(f.batchSamples), func(batch int) {
		for _, timing := range f.batchSamples[batch] {
			if timing.class == class {
				timing.episodeLevel = max(1, finder.getLevel(finder.listPeriods(timing))/tolerance)
			}
		}
	})
}

func newEpisodeFinder(pairs []samplePair, periodCount int) *episodeFinder {
	var times []float32
	for _, pair := range selectEvenly(pairs) {
		for _, timing := range [...]*sample{pair.first, pair.second} {
			times = append(times, timing.relayedAt, timing.relayedAt+float32(timing.transit))
		}
	}
	slices.Sort(times)
	finder := &episodeFinder{levels: slices.Repeat([]float32{1}, periodCount), residuals: make([][]float64, periodCount)}
	for period := 1; period < periodCount; period++ {
		finder.boundaries = append(finder.boundaries, times[period*len(times)/periodCount])
	}
	finder.pairs = make([]periodPair, len(pairs))
	parallel.ProcessRanges(len(pairs), linksPerTask, func(start, end int) {
		for index, pair := range pairs[start:end] {
			finder.pairs[start+index] = periodPair{[2][2]uint16{finder.listPeriods(pair.first), finder.listPeriods(pair.second)}, float32(math.Abs(pair.computeResidual()))}
		}
	})
	return finder
}

// refineLevels judges each period by the residuals against samples that are not clearly noisier,
// and returns the noise of a quiet period.
func (e *episodeFinder) refineLevels() (quietNoise float64) {
	const maxPartnerRatio = 1.3
	for period := range e.residuals { // each pair has four echoes
		e.residuals[period] = slices.Grow(e.residuals[period][:0], 4*len(e.pairs)/len(e.levels))
	}
	for _, pair := range e.pairs {
		for index, periods := range pair.periods {
			for _, period := range periods {
				if ratio := float64(e.getLevel(pair.periods[1-index]) / e.levels[period]); ratio <= maxPartnerRatio {
					e.residuals[period] = append(e.residuals[period], float64(pair.residual)*math.Sqrt(2/(1+min(1, ratio*ratio))))
				}
			}
		}
	}
	noises := make([]float64, len(e.levels))
	parallel.ProcessIndexes(len(noises), func(period int) { noises[period] = computeQuantile(e.residuals[period], periodNoiseFraction) })
	var measured []float64
	for period, noise := range noises {
		if len(e.residuals[period]) > 0 { // the samples of a hub share its echo, whose equal times give periods of length 0
			measured = append(measured, noise)
		}
	}
	quietNoise = max(computeQuantile(measured, quietPeriodFraction), minJitter)
	for period, noise := range noises {
		e.levels[period] = float32(max(1, noise/quietNoise))
	}
	return quietNoise
}

// getEpisodeLevel returns the noise of the residual, relative to that of two quiet samples.
// The noise of a wave dominates any other pair.
func (p samplePair) getEpisodeLevel() float64 {
	if p.getKind() == mixedKind {
		return float64(p.first.episodeLevel)
	}
	first, second := p.first.episodeLevel, p.second.episodeLevel
	return math.Sqrt(float64(first*first+second*second) / 2)
}
