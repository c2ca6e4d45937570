package convert

import (
	"cmp"
	"encoding/json"
	"iter"
	"slices"
	"strconv"

	"gossipmap/snapshot"
)

// snapshotColumns repeat in every link and peer row, so that one file is
// self-contained and the files of several snapshots can be concatenated.
type snapshotColumns struct {
	Snapshot              int64         `parquet:"snapshot"`
	WindowStart           snapshot.Time `parquet:"window_start,timestamp(microsecond)"`
	WindowInstant         snapshot.Time `parquet:"window_instant,timestamp(microsecond)"`
	WindowEnd             snapshot.Time `parquet:"window_end,timestamp(microsecond)"`
	AbsentPairCount       int64         `parquet:"absent_pair_count"`
	UndecidedPairCount    int64         `parquet:"undecided_pair_count"`
	EstimatedHiddenRelays float64       `parquet:"estimated_hidden_relays"`
	ExpectedFalseLinks    float64       `parquet:"expected_false_links"`
	AbsenceHorizon        float64       `parquet:"absence_horizon_ms"`
	Grade                 string        `parquet:"grade,dict"`
	Network               string        `parquet:"network,dict"`
	SoftwareVersion       string        `parquet:"software_version,dict"`
	Simulated             bool          `parquet:"simulated"`
	withdrawalColumn
	UncertainLinkCount int64 `parquet:"uncertain_link_count"`
	SkippedEntryCount  int64 `parquet:"skipped_entry_count"`
	OptOutCount        int64 `parquet:"opt_out_count"`
	assumptionColumn
}

// assumptionColumn is in every table. It is empty unless the snapshot has an assumption.
type assumptionColumn struct {
	Assumption string `parquet:"assumption,dict"`
}

// withdrawalColumn is in every table. It is empty unless the snapshot is withdrawn.
type withdrawalColumn struct {
	WithdrawalReason string `parquet:"withdrawal_reason,dict"`
}

func newSnapshotColumns(s *snapshot.Snapshot, withdrawal snapshot.Withdrawal) snapshotColumns {
	return snapshotColumns{
		Snapshot:              int64(s.Number),
		WindowStart:           s.Window.Start,
		WindowInstant:         s.Window.Instant,
		WindowEnd:             s.Window.End,
		AbsentPairCount:       s.Coverage.AbsentPairCount,
		UndecidedPairCount:    s.Coverage.UndecidedPairCount,
		EstimatedHiddenRelays: s.Coverage.EstimatedHiddenRelays,
		ExpectedFalseLinks:    s.Coverage.ExpectedFalseLinks,
		AbsenceHorizon:        cmp.Or(s.Coverage.AbsenceHorizonMs, float64(s.Settings.MaxLinkDelay.Milliseconds())),
		Grade:                 string(s.Quality.Grade),
		Network:               s.Provenance.Network,
		SoftwareVersion:       s.Provenance.SoftwareVersion,
		Simulated:             s.Provenance.Simulated,
		withdrawalColumn:      withdrawalColumn{withdrawal.Reason},
		UncertainLinkCount:    int64(len(s.UncertainLinks)),
		SkippedEntryCount:     int64(s.Coverage.SkippedEntryCount),
		OptOutCount:           int64(s.Coverage.OptOutCount),
		assumptionColumn:      assumptionColumn{snapshot.ShortenAssumption(s.GetAssumption())},
	}
}

type peerColumns struct {
	Region             string `parquet:"region,dict"`
	Status             string `parquet:"status,dict"`
	UndecidedByDefault bool   `parquet:"undecided_by_default"`
}

func newPeerColumns(peer snapshot.Peer) peerColumns {
	return peerColumns{Region: peer.Region, Status: string(peer.Status), UndecidedByDefault: peer.UndecidedByDefault}
}

// aliasColumn holds a JSON array, or is empty.
type aliasColumn struct {
	Aliases string `parquet:"aliases"`
}

func newAliasColumn(peer snapshot.Peer) aliasColumn {
	if len(peer.Aliases) == 0 {
		return aliasColumn{}
	}
	encoded, _ := json.Marshal(peer.Aliases) // It does not fail on strings.
	return aliasColumn{string(encoded)}
}

// listDistinctPeers omits alias entries, which would count a peer twice.
func listDistinctPeers(s *snapshot.Snapshot) []snapshot.Peer {
	return slices.DeleteFunc(slices.Clone(s.Peers), func(peer snapshot.Peer) bool { return peer.AliasOf != "" })
}

// linkColumns summarize a link's evidence by its earliest and latest proof.
type linkColumns struct {
	Delay              float64       `parquet:"delay_ms"`
	DelayLower         float64       `parquet:"delay_lower_ms"`
	DelayUpper         float64       `parquet:"delay_upper_ms"`
	EvidenceCount      int64         `parquet:"evidence_count"`
	FirstObservationID string        `parquet:"first_observation_id,dict"`
	FirstReleasedAt    snapshot.Time `parquet:"first_released_at,timestamp(microsecond)"`
	FirstObservedAt    snapshot.Time `parquet:"first_observed_at,timestamp(microsecond)"`
	LastObservationID  string        `parquet:"last_observation_id,dict"`
	LastReleasedAt     snapshot.Time `parquet:"last_released_at,timestamp(microsecond)"`
	LastObservedAt     snapshot.Time `parquet:"last_observed_at,timestamp(microsecond)"`
}

