package delay

import "slices"

// term is one nonzero coefficient of an equation.
type term struct {
	parameter   int32
	coefficient float32
}

func evaluateTerms(terms []term, parameters []float64) float64 {
	sum := 0.0
	for _, entry := range terms {
		sum += float64(entry.coefficient) * parameters[entry.parameter]
	}
	return sum
}

// mergeTerms sorts a short slice by parameter and sums the coefficients of equal parameters, in place.
func mergeTerms(terms []term) []term {
	for end := 1; end < len(terms); end++ {
		for index := end; index > 0 && terms[index].parameter < terms[index-1].parameter; index-- {
			terms[index], terms[index-1] = terms[index-1], terms[index]
		}
	}
	merged := terms[:1]
	for _, next := range terms[1:] {
		if last := &merged[len(merged)-1]; last.parameter == next.parameter {
			last.coefficient += next.coefficient
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}

// equation states that the next termCount terms of its block sum to target, with variance 1/weight.
type equation struct {
	termCount      int32
	target, weight float32
}

// equationBlock holds the equations that one core processes.
type equationBlock struct {
	index, blockCount int
	terms             []term
	equations         []equation
}

// selectRange returns the block's share of the indexes below count.
func (b *equationBlock) selectRange(count int) (start, end int) {
	return count * b.index / b.blockCount, count * (b.index + 1) / b.blockCount
}

// reserveEquations allocates capacity for count more equations of termCount terms each.
func (b *equationBlock) reserveEquations(count, termCount int) {
	b.terms, b.equations = slices.Grow(b.terms, count*termCount), slices.Grow(b.equations, count)
}

// addEquation modifies terms.
func (b *equationBlock) addEquation(terms []term, target, weight float64) {
	terms = mergeTerms(terms)
	b.terms = append(b.terms, terms...)
	b.equations = append(b.equations, equation{int32(len(terms)), float32(target), float32(weight)})
}

// iterateEquations yields each equation with its terms, which are sorted by parameter.
func (b *equationBlock) iterateEquations(yield func(equation, []term) bool) {
	terms := b.terms
	for _, row := range b.equations {
		if !yield(row, terms[:row.termCount]) {
			return
		}
		terms = terms[row.termCount:]
	}
}

// accumulateTerms adds the coefficients of terms, multiplied by factor, to sums.
func accumulateTerms(sums []float64, terms []term, factor float64) {
	for _, entry := range terms {
		sums[entry.parameter] += factor * float64(entry.coefficient)
	}
}
