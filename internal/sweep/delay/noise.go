package delay

import (
	"math"

	"gossipmap/internal/platform/parallel"
)

const (
	// targetCoverage is the share of links whose noise is within the margin.
	targetCoverage = 0.975
	// maxMarginPerQuartile limits the margin relative to the upper quartile of the
	// noise, so that outliers widen only the bounds of their own links.
	maxMarginPerQuartile = 2.7
	// marginPerJitter is the margin that exponential jitter of mean 1 explains by itself.
	marginPerJitter = 2.1
	// smallSampleCount is the number of sample pairs at which the margin is doubled,
	// because a few residuals understate the tail of their distribution.
	smallSampleCount = 20
)

// noiseModel predicts the noise in the mean of two samples of a link.
//
// If two samples have independent, symmetric errors a and b, the error (a+b)/2 of
// their mean has the distribution of (a-b)/2, which is observed. A quantile of
// the residuals is therefore a margin with that coverage. Residuals are divided
// by the noise level of their peers and observations first, so that the margin is
// wide only where the noise is high. The level of an undisturbed link is 1.
type noiseModel struct {
	registry                      *registry
	peerLevels, observationLevels []float64
	marginPerLevel, jitterMargin  float64
}

func newNoiseModel(fit *offsetFit, pairs []samplePair, residuals []float64) *noiseModel {
	model := &noiseModel{registry: fit.model.registry, jitterMargin: marginPerJitter * fit.jitter}
	byPeer, byObservation := make([][]float64, fit.peerCount), make([][]float64, fit.batchCount*len(model.registry.clocks))
	for index, pair := range pairs {
		for _, peer := range fit.links[pair.link].peers {
			byPeer[peer] = append(byPeer[peer], residuals[index])
		}
		for _, observation := range model.listObservations(pair.first, pair.second) {
			byObservation[observation] = append(byObservation[observation], residuals[index])
		}
	}
	medianResidual := max(computeQuantile(residuals, 0.5), fit.jitter)
	model.peerLevels, model.observationLevels = computeLevels(byPeer, medianResidual), computeLevels(byObservation, medianResidual)
	scores := make([]float64, len(pairs))
	for index, pair := range pairs {
		scores[index] = residuals[index] / 2 / model.computeLevel(fit.links[pair.link], pair.first, pair.second)
	}
	model.marginPerLevel = min(computeQuantile(scores, targetCoverage), maxMarginPerQuartile*computeQuantile(scores, 0.75))
	model.marginPerLevel *= (1 + smallSampleCount/float64(max(1, len(pairs)))) / math.Sqrt(1-fit.computeLeverage())
	return model
}

// computeLevels returns the noise level of each group of residuals. A group's
// median counts as sampling error up to twice the median of all residuals.
func computeLevels(groups [][]float64, medianResidual float64) []float64 {
	levels := make([]float64, len(groups))
	parallel.ProcessIndexes(len(groups), func(index int) {
		levels[index] = max(1, computeQuantile(groups[index], 0.5)/medianResidual-1)
	})
	return levels
}

// listObservations returns an index for the prober and batch of each reading that two samples use.
func (m *noiseModel) listObservations(first, second *sample) [4]int {
	getIndex := func(timing *sample, readings *echo) int {
		return int(timing.batchOrdinal)*len(m.registry.clocks) + int(m.registry.connections[readings.connections[0]].clock)
	}
	return [4]int{getIndex(first, &first.source), getIndex(first, &first.sink), getIndex(second, &second.source), getIndex(second, &second.sink)}
}

func (m *noiseModel) computeLevel(link linkSamples, first, second *sample) float64 {
	level := max(m.peerLevels[link.peers[0]], m.peerLevels[link.peers[1]])
	for _, observation := range m.listObservations(first, second) {
		level = max(level, m.observationLevels[observation])
	}
	return level
}

// computeLagMargin returns the part of the margin for the mean of samples that jitter does not explain.
func (m *noiseModel) computeLagMargin(link linkSamples, samples []*sample) float64 {
	margin := m.marginPerLevel * m.computeLevel(link, samples[0], samples[len(samples)-1])
	return math.Sqrt(max(0, margin*margin-m.jitterMargin*m.jitterMargin))
}
