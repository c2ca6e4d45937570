package delay

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"

	"gonum.org/v1/gonum/blas"
	"gonum.org/v1/gonum/blas/blas64"
	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/lapack/lapack64"

	"gossipmap/internal/platform/parallel"
)

const (
	maxSolverIterations, maxRefinementIterations = 5000, 1000
	// solverTolerance is the mean square of the preconditioned gradient at which the
	// solver stops. Its unit is the conditional variance of a parameter.
	solverTolerance = 1e-3
	// diagonalLoading keeps rounding errors from making the preconditioner indefinite.
	diagonalLoading = 1e-11
	// The number of blocks is independent of the number of cores, so that sums are reproducible.
	equationsPerBlock, maxBlockCount = 8192, 16
	// tasksPerDraw is small, because the draws run in parallel too.
	tasksPerDraw = 2
)

var (
	errFactorization = errors.New("the Cholesky factorization failed")
	errNoConvergence = errors.New("the solver did not converge")
)

// linearSystem is a sparse weighted least-squares problem, solved by conjugate
// gradients. The first denseCount parameters (the clocks) have combinations that
// are almost undetermined, so the preconditioner inverts their block exactly. For
// the other parameters it uses the diagonal.
type linearSystem struct {
	parameterCount, denseCount int
	blocks                     []equationBlock
	diagonal                   []float64
	// denseFactor is the Cholesky factor of the dense block.
	denseFactor blas64.Triangular
	// toleranceFactor, at most 1, tightens solverTolerance for up to maxRefinementIterations.
	toleranceFactor float64
	// Each call of solveTargets reuses these.
	targetSums, preconditionerSums blockSums
}

// newLinearSystem returns an empty system that is to have roughly equationCount equations.
func newLinearSystem(parameterCount, denseCount, equationCount int) *linearSystem {
	blocks := make([]equationBlock, min(1+equationCount/equationsPerBlock, maxBlockCount))
	for index := range blocks {
		blocks[index].index, blocks[index].blockCount = index, len(blocks)
	}
	s := &linearSystem{parameterCount: parameterCount, denseCount: denseCount, blocks: blocks, toleranceFactor: 1}
	s.targetSums = s.newBlockSums(maxBlockCount, parameterCount)
	s.preconditionerSums = s.newBlockSums(maxBlockCount/2, parameterCount+denseCount*denseCount)
	return s
}

// replaceEquations empties the blocks, and calls fillBlock for each in parallel.
func (s *linearSystem) replaceEquations(fillBlock func(*equationBlock)) {
	parallel.ProcessIndexes(len(s.blocks), func(index int) {
		block := s.blocks[index] // a copy, because adjacent blocks share a cache line
		block.terms, block.equations = block.terms[:0], block.equations[:0]
		fillBlock(&block)
		s.blocks[index] = block
	})
}

// addZeroPriors adds, for each parameter, an equation with weight which states that it is 0.
func (s *linearSystem) addZeroPriors(weight float64) {
	for parameter := range int32(s.parameterCount) {
		s.blocks[0].addEquation([]term{{parameter, 1}}, 0, weight)
	}
}

// blockSums holds one vector for each parallel task.
type blockSums [][]float64

func (s *linearSystem) newBlockSums(maxTaskCount, length int) blockSums {
	sums := make(blockSums, min(len(s.blocks), maxTaskCount))
	for index := range sums {
		sums[index] = make([]float64, length)
	}
	return sums
}

// sumBlocks calls accumulate for each block, and returns the total, which aliases sums.
func (s *linearSystem) sumBlocks(sums blockSums, accumulate func(*equationBlock, []float64)) []float64 {
	parallel.ProcessIndexes(len(sums), func(task int) {
		clear(sums[task])
		for index := task; index < len(s.blocks); index += len(sums) {
			accumulate(&s.blocks[index], sums[task])
		}
	})
	parallel.ProcessRanges(len(sums[0]), equationsPerBlock, func(start, end int) {
		for _, partial := range sums[1:] {
			floats.Add(sums[0][start:end], partial[start:end])
		}
	})
	return sums[0]
}

