package grant

import (
	"slices"

	"gossipmap/internal/leader/budget"
	"gossipmap/internal/measurement"
)

const writesPerChunk = 32

type openWrite struct {
	budget.Reservation
	hasStalled, hasEnded bool
}

// openWrites holds the state of a grant's writes, with the indexes of Grant.Writes. The event loop
// adds and ends one for each peer and batch, so they are contiguous.
type openWrites struct {
	// chunks never move, because the ledger points into them.
	chunks []*[writesPerChunk]openWrite
	// keys holds peer<<32 | index for each write. The first sortedCount are in order.
	keys        []uint64
	sortedCount int
	// count is the number of writes that have not ended.
	count int
}

func (o *openWrites) getWrite(index int) *openWrite {
	return &o.chunks[index/writesPerChunk][index%writesPerChunk]
}

// prepareWrite returns the next write. The next call overwrites it, unless addPrepared comes first.
func (o *openWrites) prepareWrite(reservation budget.Reservation) *openWrite {
	if len(o.keys) == len(o.chunks)*writesPerChunk {
		o.chunks = append(o.chunks, new([writesPerChunk]openWrite))
	}
	write := o.getWrite(len(o.keys))
	write.Reservation = reservation
	return write
}

func (o *openWrites) addPrepared(peer measurement.PeerIndex) {
	o.keys, o.count = append(o.keys, uint64(uint32(peer))<<32|uint64(len(o.keys))), o.count+1
}

// endWrite returns nil unless a write to peer was open.
func (o *openWrites) endWrite(peer measurement.PeerIndex) (write *openWrite, index int) {
	if o.sortedCount < len(o.keys) {
		slices.Sort(o.keys)
		o.sortedCount = len(o.keys)
	}
	position, _ := slices.BinarySearch(o.keys, uint64(uint32(peer))<<32)
	for ; position < len(o.keys) && o.keys[position]>>32 == uint64(uint32(peer)); position++ {
		index = int(uint32(o.keys[position]))
		if write = o.getWrite(index); !write.hasEnded {
			write.hasEnded, o.count = true, o.count-1
			return write, index
		}
	}
	return nil, 0
}
