package replica

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// clusterView is what a member must know before it counts a report or a vote: which process
// has each name, and which history the cluster continues. The log cannot supply that, because
// a member receives the log only afterwards. So each query and report has its sender's view,
// and the receiver merges it into its own. Merging is commutative and idempotent.
type clusterView struct {
	// ClusterID is 0 until the view includes that of a member that has applied a write.
	ClusterID uint64
	// Moves has the latest move of each member, by Raft ID.
	Moves map[uint64]memberMove
	// Restore is the latest restore, from the time of its decision, or the zero value.
	Restore restoreRecord
	// Claims has the latest claim of each member since Restore, by Raft ID.
	Claims map[uint64]nameClaim
}

// memberMove is a committed call of SetMemberAddress.
type memberMove struct {
	Record addressRecord
	// Overrides has the addresses to which any Config.Members changed after the call, in ascending order.
	Overrides []string
	// Revisions counts the revocations and renewals of each of Overrides, so an odd value means revoked.
	// Earlier releases neither store nor send it.
	Revisions map[string]uint64 `cbor:",omitempty"`
}

// selectAddress returns configured or the address of the move, whichever changed last. It ignores revocations.
func (m memberMove) selectAddress(configured string) string {
	if m.Record.Address == "" || slices.Contains(m.Overrides, configured) {
		return configured
	}
	return m.Record.Address
}

func (m memberMove) isEqual(other memberMove) bool {
	return m.Record == other.Record && slices.Equal(m.Overrides, other.Overrides) && maps.Equal(m.Revisions, other.Revisions)
}

func mergeMoves(a, b memberMove) memberMove {
	order := cmp.Or(cmp.Compare(a.Record.Term, b.Record.Term), cmp.Compare(a.Record.CommandID, b.Record.CommandID),
		cmp.Compare(a.Record.Address, b.Record.Address))
	switch {
	case order > 0:
		return a
	case order < 0:
		return b
	}
	merged := memberMove{a.Record, slices.Compact(slices.Sorted(slices.Values(slices.Concat(a.Overrides, b.Overrides)))), make(map[string]uint64)}
	for _, address := range merged.Overrides {
		if revision := max(a.Revisions[address], b.Revisions[address]); revision > 0 {
			merged.Revisions[address] = revision
		}
	}
	return merged
}

// mergeViews returns the union of views of one cluster. It omits the moves that precede
// the latest restore, of which term, the member's current one, may be the only sign,
// and the claims of the views that lack that restore.
func mergeViews(term uint64, views ...clusterView) clusterView {
	merged := clusterView{Moves: make(map[uint64]memberMove), Claims: make(map[uint64]nameClaim)}
	for _, view := range views {
		merged.ClusterID = cmp.Or(merged.ClusterID, view.ClusterID)
		if CountRestores(view.Restore.Term) > CountRestores(merged.Restore.Term) {
			merged.Restore = view.Restore
		}
	}
	for _, view := range views {
		for id, move := range view.Moves {
			if CountRestores(move.Record.Term) >= CountRestores(max(term, merged.Restore.Term)) {
				merged.Moves[id] = mergeMoves(merged.Moves[id], move)
			}
		}
		for id, claim := range view.Claims {
			if CountRestores(view.Restore.Term) == CountRestores(merged.Restore.Term) {
				merged.Claims[id] = mergeClaims(merged.Claims[id], claim)
			}
		}
	}
	return merged
}

// includesView reports whether other has no move, claim or restore that v lacks.
func (v clusterView) includesView(other clusterView) bool {
	for id, move := range other.Moves {
		if !mergeMoves(v.Moves[id], move).isEqual(v.Moves[id]) {
			return false
		}
	}
	for id, claim := range other.Claims {
		if mergeClaims(v.Claims[id], claim) != v.Claims[id] {
			return false
		}
	}
	return CountRestores(v.Restore.Term) >= CountRestores(other.Restore.Term)
}

// omitRevisions returns v without memberMove.Revisions.
func (v clusterView) omitRevisions() clusterView {
	v.Moves = maps.Clone(v.Moves)
	for id, move := range v.Moves {
		move.Revisions = nil
		v.Moves[id] = move
	}
	return v
}

func areDifferentClusters(a, b uint64) bool { return a != b && a != 0 && b != 0 }

// readView returns the union of the saved view and the one that the applied entries give.
func readView(reader pebble.Reader, names memberNames, term uint64) (clusterView, error) {
	saved, savedErr := getRecord[clusterView](reader, []byte(keyView))
	clusterID, clusterErr := getRecord[uint64](reader, []byte(keyClusterID))
	restore, restoreErr := readLastRestore(reader)
	if err := errors.Join(savedErr, clusterErr, restoreErr); err != nil {
		return saved, err
	}
	if areDifferentClusters(saved.ClusterID, clusterID) {
		saved = clusterView{}
	}
	applied := clusterView{ClusterID: clusterID, Moves: make(map[uint64]memberMove), Restore: restore}
	for _, name := range names {
		record, err := getRecord[addressRecord](reader, []byte(prefixAddress+name))
		if err != nil {
			return saved, err
		}
		if record.Address != "" {
			applied.Moves[names.getID(name)] = memberMove{Record: record}
		}
	}
	return mergeViews(term, saved, applied), nil
}
