package infer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/infer"
	"gossipmap/internal/sweep/pairs"
	"gossipmap/snapshot"
)

func TestStrictProofRequiresEveryPossibleCarrierAccountedFor(t *testing.T) {
	const source, sink, decoyHolder, otherSource, otherSink, blocker = 0, 1, 2, 3, 4, 5
	dropCheck := func(peer peerIndex) func(*measurement.Result) {
		return changeRecords(peer, func(record *measurement.PeerRecord) { record.Held = 0 })
	}
	for name, test := range map[string]struct {
		change   func(*measurement.Result)
		expected infer.ProofStatus
	}{
		"complete":                       {dropAnswers(), infer.ProvedOnce},
		"witness alone":                  {keepObservation(1), infer.ProvedOnce},
		"blocker only echoed":            {dropCheck(blocker), infer.ProvedOnce},
		"blocker did not answer":         {dropAnswers(blocker), infer.Unproved},
		"source did not answer":          {dropAnswers(source), infer.Unproved},
		"other source did not answer":    {dropAnswers(otherSource), infer.Unproved},
		"other sink's echo is lost":      {dropAnswers(otherSink), infer.Unproved},
		"other sink only echoed a decoy": {dropCheck(decoyHolder), infer.Unproved},
		"decoy was not shown after the echo": {func(result *measurement.Result) {
			result.Observations[0].Hits[0].BeforeCheck, result.Observations[1].Hits[0].BeforeCheck = false, false
		}, infer.Unproved},
		"other sink echoed two markers": {func(result *measurement.Result) { result.Observations[1].Hits[1].Source = source }, infer.Unproved},
		"second holder after the check": {func(result *measurement.Result) {
			result.Observations[1].Hits = append(result.Observations[1].Hits, measurement.Hit{Peer: decoyHolder, Source: source, At: 4e6})
		}, infer.Unproved},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 6)
			f.runLayer(peers{source, otherSource}, peers{sink, decoyHolder, otherSink}, holders{sink: source, otherSink: otherSource}, test.change)
			assert.Equal(t, test.expected, f.getStatus(source, sink))
		})
	}
}

func TestStarProvesEachSinkThatIsAbsentWithTheOtherHolders(t *testing.T) {
	f := newFixture(t, 4)
	f.runLayer(peers{0}, peers{1, 2, 3}, holders{1: 0, 2: 0, 3: 0})
	assert.Equal(t, peers{1}, f.GetTable().GetNeighbors(0), "nothing suggests that the source has many links")
	assert.Len(t, f.AppendExpectedProofs(nil, f.GetHistory(0, 1), pairs.NewFullSet(4)), 1)
	assert.Empty(t, f.AppendExpectedProofs(nil, f.GetHistory(0, 1), pairs.NewFullSet(3)))

	f.showAbsent(1, 2)
	assert.Equal(t, infer.Unproved, f.getStatus(0, 1))
	f.showAbsent(1, 3)
	assert.Equal(t, infer.ProvedOnce, f.getStatus(0, 1))
}

func TestLaterHoldersOfHubAreCandidates(t *testing.T) {
	const hub = 0
	f := newFixture(t, 100)
	for sink := peerIndex(10); sink < 20; sink++ {
		f.passProbe(hub, sink)
	}
	f.passProbe(1, 3)
	f.runLayer(peers{hub}, peers{1, 2, 3}, holders{1: hub, 2: hub, 3: hub})
	assert.Equal(t, pairs.Undecided, f.GetTable().GetState(hub, 3), "it has a link to an earlier holder")
	assert.Equal(t, pairs.Candidate, f.GetTable().GetState(hub, 2))
	assert.Equal(t, infer.Unproved, f.getStatus(hub, 2))

	f.showAbsent(2, 1, 3)
	assert.Equal(t, infer.ProvedOnce, f.getStatus(hub, 2))
	assert.Equal(t, infer.Unproved, f.getStatus(hub, 1))
}

func TestLinkBetweenHoldersVoidsStarEvenAfterItCloses(t *testing.T) {
	f := newFixture(t, 3)
	f.passProbe(1, 2)
	f.runLayer(peers{0}, peers{1, 2}, holders{1: 0, 2: 0})
	f.showAbsent(1, 2)
	assert.Equal(t, infer.Unproved, f.getStatus(0, 1))
	f.runLayer(peers{0}, peers{1, 2}, holders{1: 0, 2: 0})
	assert.Equal(t, infer.ProvedOnce, f.getStatus(0, 1))
}

