package convert

import (
	"bytes"
	_ "embed"
	"encoding/csv"
	"encoding/xml"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/serve/export"
	"gossipmap/snapshot"
	"gossipmap/snapshot/snapshottest"
)

const (
	formulaID = "=1+1"
	markupID  = "<b a=\"1\">,節&\n"
)

//go:embed testdata/check_exports.py
var checkScript string

func newSnapshotWithSpecialIDs() *snapshot.Snapshot {
	s := snapshottest.New([]string{formulaID, markupID, "'quoted", "silent"}, [2]string{formulaID, markupID}, [2]string{"'quoted", formulaID})
	s.Peers[3].Status = snapshot.StatusUnknown
	s.Peers[0].Attributes, s.Peers[0].Aliases = map[string]string{"country": "NA", "status": formulaID}, []string{"alias"}
	s.Peers[1].Attributes = map[string]string{"país, <1>": markupID}
	s.Peers = append(s.Peers, snapshot.Peer{ID: "alias", Status: snapshot.StatusUnknown, AliasOf: formulaID})
	s.Quality.Grade, s.Provenance = snapshot.GradeGood, snapshot.Provenance{SoftwareVersion: "v1", Network: "null", Simulated: true}
	s.UndecidedPairs = [][2]string{{markupID, "'quoted"}}
	s.Coverage = snapshot.Coverage{AbsentPairCount: 7, UndecidedPairCount: 4, EstimatedHiddenRelays: 1.5, ExpectedFalseLinks: 1e-9}
	return s
}

func listAllOptions() []export.Options {
	all := []export.Options{{Format: export.FormatJSON}, {Format: export.FormatGraphML}}
	for _, table := range []export.Table{export.TableLinks, export.TablePeers, export.TableEvidence, export.TableUndecided} {
		all = append(all, export.Options{Format: export.FormatCSV, Table: table}, export.Options{Format: export.FormatParquet, Table: table})
	}
	return all
}

func exportBytes(t testing.TB, s *snapshot.Snapshot, options export.Options) []byte {
	t.Helper()
	var content bytes.Buffer
	require.NoError(t, Write(&content, s, snapshot.Withdrawal{}, options))
	return content.Bytes()
}

func TestCSVEscapesFormulas(t *testing.T) {
	s := newSnapshotWithSpecialIDs()
	s.Links[0].Delay = snapshot.Delay{Estimate: 41.2, Lower: 0, Upper: 45.125}
	rows, err := csv.NewReader(bytes.NewReader(exportBytes(t, s, export.Options{Format: export.FormatCSV}))).ReadAll()
	require.NoError(t, err)
	require.Len(t, rows, 3)
	require.Equal(t, []string{"a", "b", "delay_ms", "delay_lower_ms", "delay_upper_ms"}, rows[0][:5])
	require.Equal(t, []string{"'=1+1", markupID, "41.2", "0", "45.125"}, rows[1][:5])
	require.Equal(t, "''quoted", rows[2][0])
	require.Equal(t, s.Window.Instant.String(), rows[2][slices.Index(rows[0], "window_instant")])
	require.Equal(t, s.Links[1].Evidence[1].ObservedAt.String(), rows[2][slices.Index(rows[0], "last_observed_at")])
}

func TestGraphMLKeepsMarkupAsText(t *testing.T) {
	var parsed struct {
		Edges []struct {
			Target string `xml:"target,attr"`
		} `xml:"graph>edge"`
	}
	require.NoError(t, xml.Unmarshal(exportBytes(t, newSnapshotWithSpecialIDs(), export.Options{Format: export.FormatGraphML}), &parsed))
	require.Len(t, parsed.Edges, 2)
	require.Equal(t, markupID, parsed.Edges[0].Target)

	err := Write(io.Discard, snapshottest.New([]string{"a\x01", "a\x02"}), snapshot.Withdrawal{}, export.Options{Format: export.FormatGraphML})
	require.ErrorIs(t, err, export.ErrUnrepresentable)
}

