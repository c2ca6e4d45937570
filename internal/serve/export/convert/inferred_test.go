package convert

import (
	"bytes"
	"encoding/csv"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/serve/export"
	"gossipmap/snapshot"
	"gossipmap/snapshot/snapshottest"
)

func TestInferredLinksAreExportedOnlyOnRequest(t *testing.T) {
	s := snapshottest.New([]string{"a", "b", "c"}, [2]string{"a", "b"})
	snapshottest.AddHiddenPeer(s, "hidden-1", "a", "b", "c")
	exportText := func(format export.Format, table export.Table) string {
		var output bytes.Buffer
		require.NoError(t, Write(&output, s, snapshot.Withdrawal{}, export.Options{Format: format, Table: table}))
		return output.String()
	}
	for _, table := range []export.Table{export.TableLinks, export.TablePeers, export.TableEvidence, export.TableUndecided} {
		assert.NotContains(t, exportText(export.FormatCSV, table), "hidden-1")
	}
	assert.NotContains(t, exportText(export.FormatGraphML, ""), "inferred")

	readColumn := func(table export.Table, name string) (values []string) {
		rows, err := csv.NewReader(strings.NewReader(exportText(export.FormatCSV, table))).ReadAll()
		require.NoError(t, err)
		for _, row := range rows[1:] {
			values = append(values, row[slices.Index(rows[0], name)])
		}
		return values
	}
	assert.Equal(t, []string{"a", "b", "c"}, readColumn(export.TableInferredLinks, "b"))
	assert.Equal(t, []string{"false", "true", "true", "true"}, readColumn(export.TableAllLinks, "inferred"))
	assert.Equal(t, []string{"1", "0.996", "0.996", "0.996"}, readColumn(export.TableAllLinks, "estimated_precision"))
	assert.Equal(t, slices.Repeat([]string{"inferred"}, 6), readColumn(export.TableInferredEvidence, "kind"))
	assert.EqualValues(t, 4, parquet.NewReader(strings.NewReader(exportText(export.FormatParquet, export.TableAllLinks))).NumRows())

	graph := exportText(export.FormatGraphML, export.TableAllLinks)
	assert.Contains(t, graph, `<node id="hidden-1"><data key="region"></data><data key="status">inferred</data>`)
	assert.Equal(t, 3, strings.Count(graph, `<data key="inferred">true</data>`))
	assert.Equal(t, 1, strings.Count(graph, `<data key="inferred">false</data>`))
}
