// Package convert writes a snapshot as CSV, GraphML or Parquet. The three
// formats take their columns from the row types in rows.go.
package convert

import (
	"io"
	"iter"

	"gossipmap/internal/serve/export"
	"gossipmap/snapshot"
)

// Write writes the valid snapshot s to w. The output is deterministic. All formats but JSON
// state withdrawal, which may be zero.
func Write(w io.Writer, s *snapshot.Snapshot, withdrawal snapshot.Withdrawal, options export.Options) error {
	common := newSnapshotColumns(s, withdrawal)
	options, err := export.ParseOptions(string(options.Format), string(options.Table))
	switch {
	case err != nil:
		return err
	case options.Format == export.FormatJSON:
		return snapshot.WriteDocument(w, s)
	case options.Format == export.FormatGraphML:
		return writeGraphML(w, s, common, options.Table == export.TableAllLinks)
	case options.Table == export.TableInferredLinks:
		return writeTable(w, options.Format, withdrawal, labelledLinkRow{}, iterateLabelledRows(s, nil, common))
	case options.Table == export.TableAllLinks:
		return writeTable(w, options.Format, withdrawal, labelledLinkRow{}, iterateLabelledRows(s, s.Links, common))
	case options.Table == export.TableInferredEvidence:
		return writeTable(w, options.Format, withdrawal, evidenceRow{}, iterateEvidenceRows(s.ListInferredLinks(), common))
	case options.Table == export.TablePeers:
		peers := listDistinctPeers(s)
		extend := newAttributeExtender[peerRow](peers)
		return writeTable(w, options.Format, withdrawal, extend(peerRow{}, nil), mapRows(peers, func(peer snapshot.Peer) any {
			return extend(peerRow{peer.ID, newPeerColumns(peer), common, newAliasColumn(peer)}, peer.Attributes)
		}))
	case options.Table == export.TableEvidence:
		return writeTable(w, options.Format, withdrawal, evidenceRow{}, iterateEvidenceRows(s.Links, common))
	case options.Table == export.TableUndecided:
		return writeTable(w, options.Format, withdrawal, undecidedRow{}, iterateUndecidedRows(s, common))
	default:
		return writeTable(w, options.Format, withdrawal, linkRow{}, iterateLinkRows(s, common))
	}
}

// writeTable takes the columns from zeroRow, whose dynamic type all rows must have.
func writeTable[Row any](w io.Writer, format export.Format, withdrawal snapshot.Withdrawal, zeroRow Row, rows iter.Seq[Row]) error {
	if format == export.FormatCSV {
		return writeCSV(w, withdrawal, zeroRow, rows)
	}
	return writeParquet(w, withdrawal, zeroRow, rows)
}
