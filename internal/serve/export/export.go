// Package export names the files that a snapshot can be saved as. Package convert writes them.
package export

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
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
	// Only these tables have the links of hidden peers. TableAllLinks has them after the proved links.
	TableInferredLinks    Table = "inferred-links"
	TableInferredEvidence Table = "inferred-evidence"
	TableAllLinks         Table = "all-links"
)

// Options select one file. Table is empty for JSON. For GraphML it is empty, or TableAllLinks to add the hidden peers.
type Options struct {
	Format Format
	Table  Table
}

// ParseOptions validates format and table. The defaults are json and links.
func ParseOptions(format, table string) (Options, error) {
	options := Options{Format: cmp.Or(Format(format), FormatJSON)}
	switch options.Format {
	case FormatJSON, FormatGraphML:
		if options.Table = Table(table); table != "" && options != (Options{FormatGraphML, TableAllLinks}) {
			return options, fmt.Errorf("%w: table %q requires format csv or parquet, not %s", ErrInvalidOptions, table, options.Format)
		}
	case FormatCSV, FormatParquet:
		options.Table = cmp.Or(Table(table), TableLinks)
		if !slices.Contains([]Table{TableLinks, TablePeers, TableEvidence, TableUndecided, TableInferredLinks, TableInferredEvidence, TableAllLinks}, options.Table) {
			return options, fmt.Errorf("%w: table %q is not links, peers, evidence, undecided, inferred-links, inferred-evidence or all-links", ErrInvalidOptions, table)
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
