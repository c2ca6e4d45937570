package delay

import (
	"iter"
	"math"
)

// echoPeriodCount is the number of periods of a sweep in which the gaps of one
// pair of connections are averaged. Two or more reveal clock drift.
const echoPeriodCount = 2

// echoGap is the disagreement between two exact readings of one echo.
type echoGap struct {
	batch    int32
	class    sampleClass
	readings echo
	// residual is the relay time of reading 1 minus that of reading 0 under the current fit.
	residual float64
}

func (g echoGap) getConnections() [2]int32 {
	return [2]int32{g.readings[0].getConnection(), g.readings[1].getConnection()}
}

// iterateGaps yields at most one gap of peer for each batch, in release order.
func (f *offsetFit) iterateGaps(peer int32) iter.Seq[echoGap] {
	return func(yield func(echoGap) bool) {
		for index, batch := range f.batches {
			echoIndex, class, isFound := batch.findPairedEcho(peer)
			if !isFound {
				continue
			}
			residual := f.computeRelayTime(int32(index), echoIndex, 1) - f.computeRelayTime(int32(index), echoIndex, 0)
			if !yield(echoGap{int32(index), class, batch.echoes[echoIndex], residual}) {
				return
			}
		}
	}
}

// sampleEchoGaps returns, for enough peers to compute a quantile, the absolute residuals and
// their absolute changes from one batch to the next.
func (f *offsetFit) sampleEchoGaps() (residualsByClass, changesByClock [][]float64) {
	residualsByClass, changesByClock = make([][]float64, classCount), make([][]float64, len(f.model.registry.clocks))
	peerCount := len(f.model.registry.peerConnections)
	for peer := 0; peer < peerCount; peer += 1 + 2*(peerCount/1000) {
		var previous echoGap
		for gap := range f.iterateGaps(int32(peer)) {
			residualsByClass[gap.class] = append(residualsByClass[gap.class], math.Abs(gap.residual))
			if gap.getConnections() == previous.getConnections() {
				clock := f.model.registry.connectionClocks[gap.readings[0].getConnection()]
				changesByClock[clock] = append(changesByClock[clock], math.Abs(gap.residual-previous.residual))
			}
			previous = gap
		}
	}
	return residualsByClass, changesByClock
}

// gapSum accumulates the gaps with the same connections and period.
type gapSum struct {
	connections      [2]int32
	period           int
	times            [2]float64
	residual, weight float64
}

// addEchoEquations adds one equation for the weighted mean of each gapSum.
func (f *offsetFit) addEchoEquations(block *equationBlock, deviations []float64) {
	var sums []gapSum
	var terms []term
	start, end := block.selectRange(len(f.model.registry.peerConnections))
	for peer := start; peer < end; peer++ {
		sums = sums[:0]
		for gap := range f.iterateGaps(int32(peer)) {
			period := int(gap.batch) * echoPeriodCount / len(f.batches)
			if last := len(sums) - 1; last < 0 || sums[last].period != period || sums[last].connections != gap.getConnections() {
				sums = append(sums, gapSum{connections: gap.getConnections(), period: period})
			}
			sum, weight := &sums[len(sums)-1], computeRobustWeight(gap.residual, deviations[gap.class])
			sum.times[0] += weight * f.getClockTime(gap.batch, gap.readings[0])
			sum.times[1] += weight * f.getClockTime(gap.batch, gap.readings[1])
			sum.residual += weight * gap.residual
			sum.weight += weight
		}
		for _, sum := range sums {
			terms = f.model.appendOffsetTerms(terms[:0], sum.connections[0], sum.times[0]/sum.weight, -1)
			terms = f.model.appendOffsetTerms(terms, sum.connections[1], sum.times[1]/sum.weight, 1)
			block.addEquation(terms, sum.residual/sum.weight, sum.weight)
		}
	}
}
