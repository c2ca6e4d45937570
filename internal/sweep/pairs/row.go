package pairs

import (
	"iter"
	"slices"

	"gossipmap/internal/measurement"
)

// row is the set of one peer's undecided partners. It is a bitmap while it is long, and
// then a list, so that its memory and the time to read it follow the number of members.
type row struct {
	// bitmap is nil if list, in ascending order, holds the members.
	bitmap Set
	list   []measurement.PeerIndex
	count  int
}

// isShort reports whether a list of count members takes at most half the memory of a bitmap.
func isShort(count, peerCount int) bool { return count*wordSize <= peerCount }

func (r *row) contains(peer measurement.PeerIndex) bool {
	if r.bitmap != nil {
		return r.bitmap.Contains(peer)
	}
	_, found := slices.BinarySearch(r.list, peer)
	return found
}

// expand makes the row a bitmap with room for peerCount peers.
func (r *row) expand(peerCount int) {
	if r.bitmap == nil {
		r.bitmap, r.list = NewSet(peerCount+spareWordCount*wordSize, r.list...), nil
	} else if cap(r.bitmap) < countWords(peerCount) {
		grown := NewSet(peerCount + spareWordCount*wordSize)
		copy(grown, r.bitmap)
		r.bitmap = grown
	}
	r.bitmap = r.bitmap[:countWords(peerCount)]
}

// addRange inserts the indexes in [first, end), none of which is a member.
func (r *row) addRange(first, end, peerCount int) {
	if r.count += end - first; r.bitmap != nil || !isShort(r.count/2, peerCount) {
		r.expand(peerCount)
		r.bitmap.addRange(first, end)
		return
	}
	for peer := measurement.PeerIndex(first); int(peer) < end; peer++ {
		position, _ := slices.BinarySearch(r.list, peer)
		r.list = slices.Insert(r.list, position, peer)
	}
}

// remove deletes peer, which is a member.
func (r *row) remove(peer measurement.PeerIndex) {
	if r.count--; r.bitmap != nil {
		r.bitmap.Remove(peer)
		return
	}
	position, _ := slices.BinarySearch(r.list, peer)
	r.list = slices.Delete(r.list, position, position+1)
}

// subtractUnion removes the members of any of others.
func (r *row) subtractUnion(others []Set) {
	if r.bitmap == nil {
		for _, other := range others {
			r.list = slices.DeleteFunc(r.list, other.Contains)
		}
		if r.count = len(r.list); 2*r.count < cap(r.list) {
			r.list = slices.Clone(r.list)
		}
		return
	}
	if r.count -= r.bitmap.subtractUnion(others); isShort(r.count, len(r.bitmap)*wordSize) {
		r.bitmap, r.list = nil, slices.AppendSeq(make([]measurement.PeerIndex, 0, r.count), r.bitmap.All())
	}
}

func (r *row) common(within Set) iter.Seq[measurement.PeerIndex] {
	return func(yield func(measurement.PeerIndex) bool) {
		r.bitmap.Common(within)(yield)
		for _, peer := range r.list {
			if within.Contains(peer) && !yield(peer) {
				return
			}
		}
	}
}

// visitWords calls visit with each nonzero word of the bitmap form in [first, end). It
// returns false as soon as visit does.
func (r *row) visitWords(first, end int, visit func(index int, word uint64) bool) bool {
	for index := first; index < min(end, len(r.bitmap)); index++ {
		if word := r.bitmap[index]; word != 0 && !visit(index, word) {
			return false
		}
	}
	position, _ := slices.BinarySearch(r.list, measurement.PeerIndex(first*wordSize))
	for list := r.list[position:]; len(list) > 0 && int(list[0])/wordSize < end; {
		index, word := int(list[0])/wordSize, uint64(0)
		for ; len(list) > 0 && int(list[0])/wordSize == index; list = list[1:] {
			word |= 1 << (list[0] & (wordSize - 1))
		}
		if !visit(index, word) {
			return false
		}
	}
	return true
}
