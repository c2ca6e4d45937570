package archive

import (
	"encoding/json"
	"flag"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/evidence"
	"gossipmap/internal/measurement"
	"gossipmap/internal/storage/replica/replicatest"
	"gossipmap/snapshot"
)

var newFixtureDirectory = flag.String("write-fixture", "", "directory for the fixture of a new format version, such as testdata/v2")

func listFixtureEvents() []measurement.Event {
	layer := measurement.Layer{
		Sources: []measurement.PeerIndex{0}, Sinks: []measurement.PeerIndex{1}, Targets: []measurement.Probe{{Source: 0, Sink: 1}},
	}
	batch := &measurement.Batch{
		Plan: measurement.Plan{Layers: []measurement.Layer{layer}, Origins: []measurement.PeerIndex{1}},
		ID:   8, Sweep: 2, PeerCount: 3, Unconfirmed: []measurement.PeerIndex{2},
	}
	return []measurement.Event{
		{Roster: &measurement.RosterChange{At: makeTime(1), Joined: []gossip.DirectoryEntry{{ID: "a", Region: "europe"}}}},
		{Result: &measurement.Result{Batch: batch, Observations: []*measurement.Observation{}}},
		{Instant: new(makeTime(2))},
	}
}

func writeFixture(t *testing.T, directory string) {
	require.NoDirExists(t, directory, "fixtures are never rewritten")
	cluster := replicatest.NewDiskCluster(t, 1).Start()
	store, writer := awaitWriter(cluster)
	manifest, err := json.Marshal(publishSweep(t, writer))
	require.NoError(t, err)
	running := createSweep(t, writer)
	for _, event := range listFixtureEvents() {
		require.NoError(t, writer.AppendEvent(t.Context(), running.ID, event))
	}
	digest, err := store.computeEvidenceDigest(t.Context(), 1, evidence.Checksum{})
	require.NoError(t, err)
	backup := readBackup(t, store)
	cluster.Members[0].Stop()
	require.NoError(t, os.CopyFS(filepath.Join(directory, "data"), os.DirFS(cluster.Members[0].Config.DataDirectory)))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "backup"), backup, 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "manifest.json"), manifest, 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "events.digest"), []byte(digest+"\n"), 0o600))
}

func TestStoredFixturesOpen(t *testing.T) {
	t.Parallel()
	if *newFixtureDirectory != "" {
		writeFixture(t, *newFixtureDirectory)
	}
	directories, err := filepath.Glob("testdata/v*")
	require.NoError(t, err)
	require.NotEmpty(t, directories)
	for _, directory := range directories {
		var manifest snapshot.Manifest
		require.NoError(t, json.Unmarshal(readFile(t, directory, "manifest.json"), &manifest))
		manifest.Assumption = snapshot.NoRelayAssumption // It is not stored, but follows from the settings of the document.
		copied := replicatest.NewDiskCluster(t, 1)
		require.NoError(t, os.CopyFS(copied.Members[0].Config.DataDirectory, os.DirFS(filepath.Join(directory, "data"))))
		for _, cluster := range []*replicatest.Cluster{copied.Start(), restoreCluster(t, 1, readFile(t, directory, "backup"))} {
			store, writer := awaitWriter(cluster)
			requirePublished(t, store, manifest)
			require.Equal(t, listFixtureEvents(), collectEvents(t, store, 2))
			digest, err := store.computeEvidenceDigest(t.Context(), 1, evidence.Checksum{})
			require.NoError(t, err)
			require.Equal(t, strings.TrimSpace(string(readFile(t, directory, "events.digest"))), digest, "stored events must keep their encoding")
			require.Equal(t, cluster == copied, publishSweep(t, writer).Number == 2, "only a restore skips numbers")
		}
	}
}

func readFile(t *testing.T, directory, name string) []byte {
	content, err := os.ReadFile(filepath.Join(directory, name))
	require.NoError(t, err)
	return content
}
