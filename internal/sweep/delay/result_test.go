package delay

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/measurement"
)

// lengthenTransit adds extra to both readings of the hit of transit.
func (s *syntheticSweep) lengthenTransit(transit Transit, extra measurement.Microseconds) {
	for _, observation := range s.results[transit.Batch].Observations {
		for index, hit := range observation.Hits {
			if hit.Peer == transit.Sink && hit.Source == transit.Source {
				observation.Hits[index].At += extra
			}
		}
	}
}

func TestOnlyAChangeAtTheInstantMarksALink(t *testing.T) {
	model := newSweepModel()
	model.proofCount = 4
	sweep := generateSweep(model, 1)
	sweep.lengthenTransit(sweep.links[0][2], 80_000)
	sweep.lengthenTransit(sweep.links[0][3], 80_000)
	sweep.lengthenTransit(sweep.links[1][3], 25_000)
	result, err := sweep.buildEstimator().EstimateLinks(sweep.links, sweep.results[model.batchCount/2].Batch.ReleasedAt)
	require.NoError(t, err)
	require.Equal(t, StatusChanged, result.Links[0].Status)
	for _, link := range result.Links[1:] {
		require.Equal(t, StatusMeasured, link.Status)
	}
	assert.InDelta(t, sweep.delays[1], result.Links[1].Delay.Estimate, 3, "one late sample of four")
}

func TestGradeOfTheBounds(t *testing.T) {
	for name, testCase := range map[string]struct {
		jitter, hostLag, proberLag, medianDelay float64
		expectedReason                          string
	}{
		"quiet":                       {2, 0.2, 0.1, 50, "^$"},
		"high jitter on slow links":   {60, 0.2, 0.1, 500, "^$"},
		"high jitter on fast links":   {60, 0.2, 0.1, 50, "above half of the median delay"},
		"lag at the peers":            {2, 5, 0.1, 50, "timing was noisy"},
		"lag in every check and echo": {2, 0.2, 20, 500, "above the limit of 6.0 ms"},
	} {
		model := newSweepModel()
		model.jitter, model.hostLag, model.proberLag, model.medianDelay = testCase.jitter, testCase.hostLag, testCase.proberLag, testCase.medianDelay
		model.batchCount = 30
		sweep := generateSweep(model, 1)
		estimator := sweep.buildEstimator()
		estimator.SetMaxJitter(time.Duration(model.jitter * float64(time.Millisecond)))
		result, err := estimator.EstimateLinks(sweep.links, time.Time{})
		require.NoError(t, err)
		require.Regexp(t, testCase.expectedReason, strings.Join(result.DegradedReasons, "; "), name)
		for _, link := range result.Links {
			require.True(t, link.Status == StatusUnmeasured || link.Delay.Estimate > 0.1, "%+v", link)
		}
	}
}

func TestUpperBoundsAreNotUsedAsExactTimes(t *testing.T) {
	sweep := generateSweep(newSweepModel(), 1)
	for _, result := range sweep.results {
		for _, observation := range result.Observations {
			for index := range observation.Hits {
				if sweep.random.Float64() < 0.3 {
					observation.Hits[index].At += measurement.Microseconds(sweep.random.IntN(200_000))
					observation.InexactHits = append(observation.InexactHits, int32(index))
				}
			}
		}
	}
	measured := sweep.measureAccuracy(sweep.estimateDelays(t))
	assert.GreaterOrEqual(t, measured.coverage, 0.95)
	assert.LessOrEqual(t, measured.medianError, 1.5)
	assert.LessOrEqual(t, measured.medianHalfWidth, 7.0)
}

func TestSolverReportsFailures(t *testing.T) {
	system := newLinearSystem(2, 2, 1)
	system.blocks[0].addEquation([]term{{0, 1}}, 1, 1)
	_, err := system.solveTargets()
	require.ErrorIs(t, err, errFactorization, "parameter 1 is undetermined")

	system.blocks[0].addEquation([]term{{1, 1}}, math.NaN(), 1)
	_, err = system.solveTargets()
	require.ErrorIs(t, err, errNoConvergence)
}

// A peer does not echo the release to the prober that injected it.
func TestAPeerThatIsAlwaysAnOriginHasUnbiasedLinks(t *testing.T) {
	model := newSweepModel()
	model.jitter, model.hostLag, model.proberLag, model.proofCount = 0, 0, 0, 4
	sweep := generateSweep(model, 1)
	for _, result := range sweep.results {
		for index := range result.Observations[0].Peers {
			result.Observations[0].Peers[index].EchoAt = 0
		}
	}
	assert.GreaterOrEqual(t, sweep.measureAccuracy(sweep.estimateDelays(t)).coverage, 0.95)
}

func TestJitterOfTheProbersMachinesDoesNotRaiseTheLimit(t *testing.T) {
	for _, networkJitter := range []float64{2, 4, 60} {
		assert.LessOrEqual(t, ComputeHalfWidthLimit(networkJitter+0.7), 3*networkJitter)
		assert.Greater(t, ComputeHalfWidthLimit(networkJitter), 2.4*networkJitter)
	}
}
