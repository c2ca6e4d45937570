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

// runSecondStar proves 0-1 and shows 1-2 absent, and after the instant runs a star from 0 to 1 and 2.
func (f *fixture) runSecondStar() *infer.History {
	f.showAbsent(1, 2)
	f.passProbe(0, 1, addHorizon(1, 2))
	f.commitInstant()
	f.runLayer(peers{0}, peers{1, 2}, holders{1: 0, 2: 0})
	return f.GetHistory(0, 1)
}

func TestStarIsSecondProofOnlyWithLaterAbsence(t *testing.T) {
	recheck := func(f *fixture) { f.showAbsent(2, 1) }
	for name, test := range map[string]struct {
		isStrict bool
		step     func(*fixture)
		expected infer.ProofStatus
	}{
		"recheck":                  {false, recheck, infer.ProvedTwice},
		"strict proofs only":       {true, recheck, infer.ProvedOnce},
		"new link between holders": {false, func(f *fixture) { f.passProbe(2, 1) }, infer.ProvedOnce},
		"overlap with the star": {false, func(f *fixture) {
			f.now = f.now.Add(-7 * time.Second)
			recheck(f)
		}, infer.ProvedOnce},
	} {
		f := newConfiguredFixture(t, 3, measurement.Settings{StrictProofs: test.isStrict})
		link := f.runSecondStar()
		assert.Equal(t, !test.isStrict, f.RequestRechecks(link, pairs.NewFullSet(3)), name)
		test.step(f)
		assert.Equal(t, test.expected, f.getStatus(0, 1), name)
		if test.expected != infer.ProvedTwice && f.RequestRechecks(link, pairs.NewFullSet(3)) {
			assert.Equal(t, pairs.Undecided, f.GetTable().GetState(1, 2), name)
		}
	}
}

func TestRecheckIsRequestedUntilItsHorizonConfirmsIt(t *testing.T) {
	f, usable := newHorizonFixture(t, 3), pairs.NewFullSet(3)
	link := f.runSecondStar()
	assert.False(t, f.RequestRechecks(link, pairs.NewFullSet(2)), "the other holder is not usable")
	for _, confirmedSinks := range []peers{nil, {1}} {
		require.True(t, f.RequestRechecks(link, usable))
		assert.Equal(t, pairs.Undecided, f.GetTable().GetState(1, 2))
		assert.Empty(t, f.listUnconfirmed(1), "the earlier absence stands")
		f.showAbsent(2, 1)
		assert.Equal(t, infer.ProvedTwice, f.getStatus(0, 1))
		assert.False(t, f.IsConfirmed(link))
		f.passHorizon(f.lastBatch, confirmedSinks...)
	}
	citations, found := f.SelectCitations(f.AppendConfirmedProofs(nil, link))
	require.True(t, found)
	assert.Equal(t, snapshot.ProofRecheckedStar, f.BuildEvidence(citations[1]).Kind)
}

func TestUnrequestedRecheckIsRetractedToo(t *testing.T) {
	f := newHorizonFixture(t, 3)
	f.runSecondStar()
	f.showAbsent(2, 1)
	require.Equal(t, infer.ProvedTwice, f.getStatus(0, 1))
	f.passHorizon(f.lastBatch)
	assert.Equal(t, infer.ProvedOnce, f.getStatus(0, 1))
}
