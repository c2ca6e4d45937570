package infer

import (
	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/pairs"
)

// sparseSet holds the nonzero words of a pairs.Set, by index.
type sparseSet map[measurement.PeerIndex]uint64

func (s *sparseSet) add(peer measurement.PeerIndex) {
	if *s == nil {
		*s = sparseSet{}
	}
	(*s)[peer>>6] |= 1 << (peer & 63)
}

func (s sparseSet) remove(member measurement.PeerIndex) { s[member>>6] &^= 1 << (member & 63) }

func (s sparseSet) contains(peer measurement.PeerIndex) bool { return s[peer>>6]>>(peer&63)&1 != 0 }

func (s sparseSet) expand(peerCount int) pairs.Set {
	expanded := pairs.NewSet(peerCount)
	for index, word := range s {
		expanded[index] = word
	}
	return expanded
}
