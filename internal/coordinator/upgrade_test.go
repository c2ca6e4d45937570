package coordinator

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/codec"
	"gossipmap/internal/serve/export/evidence"
	"gossipmap/internal/serve/status"
	"gossipmap/internal/storage/archive"
	"gossipmap/internal/storage/replica/replicatest"
	"gossipmap/snapshot"
)

// releaseDirectory holds files that the programs of commit 17c6da7 wrote. Never rewrite them.
//
// One coordinator and probers p0 to p3, of which p3 was drained, mapped 14 peers. Sweep 1
// was published, and the coordinator was killed during sweep 2 while each prober had a
// spooled observation. The JSON files are the output of that commit's client commands.
const releaseDirectory = "testdata/17c6da7"

func readReleaseFile(t *testing.T, name string) []byte {
	content, err := os.ReadFile(filepath.Join(releaseDirectory, name))
	require.NoError(t, err)
	return content
}

func decodeJSON(t *testing.T, content []byte) (value any) {
	decoder := json.NewDecoder(bytes.NewReader(content))
	decoder.UseNumber()
	require.NoError(t, decoder.Decode(&value))
	return value
}

// requireSubtree compares two decoded documents. The maps of actual may have additional keys.
func requireSubtree(t *testing.T, expected, actual any, path string) {
	t.Helper()
	require.IsType(t, expected, actual, path)
	switch expectedValue, actualValue := reflect.ValueOf(expected), reflect.ValueOf(actual); expectedValue.Kind() {
	case reflect.Map:
		for key, child := range expectedValue.Seq2() {
			childPath := fmt.Sprintf("%s.%v", path, key)
			require.True(t, actualValue.MapIndex(key).IsValid(), "%s is missing", childPath)
			requireSubtree(t, child.Interface(), actualValue.MapIndex(key).Interface(), childPath)
		}
	case reflect.Slice:
		require.Len(t, actual, expectedValue.Len(), path)
		for index := range expectedValue.Len() {
			requireSubtree(t, expectedValue.Index(index).Interface(), actualValue.Index(index).Interface(), fmt.Sprintf("%s[%d]", path, index))
		}
	default:
		require.Equal(t, expected, actual, path)
	}
}

// requireJSONFields fails unless actual has every value of the release's file name.
func requireJSONFields(t *testing.T, name string, actual any) {
	t.Helper()
	encoded, err := json.Marshal(actual)
	require.NoError(t, err)
	requireSubtree(t, decodeJSON(t, readReleaseFile(t, name)), decodeJSON(t, encoded), name)
}

// requireCBORFields fails unless actual has every value of stored.
func requireCBORFields(t *testing.T, stored []byte, actual any) {
	t.Helper()
	encoded, err := codec.Marshal(actual)
	require.NoError(t, err)
	var expectedTree, actualTree any
	require.NoError(t, codec.Unmarshal(stored, &expectedTree))
	require.NoError(t, codec.Unmarshal(encoded, &actualTree))
	requireSubtree(t, expectedTree, actualTree, fmt.Sprintf("%T", actual))
}

func requireReleaseSnapshot(t *testing.T, store *archive.Archive) {
	manifest, err := store.GetLatestManifest(t.Context())
	require.NoError(t, err)
	requireJSONFields(t, "manifests.json", []snapshot.Manifest{manifest})
	document, err := store.ReadSnapshot(t.Context(), manifest.Number)
	require.NoError(t, err)
	require.Equal(t, readReleaseFile(t, "snapshot-1.json"), document)

	report, err := evidence.VerifyEvents(manifest, document, store.ReadEncodedEvents(t.Context(), manifest.Sweep))
	require.NoError(t, err)
	requireReleaseReport(t, report)
	var download bytes.Buffer
	require.NoError(t, evidence.WriteArchive(&download, manifest, document, store.ReadEncodedEvents(t.Context(), manifest.Sweep)))
	report, err = evidence.VerifyArchive(&download)
	require.NoError(t, err)
	requireReleaseReport(t, report)
}

func requireReleaseReport(t *testing.T, report evidence.Report) {
	t.Helper()
	require.True(t, report.Verified, report.Reason)
	requireJSONFields(t, "report.json", report)
}

