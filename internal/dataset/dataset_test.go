package dataset

import (
	"bytes"
	"crypto/sha256"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/evidence"
	"gossipmap/internal/evidence/evidencetest"
	"gossipmap/internal/measurement"
	"gossipmap/internal/serve/analysis"
	"gossipmap/internal/serve/finding"
	"gossipmap/internal/serve/query"
	"gossipmap/snapshot"
)

var testKey = Key("a key that only these tests use")

func exportArchives(t *testing.T, attributes []string, archives ...[]byte) (string, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "set")
	writer, err := NewWriter(path, Options{Key: testKey, Attributes: attributes})
	require.NoError(t, err)
	defer func() { require.NoError(t, writer.Close()) }()
	for _, archive := range archives {
		if err := writer.AddMap(bytes.NewReader(archive)); err != nil {
			return path, err
		}
	}
	_, err = writer.Finish()
	return path, err
}

func decodeArchive(t *testing.T, archive []byte) (s *snapshot.Snapshot) {
	t.Helper()
	require.NoError(t, evidence.ReadArchive(bytes.NewReader(archive), func(document []byte, _ evidence.Events) (err error) {
		s, err = snapshot.Decode(document)
		return err
	}))
	return s
}

// readAllText returns the content of all files in path, decompressed.
func readAllText(t *testing.T, path string) string {
	t.Helper()
	var text strings.Builder
	require.NoError(t, filepath.WalkDir(path, func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(name)
		text.Write(content)
		switch filepath.Ext(name) {
		case ".zst":
			decompressor, _ := zstd.NewReader(bytes.NewReader(content))
			defer decompressor.Close()
			_, err = io.Copy(&text, decompressor)
		case ".parquet":
			reader, rows := parquet.NewReader(bytes.NewReader(content)), make([]parquet.Row, 1)
			for range reader.NumRows() {
				count, _ := reader.ReadRows(rows)
				require.Equal(t, 1, count)
				for _, value := range rows[0] {
					text.WriteString(value.String() + "\n")
				}
			}
		}
		return err
	}))
	return text.String()
}

func computeMetrics(t *testing.T, s *snapshot.Snapshot) finding.Metrics {
	t.Helper()
	analyzer, err := analysis.NewAnalyzer(query.NewIndex(s), finding.Options{TrialCount: 1})
	require.NoError(t, err)
	report, err := analyzer.ComputeReport(t.Context())
	require.NoError(t, err)
	return report.Map
}

func TestMapsOfEveryReleaseAreExported(t *testing.T) {
	paths, err := filepath.Glob("../*/testdata/*.tar.zst")
	require.NoError(t, err)
	earlyPaths, err := filepath.Glob("../coordinator/testdata/*/*.tar.zst")
	require.NoError(t, err)
	require.GreaterOrEqual(t, len(paths)+len(earlyPaths), 14)
	for _, archivePath := range append(paths, earlyPaths...) {
		t.Run(archivePath, func(t *testing.T) {
			t.Parallel()
			archive, err := os.ReadFile(archivePath)
			require.NoError(t, err)
			path, err := exportArchives(t, nil, archive)
			require.NoError(t, err)
			summary, err := Verify(os.DirFS(path))
			require.NoError(t, err)
			document, err := os.ReadFile(filepath.Join(path, getDocumentPath(summary.Snapshots[0])))
			require.NoError(t, err)
			converted, err := snapshot.Decode(document)
			require.NoError(t, err)

			original, text := decodeArchive(t, archive), readAllText(t, path)
			assert.False(t, strings.Contains(text, "127.0."), "the data set has an address")
			for _, peer := range original.Peers {
				assert.False(t, strings.Contains(text, peer.ID), "the data set has the id %s", peer.ID)
			}
			delays := map[[2]string]snapshot.Delay{}
			for _, link := range converted.Links {
				delays[[2]string{link.A, link.B}], delays[[2]string{link.B, link.A}] = link.Delay, link.Delay
			}
			require.Len(t, converted.Links, len(original.Links))
			for _, link := range original.Links {
				assert.Equal(t, link.Delay, delays[[2]string{testKey.GetPeerPseudonym(link.A), testKey.GetPeerPseudonym(link.B)}])
			}
			expected, actual := computeMetrics(t, original), computeMetrics(t, converted)
			assert.Equal(t, []any{original.Coverage, expected.Degrees, expected.Components}, []any{converted.Coverage, actual.Degrees, actual.Components})
			assert.InDelta(t, expected.Betweenness.Max, actual.Betweenness.Max, 1e-9)
		})
	}
}

