package infer_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/infer"
	"gossipmap/internal/sweep/pairs"
)

func newHorizonFixture(t require.TestingT, peerCount int) *fixture {
	f := newConfiguredFixture(t, peerCount, measurement.Settings{AbsenceHorizon: 10 * time.Second})
	f.hasManualHorizons = true
	return f
}

// addHorizon makes a result the horizon of batch, at which sinks still hold their decoys.
func addHorizon(batch measurement.BatchID, sinks ...peerIndex) func(*measurement.Result) {
	return func(result *measurement.Result) {
		result.Batch.HorizonBatches = append(result.Batch.HorizonBatches, batch)
		record := measurement.HorizonRecord{Batch: batch, Peers: sinks, Held: slices.Repeat([]measurement.LayerMask{1}, len(sinks))}
		result.Observations[0].Horizons = append(result.Observations[0].Horizons, record)
	}
}

func (f *fixture) passHorizon(batch measurement.BatchID, sinks ...peerIndex) {
	f.runLayer(nil, nil, nil, addHorizon(batch, sinks...))
}

func (f *fixture) listUnconfirmed(peer peerIndex) peers {
	return slices.Collect(f.UnconfirmedAmong(peer, pairs.NewFullSet(f.GetPeerCount())))
}

func TestAbsenceCountsAtOnceAndIsRetractedWithoutHorizonRecord(t *testing.T) {
	f := newHorizonFixture(t, 3)
	f.showAbsent(0, 1, 2)
	assert.Zero(t, f.GetTable().GetUndecidedCount(0))
	assert.Equal(t, peers{1, 2}, f.listUnconfirmed(0))
	assert.EqualValues(t, 2, f.CountUnconfirmedPairs())

	f.passHorizon(1, 1)
	assert.Equal(t, pairs.Undecided, f.GetTable().GetState(0, 2))
	assert.Equal(t, peers{2}, f.listUnconfirmed(0))
	assert.Zero(t, f.CountUnconfirmedPairs())
}

func TestOnlyTimelyRecordOfListedBatchAndLayerConfirms(t *testing.T) {
	for name, change := range map[string]func(*measurement.Result){
		"other layer": func(result *measurement.Result) { result.Observations[0].Horizons[0].Held[0] = 2 },
		"other batch": func(result *measurement.Result) { result.Observations[0].Horizons[0].Batch = 2 },
		"skipped":     func(result *measurement.Result) { result.Batch.HorizonBatches[0] = 2 },
		"too early": func(result *measurement.Result) {
			result.Batch.ReleasedAt = result.Batch.ReleasedAt.Add(-11 * time.Second)
			result.Batch.CheckedAt = result.Batch.ReleasedAt
		},
	} {
		f := newHorizonFixture(t, 2)
		f.showAbsent(0, 1)
		f.runLayer(nil, nil, nil)
		f.runLayer(nil, nil, nil, addHorizon(1, 1), change)
		assert.Equal(t, pairs.Undecided, f.GetTable().GetState(0, 1), name)
	}
}

func TestProofsRestOnConfirmedAbsencesOnly(t *testing.T) {
	for name, runFirstProbe := range map[string]func(*fixture){
		"star":             func(f *fixture) { f.runLayer(peers{0}, peers{1, 2}, holders{1: 0, 2: 0}) },
		"unaccounted peer": func(f *fixture) { f.passProbe(0, 1, dropAnswers(2)) },
	} {
		for expected, confirmedSinks := range map[infer.ProofStatus]peers{infer.ProvedTwice: {2}, infer.ProvedOnce: nil} {
			f := newHorizonFixture(t, 3)
			runFirstProbe(f)
			f.showAbsent(1, 2)
			f.commitInstant()
			f.passProbe(1, 0)
			require.Equal(t, infer.ProvedTwice, f.getStatus(0, 1), name)
			assert.False(t, f.IsConfirmed(f.GetHistory(0, 1)), name)

			f.passHorizon(2, confirmedSinks...)
			assert.Equal(t, expected, f.getStatus(0, 1), name)
			assert.Equal(t, expected == infer.ProvedTwice, f.IsConfirmed(f.GetHistory(0, 1)), name)
		}
	}
}

func TestRetractionRestoresSlowLinkWithoutDetectingRelay(t *testing.T) {
	f := newHorizonFixture(t, 2)
	f.passProbe(0, 1)
	f.commitInstant()
	f.showAbsent(0, 1)
	f.passProbe(1, 0)
	f.runLayer(nil, nil, nil)
	require.Equal(t, infer.ProvedOnce, f.getStatus(0, 1))

	f.passHorizon(2)
	assert.True(t, f.IsConfirmed(f.GetHistory(0, 1)))
	assert.False(t, f.GetHistory(0, 1).IsReopened())
	assert.False(t, f.IsRelayDetected())
}

func TestRetractionVoidsFirstProof(t *testing.T) {
	f := newHorizonFixture(t, 3)
	f.showAbsent(1, 2)
	f.runLayer(peers{0}, peers{1, 2}, holders{1: 0, 2: 0})
	require.Equal(t, infer.ProvedOnce, f.getStatus(0, 1))
	f.passHorizon(1)
	assert.Equal(t, infer.Unproved, f.getStatus(0, 1))
}

func TestRetractionKeepsTheTrialsOfAPairThatKeepsPassingAndFailing(t *testing.T) {
	f := newFixture(t, 4)
	f.exceedFailedRuns(1, 2)
	f.showAbsent(3, 2)
	f.hasManualHorizons = true
	f.passHorizon(f.lastBatch)
	require.Equal(t, pairs.Undecided, f.GetTable().GetState(3, 2))

	f.runLayer(peers{0}, peers{1, 2}, holders{1: 0, 2: 0})
	assert.Equal(t, infer.Unproved, f.getStatus(0, 1))
}
