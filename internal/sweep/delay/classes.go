package delay

import (
	"math"
	"slices"
)

// sampleClass separates samples by the load under which they were timed.
type sampleClass uint8

const (
	// waveClass was timed while a release spread, and deferredClass after that.
	waveClass sampleClass = iota
	deferredClass
	classCount = 2
)

// A pair's kind is the sum of its classes.
const mixedKind, deferredKind, kindCount = 1, 2, 3

// minClassResidualCount residuals give the noise of a class.
const minClassResidualCount = 100

// waveDiscount multiplies the deviation of waves in a fit that also has deferred samples. Their lag
// repeats in every batch, so it would shift the clocks however many equations there are.
const waveDiscount = 6

func (b *batchReadings) getClass(layer int) sampleClass {
	if b.hasDeferredLayers && layer >= b.ordinaryLayerCount {
		return deferredClass
	}
	return waveClass
}

func (p samplePair) getKind() int { return int(p.first.class + p.second.class) }

// mergeRareClass gives all samples waveClass if too few links have two deferred ones to show their noise and its episodes.
func mergeRareClass(links []linkSamples) {
	pairCount := 0
	for _, link := range selectEvenly(links) {
		if count := len(link.samples); count >= 2 && link.samples[count-2].class == deferredClass {
			pairCount++
		}
	}
	if pairCount >= minPeriodCount*pairsPerPeriod {
		return
	}
	for _, link := range links {
		for index := range link.samples {
			link.samples[index].class = waveClass
		}
	}
}

func groupResidualsByKind(pairs []samplePair) [][]float64 {
	groups := make([][]float64, kindCount)
	for _, pair := range pairs {
		groups[pair.getKind()] = append(groups[pair.getKind()], math.Abs(pair.computeResidual())/pair.getEpisodeLevel())
	}
	return groups
}

// estimateClassDeviations returns the deviation, at least floor, with which the fit weights each group
// of absolute residuals. Only the last group is free of waves. A small group counts as the noisiest.
func estimateClassDeviations(groups [][]float64, floor float64) []float64 {
	deviations := make([]float64, len(groups))
	for index, residuals := range groups {
		deviations[index] = max(estimateDeviation(residuals), floor)
	}
	highest, last := slices.Max(deviations), len(groups)-1
	for index, residuals := range groups {
		if len(residuals) < minClassResidualCount {
			deviations[index] = highest
		}
		if index < last && len(groups[last]) >= minClassResidualCount {
			deviations[index] *= waveDiscount
		}
	}
	return deviations
}

// computeMixedFactor returns the ratio of the residual of two wave samples to that of a mixed pair.
func computeMixedFactor(pairs []samplePair) float64 {
	groups := groupResidualsByKind(pairs)
	ratio := estimateDeviation(groups[deferredKind]) / max(estimateDeviation(groups[mixedKind]), minJitter)
	return math.Sqrt(2 - min(1, ratio*ratio))
}
