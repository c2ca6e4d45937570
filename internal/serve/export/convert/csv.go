package convert

import (
	"bytes"
	"encoding/csv"
	"io"
	"iter"
	"strings"

	"gossipmap/snapshot"
)

// escapedPrefixes are the characters with which a spreadsheet formula can start,
// and the apostrophe, which makes the escape reversible.
const escapedPrefixes = "=+-@ \t\r\n'"

// escapeFormula makes a spreadsheet display text that it would otherwise evaluate.
// It also replaces NUL, at which CSV readers fail or truncate a field.
func escapeFormula(text string) string {
	text = strings.ReplaceAll(text, "\x00", replacementCharacter)
	if text != "" && strings.IndexByte(escapedPrefixes, text[0]) >= 0 {
		return "'" + text
	}
	return text
}

func hasRows[Row any](rows iter.Seq[Row]) bool {
	for range rows {
		return true
	}
	return false
}

// writeCSV states withdrawal in an additional field of the header if there is no row to state it.
func writeCSV[Row any](w io.Writer, withdrawal snapshot.Withdrawal, zeroRow Row, rows iter.Seq[Row]) error {
	formatter := newTextFormatter(zeroRow, escapeFormula)
	header := make([]string, 0, len(formatter.columns))
	for _, c := range formatter.columns {
		header = append(header, c.name)
	}
	if withdrawal.Reason != "" && !hasRows(rows) {
		header = append(header, escapeFormula("withdrawn: "+withdrawal.Reason))
	}
	if err := csv.NewWriter(w).WriteAll([][]string{header}); err != nil {
		return err
	}
	return writeBatches(w, batchRows(rows), func(text *bytes.Buffer, batch []Row) error { return formatCSVRows(text, zeroRow, batch) })
}

func formatCSVRows[Row any](text *bytes.Buffer, zeroRow Row, rows []Row) error {
	formatter, writer := newTextFormatter(zeroRow, escapeFormula), csv.NewWriter(text)
	for _, row := range rows {
		if err := writer.Write(formatter.formatRow(row)); err != nil {
			return err
		}
	}
	writer.Flush()
	return writer.Error()
}
