package infer

import (
	"slices"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/pairs"
)

// verdicts holds the absences that one layer shows: each sink with each source of at
// least its level. Element i describes the peers of word i of a pairs.Set. At 10 bits
// for each peer, the verdicts of all layers are much smaller than the pair table.
type verdicts []verdictWord

type verdictWord struct {
	sinks, sources uint64
	// levelBits[i] holds bit i of each peer's level.
	levelBits [8]uint64
}

// role is the part of one peer in the verdicts of a layer.
type role struct {
	isSink bool
	level  uint8
}

func newVerdicts(sinks, sources pairs.Set, levels []uint8) verdicts {
	v := make(verdicts, len(sinks))
	for index := range v {
		v[index].sinks, v[index].sources = sinks[index], sources[index]
	}
	for peer, level := range levels {
		for bit := range v[peer>>6].levelBits {
			v[peer>>6].levelBits[bit] |= uint64(level>>bit&1) << (peer & 63)
		}
	}
	return v
}

func (v verdicts) hasRole(peer measurement.PeerIndex, isSink bool) bool {
	if int(peer>>6) >= len(v) {
		return false
	}
	word := v[peer>>6].sources
	if isSink {
		word = v[peer>>6].sinks
	}
	return word>>(peer&63)&1 != 0
}

// findRole reports false if peer is an end of no verdict.
func (v verdicts) findRole(peer measurement.PeerIndex) (found role, exists bool) {
	index, offset := int(peer>>6), peer&63
	if index >= len(v) || (v[index].sinks|v[index].sources)>>offset&1 == 0 {
		return found, false
	}
	found.isSink = v[index].sinks>>offset&1 != 0
	for bit, word := range &v[index].levelBits {
		found.level |= uint8(word>>offset&1) << bit
	}
	return found, true
}

// selectPartners returns the peers of word index that are absent with a peer in role own.
func (v verdicts) selectPartners(own role, index int) uint64 {
	if index >= len(v) {
		return 0
	}
	// A sink needs levels of at least its own. A source needs the same of the inverted levels.
	partners, level, inversion := v[index].sources, own.level, uint64(0)
	if !own.isSink {
		partners, level, inversion = v[index].sinks, ^own.level, ^uint64(0)
	}
	atLeast := ^uint64(0)
	for bit, word := range &v[index].levelBits {
		if level>>bit&1 != 0 {
			atLeast &= word ^ inversion
		} else {
			atLeast |= word ^ inversion
		}
	}
	return partners & atLeast
}

func (v verdicts) containsPair(a, b measurement.PeerIndex) bool {
	return len(v.deletePartners(a, []measurement.PeerIndex{b})) == 0
}

// deletePartners deletes from others, in place, the peers that are absent with peer.
func (v verdicts) deletePartners(peer measurement.PeerIndex, others []measurement.PeerIndex) []measurement.PeerIndex {
	own, exists := v.findRole(peer)
	if !exists {
		return others
	}
	return slices.DeleteFunc(others, func(other measurement.PeerIndex) bool {
		return v.hasRole(other, !own.isSink) && v.selectPartners(own, int(other>>6))>>(other&63)&1 != 0
	})
}

// areAllAbsent reports whether layers show peer absent with each of others, which it overwrites.
func areAllAbsent(layers []*layer, peer measurement.PeerIndex, others ...measurement.PeerIndex) bool {
	for _, isSink := range [2]bool{true, false} { // a sink has many more partners than a source
		for index := 0; index < len(layers) && len(others) > 0; index++ {
			if shown := layers[index].verdicts; shown.hasRole(peer, isSink) {
				others = shown.deletePartners(peer, others)
			}
		}
	}
	return len(others) == 0
}

// subtractAbsent removes from others the peers that layers show absent with peer.
func subtractAbsent(layers []*layer, peer measurement.PeerIndex, others pairs.Set) {
	nonzeroIndexes := make([]int32, 0, len(others))
	for index, word := range others {
		if word != 0 {
			nonzeroIndexes = append(nonzeroIndexes, int32(index))
		}
	}
	for _, isSink := range [2]bool{true, false} { // a sink has many more partners than a source
		for _, applied := range layers {
			if len(nonzeroIndexes) == 0 {
				return
			}
			if applied.verdicts.hasRole(peer, isSink) {
				own, _ := applied.verdicts.findRole(peer)
				nonzeroIndexes = slices.DeleteFunc(nonzeroIndexes, func(index int32) bool {
					others[index] &^= applied.verdicts.selectPartners(own, int(index))
					return others[index] == 0
				})
			}
		}
	}
}
