package delay

import (
	"cmp"
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"

	"gossipmap/internal/platform/parallel"
)

const (
	// minQueuePeerCount is the number of peers at one address from which their queue is measured.
	minQueuePeerCount = 200
	// noQueue marks a peer whose address has fewer.
	noQueue = -1
	// Queues are measured if the deviation of link residuals exceeds minDeviationPerJitter. Jitter
	// alone gives 1.4. The waits are kept if they reduce it by the factor minImprovement.
	minDeviationPerJitter, minImprovement = 1.65, 0.95
	// The rounds end at the first that improves by less than minImprovement, or after maxQueueRoundCount.
	maxQueueRoundCount = 12
	// legScaleWeight, in square ms, is the weight of the prior that a scale is 1. A peer adds about 100.
	legScaleWeight = 1000
	// constantWaitWeight is the weight of the prior that a constant wait is 0 ± 30 ms.
	constantWaitWeight = 1e-3
)

// queueFit measures how long each reading waited in a queue that the peers of one address share.
//
// The two readings of an echo are due a known time apart: the difference of their legs. A growing
// queue stretches that interval, and a draining one compresses it. The link residuals take no
// part in that measurement, but for one constant in each batch, and so can validate it.
type queueFit struct {
	*offsetFit
	// clocks orders the arrivals at different probers.
	clocks *offsetModel
	// legScales holds, by clock, the factor for the differences of fitted legs.
	legScales  []float64
	peerQueues []int32
	queueCount int
}

func newQueueFit(fit *offsetFit) queueFit {
	registry := fit.model.registry
	q := queueFit{offsetFit: fit, peerQueues: slices.Repeat([]int32{noQueue}, max(len(registry.addresses), len(registry.peerConnections)))}
	peersByAddress := map[string][]int{}
	for peer, address := range registry.addresses {
		peersByAddress[address] = append(peersByAddress[address], peer)
	}
	for peer, address := range registry.addresses {
		if peers := peersByAddress[address]; len(peers) >= minQueuePeerCount && peers[0] == peer {
			for _, member := range peers {
				q.peerQueues[member] = int32(q.queueCount)
			}
			q.queueCount++
		}
	}
	return q
}

// subtractQueueWaits refits the offsets with queue waits, if that makes the samples of links agree better.
func (f *offsetFit) subtractQueueWaits() error {
	q := newQueueFit(f)
	if q.queueCount == 0 || f.estimateLinkDeviation() <= minDeviationPerJitter*f.jitter {
		return nil
	}
	// Queues have biased the fitted clocks, so the fit starts again from the priors.
	trial := *f
	trial.model = newOffsetModel(f.model.registry)
	q.offsetFit, q.clocks = &trial, newOffsetModel(f.model.registry)
	bestDeviation, deviation := minImprovement*f.estimateRelativeDeviation(), math.Inf(1)
	for range maxQueueRoundCount {
		if err := q.refineWaits(); err != nil {
			return err
		}
		previous := deviation
		if deviation = trial.estimateRelativeDeviation(); deviation < bestDeviation {
			bestDeviation, f.waits, f.jitter = deviation, trial.waits, trial.jitter
			copy(f.model.parameters, trial.model.parameters)
		}
		if deviation > minImprovement*previous {
			break
		}
	}
	f.alignSamples()
	return nil
}

// estimateRelativeDeviation divides the deviation of the link residuals by the interquartile range
// of the transits. Otherwise waits that merely shorten all transits would count as an improvement.
func (f *offsetFit) estimateRelativeDeviation() float64 {
	pairs := f.selectPairs()
	transits := make([]float64, len(pairs))
	for index, pair := range pairs {
		transits[index] = (pair.first.transit + pair.second.transit) / 2
	}
	return estimateDeviation(listAbsoluteResiduals(pairs)) / (computeQuantile(transits, 0.75) - computeQuantile(transits, 0.25))
}

// refineWaits runs one round.
func (q queueFit) refineWaits() error {
	q.legScales = q.fitLegScales()
	q.waits = make([][][2]float32, len(q.batches))
	parallel.ProcessIndexes(len(q.batches), func(batch int) { q.measureBatch(int32(batch)) })
	q.alignSamples()
	if err := q.fitConstantWaits(); err != nil {
		return err
	}
	if err := q.refineOffsets(); err != nil {
		return err
	}
	// A full step oscillates, because a draining queue amplifies the error of a clock.
	floats.Add(q.clocks.parameters, q.model.parameters)
	floats.Scale(0.5, q.clocks.parameters)
	return nil
}