func requireReleaseSweeps(t *testing.T, store *archive.Archive) {
	sweeps, err := store.ListSweeps(t.Context())
	require.NoError(t, err)
	requireJSONFields(t, "sweeps.json", sweeps)
	for id, expectedCount := range map[measurement.SweepID]int{1: 13, 2: 2} {
		var events []measurement.Event
		for event, err := range store.ReadEvents(t.Context(), id) {
			require.NoError(t, err)
			events = append(events, event)
		}
		require.Len(t, events, expectedCount)
		for stored, err := range store.ReadEncodedEvents(t.Context(), id) {
			require.NoError(t, err)
			requireCBORFields(t, stored, events[0])
			events = events[1:]
		}
		require.Empty(t, events)
	}
}

func requireReleaseObservations(t *testing.T, store *archive.Archive) {
	var observations []*measurement.Observation
	require.NoError(t, json.Unmarshal(readReleaseFile(t, "observations.json"), &observations))
	for index, acknowledged := range observations {
		stored, err := store.GetObservation(t.Context(), acknowledged.ID())
		require.NoError(t, err)
		observations[index] = stored
	}
	requireJSONFields(t, "observations.json", observations)
}

// submitReleaseSpool starts prober name on its spool of the release, waits for the
// acknowledgement and returns the spooled bytes.
func submitReleaseSpool(t *testing.T, c *testCoordinator, name string) []byte {
	config, fileName := newProberConfig(t, name, c), "2-13-"+name+".v1.cbor"
	spooled, path := readReleaseFile(t, "spool/"+fileName), filepath.Join(config.SpoolDirectory, fileName)
	require.NoError(t, os.WriteFile(path, spooled, 0o600))
	startProber(t, config)
	replicatest.WaitUntil(t, "the spool file is removed", func() bool {
		_, err := os.Stat(path)
		return os.IsNotExist(err)
	})
	return spooled
}

func requireSpoolSaved(t *testing.T, c *testCoordinator) {
	for _, name := range []string{"p0", "p1", "p2", "p3"} {
		spooled := submitReleaseSpool(t, c, name)
		saved, err := c.archive.GetObservation(t.Context(), measurement.ObservationID("2-13-"+name))
		require.NoError(t, err)
		requireCBORFields(t, spooled, saved)
	}
}

func TestStoreOfFirstReleaseOpensAndResumes(t *testing.T) {
	t.Parallel()
	backup := readReleaseFile(t, "backup")
	for name, install := range map[string]func(dataDirectory string) error{
		"data directory": func(dataDirectory string) error { return os.CopyFS(dataDirectory, os.DirFS(releaseDirectory+"/data")) },
		"backup":         func(dataDirectory string) error { return archive.Restore(dataDirectory, bytes.NewReader(backup)) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := replicatest.NewDiskCluster(t, 1)
			require.NoError(t, install(cluster.Members[0].Config.DataDirectory))
			member, _ := cluster.Start().AwaitLeader()
			store := archive.New(member.GetNode())
			requireReleaseSnapshot(t, store)
			requireReleaseSweeps(t, store)
			requireReleaseObservations(t, store)

			c := startCoordinator(t, newConfig(t), member)
			requireSpoolSaved(t, c)
			replicatest.WaitUntil(t, "sweep 2 is resumed and p3 is drained", func() bool {
				cluster, err := c.GetCluster(t.Context())
				isDrained := func(p status.Prober) bool { return p.Name == "p3" && p.State == status.ProberDrained }
				return err == nil && cluster.Sweep != nil && cluster.Sweep.ID == 2 && cluster.Budget.LayersPerBatch > 0 && slices.ContainsFunc(cluster.Probers, isDrained)
			})
		})
	}
}

func TestDownloadsOfFirstReleaseOpen(t *testing.T) {
	t.Parallel()
	report, err := evidence.VerifyArchive(bytes.NewReader(readReleaseFile(t, "snapshot-1-evidence.tar.zst")))
	require.NoError(t, err)
	requireReleaseReport(t, report)

	decoded, err := snapshot.Decode(readReleaseFile(t, "snapshot-1.json"))
	require.NoError(t, err)
	document, err := snapshot.Encode(decoded)
	require.NoError(t, err)
	requireJSONFields(t, "snapshot-1.json", json.RawMessage(document))
}
