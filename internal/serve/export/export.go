// Package export converts a snapshot to CSV, GraphML and Parquet. The three
// formats take their columns from the row types in rows.go.
package export

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"

	"gossipmap/snapshot"
)

// The errors of an export. They are returned wrapped.
var (
	ErrInvalidOptions  = errors.New("invalid export")
	ErrUnrepresentable = errors.New("the format cannot represent the snapshot")
)

// Format is a file format. Its value is also the file name extension.
type Format string

// The formats.
const (
	FormatJSON    Format = "json"
	FormatCSV     Format = "csv"
	FormatGraphML Format = "graphml"
	FormatParquet Format = "parquet"
)

// GetContentType returns the media type of f, or "" if f is unknown.
func (f Format) GetContentType() string {
	return map[Format]string{
		FormatJSON:    "application/json",
		FormatCSV:     "text/csv; charset=utf-8",
		FormatGraphML: "application/graphml+xml",
		FormatParquet: "application/vnd.apache.parquet",
	}[f]
}

// Table selects the rows of a CSV or Parquet file.
type Table string

// The tables.
const (
	TableLinks     Table = "links"
	TablePeers     Table = "peers"
	TableEvidence  Table = "evidence"
	TableUndecided Table = "undecided"
)

// Options select one file. Table is empty for JSON and GraphML.
type Options struct {
	Format Format
	Table  Table
}

// ParseOptions validates format and table. The defaults are json and links.
func ParseOptions(format, table string) (Options, error) {
	options := Options{Format: cmp.Or(Format(format), FormatJSON)}
	switch options.Format {
	case FormatJSON, FormatGraphML:
		if table != "" {
			return options, fmt.Errorf("%w: table %q requires format csv or parquet, not %s", ErrInvalidOptions, table, options.Format)
		}
	case FormatCSV, FormatParquet:
		options.Table = cmp.Or(Table(table), TableLinks)
		if !slices.Contains([]Table{TableLinks, TablePeers, TableEvidence, TableUndecided}, options.Table) {
			return options, fmt.Errorf("%w: table %q is not links, peers, evidence or undecided", ErrInvalidOptions, table)
		}
	default:
		return options, fmt.Errorf("%w: format %q is not json, csv, graphml or parquet", ErrInvalidOptions, format)
	}
	return options, nil
}

// GetFileName returns the default file name for the snapshot with the given number.
func (o Options) GetFileName(number uint64) string {
	if o.Table == "" {
		return fmt.Sprintf("snapshot-%d.%s", number, o.Format)
	}
	return fmt.Sprintf("snapshot-%d-%s.%s", number, o.Table, o.Format)
}

// Write writes the valid snapshot s to w. The output is deterministic. All formats but JSON
// state withdrawal, which may be zero.
func Write(w io.Writer, s *snapshot.Snapshot, withdrawal snapshot.Withdrawal, options Options) error {
	common := newSnapshotColumns(s, withdrawal)
	options, err := ParseOptions(string(options.Format), string(options.Table))
	switch {
	case err != nil:
		return err
	case options.Format == FormatJSON:
		return snapshot.WriteDocument(w, s)
	case options.Format == FormatGraphML:
		return writeGraphML(w, s, common)
	case options.Table == TablePeers:
		peers := listDistinctPeers(s)
		extend := newAttributeExtender[peerRow](peers)
		return writeTable(w, options.Format, extend(peerRow{}, nil), mapRows(peers, func(peer snapshot.Peer) any {
			return extend(peerRow{peer.ID, newPeerColumns(peer), common, newAliasColumn(peer)}, peer.Attributes)
		}))
	case options.Table == TableEvidence:
		return writeTable(w, options.Format, evidenceRow{}, iterateEvidenceRows(s, common))
	case options.Table == TableUndecided:
		return writeTable(w, options.Format, undecidedRow{}, iterateUndecidedRows(s, common))
	default:
		return writeTable(w, options.Format, linkRow{}, iterateLinkRows(s, common))
	}
}

// writeTable takes the columns from zeroRow, whose dynamic type all rows must have.
func writeTable[Row any](w io.Writer, format Format, zeroRow Row, rows iter.Seq[Row]) error {
	if format == FormatCSV {
		return writeCSV(w, zeroRow, rows)
	}
	return writeParquet(w, zeroRow, rows)
}
