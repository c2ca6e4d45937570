// Package segment describes ranges of a store's keys by their checksums. The receiver of a
// transfer or a backup lists the segments that it has, and the sender omits those that are unchanged.
// The package imports neither Raft nor Pebble, so that clients can use it.
package segment

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash"
)

// fullBytes is the size at which a segment ends. An incremental backup refers to the segments
// into which its base divides, so the value is part of the backup format.
const fullBytes = 16 << 20

// Segment identifies all pairs of a store from key First to key Last, inclusive.
type Segment struct {
	First  []byte `json:"first"`
	Last   []byte `json:"last"`
	SHA256 []byte `json:"sha256"`
}

// Equals reports whether both segments have the same pairs.
func (s Segment) Equals(other Segment) bool {
	return bytes.Equal(s.SHA256, other.SHA256) && bytes.Equal(s.First, other.First) && bytes.Equal(s.Last, other.Last)
}

// Precedes reports whether every key of s is below every key of other.
func (s Segment) Precedes(other Segment) bool { return bytes.Compare(s.Last, other.First) < 0 }

// ValidateOrder returns an error unless segments are ascending and do not overlap.
func ValidateOrder(segments []Segment) error {
	for index, current := range segments {
		if bytes.Compare(current.First, current.Last) > 0 || index > 0 && !segments[index-1].Precedes(current) {
			return fmt.Errorf("segment %d, from key %.64q to %.64q, is not in ascending order", index, current.First, current.Last)
		}
	}
	return nil
}

// Builder computes the segment of ascending pairs. The zero value is empty.
type Builder struct {
	first, last []byte
	checksum    hash.Hash
	byteCount   int
}

// AddPair copies what it keeps of key and value.
func (b *Builder) AddPair(key, value []byte) {
	if b.IsEmpty() {
		b.first, b.checksum = bytes.Clone(key), sha256.New()
	}
	b.last, b.byteCount = append(b.last[:0], key...), b.byteCount+len(key)+len(value)
	for _, part := range [2][]byte{key, value} {
		b.checksum.Write(binary.BigEndian.AppendUint32(nil, uint32(len(part))))
		b.checksum.Write(part)
	}
}

// IsEmpty reports whether b has no pair.
func (b *Builder) IsEmpty() bool { return b.checksum == nil }

// IsFull reports whether the segment must end after its last pair.
func (b *Builder) IsFull() bool { return b.byteCount >= fullBytes }

// TakeSegment returns the segment, or the zero value if b is empty, and empties b.
func (b *Builder) TakeSegment() (built Segment) {
	if !b.IsEmpty() {
		built = Segment{First: b.first, Last: b.last, SHA256: b.checksum.Sum(nil)}
	}
	*b = Builder{}
	return built
}
