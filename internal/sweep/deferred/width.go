package deferred

import (
	"cmp"
	"math"
	"slices"
	"time"

	"gossipmap/internal/sweep/delay"
)

// journal/mixed-batches.md has the fit of these constants.
const (
	// The half-width of a link with two samples has two parts, which add in quadrature: one for
	// the jitter, and one for the lag of the samples' class.
	widthPerJitter, widthPerReleaseLag, widthPerMarkerLag = 2.1, 1.6, 0.45
	// A link's first sample leaves the error of the offsets, and the second cancels it. From a mean of
	// firstSampleCount on, the median link therefore gains the precision of one for samplesPerPrecision more.
	firstSampleCount, samplesPerPrecision = 1.25, 0.36
	// Up to a missing precision of 1/firstSampleSlope, only some links need a first sample.
	firstSampleSlope = 4
	// Samples aim at targetWidth times the limit. If two of them leave maxReachableWidth times the limit, a
	// third would not reach it either, and the links get overloadedSampleCount.
	targetWidth, maxReachableWidth, overloadedSampleCount = 0.9, 1.3, 1.7
	// maxQuartilePerJitter is quartilePerJitter if the jitter was measured too low.
	maxQuartilePerJitter = 3.9
	// maxMeanSampleCount allows for the links that never get maxSampleCount samples.
	maxMeanSampleCount = maxSampleCount - 0.2
)

// PredictSampleCount returns the mean number of deferred samples for each link that makes the bounds
// narrow. It is 0 if the two proofs of a link in waves are enough.
func (m *LagMonitor) PredictSampleCount() float64 {
	// Markers show the lag of a quiet moment more precisely than the jitter does.
	quietLag := time.Duration(maxQuartilePerJitter * float64(m.getQuietJitter()))
	quietLag = min(quietLag, cmp.Or(m.getMarkerLag(), quietLag))
	limit := delay.ComputeHalfWidthLimit(m.getQuietJitter().Seconds() * 1000)
	return m.ExtrapolateSampleCount(0, m.predictHalfWidth(m.getWaveLag(), quietLag, widthPerReleaseLag), limit)
}

// GetIdleSampleCount replaces PredictSampleCount for samples that cost no time. A wave builds its queues after
// the injections, so these rule out its lag only if they have none at all.
func (m *LagMonitor) GetIdleSampleCount() float64 {
	if m.getWaveLag() < minAccuracy {
		return 0
	}
	return maxMeanSampleCount
}

// ExtrapolateSampleCount returns the mean number of deferred samples that brings the median half-width
// safely below limit, if sampleCount gives halfWidth. Both widths are in ms.
func (m *LagMonitor) ExtrapolateSampleCount(sampleCount, halfWidth, limit float64) float64 {
	pairWidth := m.predictHalfWidth(m.getMarkerLag(), time.Duration(quartilePerJitter*float64(m.getQuietJitter())), widthPerMarkerLag)
	if halfWidth > maxReachableWidth*limit && (pairWidth > maxReachableWidth*limit || sampleCount >= overloadedSampleCount) {
		return overloadedSampleCount
	}
	computePrecision := func(width float64) float64 { return 2 * pairWidth * pairWidth / (width * width) }
	missingPrecision := max(0, computePrecision(targetWidth*limit)-computePrecision(halfWidth))
	return min(max(sampleCount, firstSampleCount*min(1, firstSampleSlope*missingPrecision))+samplesPerPrecision*missingPrecision, maxMeanSampleCount)
}

// predictHalfWidth returns the half-width, in ms, of two samples whose injections have the given lag.
func (m *LagMonitor) predictHalfWidth(lag, quietLag time.Duration, widthPerLag float64) float64 {
	excess := math.Sqrt(max(0, lag.Seconds()*lag.Seconds()-quietLag.Seconds()*quietLag.Seconds()))
	return 1000 * math.Hypot(widthPerJitter*max(m.getQuietJitter(), minAccuracy).Seconds(), widthPerLag*excess)
}

func (m *LagMonitor) getMarkerLag() time.Duration { return computeMedian(slices.Clone(m.markerLags)) }