func TestUnaccountedPeerVoidsProofEvenAfterItsLinkCloses(t *testing.T) {
	f := newFixture(t, 3)
	f.passProbe(1, 2)
	f.passProbe(0, 1, dropAnswers(2))
	f.showAbsent(1, 2)
	assert.Equal(t, infer.Unproved, f.getStatus(0, 1))
}

func TestUnaccountedPeerBetweenTwoHoldersVoidsStar(t *testing.T) {
	f := newFixture(t, 4)
	f.showAbsent(1, 2)
	f.showAbsent(0, 3)
	f.runLayer(peers{0}, peers{1, 2}, holders{1: 0, 2: 0}, dropAnswers(3))
	assert.Equal(t, infer.Unproved, f.getStatus(0, 1))
	f.showAbsent(2, 3)
	assert.Equal(t, infer.ProvedOnce, f.getStatus(0, 1))
}

func TestNewLinkOfUnaccountedPeerProvesNoAbsentPair(t *testing.T) {
	for _, neighbor := range (peers{0, 1}) {
		f := newFixture(t, 3)
		f.passProbe(neighbor, 2)
		f.showAbsent(1-neighbor, neighbor, 2)
		f.passProbe(0, 1, dropAnswers(2))
		assert.Equal(t, infer.Unproved, f.getStatus(0, 1))
		f.passProbe(0, 1)
		assert.Equal(t, infer.ProvedOnce, f.getStatus(0, 1))
	}
}

func TestUnstagedHolderVoidsStar(t *testing.T) {
	f := newFixture(t, 3)
	f.showAbsent(1, 2)
	f.runLayer(peers{0}, peers{1}, holders{1: 0, 2: 0})
	assert.Equal(t, infer.Unproved, f.getStatus(0, 1))
}

func TestUnaccountedPeersVoidOnlyProofsThatTheyCouldCarry(t *testing.T) {
	const source, sink, first, second = 0, 1, 2, 3
	for name, test := range map[string]struct {
		absences [][2]peerIndex
		expected infer.ProofStatus
	}{
		"one is still possible":        {[][2]peerIndex{{first, source}, {first, sink}}, infer.Unproved},
		"a path through both remains":  {[][2]peerIndex{{first, sink}, {second, source}}, infer.Unproved},
		"the path through both is cut": {[][2]peerIndex{{first, sink}, {second, source}, {first, second}}, infer.ProvedOnce},
		"neither reaches the sink":     {[][2]peerIndex{{first, sink}, {second, sink}}, infer.ProvedOnce},
		"neither reaches the source":   {[][2]peerIndex{{first, source}, {second, source}}, infer.ProvedOnce},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 4)
			f.passProbe(source, sink, dropAnswers(first, second))
			for _, pair := range test.absences {
				f.showAbsent(pair[0], pair[1])
			}
			assert.Equal(t, test.expected, f.getStatus(source, sink))
		})
	}
}

func TestJoinerVoidsRecentProofsUntilItIsMapped(t *testing.T) {
	const joiner = 4
	f := newFixture(t, 4)
	f.passProbe(0, 1)
	f.passProbe(2, 3)
	require.Equal(t, infer.ProvedOnce, f.getStatus(2, 3))

	f.joinPeers(1)
	assert.Equal(t, infer.ProvedOnce, f.getStatus(0, 1))
	assert.Equal(t, infer.Unproved, f.getStatus(2, 3))
	assert.Len(t, f.AppendExpectedProofs(nil, f.GetHistory(2, 3), pairs.NewFullSet(5)), 1)
	assert.Empty(t, f.AppendExpectedProofs(nil, f.GetHistory(2, 3), pairs.NewFullSet(joiner)))

	f.showAbsent(joiner, 3)
	assert.Equal(t, infer.ProvedOnce, f.getStatus(2, 3))
}

func TestDepartedPeerVoidsNothingUnlessItReturns(t *testing.T) {
	f := newFixture(t, 3)
	f.changeRoster(measurement.RosterChange{Left: peers{2}})
	f.passProbe(0, 1, dropAnswers(2))
	assert.Equal(t, infer.ProvedOnce, f.getStatus(0, 1))

	f.now = f.now.Add(time.Minute)
	f.changeRoster(measurement.RosterChange{Returned: peers{2}})
	assert.Equal(t, infer.Unproved, f.getStatus(0, 1))
}

