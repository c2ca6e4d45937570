package delay

import (
	"math"
	"math/rand/v2"
	"slices"

	"gonum.org/v1/gonum/blas"
	"gonum.org/v1/gonum/blas/blas64"
	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/lapack/lapack64"
)

const (
	maxSolverIterations = 200
	// solverTolerance is the mean square of the preconditioned gradient at which the
	// solver stops. Its unit is the conditional variance of a parameter.
	solverTolerance = 1e-3
)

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

// equation states that linearSystem.terms[start:end] sum to target, with variance 1/weight.
type equation struct {
	start, end     int32
	target, weight float64
}

// linearSystem is a sparse weighted least-squares problem, solved by conjugate
// gradients. The first denseCount parameters (the clocks) have combinations that
// are almost undetermined, so the preconditioner inverts their block exactly. For
// the other parameters it uses the diagonal.
type linearSystem struct {
	parameterCount, denseCount int
	terms                      []term
	equations                  []equation
	diagonal                   []float64
	// denseFactor is the Cholesky factor of the dense block. Its size is 0 if the
	// factorization failed, and the diagonal then applies to all parameters.
	denseFactor blas64.Triangular
}

func (s *linearSystem) clearEquations() {
	s.terms, s.equations = s.terms[:0], s.equations[:0]
}

// reserveEquations allocates capacity for count more equations of termCount terms each.
func (s *linearSystem) reserveEquations(count, termCount int) {
	s.terms, s.equations = slices.Grow(s.terms, count*termCount), slices.Grow(s.equations, count)
}

func (s *linearSystem) addEquation(terms []term, target, weight float64) {
	start := len(s.terms)
	s.terms = append(s.terms, terms...)
	s.equations = append(s.equations, equation{int32(start), int32(len(s.terms)), target, weight})
}

// buildPreconditioner must be called between addEquation and the solve methods.
func (s *linearSystem) buildPreconditioner() {
	size := s.denseCount
	block := blas64.Symmetric{Uplo: blas.Upper, N: size, Stride: max(size, 1), Data: make([]float64, size*size)}
	s.diagonal = make([]float64, s.parameterCount)
	for index := range s.equations {
		row := &s.equations[index]
		terms := mergeTerms(s.terms[row.start:row.end])
		row.end = row.start + int32(len(terms))
		for position, first := range terms {
			weighted := row.weight * float64(first.coefficient)
			s.diagonal[first.parameter] += weighted * float64(first.coefficient)
			if int(first.parameter) < size {
				for _, second := range terms[:position+1] {
					block.Data[int(second.parameter)*size+int(first.parameter)] += weighted * float64(second.coefficient)
				}
			}
		}
	}
	var ok bool
	if s.denseFactor, ok = lapack64.Potrf(block); !ok {
		s.denseFactor.N = 0
	}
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

// solveTargets returns the parameters that minimize the weighted squared error.
func (s *linearSystem) solveTargets() []float64 {
	return s.solveFor(func(row equation) float64 { return row.target })
}

// solveNoise replaces each target by noise with the equation's variance. The
// solution is a random draw from the error distribution of solveTargets.
func (s *linearSystem) solveNoise(seed uint64) []float64 {
	random := rand.New(rand.NewPCG(seed, 0))
	return s.solveFor(func(row equation) float64 { return random.NormFloat64() / math.Sqrt(row.weight) })
}

func (s *linearSystem) solveFor(getTarget func(equation) float64) []float64 {
	newVector := func() []float64 { return make([]float64, s.parameterCount) }
	solution, gradient, preconditioned, direction, product := newVector(), newVector(), newVector(), newVector(), newVector()
	for _, row := range s.equations {
		s.accumulateRow(gradient, row, getTarget(row))
	}
	previousNorm := math.Inf(1)
	for range maxSolverIterations {
		s.applyPreconditioner(preconditioned, gradient)
		norm := floats.Dot(gradient, preconditioned)
		if norm <= solverTolerance*float64(s.parameterCount) {
			break
		}
		floats.AddScaledTo(direction, preconditioned, norm/previousNorm, direction)
		clear(product)
		for _, row := range s.equations {
			s.accumulateRow(product, row, evaluateTerms(s.terms[row.start:row.end], direction))
		}
		step := norm / floats.Dot(direction, product)
		floats.AddScaled(solution, step, direction)
		floats.AddScaled(gradient, -step, product)
		previousNorm = norm
	}
	return solution
}

// accumulateRow adds the row's coefficients, multiplied by its weight and by value, to sums.
func (s *linearSystem) accumulateRow(sums []float64, row equation, value float64) {
	value *= row.weight
	for _, entry := range s.terms[row.start:row.end] {
		sums[entry.parameter] += value * float64(entry.coefficient)
	}
}

func (s *linearSystem) applyPreconditioner(result, gradient []float64) {
	floats.DivTo(result, gradient, s.diagonal)
	dense := blas64.Vector{N: s.denseFactor.N, Inc: 1, Data: result[:s.denseFactor.N]}
	copy(dense.Data, gradient)
	blas64.Trsv(blas.Trans, s.denseFactor, dense)
	blas64.Trsv(blas.NoTrans, s.denseFactor, dense)
}
