package infer_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/carrier"
	"gossipmap/internal/sweep/infer"
	"gossipmap/internal/sweep/pairs"
)

// newCalibratedFixture lists three entries, and calibrates those in tested.
func newCalibratedFixture(t *testing.T, tested ...peerIndex) *fixture {
	t.Helper()
	f := newFixture(t, 0)
	f.hasManualCalibration = true
	f.joinPeers(3)
	for _, peer := range tested {
		f.calibratePeer(measurement.PeerCalibration{Peer: peer, Rules: measurement.PeerRules{ReplaceBumpPercent: 10}})
	}
	return f
}

func (f *fixture) calibratePeer(tested measurement.PeerCalibration) {
	require.NoError(f.t, f.Apply(measurement.Event{Calibration: &measurement.Calibration{At: f.now, Peers: []measurement.PeerCalibration{tested}}}))
}

func TestDepartedPeerWithFewUndecidedPairsVoidsOpenProof(t *testing.T) {
	const peerCount, departed = 32, 2
	for decidedCount, expected := range map[int]infer.ProofStatus{1: infer.ProvedOnce, peerCount - 3: infer.Unproved} {
		f, all := newFixture(t, peerCount), slices.Collect(pairs.NewFullSet(peerCount).All())
		f.showAbsent(departed, all[peerCount-decidedCount:]...)
		f.changeRoster(measurement.RosterChange{Left: peers{departed}})
		f.passProbe(0, 1, dropAnswers(departed))
		assert.Equal(t, expected, f.getStatus(0, 1), "%d decided pairs", decidedCount)
	}
}

func TestDeadEntryAndAliasVoidNothingAndAreNoRelays(t *testing.T) {
	for _, isAlias := range []bool{false, true} {
		f := newCalibratedFixture(t, 0, 1)
		if isAlias {
			f.calibratePeer(measurement.PeerCalibration{Peer: 2, Rules: measurement.PeerRules{ReplaceBumpPercent: 10}, AliasOf: new(peerIndex(0))})
		}
		f.passProbe(0, 1, dropAnswers(2))
		assert.Equal(t, infer.ProvedOnce, f.getStatus(0, 1))
		for range 12 {
			f.passProbe(0, 1, makeExclusive(), dropAnswers(2))
		}
		assert.Equal(t, infer.ProvedExclusively, f.getStatus(0, 1))
		assert.Equal(t, carrier.Excluded, f.GetCondition(2))
		assert.False(t, f.IsRelayDetected())
	}
}

func TestSinkWithoutReplacementShowsNoAbsence(t *testing.T) {
	f := newCalibratedFixture(t, 0)
	f.calibratePeer(measurement.PeerCalibration{Peer: 1, Rules: measurement.PeerRules{FloodLimit: 10}})
	f.showAbsent(0, 1, 2)
	assert.Equal(t, peers{1, 2}, f.listUnconfirmed(0))
	f.showAbsent(1, 0)
	assert.Equal(t, pairs.Absent, f.GetTable().GetState(0, 1))
}

func TestJoinerVoidsRecentProofsOnceItAnswers(t *testing.T) {
	for name, answer := range map[string]func(*fixture){
		"calibration": func(f *fixture) { f.calibratePeer(measurement.PeerCalibration{Peer: 3}) },
		"batch":       func(f *fixture) { f.runLayer(nil, nil, nil) },
	} {
		f := newCalibratedFixture(t, 0, 1, 2)
		f.passProbe(0, 1)
		f.joinPeers(1)
		assert.Equal(t, infer.ProvedOnce, f.getStatus(0, 1), name)
		answer(f)
		assert.Equal(t, infer.Unproved, f.getStatus(0, 1), name)
	}
}

func TestDelistedMemberVoidsExclusiveProofs(t *testing.T) {
	f := newCalibratedFixture(t, 0, 1, 2)
	f.changeRoster(measurement.RosterChange{Left: peers{2}})
	f.passProbe(0, 1, makeExclusive(), dropAnswers(2))
	assert.Equal(t, infer.Unproved, f.getStatus(0, 1))
	f.passProbe(0, 1, makeExclusive(2), dropAnswers(2))
	assert.Equal(t, infer.ProvedExclusively, f.getStatus(0, 1))
}
