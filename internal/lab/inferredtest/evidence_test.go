package inferredtest

import (
	"bytes"
	"crypto/sha256"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/dataset"
	"gossipmap/internal/evidence"
	"gossipmap/internal/evidence/evidencetest"
	"gossipmap/internal/lab/simulator"
	"gossipmap/internal/measurement"
	"gossipmap/internal/verify"
	"gossipmap/snapshot"
)

func cloneSnapshot(t *testing.T, original *snapshot.Snapshot) *snapshot.Snapshot {
	t.Helper()
	document, err := snapshot.Encode(original)
	require.NoError(t, err)
	cloned, err := snapshot.Decode(document)
	require.NoError(t, err)
	return cloned
}

func checkSnapshot(published *snapshot.Snapshot, events []measurement.Event) error {
	return verify.CheckSnapshot(published, func(yield func(measurement.Event, error) bool) {
		_ = slices.ContainsFunc(events, func(event measurement.Event) bool { return !yield(event, nil) })
	})
}

func TestVerifierRejectsInferredLinksWithoutEvidence(t *testing.T) {
	t.Parallel()
	sweep := getDefaultSweep(t)
	require.NoError(t, checkSnapshot(sweep.Snapshot, sweep.Events))
	for expected, modify := range map[string]func(s *snapshot.Snapshot, link *snapshot.HiddenLink){
		"expected 2":  func(_ *snapshot.Snapshot, link *snapshot.HiddenLink) { link.Evidence = link.Evidence[:1] },
		"same source": func(_ *snapshot.Snapshot, link *snapshot.HiddenLink) { link.Evidence[1] = link.Evidence[0] },
		"both sides":  func(_ *snapshot.Snapshot, link *snapshot.HiddenLink) { slices.Reverse(link.Evidence) },
		"kind is":     func(_ *snapshot.Snapshot, link *snapshot.HiddenLink) { link.Evidence[0].Kind = snapshot.ProofStrict },
		"has no echo": func(_ *snapshot.Snapshot, link *snapshot.HiddenLink) { link.Evidence[0].ObservedAt++ },
		"is no confirmed sink": func(_ *snapshot.Snapshot, link *snapshot.HiddenLink) {
			link.Evidence[0].Source = link.Peer
		},
		"in a batch that maps hidden peers": func(s *snapshot.Snapshot, link *snapshot.HiddenLink) {
			link.Evidence[0].BatchID = s.Links[0].Evidence[0].BatchID
		},
		"expected at least 3": func(s *snapshot.Snapshot, _ *snapshot.HiddenLink) {
			s.HiddenPeers[0].Links = s.HiddenPeers[0].Links[:2]
			s.SetHiddenPeers(s.HiddenPeers)
		},
		"coverage counts": func(s *snapshot.Snapshot, _ *snapshot.HiddenLink) { s.HiddenPeers = s.HiddenPeers[1:] },
		"estimated_precision": func(s *snapshot.Snapshot, _ *snapshot.HiddenLink) {
			s.Coverage.HiddenPeerInference.EstimatedPrecision = 0.98
		},
	} {
		forged := cloneSnapshot(t, sweep.Snapshot)
		modify(forged, &forged.HiddenPeers[0].Links[0])
		assert.ErrorContains(t, checkSnapshot(forged, sweep.Events), expected)
	}
}

// addNeighborEcho returns the events of sweep, in which a proved neighbor of the sink of link has also echoed its first marker.
func addNeighborEcho(sweep *simulator.Sweep, link snapshot.HiddenLink) []measurement.Event {
	published, events, cited := sweep.Snapshot, slices.Clone(sweep.Events), link.Evidence[0]
	findPeer := func(id string) measurement.PeerIndex {
		return measurement.PeerIndex(slices.IndexFunc(published.Peers, func(peer snapshot.Peer) bool { return peer.ID == id }))
	}
	proved := published.Links[slices.IndexFunc(published.Links, func(proved snapshot.Link) bool { return proved.A == link.Peer || proved.B == link.Peer })]
	neighbor := findPeer(proved.A) + findPeer(proved.B) - findPeer(link.Peer)
	index := slices.IndexFunc(events, func(event measurement.Event) bool {
		return event.Result != nil && event.Result.Batch.ID == cited.BatchID
	})
	result := measurement.Result{Batch: events[index].Result.Batch, Observations: slices.Clone(events[index].Result.Observations)}
	observation := *result.Observations[0]
	observation.Hits = append(slices.Clone(observation.Hits), measurement.Hit{Peer: neighbor, Source: findPeer(cited.Source), Layer: uint8(cited.Layer)})
	result.Observations[0], events[index].Result = &observation, &result
	return events
}

func TestPassThatAProvedLinkCanExplainIsWithheld(t *testing.T) {
	t.Parallel()
	sweep := getDefaultSweep(t)
	draft := cloneSnapshot(t, sweep.Snapshot)
	events := addNeighborEcho(sweep, draft.HiddenPeers[0].Links[0])
	require.ErrorContains(t, checkSnapshot(draft, events), "can have sent the marker")

	verifier := verify.New(measurement.Sweep{ID: draft.Sweep, Settings: draft.Settings})
	for _, event := range events {
		verifier.Apply(event)
	}
	require.NoError(t, verifier.Approve(draft))
	assert.Less(t, snapshot.CountHiddenLinks(draft.HiddenPeers), snapshot.CountHiddenLinks(sweep.Snapshot.HiddenPeers))
	assert.Equal(t, snapshot.GradeDegraded, draft.Quality.Grade)
	assert.NoError(t, checkSnapshot(draft, events))
}

func TestDataSetHasHiddenPeersWithoutOriginalIDs(t *testing.T) {
	t.Parallel()
	sweep, path := getDefaultSweep(t), filepath.Join(t.TempDir(), "set")
	document, err := snapshot.Encode(sweep.Snapshot)
	require.NoError(t, err)
	var archive bytes.Buffer
	manifest := snapshot.NewManifest(sweep.Snapshot, len(document), sha256.Sum256(document))
	require.NoError(t, evidence.WriteArchive(&archive, manifest, document, (&evidencetest.Sweep{Events: sweep.Events}).EncodeEvents))
	writer, err := dataset.NewWriter(path, dataset.Options{Key: dataset.Key("a key that only this test uses")})
	require.NoError(t, err)
	require.NoError(t, writer.AddMap(bytes.NewReader(archive.Bytes()))) // it verifies the converted map
	_, err = writer.Finish()
	require.NoError(t, err)

	document, err = os.ReadFile(filepath.Join(path, "snapshots/1.json"))
	require.NoError(t, err)
	compressed, err := os.ReadFile(filepath.Join(path, "evidence/1.tar.zst"))
	require.NoError(t, err)
	decompressor, err := zstd.NewReader(bytes.NewReader(compressed))
	require.NoError(t, err)
	defer decompressor.Close()
	events, err := io.ReadAll(decompressor)
	require.NoError(t, err)
	text := string(document) + string(events)
	for _, peer := range sweep.Snapshot.Peers {
		assert.False(t, strings.Contains(text, peer.ID), "the data set has the id %s", peer.ID)
	}
	converted, err := snapshot.Decode(document)
	require.NoError(t, err)
	require.Len(t, converted.HiddenPeers, len(sweep.Snapshot.HiddenPeers))
	for _, hidden := range converted.HiddenPeers {
		assert.True(t, strings.HasPrefix(hidden.ID, "hidden-"), hidden.ID)
		assert.NotEqual(t, sweep.Snapshot.HiddenPeers[0].Links[0].Evidence[0].Prober, hidden.Links[0].Evidence[0].Prober)
	}
}
