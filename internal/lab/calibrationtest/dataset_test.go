package calibrationtest

import (
	"bytes"
	"crypto/sha256"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/dataset"
	"gossipmap/internal/evidence"
	"gossipmap/internal/evidence/evidencetest"
	"gossipmap/internal/lab/simulator"
	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/parallel"
	"gossipmap/snapshot"
)

func TestDatasetOfAliasesAndJoinersVerifies(t *testing.T) {
	t.Parallel()
	config := parseScenario(t, "network.peers=40", "network.links=160", "network.churn.peers_per_hour=2", "mapper.sweeps=2",
		"network.directory.alias_fraction=0.3", "network.directory.dead_fraction=0.1")
	path := filepath.Join(t.TempDir(), "set")
	writer, err := dataset.NewWriter(path, dataset.Options{Key: dataset.Key("test")})
	require.NoError(t, err)
	defer writer.Close()
	for _, sweep := range runSweeps(t, config, simulator.Options{}).Sweeps {
		require.Equal(t, measurement.OutcomePublished, sweep.Outcome, sweep.Reason)
		require.True(t, slices.ContainsFunc(sweep.Snapshot.Peers, func(peer snapshot.Peer) bool { return peer.AliasOf != "" }))
		require.True(t, slices.ContainsFunc(sweep.Events[1:], func(event measurement.Event) bool { return event.Roster != nil && len(event.Roster.Joined) > 0 }))
		document, err := snapshot.Encode(sweep.Snapshot)
		require.NoError(t, err)
		var archive bytes.Buffer
		manifest := snapshot.NewManifest(sweep.Snapshot, len(document), sha256.Sum256(document))
		events := (&evidencetest.Sweep{Events: sweep.Events}).EncodeEvents // as in releases up to 07b5534
		if sweep.Snapshot.Number == 2 {
			events = parallel.Map(slices.Values(sweep.Events), func(event measurement.Event) ([]byte, error) {
				return evidence.EncodeEvent(evidence.ReduceEvent(event))
			})
		}
		require.NoError(t, evidence.WriteArchive(&archive, manifest, document, events))
		require.NoError(t, writer.AddMap(bytes.NewReader(archive.Bytes())))
	}
	_, err = writer.Finish()
	require.NoError(t, err)
	summary, err := dataset.Verify(os.DirFS(path))
	require.NoError(t, err)
	require.Len(t, summary.Snapshots, 2)
}
