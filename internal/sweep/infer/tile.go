package infer

import (
	"iter"
	"math"
	"slices"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/pairs"
)

// This file applies the verdicts of many layers to the whole pair matrix, one range of columns at a time. A layer's
// partners in that range are then computed once for each role, instead of once for each row.

// tileWordCount makes the partners of all roles fit in 64 KiB.
const (
	tileWordCount = 16
	tilePeerCount = 64 * tileWordCount
)

// tileSet is a pairs.Set of the columns of a tile.
type tileSet [tileWordCount]uint64

// tileRow holds the columns whose pair with peer is undecided.
type tileRow struct {
	peer      measurement.PeerIndex
	undecided tileSet
}

// TiledPairs is a set of pairs in at most one bit for each pair of peers. Element i holds the nonempty rows, in
// ascending order, of the pairs whose higher end is in tile i.
type TiledPairs [][]tileRow

// Contains reports whether the pair of a and the higher b is a member.
func (t TiledPairs) Contains(a, b measurement.PeerIndex) bool {
	rows := t[b/tilePeerCount]
	position, found := slices.BinarySearchFunc(rows, a, func(row tileRow, peer measurement.PeerIndex) int { return int(row.peer - peer) })
	return found && pairs.Set(rows[position].undecided[:]).Contains(b%tilePeerCount)
}

// All iterates over the ends of the members.
func (t TiledPairs) All() iter.Seq2[measurement.PeerIndex, measurement.PeerIndex] {
	return func(yield func(a, b measurement.PeerIndex) bool) {
		for tile, rows := range t {
			for index := range rows {
				for offset := range pairs.Set(rows[index].undecided[:]).All() {
					if !yield(rows[index].peer, measurement.PeerIndex(tile*tilePeerCount)+offset) {
						return
					}
				}
			}
		}
	}
}

// findUndecidedInTile returns the rows of the pairs of members of within that are no candidates, and lack an absence in one of layerLists.
func (s *State) findUndecidedInTile(within pairs.Set, tile int, layerLists ...[]*layer) []tileRow {
	first, partners := measurement.PeerIndex(tile*tilePeerCount), new(tilePartners)
	union := make([]tileRow, first+tilePeerCount)
	var rows []tileRow
	for _, layers := range layerLists {
		rows = s.appendTileRows(rows[:0], within, tile)
		for index := 0; index < len(layers) && len(rows) > 0; index++ {
			partners.loadLayer(layers[index].verdicts, first)
			rows = partners.subtractFrom(rows, layers[index].verdicts)
		}
		for index := range rows {
			merged := &union[rows[index].peer]
			merged.peer = rows[index].peer
			pairs.Set(merged.undecided[:]).AddAll(rows[index].undecided[:])
		}
	}
	return slices.Clone(slices.DeleteFunc(union, func(row tileRow) bool { return row.undecided == tileSet{} }))
}

// appendTileRows appends the rows of the pairs of members of within that are no candidates.
func (s *State) appendTileRows(rows []tileRow, within pairs.Set, tile int) []tileRow {
	first, rowPeers := measurement.PeerIndex(tile*tilePeerCount), within[:min(len(within), (tile+1)*tileWordCount)]
	var columns tileSet
	copy(columns[:], within[tile*tileWordCount:])
	rows = slices.Grow(rows, rowPeers.Count())
	for peer := range rowPeers.All() {
		if peer >= first { // the rows ascend, so only higher columns remain
			pairs.Set(columns[:]).Remove(peer - first)
		}
		rows = append(rows, tileRow{peer, columns})
		for _, neighbor := range s.table.GetNeighbors(peer) {
			if neighbor >= first && neighbor < first+tilePeerCount {
				pairs.Set(rows[len(rows)-1].undecided[:]).Remove(neighbor - first)
			}
		}
	}
	return rows
}

// tilePartners holds the columns that one layer shows absent with a sink or a source of each level.
type tilePartners struct{ ofSink, ofSource [math.MaxUint8 + 1]tileSet }

func (p *tilePartners) loadLayer(shown verdicts, first measurement.PeerIndex) {
	*p = tilePartners{}
	for offset := range measurement.PeerIndex(tilePeerCount) {
		if column, exists := shown.findRole(first + offset); exists && column.isSink {
			pairs.Set(p.ofSource[column.level][:]).Add(offset)
		} else if exists {
			pairs.Set(p.ofSink[column.level][:]).Add(offset)
		}
	}
	for level := range math.MaxUint8 {
		pairs.Set(p.ofSource[level+1][:]).AddAll(p.ofSource[level][:])
		pairs.Set(p.ofSink[math.MaxUint8-1-level][:]).AddAll(p.ofSink[math.MaxUint8-level][:])
	}
}

// subtractFrom removes the partners from rows, and deletes the empty rows in place, without keeping their order.
func (p *tilePartners) subtractFrom(rows []tileRow, shown verdicts) []tileRow {
	for index := len(rows) - 1; index >= 0; index-- {
		own, exists := shown.findRole(rows[index].peer)
		if !exists {
			continue
		}
		undecided, partners, union := &rows[index].undecided, &p.ofSource[own.level], uint64(0)
		if own.isSink {
			partners = &p.ofSink[own.level]
		}
		for word := 0; word < tileWordCount; word += 4 {
			a, b := undecided[word]&^partners[word], undecided[word+1]&^partners[word+1]
			c, d := undecided[word+2]&^partners[word+2], undecided[word+3]&^partners[word+3]
			undecided[word], undecided[word+1], undecided[word+2], undecided[word+3] = a, b, c, d
			union |= a | b | c | d
		}
		if union == 0 {
			rows[index], rows = rows[len(rows)-1], rows[:len(rows)-1]
		}
	}
	return rows
}
