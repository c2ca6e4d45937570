package coordinator

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/evidence"
	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/codec"
	"gossipmap/internal/status"
	"gossipmap/internal/storage/archive"
	"gossipmap/internal/storage/replica/replicatest"
	"gossipmap/internal/verify"
	"gossipmap/snapshot"
)

// release names the files in testdata that the programs of a commit wrote. Never rewrite them.
//
// One coordinator and probers p0 to p3, of which p3 was drained, mapped 14 peers. Sweep 1
// was published, and the coordinator was killed during sweep 2 while probers had a
// spooled observation. The JSON files are the output of that commit's client commands.
type release struct {
	directory    string
	eventCounts  map[measurement.SweepID]int
	spooledBatch measurement.BatchID
	// spoolCount is the number of probers, from p0 on, that have a spool file.
	spoolCount   int
	spoolVersion int
	// omitsAddresses is true if only the store has the addresses of peers, and the evidence does not.
	omitsAddresses bool
}

// releaseDirectory is that of the first release.
const releaseDirectory = "testdata/17c6da7"

var releases = []release{
	{releaseDirectory, map[measurement.SweepID]int{1: 13, 2: 2}, 13, 4, 1, false},
	{"testdata/f3e1da1", map[measurement.SweepID]int{1: 31, 2: 3}, 32, 4, 1, false},
	{"testdata/2190ad8", map[measurement.SweepID]int{1: 57, 2: 7}, 50, 3, 1, false}, // snapshot 1 is withdrawn
	{"testdata/2b2f35d", map[measurement.SweepID]int{1: 52, 2: 7}, 58, 3, 2, true},  // snapshot 1 is withdrawn
}

