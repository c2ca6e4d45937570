package verify

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/pairs"
)

// applyHorizons confirms the absences of the sinks that show their decoys again in result.
func (v *Verifier) applyHorizons(result *measurement.Result) {
	for _, record := range result.Summary.Horizons {
		b := v.findBatch(record.Batch)
		if b == nil || b.hasAbsences || result.Batch.CheckedAt.Sub(b.releasedAt) < v.settings.AbsenceHorizon {
			continue
		}
		held := make([]measurement.LayerMask, len(v.peers))
		for index, peer := range record.Peers {
			held[peer] = record.Held[index]
		}
		for index, l := range b.layers {
			for peer := range l.roles {
				if !held[peer].Contains(index) {
					l.roles[peer] = max(l.roles[peer], 0)
				}
			}
		}
		b.hasAbsences = true
	}
}

func (v *Verifier) findBatch(id measurement.BatchID) *batch { return searchBatches(v.batches, id) }

func searchBatches(batches []*batch, id measurement.BatchID) *batch {
	if index, found := slices.BinarySearchFunc(batches, id, func(b *batch, id measurement.BatchID) int { return cmp.Compare(b.id, id) }); found {
		return batches[index]
	}
	return nil
}

// listConfirmedLayers iterates over the layers of batches whose absences count.
func listConfirmedLayers(batches []*batch) iter.Seq[*layer] {
	return func(yield func(*layer) bool) {
		for _, b := range batches {
			for _, l := range b.layers {
				if b.hasAbsences && !yield(l) {
					return
				}
			}
		}
	}
}

// deleteAbsent deletes from others, in place, the peers that batches show absent with peer.
func deleteAbsent(batches []*batch, peer peerIndex, others []peerIndex) []peerIndex {
	// A sink has far more partners than a source, so those layers come first.
	for _, isSink := range [2]bool{true, false} {
		for l := range listConfirmedLayers(batches) {
			if len(others) == 0 {
				return nil
			}
			if own := l.getRole(peer); own != 0 && own < 0 == isSink {
				others = slices.DeleteFunc(others, func(other peerIndex) bool { return own.isAbsentWith(l.getRole(other)) })
			}
		}
	}
	return others
}

func hasAbsence(batches []*batch, a, b peerIndex) bool {
	return len(deleteAbsent(batches, a, []peerIndex{b})) == 0
}

// blockLength is the number of peers whose pairs findUnshownAbsence tests at once.
const blockLength = 512

// block is a set of positions in a list of at most blockLength peers.
type block [blockLength / 64]uint64

func (b *block) addAll(other *block) {
	b[0], b[1], b[2], b[3] = b[0]|other[0], b[1]|other[1], b[2]|other[2], b[3]|other[3]
	b[4], b[5], b[6], b[7] = b[4]|other[4], b[5]|other[5], b[6]|other[6], b[7]|other[7]
}

// row holds the positions of the block's peers whose pair with peer needs no further absence.
type row struct {
	peer    peerIndex
	settled block
}

func (r *row) isComplete() bool {
	b := &r.settled
	return b[0]&b[1]&b[2]&b[3]&b[4]&b[5]&b[6]&b[7] == math.MaxUint64
}

// findUnshownAbsence returns a pair that c calls absent and no layer of batches does. It tests the pairs of
// the ascending peers that have an end among the first blockLength.
func findUnshownAbsence(c *claims, batches []*batch, peers []peerIndex) (a, b peerIndex, found bool) {
	columns, rows := peers[:min(len(peers), blockLength)], make([]row, len(peers))
	unused := block(pairs.NewFullSet(len(columns)).GetComplement(blockLength))
	for index, peer := range peers {
		rows[index] = row{peer, unused}
	}
	for position, column := range columns {
		for _, partner := range slices.Concat(c.linked[column], c.undecided[column], []peerIndex{column}) {
			if index, isRow := slices.BinarySearch(peers, partner); isRow {
				pairs.Set(rows[index].settled[:]).Add(peerIndex(position))
			}
		}
	}
	for l := range listConfirmedLayers(batches) {
		rows = l.settleRows(rows, columns)
	}
	for _, open := range rows {
		for position := range pairs.Set(open.settled[:]).GetComplement(blockLength).All() {
			return open.peer, columns[position], true
		}
	}
	return 0, 0, false
}

// settleRows adds the layer's absences to rows, and deletes the complete ones in place.
func (l *layer) settleRows(rows []row, columns []peerIndex) []row {
	const noRole = math.MaxUint8 + 1
	// Both arrays are indexed by noRole plus a role.
	var withRole, absentWith [2*noRole + 1]block
	for position, column := range columns {
		pairs.Set(withRole[noRole+l.getRole(column)][:]).Add(peerIndex(position))
	}
	var sinks, sources block
	for low, high := 1, noRole; high > 0; low, high = low+1, high-1 {
		sinks.addAll(&withRole[noRole-low])
		sources.addAll(&withRole[noRole+high])
		absentWith[noRole+low], absentWith[noRole-high] = sinks, sources
	}
	for index := len(rows) - 1; index >= 0; index-- {
		if rows[index].settled.addAll(&absentWith[noRole+l.getRole(rows[index].peer)]); rows[index].isComplete() {
			rows[index], rows = rows[len(rows)-1], rows[:len(rows)-1]
		}
	}
	return rows
}
