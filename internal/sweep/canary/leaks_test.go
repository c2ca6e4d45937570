package canary

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/pairs"
)

// fixedEvidence has a confirmed absence of every pair that it does not list.
type fixedEvidence map[[2]measurement.PeerIndex]pairs.State

func (e fixedEvidence) GetPairState(a, b measurement.PeerIndex) pairs.State {
	if state, isListed := e[[2]measurement.PeerIndex{min(a, b), max(a, b)}]; isListed {
		return state
	}
	return pairs.Absent
}

func (e fixedEvidence) FindAbsenceSince(a, b measurement.PeerIndex, _ time.Time) (isAbsent, isConfirmed bool) {
	isAbsent = e.GetPairState(a, b) == pairs.Absent
	return isAbsent, isAbsent
}

func (fixedEvidence) CountPassesSinceFailure(_, _ measurement.PeerIndex) (count int, hasFailed bool) {
	return 0, false
}

// erraticEvidence has a failure of every candidate, and passCount passes since.
type erraticEvidence struct {
	fixedEvidence
	passCount int
}

func (e erraticEvidence) CountPassesSinceFailure(_, _ measurement.PeerIndex) (count int, hasFailed bool) {
	return e.passCount, true
}

var allPeers = pairs.NewSet(4, 0, 1, 2, 3)

// newRound has a version that went from source 0 to source 1 and sink 2.
func newRound(unobserved ...measurement.PeerIndex) measurement.CanaryReport {
	return measurement.CanaryReport{
		Relays: []measurement.Leak{{Sink: 1, Canary: 3}}, Leaks: []measurement.Leak{{Sink: 2, Canary: 3}}, IsRoundComplete: true, Unobserved: unobserved,
	}
}

// addRetestedRound adds a complete round whose leak had no known link.
func addRetestedRound(review *Review) {
	report := newRound()
	report.IsRoundComplete = false
	review.AddReport(report)
	review.Update(fixedEvidence{}, allPeers)
	review.AddReport(measurement.CanaryReport{IsRoundComplete: true})
}

func TestLeakIsConfirmedOnlyIfItRecurs(t *testing.T) {
	for _, recurs := range []bool{false, true} {
		var review Review
		require.False(t, review.HasPassed())
		review.AddReport(newRound())
		require.EqualValues(t, 1<<3, review.Update(fixedEvidence{}, allPeers))
		require.False(t, review.HasPassed())
		require.Nil(t, review.GetConfirmedLeak())
		second := newRound()
		if !recurs {
			second.Leaks = nil
		}
		review.AddReport(second)
		require.Zero(t, review.Update(fixedEvidence{}, allPeers))
		require.Equal(t, recurs, review.GetConfirmedLeak() != nil)
		require.Equal(t, !recurs, review.HasPassed())
	}
}

// A keeper can copy either holder, and then passes for a link with it.
func TestNewLinkWithAnEarlierHolderDoesNotExplainARepeatedLeak(t *testing.T) {
	for holder := range measurement.PeerIndex(2) {
		var review Review
		review.AddReport(newRound())
		require.NotZero(t, review.Update(fixedEvidence{}, allPeers))
		review.AddReport(newRound())
		review.Update(fixedEvidence{{holder, 2}: pairs.Candidate}, allPeers)
		require.NotNil(t, review.GetConfirmedLeak(), "holder %d", holder)
	}
}

func TestLinkOrVanishedMemberExplainsALeak(t *testing.T) {
	for name, evidence := range map[string]fixedEvidence{
		"link with the source":        {{0, 2}: pairs.Candidate},
		"link with another holder":    {{1, 2}: pairs.Candidate},
		"vanished member at a holder": {{1, 3}: pairs.Candidate},
		"vanished member at the sink": {{2, 3}: pairs.Undecided},
	} {
		var review Review
		review.AddReport(newRound(3))
		require.Zero(t, review.Update(evidence, allPeers), name)
		require.True(t, review.HasPassed(), name)
	}
}

func TestUndecidedPairDelaysTheVerdict(t *testing.T) {
	var review Review
	review.AddReport(newRound())
	require.Zero(t, review.Update(fixedEvidence{{1, 2}: pairs.Undecided}, allPeers))
	require.False(t, review.HasPassed())
}

func TestPairThatPassesItsRetestAndThenFailsIsSuspectAgain(t *testing.T) {
	var review Review
	addRetestedRound(&review)
	review.Update(fixedEvidence{{0, 2}: pairs.Candidate}, allPeers)
	require.True(t, review.HasPassed())
	require.NotZero(t, review.Update(fixedEvidence{}, allPeers))
}

func TestLeakThatRecursIsConfirmedAlthoughItsPairThenPasses(t *testing.T) {
	var review Review
	review.AddReport(newRound())
	require.NotZero(t, review.Update(fixedEvidence{}, allPeers))
	addRetestedRound(&review)
	review.Update(fixedEvidence{{0, 2}: pairs.Candidate}, allPeers)
	require.NotNil(t, review.GetConfirmedLeak())
}

func TestPairThatHasFailedBeforeExplainsALeakOnlyAfterSeveralPasses(t *testing.T) {
	var review Review
	review.AddReport(newRound())
	for passCount := 1; passCount <= erraticPassCount; passCount++ {
		review.Update(erraticEvidence{fixedEvidence{{0, 2}: pairs.Candidate}, passCount}, allPeers)
		batch := measurement.BatchID(passCount)
		require.Equal(t, passCount < erraticPassCount, len(review.PlanRetests(pairs.NewTable(4), allPeers, allPeers, batch, batch-1).Sinks) == 1)
		require.Equal(t, passCount == erraticPassCount, review.HasPassed())
	}
}

func TestRepetitionWhoseLeaksCannotBeJudgedIsNoPass(t *testing.T) {
	var review Review
	review.AddReport(newRound())
	require.NotZero(t, review.Update(fixedEvidence{}, allPeers))
	for range maxInconclusiveCount {
		review.AddReport(newRound())
		require.NotZero(t, review.Update(fixedEvidence{}, nil))
		require.False(t, review.HasPassed())
	}
	review.AddReport(newRound())
	review.Update(fixedEvidence{}, nil)
	require.NotNil(t, review.GetConfirmedLeak())
}
