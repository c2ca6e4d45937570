package convert

import (
	"iter"

	"gossipmap/snapshot"
)

// labelColumns tell an inferred link from a proved one.
type labelColumns struct {
	IsInferred bool `parquet:"inferred"`
	// EstimatedPrecision is that of all inferred links of the snapshot, and 1 for a proved link.
	EstimatedPrecision float64 `parquet:"estimated_precision"`
}

var provedLabel = labelColumns{EstimatedPrecision: 1}

func newInferredLabel(s *snapshot.Snapshot) labelColumns {
	label := labelColumns{IsInferred: true}
	if inference := s.Coverage.HiddenPeerInference; inference != nil {
		label.EstimatedPrecision = inference.EstimatedPrecision
	}
	return label
}

type labelledLinkRow struct {
	linkRow
	labelColumns
}

type labelledEdgeRow struct {
	linkColumns
	labelColumns
}

// iterateLabelledRows yields proved, and then the inferred links of s.
func iterateLabelledRows(s *snapshot.Snapshot, proved []snapshot.Link, common snapshotColumns) iter.Seq[labelledLinkRow] {
	return func(yield func(labelledLinkRow) bool) {
		yieldAll := func(links []snapshot.Link, label labelColumns) bool {
			for _, link := range links {
				if !yield(labelledLinkRow{newLinkRow(link, common), label}) {
					return false
				}
			}
			return true
		}
		if yieldAll(proved, provedLabel) {
			yieldAll(s.ListInferredLinks(), newInferredLabel(s))
		}
	}
}