// buildArchive returns the archive of six peers, sorted by id, with the given attributes.
func buildArchive(t *testing.T, number uint64, attributes map[string]string, withdrawalReason string) []byte {
	t.Helper()
	sweep := evidencetest.RunSweep(t, measurement.SweepID(number), "alpha", "bravo", "charlie", "delta", "echo one", "foxtrot")
	for index := range sweep.Snapshot.Peers {
		sweep.Snapshot.Peers[index].Attributes, sweep.Events[0].Roster.Joined[index].Attributes = attributes, attributes
	}
	sweep.Snapshot.Number = number
	sweep.Snapshot.Quality.AddReason(nil, "verification rejected 1 links; first %q-%q: peer 3 is no sink", "alpha", "echo one")
	document, err := snapshot.Encode(sweep.Snapshot)
	require.NoError(t, err)
	manifest := snapshot.NewManifest(sweep.Snapshot, len(document), sha256.Sum256(document))
	manifest.Withdrawal.Reason = withdrawalReason
	var archive bytes.Buffer
	require.NoError(t, evidence.WriteArchive(&archive, manifest, document, sweep.EncodeEvents))
	return archive.Bytes()
}

func TestWithdrawalStaysVisibleWithoutPeers(t *testing.T) {
	const reason = "Wrong budget: Alpha, (echo one) and 3fa9c01b7d at node.example or 192.0.2.7:9000 relayed twice."
	path, err := exportArchives(t, []string{"client"}, buildArchive(t, 1, nil, reason), buildArchive(t, 2, map[string]string{"client": "geth", "name": "golf"}, ""))
	require.NoError(t, err)
	summary, err := Verify(os.DirFS(path))
	require.NoError(t, err)
	expectedReason := strings.ReplaceAll("Wrong budget: X X and X at X or X relayed twice.", "X", redactedText)
	assert.Equal(t, expectedReason, summary.Snapshots[0].Withdrawal.Reason)
	assert.FileExists(t, filepath.Join(path, "withdrawn/1.json"))
	assert.NotRegexp(t, `(?i)alpha|echo one|golf|peer 3|"p0"`, readAllText(t, path))

	type peerRow struct {
		ID     string `parquet:"id"`
		Reason string `parquet:"withdrawal_reason"`
		Client string `parquet:"attribute_client"`
	}
	withdrawn, err := parquet.ReadFile[peerRow](filepath.Join(path, "peers/1.parquet"))
	require.NoError(t, err)
	assert.Contains(t, withdrawn, peerRow{testKey.GetPeerPseudonym("alpha"), expectedReason, ""})
	rows, err := parquet.ReadFile[peerRow](filepath.Join(path, "peers/2.parquet"))
	require.NoError(t, err)
	assert.Contains(t, rows, peerRow{testKey.GetPeerPseudonym("alpha"), "", "geth"})
	assert.True(t, slices.IsSortedFunc(rows, func(a, b peerRow) int { return strings.Compare(a.ID, b.ID) }), "the rows have the order of the directory")
}