func newLinkColumns(link snapshot.Link) linkColumns {
	var first, last snapshot.Evidence
	if len(link.Evidence) > 0 {
		compareRelease := func(a, b snapshot.Evidence) int { return cmp.Compare(a.ReleasedAt, b.ReleasedAt) }
		first, last = slices.MinFunc(link.Evidence, compareRelease), slices.MaxFunc(link.Evidence, compareRelease)
	}
	return linkColumns{
		Delay: link.Delay.Estimate, DelayLower: link.Delay.Lower, DelayUpper: link.Delay.Upper,
		EvidenceCount:      int64(len(link.Evidence)),
		FirstObservationID: string(first.ObservationID), FirstReleasedAt: first.ReleasedAt, FirstObservedAt: first.ObservedAt,
		LastObservationID: string(last.ObservationID), LastReleasedAt: last.ReleasedAt, LastObservedAt: last.ObservedAt,
	}
}

type pairColumns struct {
	A string `parquet:"a,dict"`
	B string `parquet:"b,dict"`
}

type peerRow struct {
	ID string `parquet:"id"`
	peerColumns
	snapshotColumns
	aliasColumn
}

type nodeRow struct {
	peerColumns
	aliasColumn
}

type linkRow struct {
	pairColumns
	linkColumns
	snapshotColumns
}

type undecidedRow struct {
	pairColumns
	Snapshot int64 `parquet:"snapshot"`
	withdrawalColumn
	IsUncertainLink bool `parquet:"uncertain_link"`
	assumptionColumn
}

type evidenceRow struct {
	pairColumns
	ObservationID string        `parquet:"observation_id,dict"`
	BatchID       string        `parquet:"batch_id,dict"`
	Prober        string        `parquet:"prober,dict"`
	ReleasedAt    snapshot.Time `parquet:"released_at,timestamp(microsecond)"`
	ObservedAt    snapshot.Time `parquet:"observed_at,timestamp(microsecond)"`
	Layer         int64         `parquet:"layer"`
	Source        string        `parquet:"source,dict"`
	Kind          string        `parquet:"kind,dict"`
	Snapshot      int64         `parquet:"snapshot"`
	withdrawalColumn
	assumptionColumn
}

func mapRows[Value, Row any](values []Value, convert func(Value) Row) iter.Seq[Row] {
	return func(yield func(Row) bool) {
		for _, value := range values {
			if !yield(convert(value)) {
				return
			}
		}
	}
}

func iterateLinkRows(s *snapshot.Snapshot, common snapshotColumns) iter.Seq[linkRow] {
	return mapRows(s.Links, func(link snapshot.Link) linkRow { return newLinkRow(link, common) })
}

func newLinkRow(link snapshot.Link, common snapshotColumns) linkRow {
	return linkRow{pairColumns{link.A, link.B}, newLinkColumns(link), common}
}

// iterateUndecidedRows ends with the uncertain links that s.UndecidedPairs omits, because an end is undecided by default.
func iterateUndecidedRows(s *snapshot.Snapshot, common snapshotColumns) iter.Seq[undecidedRow] {
	var rows []undecidedRow
	rowIndexes := map[pairColumns]int{}
	addRow := func(a, b string) *undecidedRow {
		key := pairColumns{min(a, b), max(a, b)}
		if _, exists := rowIndexes[key]; !exists {
			rowIndexes[key] = len(rows)
			rows = append(rows, undecidedRow{pairColumns{a, b}, common.Snapshot, common.withdrawalColumn, false, common.assumptionColumn})
		}
		return &rows[rowIndexes[key]]
	}
	for _, pair := range s.UndecidedPairs {
		addRow(pair[0], pair[1])
	}
	for _, link := range s.UncertainLinks {
		addRow(link.A, link.B).IsUncertainLink = true
	}
	return slices.Values(rows)
}

func iterateEvidenceRows(links []snapshot.Link, common snapshotColumns) iter.Seq[evidenceRow] {
	return func(yield func(evidenceRow) bool) {
		for _, link := range links {
			for _, proof := range link.Evidence {
				row := evidenceRow{
					pairColumns:      pairColumns{link.A, link.B},
					ObservationID:    string(proof.ObservationID),
					BatchID:          strconv.FormatUint(uint64(proof.BatchID), 10),
					Prober:           proof.Prober,
					ReleasedAt:       proof.ReleasedAt,
					ObservedAt:       proof.ObservedAt,
					Layer:            int64(proof.Layer),
					Source:           proof.Source,
					Kind:             string(proof.Kind),
					Snapshot:         common.Snapshot,
					withdrawalColumn: common.withdrawalColumn,
					assumptionColumn: common.assumptionColumn,
				}
				if !yield(row) {
					return
				}
			}
		}
	}
}
