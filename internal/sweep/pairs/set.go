package pairs

import (
	"iter"
	"math/bits"
	"slices"

	"gossipmap/internal/measurement"
)

const wordSize = 64

// Set is a set of peers: bit i%64 of word i/64 is peer i. The words are exposed
// because the planner's inner loops combine several sets in one pass. A binary
// operation treats the words beyond the shorter operand as zero.
type Set []uint64

// NewSet returns a set of members with room for the indexes below peerCount.
func NewSet(peerCount int, members ...measurement.PeerIndex) Set {
	set := make(Set, countWords(peerCount))
	for _, peer := range members {
		set.Add(peer)
	}
	return set
}

func countWords(peerCount int) int { return (peerCount + wordSize - 1) / wordSize }

// NewFullSet returns the set of all indexes below peerCount.
func NewFullSet(peerCount int) Set {
	set := NewSet(peerCount)
	set.addRange(0, peerCount)
	return set
}

// GetComplement returns a new set of the indexes below peerCount that are no members.
func (s Set) GetComplement(peerCount int) Set {
	complement := NewFullSet(peerCount)
	complement.Subtract(s)
	return complement
}

// Add inserts peer, for which the set must have room.
func (s Set) Add(peer measurement.PeerIndex) { s[peer>>6] |= 1 << (peer & 63) }

// Remove deletes peer, for which the set must have room.
func (s Set) Remove(peer measurement.PeerIndex) { s[peer>>6] &^= 1 << (peer & 63) }

// Contains reports whether peer is a member.
func (s Set) Contains(peer measurement.PeerIndex) bool {
	index := int(peer >> 6)
	return index >= 0 && index < len(s) && s[index]>>(peer&63)&1 != 0
}

// Count returns the number of members.
func (s Set) Count() int { return s.CountCommon(s) }

// CountCommon returns the number of members that other has too.
func (s Set) CountCommon(other Set) int {
	count := 0
	for index := range min(len(s), len(other)) {
		count += bits.OnesCount64(s[index] & other[index])
	}
	return count
}

// Subtract removes the members of other and returns the number removed.
func (s Set) Subtract(other Set) int {
	count := 0
	for index := range min(len(s), len(other)) {
		common := s[index] & other[index]
		count += bits.OnesCount64(common)
		s[index] ^= common
	}
	return count
}

// subtractUnion removes the members of any of others and returns the number removed.
// It combines three operands in one pass, which needs one store and one count per word.
func (s Set) subtractUnion(others []Set) int {
	count := 0
	for operands := range slices.Chunk(others, 3) {
		first, middle, last := operands[0], operands[len(operands)/2], operands[len(operands)-1]
		if min(len(first), len(middle), len(last)) < len(s) {
			count += s.Subtract(first) + s.Subtract(middle) + s.Subtract(last)
		} else {
			count += s.subtractThree(first, middle, last)
		}
	}
	return count
}

// subtractThree requires operands that are at least as long as s.
func (s Set) subtractThree(first, second, third Set) int {
	first, second, third = first[:len(s)], second[:len(s)], third[:len(s)]
	count := 0
	for index, word := range s {
		removed := word & (first[index] | second[index] | third[index])
		s[index] = word ^ removed
		count += bits.OnesCount64(removed)
	}
	return count
}

// All iterates over the members in ascending order.
func (s Set) All() iter.Seq[measurement.PeerIndex] { return s.Common(s) }

// Common iterates, in ascending order, over the members that other has too.
func (s Set) Common(other Set) iter.Seq[measurement.PeerIndex] {
	return func(yield func(measurement.PeerIndex) bool) {
		for index := range min(len(s), len(other)) {
			for word := s[index] & other[index]; word != 0; word &= word - 1 {
				if !yield(measurement.PeerIndex(index*wordSize + bits.TrailingZeros64(word))) {
					return
				}
			}
		}
	}
}

// addRange inserts the indexes in [first, end).
func (s Set) addRange(first, end int) {
	for first < end {
		offset := first % wordSize
		length := min(wordSize-offset, end-first)
		s[first/wordSize] |= ^uint64(0) >> (wordSize - length) << offset
		first += length
	}
}

// AddAll inserts the members of other, which must not be longer.
func (s Set) AddAll(other Set) {
	for index, word := range other {
		s[index] |= word
	}
}