func TestFailedExportLeavesNoFile(t *testing.T) {
	archive := buildArchive(t, 1, map[string]string{"ip": "192.0.2.7", "parent": "of 0xBravo"}, "")
	for expected, attributes := range map[string][]string{`"ip" has the value`: {"ip"}, `"parent" has the value`: {"parent"}, `no map has the attribute "x"`: {"x"}} {
		path, err := exportArchives(t, attributes, archive)
		require.ErrorContains(t, err, expected)
		entries, err := os.ReadDir(filepath.Dir(path))
		require.NoError(t, err)
		require.Empty(t, entries)
	}
	_, err := exportArchives(t, nil, archive, archive)
	require.ErrorContains(t, err, "snapshot 1 already")
	_, err = exportArchives(t, nil, archive[:len(archive)/2])
	require.ErrorContains(t, err, "truncated")
}

func TestVerifyDetectsChanges(t *testing.T) {
	archive := buildArchive(t, 1, nil, "wrong")
	for _, name := range []string{"links/1.parquet", "links/2.parquet", "README.md"} {
		path, err := exportArchives(t, nil, archive)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(path, name), nil, 0o600))
		_, err = Verify(os.DirFS(path))
		require.ErrorContains(t, err, name)
	}
	path, err := exportArchives(t, nil, archive)
	require.NoError(t, err)
	description, err := os.ReadFile(filepath.Join(path, descriptionFile))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(path, descriptionFile), bytes.ReplaceAll(description, []byte("wrong"), []byte("other")), 0o600))
	checksums, err := computeChecksums(os.DirFS(path))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(path, checksumFile), formatChecksums(checksums), 0o600))
	_, err = Verify(os.DirFS(path))
	require.ErrorContains(t, err, "or withdrawal")
}

func TestPermutationSortsListsWithTheirParallelLists(t *testing.T) {
	type peers = []measurement.PeerIndex
	result := measurement.Result{
		Batch: &measurement.Batch{Members: &measurement.Membership{PeerCount: 2, Excluded: peers{1}}, Plan: measurement.Plan{
			Layers:   []measurement.Layer{{Sources: peers{0, 1}, SourceLevels: []uint8{5, 6}, Sinks: peers{2}, Targets: []measurement.Probe{{Source: 0, Sink: 2}, {Source: 1, Sink: 2}}}},
			Receipts: &measurement.ReceiptPlan{Pairs: [][2]measurement.PeerIndex{{0, 1}, {1, 2}}},
		}},
		Observations: []*measurement.Observation{{
			Peers: []measurement.PeerRecord{{Peer: 0, EchoAt: 7}, {Peer: 2, EchoAt: 8}}, InexactEchoes: []int32{0},
			Hits: []measurement.Hit{{Peer: 2, Source: 0}, {Peer: 2, Source: 1}}, InexactHits: []int32{1},
			Horizons: []measurement.HorizonRecord{{Peers: peers{0, 2}, Held: []measurement.LayerMask{1, 2}}},
		}},
	}
	permutation{2, 1, 0}.applyTo(reflect.ValueOf(&result).Elem())
	assert.Equal(t, &measurement.Batch{Members: &measurement.Membership{PeerCount: 3, Excluded: peers{0, 1}}, Plan: measurement.Plan{
		Layers:   []measurement.Layer{{Sources: peers{1, 2}, SourceLevels: []uint8{6, 5}, Sinks: peers{0}, Targets: []measurement.Probe{{Source: 1, Sink: 0}, {Source: 2, Sink: 0}}}},
		Receipts: &measurement.ReceiptPlan{Pairs: [][2]measurement.PeerIndex{{0, 1}, {1, 2}}},
	}}, result.Batch)
	assert.Equal(t, &measurement.Observation{
		Peers: []measurement.PeerRecord{{Peer: 0, EchoAt: 8}, {Peer: 2, EchoAt: 7}}, InexactEchoes: []int32{1},
		Hits: []measurement.Hit{{Peer: 0, Source: 1}, {Peer: 0, Source: 2}}, InexactHits: []int32{0},
		Horizons: []measurement.HorizonRecord{{Peers: peers{0, 2}, Held: []measurement.LayerMask{2, 1}}},
	}, result.Observations[0])
}