// fitLegScales regresses the differences of prior legs on those of fitted legs. Fitted legs are
// more precise, but have the scale of the due times. Round trips have the true scale.
func (q queueFit) fitLegScales() []float64 {
	registry := q.model.registry
	products, squares := slices.Repeat([]float64{legScaleWeight}, len(registry.clocks)), slices.Repeat([]float64{legScaleWeight}, len(registry.clocks))
	for _, connections := range registry.peerConnections {
		for index := range len(connections) - 1 {
			pair := connections[index : index+2]
			first, second := &registry.connections[pair[0]], &registry.connections[pair[1]]
			if min(first.roundTripCount, second.roundTripCount) < minBiasRoundTripCount {
				continue
			}
			firstLeg, secondLeg := q.model.getLeg(pair[0]), q.model.getLeg(pair[1])
			difference, asymmetry := secondLeg-firstLeg, legAsymmetryDeviation*math.Hypot(firstLeg, secondLeg)
			for _, connection := range pair {
				products[registry.connectionClocks[connection]] += difference * (second.getPriorLeg() - first.getPriorLeg())
				squares[registry.connectionClocks[connection]] += difference*difference - asymmetry*asymmetry
			}
		}
	}
	return floats.DivTo(products, products, squares)
}

// getIntervalLength returns how much later reading 1 of an echo is due than reading 0.
func (q queueFit) getIntervalLength(readings echo) float64 {
	first, second, clocks := readings[0].getConnection(), readings[1].getConnection(), q.model.registry.connectionClocks
	return (q.model.getLeg(second) - q.model.getLeg(first)) * (q.legScales[clocks[first]] + q.legScales[clocks[second]]) / 2
}

// measureBatch sets the waits of batch, up to a constant for each queue.
func (q queueFit) measureBatch(batch int32) {
	readings := q.batches[batch]
	q.waits[batch] = make([][2]float32, len(readings.echoes))
	echoesByQueue := make([][]int32, q.queueCount)
	for index := range int32(len(readings.echoes)) {
		if !readings.echoes[index][0].exists() {
			continue
		}
		if queue := q.peerQueues[readings.getPeer(index)]; queue != noQueue {
			echoesByQueue[queue] = append(echoesByQueue[queue], index)
		}
	}
	for _, echoIndexes := range echoesByQueue {
		if len(echoIndexes) > 0 {
			q.measureQueue(batch, echoIndexes)
		}
	}
}

// arrival is a reading on the common time scale. position indexes the echoes of its queue.
type arrival struct {
	at       float64
	position int32
	reading  uint8
}

func (q queueFit) measureQueue(batch int32, echoIndexes []int32) {
	echoes := q.batches[batch].echoes
	arrivals := make([]arrival, 0, 2*len(echoIndexes))
	for position, index := range echoIndexes {
		for readingIndex, timed := range echoes[index] {
			if timed.exists() {
				at := q.clocks.convertClockTime(timed.getConnection(), q.getClockTime(batch, timed))
				arrivals = append(arrivals, arrival{at, int32(position), uint8(readingIndex)})
			}
		}
	}
	slices.SortFunc(arrivals, func(a, b arrival) int { return cmp.Compare(a.at, b.at) })
	line := timeline{times: make([]float64, len(arrivals)), intervals: make([]knownInterval, 0, len(echoIndexes)), jitter: q.jitter}
	ranks := make([][2]int32, len(echoIndexes))
	for rank, entry := range arrivals {
		line.times[rank], ranks[entry.position][entry.reading] = entry.at, int32(rank)
	}
	for position, index := range echoIndexes {
		if readings := echoes[index]; readings[1].isExact() {
			line.addInterval(ranks[position][0], ranks[position][1], q.getIntervalLength(readings))
		}
	}
	line.recoverDueTimes()
	minWait := math.Inf(1)
	for rank, entry := range arrivals {
		minWait = min(minWait, entry.at-line.times[rank])
	}
	for rank, entry := range arrivals {
		q.waits[batch][echoIndexes[entry.position]][entry.reading] = float32(entry.at - line.times[rank] - minWait)
	}
}

// fitConstantWaits fits the constant of each queue in each batch to the link residuals.
func (q queueFit) fitConstantWaits() error {
	getParameter := func(batch, echoIndex int32) int32 {
		return batch*int32(q.queueCount+1) + q.peerQueues[q.batches[batch].getPeer(echoIndex)] + 1
	}
	system := newLinearSystem(len(q.batches)*(q.queueCount+1), 0, len(q.links))
	deviation := max(q.estimateLinkDeviation(), q.jitter)
	system.replaceEquations(func(block *equationBlock) {
		start, end := block.selectRange(len(q.links))
		for pair := range q.iteratePairs(q.links[start:end], 1) {
			first, second, residual := pair.first, pair.second, pair.computeResidual()
			block.addEquation([]term{
				{getParameter(first.batch, first.sink.echo), 1}, {getParameter(first.batch, first.source.echo), -1},
				{getParameter(second.batch, second.sink.echo), -1}, {getParameter(second.batch, second.source.echo), 1},
			}, residual, computeRobustWeight(residual, deviation))
		}
	})
	system.addZeroPriors(constantWaitWeight)
	constants, err := system.solveTargets()
	if err != nil {
		return err
	}
	parallel.ProcessIndexes(len(q.batches), func(batch int) {
		for index, entry := range q.batches[batch].echoes {
			if entry[0].exists() {
				constant := float32(constants[getParameter(int32(batch), int32(index))])
				q.waits[batch][index][0] += constant
				q.waits[batch][index][1] += constant
			}
		}
	})
	q.alignSamples()
	return nil
}