func TestTwoProofsMustBeIndependent(t *testing.T) {
	strict := func(f *fixture) { f.passProbe(0, 1) }
	ownerOnly := func(f *fixture) { f.passProbe(0, 1, keepObservation(0)) }
	star := func(f *fixture) { f.runLayer(peers{0}, peers{1, 2}, holders{1: 0, 2: 0}) }
	absence := func(f *fixture) { f.showAbsent(0, 1) }
	instant := (*fixture).commitInstant
	for name, test := range map[string]struct {
		steps    []func(*fixture)
		expected bool
	}{
		"strict, then star":       {[]func(*fixture){strict, instant, star}, false},
		"star, then strict":       {[]func(*fixture){star, instant, strict}, false},
		"rechecked star first":    {[]func(*fixture){star, func(f *fixture) { f.showAbsent(1, 2) }, instant, strict}, true},
		"witness saw one":         {[]func(*fixture){ownerOnly, instant, strict}, true},
		"two stars":               {[]func(*fixture){star, instant, star}, false},
		"one prober":              {[]func(*fixture){ownerOnly, instant, ownerOnly}, false},
		"both before the instant": {[]func(*fixture){strict, strict, instant}, false},
		"both after the instant":  {[]func(*fixture){instant, strict, strict}, false},
		"absence between the two": {[]func(*fixture){strict, instant, absence, strict}, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 3)
			f.showAbsent(1, 2)
			for _, step := range test.steps {
				step(f)
			}
			assert.Equal(t, test.expected, f.getStatus(0, 1) == infer.ProvedTwice)
		})
	}
}

func TestEvidenceTimeStaysBetweenReleaseAndCheck(t *testing.T) {
	shiftClocks := func(offset time.Duration) func(*measurement.Result) {
		return func(result *measurement.Result) {
			for _, observation := range result.Observations {
				observation.EpochTime = observation.EpochTime.Add(offset)
			}
		}
	}
	f := newFixture(t, 2)
	start := snapshot.NewTime(f.now)
	f.passProbe(0, 1, shiftClocks(-time.Minute))
	f.commitInstant()
	f.passProbe(1, 0, shiftClocks(time.Minute))

	citations, found := f.SelectCitations(f.AppendConfirmedProofs(nil, f.GetHistory(0, 1)))
	require.True(t, found)
	assert.Equal(t, snapshot.Evidence{
		ObservationID: "0-1-p0", BatchID: 1, Prober: "p0", ReleasedAt: start, ObservedAt: start, Source: "0", Kind: snapshot.ProofStrict,
	}, f.BuildEvidence(citations[0]))
	assert.Equal(t, snapshot.Evidence{
		ObservationID: "0-2-p1", BatchID: 2, Prober: "p1", ReleasedAt: start + 10e6, ObservedAt: start + 14e6, Source: "1", Kind: snapshot.ProofStrict,
	}, f.BuildEvidence(citations[1]))
}

func TestPairThatKeepsPassingAndFailingSupportsNoStar(t *testing.T) {
	f := newFixture(t, 3)
	f.exceedFailedRuns(1, 2)
	f.runLayer(peers{0}, peers{1, 2}, holders{1: 0, 2: 0})
	assert.Equal(t, infer.Unproved, f.getStatus(0, 1))
}

func TestLinkThatIsFoundLaterVoidsTheStarsSinceItsLastAbsence(t *testing.T) {
	for isAbsentAgain, expected := range map[bool]infer.ProofStatus{false: infer.Unproved, true: infer.ProvedOnce} {
		f := newFixture(t, 3)
		f.showAbsent(1, 2)
		f.runLayer(peers{0}, peers{1, 2}, holders{1: 0, 2: 0})
		require.Equal(t, infer.ProvedOnce, f.getStatus(0, 2))
		if isAbsentAgain {
			f.showAbsent(1, 2)
		}
		f.passProbe(1, 2)
		assert.Equal(t, expected, f.getStatus(0, 2))
		assert.Equal(t, expected, f.replayEvents().getStatus(0, 2))
	}
}