func (s *linearSystem) buildPreconditioner() error {
	size := s.denseCount
	total := s.sumBlocks(s.preconditionerSums, func(block *equationBlock, sums []float64) {
		diagonal, dense := sums[:s.parameterCount], sums[s.parameterCount:]
		for row, terms := range block.iterateEquations {
			for position, first := range terms {
				weighted := float64(row.weight) * float64(first.coefficient)
				diagonal[first.parameter] += weighted * float64(first.coefficient)
				if int(first.parameter) < size {
					accumulateTerms(dense[int(first.parameter)*size:], terms[:position+1], weighted)
				}
			}
		}
	})
	dense := blas64.Symmetric{Uplo: blas.Lower, N: size, Stride: max(size, 1), Data: total[s.parameterCount:]}
	for index := range size {
		dense.Data[index*size+index] *= 1 + diagonalLoading
	}
	factor, ok := lapack64.Potrf(dense)
	if !ok {
		return fmt.Errorf("%w for a block of %d parameters", errFactorization, size)
	}
	s.diagonal, s.denseFactor = total[:s.parameterCount], factor
	return nil
}

// solveTargets returns the parameters that minimize the weighted squared error.
func (s *linearSystem) solveTargets() ([]float64, error) {
	if err := s.buildPreconditioner(); err != nil {
		return nil, err
	}
	return s.solveFor(s.targetSums, func(block *equationBlock, gradient []float64) {
		for row, terms := range block.iterateEquations {
			accumulateTerms(gradient, terms, float64(row.weight)*float64(row.target))
		}
	})
}

// solveNoise follows solveTargets, and replaces each target by noise with the equation's
// variance. The solution is a random draw from the error distribution of solveTargets.
func (s *linearSystem) solveNoise(seed uint64) ([]float64, error) {
	return s.solveFor(s.newBlockSums(tasksPerDraw, s.parameterCount), func(block *equationBlock, gradient []float64) {
		random := rand.New(rand.NewPCG(seed, uint64(block.index)))
		for row, terms := range block.iterateEquations {
			accumulateTerms(gradient, terms, random.NormFloat64()*math.Sqrt(float64(row.weight)))
		}
	})
}

func (s *linearSystem) solveFor(sums blockSums, accumulateGradient func(*equationBlock, []float64)) ([]float64, error) {
	newVector := func() []float64 { return make([]float64, s.parameterCount) }
	solution, gradient, preconditioned, direction := newVector(), newVector(), newVector(), newVector()
	copy(gradient, s.sumBlocks(sums, accumulateGradient))
	previousNorm, tolerance := math.Inf(1), solverTolerance*float64(s.parameterCount)
	for iteration := 0; ; iteration++ {
		s.applyPreconditioner(preconditioned, gradient)
		norm := floats.Dot(gradient, preconditioned)
		if norm <= s.toleranceFactor*tolerance || norm <= tolerance && iteration >= maxRefinementIterations {
			return solution, nil
		}
		if iteration == maxSolverIterations || math.IsNaN(norm) {
			return nil, fmt.Errorf("%w: the gradient norm is %g after %d iterations, expected at most %g", errNoConvergence, norm, iteration, tolerance)
		}
		floats.AddScaledTo(direction, preconditioned, norm/previousNorm, direction)
		product := s.sumBlocks(sums, func(block *equationBlock, product []float64) {
			for row, terms := range block.iterateEquations {
				accumulateTerms(product, terms, float64(row.weight)*evaluateTerms(terms, direction))
			}
		})
		step := norm / floats.Dot(direction, product)
		floats.AddScaled(solution, step, direction)
		floats.AddScaled(gradient, -step, product)
		previousNorm = norm
	}
}

func (s *linearSystem) applyPreconditioner(result, gradient []float64) {
	floats.DivTo(result, gradient, s.diagonal)
	dense := blas64.Vector{N: s.denseFactor.N, Inc: 1, Data: result[:s.denseFactor.N]}
	copy(dense.Data, gradient)
	blas64.Trsv(blas.NoTrans, s.denseFactor, dense)
	blas64.Trsv(blas.Trans, s.denseFactor, dense)
}