func TestParquetKeepsRowsAcrossBatches(t *testing.T) {
	for _, linkCount := range []int{1, batchRowCount, batchRowCount + 1} {
		s := snapshottest.NewRandom(200, linkCount, 1)
		content := exportBytes(t, s, export.Options{Format: export.FormatParquet})
		rows, err := parquet.Read[linkRow](bytes.NewReader(content), int64(len(content)))
		require.NoError(t, err)
		require.Equal(t, slices.Collect(iterateLinkRows(s, newSnapshotColumns(s, snapshot.Withdrawal{}))), rows)
	}
}

func TestCSVKeepsRowOrderAcrossBatches(t *testing.T) {
	s := snapshottest.NewRandom(500, 20*batchRowCount+1, 1)
	rows, err := csv.NewReader(bytes.NewReader(exportBytes(t, s, export.Options{Format: export.FormatCSV}))).ReadAll()
	require.NoError(t, err)
	require.Len(t, rows, 1+len(s.Links))
	for index, link := range s.Links {
		require.Equal(t, []string{link.A, link.B}, rows[1+index][:2])
	}
}

func TestExportsAreDeterministicAndReportWriteErrors(t *testing.T) {
	reader, closedWriter := io.Pipe()
	require.NoError(t, reader.Close())
	for _, s := range []*snapshot.Snapshot{snapshottest.New(nil), snapshottest.NewRandom(50, 300, 2)} {
		for _, options := range listAllOptions() {
			first := exportBytes(t, s, options)
			require.Equal(t, first, exportBytes(t, s, options), options)
			require.ErrorIs(t, Write(closedWriter, s, snapshot.Withdrawal{}, options), io.ErrClosedPipe, options)
		}
	}
}

// findPython skips the test if no Python has the libraries, unless GOSSIPMAP_TEST_PYTHON names one.
func findPython(t *testing.T) string {
	t.Helper()
	if python := os.Getenv("GOSSIPMAP_TEST_PYTHON"); python != "" {
		return python
	}
	for _, python := range []string{"python3", "/usr/bin/python3"} {
		if exec.CommandContext(t.Context(), python, "-c", "import networkx, pandas").Run() == nil {
			return python
		}
	}
	t.Skip("no python3 has networkx and pandas")
	return ""
}

func TestPythonLibrariesLoadExports(t *testing.T) {
	python, directory := findPython(t), t.TempDir()
	for _, options := range listAllOptions() {
		content := exportBytes(t, newSnapshotWithSpecialIDs(), options)
		require.NoError(t, os.WriteFile(filepath.Join(directory, options.GetFileName(1)), content, 0o600))
	}
	for _, tableReader := range []string{"pandas", "duckdb"} {
		t.Run(tableReader, func(t *testing.T) {
			if _, err := exec.LookPath("duckdb"); err != nil && tableReader == "duckdb" {
				t.Skip(err)
			}
			command := exec.CommandContext(t.Context(), python, "-c", checkScript, tableReader)
			command.Dir = directory
			output, err := command.CombinedOutput()
			require.NoError(t, err, string(output))
		})
	}
}

func BenchmarkWrite(b *testing.B) {
	s := snapshottest.NewRandom(snapshottest.FullPeerCount, snapshottest.FullLinkCount, 1)
	for _, options := range listAllOptions() {
		b.Run(options.GetFileName(1), func(b *testing.B) {
			for b.Loop() {
				b.ReportMetric(float64(len(exportBytes(b, s, options)))/1e6, "MB")
			}
		})
	}
}

func TestUndecidedTableMarksUncertainLinks(t *testing.T) {
	s := snapshottest.New([]string{"a", "b", "c", "d"}, [2]string{"a", "b"}, [2]string{"a", "d"})
	snapshottest.WithholdLinks(s, 2)
	s.Peers[3].UndecidedByDefault, s.UndecidedPairs = true, [][2]string{{"b", "a"}, {"b", "c"}}
	var output bytes.Buffer
	require.NoError(t, Write(&output, s, snapshot.Withdrawal{}, export.Options{Format: export.FormatCSV, Table: export.TableUndecided}))
	require.Equal(t, "a,b,snapshot,withdrawal_reason,uncertain_link,assumption\n"+
		"b,a,1,,true,no hidden peer relays\nb,c,1,,false,no hidden peer relays\na,d,1,,true,no hidden peer relays\n", output.String())
}
