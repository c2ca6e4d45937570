package hidden

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/mat"

	"gossipmap/snapshot"
)

const (
	// boundFactor is the half-width of the bounds in standard deviations, which aims at a coverage of 98%.
	boundFactor = 2.33
	// priorDeviation, in ms, is about the spread of the delays of links.
	priorDeviation = 50
	// minDeviation, in ms, keeps the fit of a network without noise regular.
	minDeviation = 0.1
	// persistentShare is the share of a transit's variance that repeats in all samples of a link: the errors of legs and clocks.
	persistentShare = 0.25
)

// transitError describes the error of the transit time over one link.
type transitError struct{ bias, variance float64 }

func (n *noiseModel) measureError(view View) transitError {
	deviations, bias := measureDeviations(n.references, view)
	deviation := max(minDeviation, float64(computeQuantile(deviations, 0.95))/1.96)
	return transitError{float64(bias), deviation * deviation}
}

// A bias is the jitter of a link, which a path through a hidden peer has twice, or the lag of an echo, which it has once.
// So each of its links has between half and all of the bias.
func (e transitError) getLinkBias() float64 { return 0.75 * e.bias }

func (e transitError) getPersistentVariance() float64 {
	return persistentShare*e.variance + e.bias*e.bias/16
}

// timing is the transit time of a marker between two links of a star, given by their indexes, less the bias.
type timing struct {
	source, sink int
	delay        float64
}

// listTimings returns the passes of links whose source is among them too.
func (t *table) listTimings(links []link, noise transitError) (timings []timing) {
	for sink := range links {
		for _, pass := range append(slices.Clip(links[sink].passes), links[sink].secondPass) {
			marker := &t.probes[pass]
			source := slices.IndexFunc(links, func(l link) bool { return l.peer == marker.source })
			if pass == 0 || source < 0 {
				continue
			}
			transit := t.rows[links[sink].peer][marker.batch].hitAt - marker.relayedAt
			if getDistance(transit, links[source].delay+links[sink].delay) <= t.noise.window.timeout {
				timings = append(timings, timing{source, sink, float64(transit) - 2*noise.getLinkBias()})
			}
		}
	}
	return timings
}

// estimateDelays returns the delay of each of links. Where the timings do not show how a transit divides
// into its two delays, the prior makes the bounds wide.
func (t *table) estimateDelays(links []link, noise transitError) []snapshot.Delay {
	priors := make([]estimate, len(links))
	for index := range links {
		priors[index] = estimate{float64(links[index].delay) - noise.getLinkBias(), priorDeviation*priorDeviation + noise.variance}
	}
	delays := make([]snapshot.Delay, len(links))
	for index, fitted := range solveDelays(priors, t.listTimings(links, noise), noise.variance) {
		halfWidth, center := boundFactor*math.Sqrt(fitted.variance+noise.getPersistentVariance()), max(fitted.value, minDeviation)
		delays[index] = snapshot.Delay{Estimate: roundDelay(center), Lower: roundDelay(max(0, fitted.value-halfWidth)), Upper: roundDelay(center + halfWidth)}
	}
	return delays
}

func roundDelay(milliseconds float64) float64 { return math.Round(milliseconds*1000) / 1000 }

type estimate struct{ value, variance float64 }

// solveDelays solves the normal equations of the priors and of "the two delays add up to the transit".
func solveDelays(priors []estimate, samples []timing, sampleVariance float64) []estimate {
	count := len(priors)
	normal, sums := mat.NewSymDense(count, nil), make([]float64, count)
	for index, prior := range priors {
		normal.SetSym(index, index, 1/prior.variance)
		sums[index] = prior.value / prior.variance
	}
	weight := 1 / sampleVariance
	for _, sample := range samples {
		for _, pair := range [][2]int{{sample.source, sample.source}, {sample.sink, sample.sink}, {sample.source, sample.sink}} {
			normal.SetSym(pair[0], pair[1], normal.At(pair[0], pair[1])+weight)
		}
		sums[sample.source] += weight * sample.delay
		sums[sample.sink] += weight * sample.delay
	}
	var factors mat.Cholesky
	var covariance mat.SymDense
	if !factors.Factorize(normal) || factors.InverseTo(&covariance) != nil { // the priors' bounds are wide
		return priors
	}
	var values mat.VecDense
	values.MulVec(&covariance, mat.NewVecDense(count, sums))
	posteriors := make([]estimate, count)
	for index := range posteriors {
		posteriors[index] = estimate{values.AtVec(index), covariance.At(index, index)}
	}
	return posteriors
}
