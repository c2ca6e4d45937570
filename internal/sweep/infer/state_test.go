package infer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/carrier"
	"gossipmap/internal/sweep/infer"
	"gossipmap/internal/sweep/pairs"
)

func TestAbsenceRequiresEchoedMarkerAndHeldDecoy(t *testing.T) {
	const source, sink = 0, 1
	setLevels := func(sourceLevel, sinkLevel uint8) func(*measurement.Result) {
		return func(result *measurement.Result) {
			result.Batch.Layers[0].SourceLevels, result.Batch.Layers[0].SinkLevels = []uint8{sourceLevel}, []uint8{sinkLevel}
		}
	}
	for name, test := range map[string]struct {
		change   func(*measurement.Result)
		expected pairs.State
	}{
		"another peer is unaccounted": {dropAnswers(2), pairs.Absent},
		"source has the sink's level": {setLevels(7, 7), pairs.Absent},
		"source has a lower level":    {setLevels(6, 7), pairs.Undecided},
		"source did not echo":         {changeRecords(source, func(record *measurement.PeerRecord) { record.Echoed = 0 }), pairs.Undecided},
		"source lost its marker":      {changeRecords(source, func(record *measurement.PeerRecord) { record.Held = 0 }), pairs.Undecided},
		"sink did not show its decoy": {changeRecords(sink, func(record *measurement.PeerRecord) { record.Held = 0 }), pairs.Undecided},
		"source is unconfirmed":       {func(result *measurement.Result) { result.Batch.Unconfirmed = peers{source} }, pairs.Undecided},
		"sink is unconfirmed":         {func(result *measurement.Result) { result.Batch.Unconfirmed = peers{sink} }, pairs.Undecided},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 3)
			f.runLayer(peers{source}, peers{sink}, nil, test.change)
			assert.Equal(t, test.expected, f.GetTable().GetState(source, sink))

			f.passProbe(source, sink)
			f.runLayer(peers{source}, peers{sink}, nil, test.change)
			assert.Equal(t, test.expected != pairs.Absent, f.GetHistory(source, sink).IsOpen(), "candidate link is still open")
		})
	}
}

func TestHitAfterTheCheckPreventsAbsence(t *testing.T) {
	f := newFixture(t, 2)
	f.passProbe(0, 1, changeRecords(1, func(record *measurement.PeerRecord) { record.Held = 1 }))
	assert.False(t, f.GetHistory(0, 1).IsReopened())
}

func TestIntermittenceExcludesOneOpeningOrClosing(t *testing.T) {
	// P is a pass, A an absence, and U a pass that an unaccounted peer could have carried.
	for verdicts, expected := range map[string]bool{"PPA": false, "AAP": false, "PAP": true, "APA": true, "PAAAAAP": false, "UAU": false, "AUA": false} {
		f := newFixture(t, 3)
		for _, verdict := range verdicts {
			switch verdict {
			case 'P':
				f.passProbe(0, 1)
			case 'U':
				f.passProbe(0, 1, dropAnswers(2))
			default:
				f.showAbsent(0, 1)
			}
		}
		assert.Equal(t, expected, f.IsIntermittent(f.GetHistory(0, 1), true), verdicts)
	}
}

func TestConditionsFollowResponses(t *testing.T) {
	const silent, missing = 0, 1
	f := newFixture(t, 2)
	runBatches := func(count int) [2]carrier.Condition {
		for range count {
			f.runLayer(nil, nil, nil, dropAnswers(missing), changeRecords(silent, func(record *measurement.PeerRecord) { record.EchoAt, record.Echoed = 0, 0 }))
		}
		return [2]carrier.Condition{f.GetCondition(silent), f.GetCondition(missing)}
	}
	assert.Equal(t, [2]carrier.Condition{carrier.Responsive, carrier.Missing}, runBatches(1))
	f.now = f.now.Add(time.Hour) // a pause of the cluster alone makes no peer unreachable
	assert.Equal(t, [2]carrier.Condition{carrier.Silent, carrier.Missing}, runBatches(2))
	assert.Equal(t, [2]carrier.Condition{carrier.Silent, carrier.Unreachable}, runBatches(7))

	f.runLayer(nil, nil, nil)
	assert.Equal(t, [2]carrier.Condition{carrier.Responsive, carrier.Responsive}, runBatches(0))
	assert.True(t, f.WasUnreachable(missing))
}

func TestEchoesLostInProberRestartMakeNoPeerSilent(t *testing.T) {
	dropEchoes := changeRecords(0, func(record *measurement.PeerRecord) { record.EchoAt, record.Echoed = 0, 0 })
	startAfterRelease := func(result *measurement.Result) {
		for _, observation := range result.Observations {
			observation.EpochTime = result.Batch.ReleasedAt.Add(time.Second)
		}
	}
	f := newFixture(t, 2)
	runBatches := func(count int, changes ...func(*measurement.Result)) carrier.Condition {
		for range count {
			f.runLayer(nil, nil, nil, changes...)
		}
		return f.GetCondition(0)
	}
	assert.Equal(t, carrier.Responsive, runBatches(4, dropEchoes, startAfterRelease), "before the first echo")
	runBatches(1)
	assert.Equal(t, carrier.Responsive, runBatches(4, dropEchoes), "after the first echo")
	assert.Equal(t, carrier.Silent, runBatches(12, dropEchoes), "the peer has stopped relaying")
}

func TestMalformedEventsAreRejected(t *testing.T) {
	newEvent := func(batch measurement.Batch, layers ...measurement.Layer) measurement.Event {
		batch.Layers = layers
		return measurement.Event{Result: &measurement.Result{Batch: &batch}}
	}
	next := measurement.Batch{ID: 2}
	for message, event := range map[string]measurement.Event{
		"event has no":               {},
		"result has no batch":        {Result: &measurement.Result{}},
		"follows instant":            {Instant: new(time.Unix(1, 0))},
		"peer index -1":              {Roster: &measurement.RosterChange{Returned: peers{-1}}},
		"it follows batch 1":         newEvent(measurement.Batch{ID: 1}),
		"peer count 9":               newEvent(measurement.Batch{ID: 2, PeerCount: 9}),
		"peer index 3":               newEvent(next, measurement.Layer{Sinks: peers{3}}),
		"layer count 33":             newEvent(next, make([]measurement.Layer, 33)...),
		"has more levels than peers": newEvent(next, measurement.Layer{SinkLevels: []uint8{1}}),
	} {
		f := newFixture(t, 3)
		f.passProbe(0, 1)
		f.commitInstant()
		require.ErrorContains(t, f.Apply(event), message)
		assert.Equal(t, 1, f.GetBatchCount(), message)
	}
}

func TestEchoesOfUnplannedVersionsAreIgnored(t *testing.T) {
	f := newFixture(t, 3)
	f.passProbe(0, 1, func(result *measurement.Result) {
		result.Observations[0].Hits = append(result.Observations[0].Hits,
			measurement.Hit{Peer: 1, Source: 99}, measurement.Hit{Peer: -1}, measurement.Hit{Peer: 2, Layer: 9}, measurement.Hit{Peer: 1, Source: 2})
	})
	assert.Equal(t, infer.ProvedOnce, f.getStatus(0, 1))
	assert.Equal(t, 1, f.GetTable().GetCandidateCount())
}
