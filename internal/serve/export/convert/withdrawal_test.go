package convert

import (
	"bytes"
	"encoding/csv"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/serve/export"
	"gossipmap/snapshot"
	"gossipmap/snapshot/snapshottest"
)

func TestTableWithoutRowsStatesWithdrawal(t *testing.T) {
	const reason = `=wrong, "old" directory`
	source := snapshottest.NewRandom(5, 7, 1)
	source.UndecidedPairs, source.UncertainLinks = nil, nil
	exportTable := func(format export.Format, table export.Table, reason string) *bytes.Reader {
		var output bytes.Buffer
		require.NoError(t, Write(&output, source, snapshot.Withdrawal{Reason: reason}, export.Options{Format: format, Table: table}))
		return bytes.NewReader(output.Bytes())
	}
	readCSV := func(table export.Table, reason string) [][]string {
		records, err := csv.NewReader(exportTable(export.FormatCSV, table, reason)).ReadAll()
		require.NoError(t, err)
		return records
	}
	assert.Equal(t, [][]string{append(readCSV(export.TableUndecided, "")[0], "withdrawn: "+reason)}, readCSV(export.TableUndecided, reason))
	assert.Equal(t, readCSV(export.TableLinks, "")[0], readCSV(export.TableLinks, reason)[0])
	assert.Len(t, readCSV(export.TableLinks, reason), 1+len(source.Links))

	content := exportTable(export.FormatParquet, export.TableUndecided, reason)
	file, err := parquet.OpenFile(content, content.Size())
	require.NoError(t, err)
	statedReason, _ := file.Lookup("withdrawal_reason")
	assert.Equal(t, reason, statedReason)
	assert.Zero(t, file.NumRows())
}
