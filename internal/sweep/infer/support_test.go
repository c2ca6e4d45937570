package infer_test

import (
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/infer"
	"gossipmap/internal/sweep/pairs"
)

type (
	peerIndex = measurement.PeerIndex
	peers     = []measurement.PeerIndex
	// holders maps a peer to the source whose marker it echoed.
	holders = map[peerIndex]peerIndex
)

// fixture applies one-layer batches, ten seconds apart, to a state.
type fixture struct {
	*infer.State
	t         require.TestingT
	now       time.Time
	lastBatch measurement.BatchID
	settings  measurement.Settings
	events    []measurement.Event
	// By default a joiner is calibrated at once, and each batch confirms the absences of the previous one.
	hasManualCalibration, hasManualHorizons bool
}

func newFixture(t require.TestingT, peerCount int) *fixture {
	return newConfiguredFixture(t, peerCount, measurement.Settings{})
}

func newConfiguredFixture(t require.TestingT, peerCount int, settings measurement.Settings) *fixture {
	f := &fixture{State: infer.NewState(settings), settings: settings, t: t, now: time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)}
	f.joinPeers(peerCount)
	return f
}

func (f *fixture) Apply(event measurement.Event) error {
	f.events = append(f.events, event)
	return f.State.Apply(event)
}

// replayEvents returns a state of the same events that has had no query.
func (f *fixture) replayEvents() *fixture {
	replayed := &fixture{State: infer.NewState(f.settings)}
	for _, event := range f.events {
		require.NoError(f.t, replayed.Apply(event))
	}
	return replayed
}

func (f *fixture) changeRoster(change measurement.RosterChange) {
	change.At = f.now
	require.NoError(f.t, f.Apply(measurement.Event{Roster: &change}))
}

func (f *fixture) joinPeers(count int) {
	var change measurement.RosterChange
	for index := range count {
		change.Joined = append(change.Joined, gossip.DirectoryEntry{ID: strconv.Itoa(f.GetPeerCount() + index)})
	}
	f.changeRoster(change)
	calibration := &measurement.Calibration{At: f.now}
	for peer := f.GetPeerCount() - count; peer < f.GetPeerCount() && !f.hasManualCalibration; peer++ {
		calibration.Peers = append(calibration.Peers, measurement.PeerCalibration{Peer: peerIndex(peer), Rules: measurement.PeerRules{ReplaceBumpPercent: 10}})
	}
	require.NoError(f.t, f.Apply(measurement.Event{Calibration: calibration}))
}

func (f *fixture) commitInstant() {
	require.NoError(f.t, f.Apply(measurement.Event{Instant: new(f.now.Add(-time.Second))}))
}

// runLayer applies a layer in which probers p0 and p1 both observe every peer. Peers
// outside hits show their own version. Holders echo in the order of their indexes.
func (f *fixture) runLayer(sources, sinks peers, hits holders, changes ...func(*measurement.Result)) {
	f.lastBatch++
	result := &measurement.Result{Batch: &measurement.Batch{
		Plan: measurement.Plan{Layers: []measurement.Layer{{Sources: sources, Sinks: sinks}}},
		ID:   f.lastBatch, PeerCount: f.GetPeerCount(), ReleasedAt: f.now, CheckedAt: f.now.Add(4 * time.Second),
	}}
	for _, prober := range []string{"p0", "p1"} {
		observation := &measurement.Observation{Batch: f.lastBatch, Prober: prober, EpochTime: f.now}
		for peer := range peerIndex(f.GetPeerCount()) {
			observation.Peers = append(observation.Peers, measurement.PeerRecord{Peer: peer, EchoAt: 1000, Echoed: 1, Held: 1, RoundTrip: 1000})
		}
		for _, peer := range slices.Sorted(maps.Keys(hits)) {
			observation.Peers[peer].Held = 0
			observation.Hits = append(observation.Hits, measurement.Hit{
				Peer: peer, Source: hits[peer], At: measurement.Microseconds(10000 * (peer + 1)), BeforeCheck: true,
			})
		}
		result.Observations = append(result.Observations, observation)
	}
	if !f.hasManualHorizons {
		addHorizon(f.lastBatch-1, slices.Collect(pairs.NewFullSet(f.GetPeerCount()).All())...)(result)
	}
	for _, change := range changes {
		change(result)
	}
	require.NoError(f.t, f.Apply(measurement.Event{Result: result}))
	f.now = f.now.Add(10 * time.Second)
}

func (f *fixture) passProbe(source, sink peerIndex, changes ...func(*measurement.Result)) {
	f.runLayer(peers{source}, peers{sink}, holders{sink: source}, changes...)
}

func (f *fixture) showAbsent(source peerIndex, sinks ...peerIndex) {
	f.runLayer(peers{source}, sinks, nil)
}

// exceedFailedRuns makes the pair pass an exclusive probe after two failed runs.
func (f *fixture) exceedFailedRuns(source, sink peerIndex) {
	for range 2 {
		f.passProbe(source, sink, makeExclusive())
		f.showAbsent(source, sink)
	}
	f.passProbe(source, sink, makeExclusive())
}

func (f *fixture) getStatus(a, b peerIndex) infer.ProofStatus {
	if history := f.GetHistory(a, b); history != nil {
		return f.GetProofStatus(history)
	}
	return infer.Unproved
}

func changeRecords(peer peerIndex, change func(*measurement.PeerRecord)) func(*measurement.Result) {
	return func(result *measurement.Result) {
		for _, observation := range result.Observations {
			change(&observation.Peers[peer])
		}
	}
}

// dropAnswers removes everything that the probers saw of the dropped peers.
func dropAnswers(dropped ...peerIndex) func(*measurement.Result) {
	return func(result *measurement.Result) {
		for _, observation := range result.Observations {
			for _, peer := range dropped {
				observation.Peers[peer] = measurement.PeerRecord{Peer: peer}
			}
			observation.Hits = slices.DeleteFunc(observation.Hits, func(hit measurement.Hit) bool { return slices.Contains(dropped, hit.Peer) })
		}
	}
}

func keepObservation(index int) func(*measurement.Result) {
	return func(result *measurement.Result) { result.Observations = result.Observations[index : index+1] }
}