func (r release) readFile(t *testing.T, name string) []byte {
	content, err := os.ReadFile(filepath.Join(r.directory, name))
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
func (r release) requireJSONFields(t *testing.T, name string, actual any) {
	t.Helper()
	encoded, err := json.Marshal(actual)
	require.NoError(t, err)
	requireSubtree(t, decodeJSON(t, r.readFile(t, name)), decodeJSON(t, encoded), name)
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

func (r release) requireSnapshot(t *testing.T, store *archive.Archive) {
	manifest, err := store.GetLatestManifest(t.Context())
	require.NoError(t, err)
	r.requireJSONFields(t, "manifests.json", []snapshot.Manifest{manifest})
	document, err := store.ReadSnapshot(t.Context(), manifest.Number)
	require.NoError(t, err)
	require.Equal(t, r.readFile(t, "snapshot-1.json"), document)

	report, err := evidence.VerifyEvents(manifest, document, store.ReadEncodedEvents(t.Context(), manifest.Sweep))
	require.NoError(t, err)
	r.requireReport(t, report)
	var download bytes.Buffer
	require.NoError(t, evidence.WriteArchive(&download, manifest, document, store.ReadEncodedEvents(t.Context(), manifest.Sweep)))
	report, err = evidence.VerifyArchive(&download)
	require.NoError(t, err)
	r.requireReport(t, report)
}

func (r release) requireReport(t *testing.T, report evidence.Report) {
	t.Helper()
	require.True(t, report.Verified, report.Reason)
	r.requireJSONFields(t, "report.json", report)
}

func (r release) requireSweeps(t *testing.T, store *archive.Archive) {
	sweeps, _, err := store.ListSweeps(t.Context(), archive.Page{})
	require.NoError(t, err)
	r.requireJSONFields(t, "sweeps.json", sweeps)
	for id, expectedCount := range r.eventCounts {
		var events []measurement.Event
		for event, err := range store.ReadEvents(t.Context(), id, 0) {
			require.NoError(t, err)
			if r.omitsAddresses && event.Roster != nil {
				for index := range event.Roster.Joined {
					require.NotEmpty(t, event.Roster.Joined[index].Address)
					event.Roster.Joined[index].Address = ""
				}
			}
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

func (r release) requireObservations(t *testing.T, store *archive.Archive) {
	var observations []*measurement.Observation
	require.NoError(t, json.Unmarshal(r.readFile(t, "observations.json"), &observations))
	type response struct {
		ID measurement.ObservationID `json:"id"`
		*measurement.Observation
	}
	var responses []response
	for _, acknowledged := range observations {
		stored, err := store.GetObservation(t.Context(), acknowledged.ID())
		require.NoError(t, err)
		responses = append(responses, response{stored.ID(), stored})
	}
	r.requireJSONFields(t, "observations.json", responses)
}

// submitSpool starts prober name on its spool of the release, waits for the
// acknowledgement and returns the encoded observation.
func (r release) submitSpool(t *testing.T, c *testCoordinator, name string) []byte {
	config, fileName := newProberConfig(t, name, c), fmt.Sprintf("2-%d-%s.v%d.cbor", r.spooledBatch, name, r.spoolVersion)
	spooled, path := r.readFile(t, "spool/"+fileName), filepath.Join(config.SpoolDirectory, fileName)
	require.NoError(t, os.WriteFile(path, spooled, 0o600))
	startProber(t, config)
	replicatest.WaitUntil(t, "the spool file is removed", func() bool {
		_, err := os.Stat(path)
		return os.IsNotExist(err)
	})
	if r.spoolVersion == 1 {
		return spooled
	}
	var file struct {
		_        struct{} `cbor:",toarray"`
		Content  []byte
		Checksum uint32
	}
	require.NoError(t, codec.Unmarshal(spooled, &file))
	return file.Content
}

func submitReleaseSpool(t *testing.T, c *testCoordinator, name string) []byte {
	return releases[0].submitSpool(t, c, name)
}

func (r release) requireSpoolSaved(t *testing.T, c *testCoordinator) {
	for index := range r.spoolCount {
		name := fmt.Sprint("p", index)
		spooled := r.submitSpool(t, c, name)
		saved, err := c.archive.GetObservation(t.Context(), measurement.ObservationID(fmt.Sprintf("2-%d-%s", r.spooledBatch, name)))
		require.NoError(t, err)
		requireCBORFields(t, spooled, saved)
	}
}

func (r release) requireStoreOpens(t *testing.T, isRestored bool, install func(dataDirectory string) error) {
	t.Parallel()
	cluster := replicatest.NewDiskCluster(t, 1)
	require.NoError(t, install(cluster.Members[0].Config.DataDirectory))
	member, leadership := cluster.Start().AwaitLeader()
	store := archive.New(member.GetNode())
	// The end of the retention period deletes nothing of these maps, whose digests cover their whole observations.
	require.NoError(t, store.NewWriter(leadership).Prune(t.Context(), 1, time.Now().AddDate(100, 0, 0)))
	r.requireSnapshot(t, store)
	r.requireSweeps(t, store)

	config := newConfig(t)
	isLatestRelease := r.directory == releases[len(releases)-1].directory
	config.Provenance.Simulated = isLatestRelease
	c := startCoordinator(t, config, member)
	r.requireSpoolSaved(t, c)
	if isLatestRelease { // its drained prober may be listed only once it connects
		startProber(t, newProberConfig(t, "p3", c))
	}
	replicatest.WaitUntil(t, "sweep 2 is resumed or ended, and p3 is drained", func() bool {
		cluster, err := c.GetCluster(t.Context())
		sweep, sweepErr := store.GetSweep(t.Context(), 2)
		expectedOutcome, expectedReason := measurement.OutcomeRefused, "earlier release"
		if hasCurrentRules := sweep.ProofRulesVersion == verify.RulesVersion; hasCurrentRules && isRestored {
			expectedOutcome, expectedReason = measurement.OutcomeCancelled, "restored from a backup"
		} else if hasCurrentRules { // the leader loads the sweep, but reads another directory
			expectedReason = "the directory no longer lists the network"
		}
		isHandled := sweep.Outcome == expectedOutcome && strings.Contains(sweep.Reason, expectedReason)
		isDrained := func(p status.Prober) bool { return p.Name == "p3" && p.State == status.ProberDrained }
		return err == nil && sweepErr == nil && isHandled && slices.ContainsFunc(cluster.Probers, isDrained)
	})
	r.requireObservations(t, store)
}

func TestStoresOfEarlierReleasesOpenWhole(t *testing.T) {
	t.Parallel()
	for _, r := range releases {
		t.Run(r.directory+"/data directory", func(t *testing.T) {
			r.requireStoreOpens(t, false, func(path string) error { return os.CopyFS(path, os.DirFS(filepath.Join(r.directory, "data"))) })
		})
		t.Run(r.directory+"/backup", func(t *testing.T) {
			r.requireStoreOpens(t, true, func(path string) error { return archive.Restore(path, bytes.NewReader(r.readFile(t, "backup"))) })
		})
	}
}

// The first proofs of the map of version 3 are from open batches, which version 4 rejects.
// The map of version 4 has reused channels and control probes.
func TestArchivesVerifyUnderTheirRulesVersion(t *testing.T) {
	t.Parallel()
	for version, directory := range map[int]string{3: "testdata/f7c0453", 4: "testdata/f838492"} {
		r := release{directory: directory}
		report, err := evidence.VerifyArchive(bytes.NewReader(r.readFile(t, "snapshot-1-evidence.tar.zst")))
		require.NoError(t, err)
		r.requireReport(t, report)
		require.Equal(t, version, report.ProofRulesVersion)
	}
}

func TestDownloadsOfEarlierReleasesOpen(t *testing.T) {
	t.Parallel()
	for _, r := range releases {
		report, err := evidence.VerifyArchive(bytes.NewReader(r.readFile(t, "snapshot-1-evidence.tar.zst")))
		require.NoError(t, err)
		r.requireReport(t, report)

		decoded, err := snapshot.Decode(r.readFile(t, "snapshot-1.json"))
		require.NoError(t, err)
		document, err := snapshot.Encode(decoded)
		require.NoError(t, err)
		r.requireJSONFields(t, "snapshot-1.json", json.RawMessage(document))
	}
}
