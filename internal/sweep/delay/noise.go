package delay

import (
	"math"
	"slices"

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
	// tailPerMargin is the ratio of changeSummary.tail to the margin if there is only jitter.
	tailPerMargin = 2.5
	// smallSampleCount is the number of sample pairs at which the margin is doubled,
	// because a few residuals understate the tail of their distribution.
	smallSampleCount = 20
	// maxGroupSize residuals give the median of a peer or an observation within 20%.
	maxGroupSize = 32
)

// noiseModel predicts the noise of each sample of one class.
//
// If two samples have independent, symmetric errors a and b, the error (a+b)/2 of
// their mean has the distribution of (a-b)/2, which is observed. A quantile of
// the residuals is therefore a margin with that coverage. Residuals are divided
// by the noise level of their samples first, so that the margin is wide only where
// the noise is high. The level of an undisturbed sample is 1.
type noiseModel struct {
	fit         *offsetFit
	pairs       []samplePair
	mixedFactor float64
	// levels is indexed by the results of listGroups.
	levels         []float64
	marginPerLevel float64
}

// The groups of samples that share a noise level are these two, then one for each peer,
// and then one for each observation.
const (
	exactGroup = iota
	inexactGroup
	firstPeerGroup
)

// newNoiseModels returns the model of each class. A pair of a wave sample and a deferred one measures the former.
func newNoiseModels(fit *offsetFit, pairs []samplePair) (models [classCount]*noiseModel) {
	parallel.ProcessIndexes(classCount, func(class int) {
		var own []samplePair
		for _, pair := range pairs {
			if pair.first.class == sampleClass(class) {
				own = append(own, pair)
			}
		}
		models[class] = newNoiseModel(fit, own)
	})
	return models
}

// computeResidual returns the absolute residual that pair would have if both samples had the model's class, outside episodes.
func (m *noiseModel) computeResidual(pair samplePair) float64 {
	if pair.getKind() == mixedKind {
		return m.mixedFactor * math.Abs(pair.computeResidual())
	}
	return math.Abs(pair.computeResidual()) / pair.getEpisodeLevel()
}

func newNoiseModel(fit *offsetFit, pairs []samplePair) *noiseModel {
	model, registry := &noiseModel{fit: fit, pairs: pairs, mixedFactor: computeMixedFactor(fit.selectPairs())}, fit.model.registry
	groups := make([][]float64, firstPeerGroup+len(registry.peerConnections)+len(fit.batches)*len(registry.clocks))
	for _, pair := range pairs {
		first, second := model.listGroups(pair.link, pair.first), model.listGroups(pair.link, pair.second)
		for _, group := range [...]int{max(first[0], second[0]), first[1], first[2], first[3], first[4], second[3], second[4]} {
			if group < firstPeerGroup || len(groups[group]) < maxGroupSize {
				groups[group] = append(slices.Grow(groups[group], max(0, maxGroupSize-len(groups[group]))), model.computeResidual(pair))
			}
		}
	}
	selected := selectEvenly(pairs)
	scores := make([]float64, len(selected))
	for index, pair := range selected {
		scores[index] = model.computeResidual(pair)
	}
	model.levels = computeLevels(groups, max(computeQuantile(scores, 0.5), fit.jitter))
	for index, pair := range selected {
		scores[index] /= 2 * model.computePairLevel(pair)
	}
	model.marginPerLevel = min(computeQuantile(scores, targetCoverage), maxMarginPerQuartile*computeQuantile(scores, 0.75))
	model.marginPerLevel *= (1 + smallSampleCount/float64(max(1, len(pairs)))) / math.Sqrt(1-fit.computeLeverage(selected))
	return model
}

// estimateRoundTripMargin returns the margin that the tail of the round trips suggests. The residuals
// of a small map are too few to show rare lag, and its fit takes much of that for asymmetric legs.
func estimateRoundTripMargin(batches []changeSummary) float64 {
	tails := make([]float64, len(batches))
	for index, changes := range batches {
		tails[index] = changes.tail
	}
	return computeQuantile(tails, 0.5) / tailPerMargin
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

// listGroups returns the groups of a sample: its exactness, its two peers and its two observations.
func (m *noiseModel) listGroups(link *linkSamples, timing *sample) [5]int {
	registry, exactness := m.fit.model.registry, inexactGroup
	if timing.isExact() {
		exactness = exactGroup
	}
	firstObservation := firstPeerGroup + len(registry.peerConnections) + int(timing.batch)*len(registry.clocks)
	getObservation := func(end sampleEnd) int {
		return firstObservation + int(registry.connectionClocks[end.connection])
	}
	return [5]int{exactness, firstPeerGroup + int(link.peers[0]), firstPeerGroup + int(link.peers[1]), getObservation(timing.source), getObservation(timing.sink)}
}

func (m *noiseModel) computeLevel(link *linkSamples, timing *sample) (level float64) {
	for _, group := range m.listGroups(link, timing) {
		level = max(level, m.levels[group])
	}
	return level
}

func (m *noiseModel) computePairLevel(pair samplePair) float64 {
	return max(m.computeLevel(pair.link, pair.first), m.computeLevel(pair.link, pair.second))
}

// computeLagMargin returns the part of the margin at level that jitter does not explain.
func (m *noiseModel) computeLagMargin(level float64) float64 {
	margin, jitterMargin := max(m.marginPerLevel*level, m.fit.roundTripMargin), marginPerJitter*m.fit.jitter
	return math.Sqrt(max(0, margin*margin-jitterMargin*jitterMargin))
}
