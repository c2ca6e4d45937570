package cuttest

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/evidence"
	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/sweeptest"
	"gossipmap/internal/verify"
	"gossipmap/snapshot"
)

// archive is a map with its events, which a test can edit.
type archive struct {
	*snapshot.Snapshot
	events []measurement.Event
}

// listRounds returns the results of the rounds of cut layers.
func (a *archive) listRounds() (results []*measurement.Result) {
	for _, event := range a.events {
		if event.Result != nil && event.Result.Batch.CutRound != nil {
			results = append(results, event.Result)
		}
	}
	return results
}

func (a *archive) findPeer(id string) measurement.PeerIndex {
	return measurement.PeerIndex(slices.IndexFunc(a.Peers, func(peer snapshot.Peer) bool { return peer.ID == id }))
}

// findCitedLayer returns the layer of the first link's first proof.
func (a *archive) findCitedLayer() *measurement.CutLayer {
	cited := a.Links[0].Evidence[0]
	index := slices.IndexFunc(a.listRounds(), func(result *measurement.Result) bool { return result.Batch.ID == cited.BatchID })
	return &a.listRounds()[index].Batch.CutRound.Layers[cited.Layer]
}

func editAnswers(result *measurement.Result, edit func(*measurement.CutAnswer)) {
	for _, observation := range result.Observations {
		for index := range observation.CutAnswers {
			edit(&observation.CutAnswers[index])
		}
	}
}

func removePeer(peers *[]measurement.PeerIndex, removed measurement.PeerIndex) {
	*peers = slices.DeleteFunc(*peers, func(peer measurement.PeerIndex) bool { return peer == removed })
}

func listTamperings() map[string]func(*archive) {
	return map[string]func(*archive){
		"has no cut layers":                func(a *archive) { a.ProofRulesVersion = 7 },
		"does not match cut_layers":        func(a *archive) { a.Settings.CutLayers = false },
		"expected 2":                       func(a *archive) { a.Links[0].Evidence = a.Links[0].Evidence[:1] },
		"observed both proofs":             func(a *archive) { a.Links[0].Evidence[1].Prober = a.Links[0].Evidence[0].Prober },
		"is the source of both proofs":     func(a *archive) { a.Links[0].Evidence[1].Source = a.Links[0].Evidence[0].Source },
		"not on both sides of the instant": func(a *archive) { slices.Reverse(a.Links[0].Evidence) },
		"no such cut layer":                func(a *archive) { a.Links[0].Evidence[0].Layer = 3 },
		"expected cut and an end":          func(a *archive) { a.Links[0].Evidence[0].Kind = snapshot.ProofStrict },
		"times are not those of the batch": func(a *archive) { a.Links[0].Evidence[0].ObservedAt-- },
		"has no such receipt":              func(a *archive) { a.Links[0].Evidence[0].ObservationID = "1-1-other" },
		"its source was not delayed":       func(a *archive) { a.findCitedLayer().Delayed = nil },
		"the other end was no origin":      func(a *archive) { a.findCitedLayer().Origins = nil },
		"has not completed the layer":      func(a *archive) { removePeer(&a.findCitedLayer().Sources, a.findPeer(a.Links[0].Evidence[0].Source)) },
		"a peer with two roles":            func(a *archive) { a.findCitedLayer().Delayed = a.findCitedLayer().Sources },
		"its lead is":                      func(a *archive) { round := a.listRounds()[0].Batch.CutRound; round.LeadEndedAt = round.LeadStartedAt },
		"and its horizon 0s":               func(a *archive) { round := a.listRounds()[0].Batch.CutRound; round.QueriedAt = round.SpreadAt },
		"its times are not in order":       func(a *archive) { a.listRounds()[0].Batch.ReleasedAt = a.listRounds()[0].Batch.CheckedAt },
		"but receipts last for": func(a *archive) {
			batch := a.listRounds()[0].Batch
			batch.CheckedAt = batch.ReleasedAt.Add(5 * time.Minute)
		},
		"has a malformed answer": func(a *archive) {
			editAnswers(a.listRounds()[0], func(answer *measurement.CutAnswer) { answer.Peer = 1 << 20 })
		},
		"has not passed calibration": func(a *archive) {
			a.events = append(a.events, measurement.Event{Calibration: &measurement.Calibration{Peers: []measurement.PeerCalibration{{HasFailed: true}}}})
		},
		"shows it absent": func(a *archive) {
			editAnswers(a.listRounds()[0], func(answer *measurement.CutAnswer) { removePeer(&answer.Received, a.findPeer(a.Links[0].A)) })
		},
		"the last before the instant, has not tested it": func(a *archive) {
			layers := a.listRounds()[1].Batch.CutRound.Layers
			for index := range layers {
				removePeer(&layers[index].Sources, a.findPeer(a.Links[0].A))
			}
		},
		"the nearest rounds on each side of the instant do not show that": func(a *archive) {
			a.Links, a.Coverage.AbsentPairCount = a.Links[1:], a.Coverage.AbsentPairCount+1
		},
	}
}

func TestVerifierRejectsTamperedMap(t *testing.T) {
	t.Parallel()
	b := newTestbed(t, 1, 30, 5, 8)
	result := b.mapNetwork()
	document, err := snapshot.Encode(result.Snapshot)
	require.NoError(t, err)
	var keptEvents [][]byte
	for event, err := range b.cluster.Store.ReadEvents(t.Context(), result.Sweep, 0) {
		require.NoError(t, err)
		kept, err := evidence.EncodeEvent(evidence.ReduceEvent(event))
		require.NoError(t, err)
		keptEvents = append(keptEvents, kept)
	}
	for expectedError, edit := range listTamperings() {
		var tampered archive
		tampered.Snapshot, err = snapshot.Decode(document)
		require.NoError(t, err)
		for _, kept := range keptEvents {
			event, err := evidence.DecodeEvent(kept)
			require.NoError(t, err)
			tampered.events = append(tampered.events, event)
		}
		require.NoError(t, verify.CheckSnapshot(tampered.Snapshot, sweeptest.ListEvents(tampered.events)))
		edit(&tampered)
		require.ErrorContains(t, verify.CheckSnapshot(tampered.Snapshot, sweeptest.ListEvents(tampered.events)), expectedError)
	}
}
