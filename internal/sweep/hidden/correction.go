package hidden

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"gonum.org/v1/gonum/mat"
)

// The weights are inverse variances, in 1/ms². journal/hidden-peers.md has their measurements.
const (
	// The leader times the release by its estimates of the probers' clocks, so the alignment by the origins' echoes is wrong by about 10 ms.
	alignmentWeight = 1.0 / (10 * 10)
	// A comparison is wrong by about comparisonError, in ms. The weight of one with a larger residual falls in proportion.
	comparisonError = 4
	// The errors of legs repeat, so the hits that two probers share in a batch count as at most maxSharedHitCount comparisons.
	maxSharedHitCount = 4
	// Each batch leaves retainedWeight of the earlier comparisons.
	retainedWeight     = 0.95
	reweightRoundCount = 3
)

// clockPair holds two indexes of clocks.
type clockPair [2]int

// comparison states that the times of clocks[0] are late by excess against those of clocks[1].
type comparison struct {
	clocks         clockPair
	excess, weight float64
}

// correctionFit holds the least-squares error of each aligned clock.
type correctionFit struct {
	// sums holds the weighted mean of the comparisons of each pair.
	sums        map[clockPair]comparison
	corrections []float64
}

// addBatch fits the corrections of clockCount clocks to the comparisons of one more batch.
func (f *correctionFit) addBatch(added []comparison, clockCount int) {
	f.corrections = extendSlice(f.corrections, clockCount)
	earlier := f.sums
	for range reweightRoundCount {
		f.sums = make(map[clockPair]comparison, len(earlier))
		for clocks, sum := range earlier {
			f.sums[clocks] = comparison{clocks, sum.excess, retainedWeight * sum.weight}
		}
		for _, c := range added {
			residual := math.Abs(c.excess - f.corrections[c.clocks[0]] + f.corrections[c.clocks[1]])
			weight, sum := c.weight/comparisonError/max(comparisonError, residual), f.sums[c.clocks]
			f.sums[c.clocks] = comparison{c.clocks, (sum.weight*sum.excess + weight*c.excess) / (sum.weight + weight), sum.weight + weight}
		}
		f.solveCorrections()
	}
}

func (f *correctionFit) solveCorrections() {
	count := len(f.corrections)
	if count == 0 {
		return
	}
	normal, sums := mat.NewSymDense(count, nil), make([]float64, count)
	for index := range count {
		normal.SetSym(index, index, alignmentWeight)
	}
	for _, c := range slices.SortedFunc(maps.Values(f.sums), compareClocks) { // the order fixes the rounding
		a, b := c.clocks[0], c.clocks[1]
		normal.SetSym(a, a, normal.At(a, a)+c.weight)
		normal.SetSym(b, b, normal.At(b, b)+c.weight)
		normal.SetSym(a, b, normal.At(a, b)-c.weight)
		sums[a], sums[b] = sums[a]+c.weight*c.excess, sums[b]-c.weight*c.excess
	}
	var factors mat.Cholesky
	if factors.Factorize(normal) {
		_ = factors.SolveVecTo(mat.NewVecDense(count, f.corrections), mat.NewVecDense(count, sums)) // it only warns of a poor condition
	}
}

func compareClocks(a, b comparison) int {
	return cmp.Or(cmp.Compare(a.clocks[0], b.clocks[0]), cmp.Compare(a.clocks[1], b.clocks[1]))
}

// clockTime is the time of a relay by one aligned clock.
type clockTime struct {
	clock int
	at    float64
}

// relayTimes holds the first two probers' times of one relay by a peer.
type relayTimes struct {
	times [2]clockTime
	count int
}

func (r *relayTimes) addTime(added clockTime) {
	if r.count < len(r.times) && (r.count == 0 || r.times[0].clock != added.clock) {
		r.times[r.count] = added
		r.count++
	}
}

// compareSharedHits returns one comparison for each pair of clocks that have timed the same hits. The two are mostly in one region.
func compareSharedHits(hits []relayTimes) (comparisons []comparison) {
	excesses := map[clockPair][]float64{}
	for _, h := range hits {
		if a, b := h.times[0], h.times[1]; h.count == len(h.times) {
			clocks := clockPair{a.clock, b.clock}
			excesses[clocks] = append(excesses[clocks], a.at-b.at)
		}
	}
	for clocks, values := range excesses {
		comparisons = append(comparisons, comparison{clocks, computeQuantile(values, 0.5), float64(min(len(values), maxSharedHitCount))})
	}
	slices.SortFunc(comparisons, compareClocks)
	return comparisons
}

// compareTransit returns the comparisons of a marker that has crossed a link of the given delay. They connect the regions.
func compareTransit(source, sink relayTimes, delay float64) (comparisons []comparison) {
	for _, start := range source.times[:source.count] {
		for _, end := range sink.times[:sink.count] {
			if start.clock != end.clock {
				comparisons = append(comparisons, comparison{clockPair{end.clock, start.clock}, end.at - start.at - delay, 1 / float64(source.count*sink.count)})
			}
		}
	}
	return comparisons
}
