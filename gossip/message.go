// Package gossip defines what is public about the measured network: its
// messages, its rules and its directory. The mapper and the lab share it.
package gossip

import "fmt"

// MaxTagLength is the size limit of a tag, in bytes.
const MaxTagLength = 32

// Tag is an opaque byte string. It is comparable and contains no pointer.
type Tag struct {
	length uint8
	data   [MaxTagLength]byte
}

// NewTag copies data into a Tag.
func NewTag(data []byte) (Tag, error) {
	if len(data) > MaxTagLength {
		return Tag{}, fmt.Errorf("tag length %d exceeds the limit of %d bytes", len(data), MaxTagLength)
	}
	tag := Tag{length: uint8(len(data))}
	copy(tag.data[:], data)
	return tag, nil
}

// Bytes returns the content of the tag. The caller must not modify it.
func (t *Tag) Bytes() []byte { return t.data[:t.length] }

// MarshalBinary implements encoding.BinaryMarshaler.
func (t *Tag) MarshalBinary() ([]byte, error) { return t.Bytes(), nil }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (t *Tag) UnmarshalBinary(data []byte) (err error) {
	*t, err = NewTag(data)
	return err
}

// Message is a marked message. Messages with equal Channel and Sequence are
// conflicting versions, and a peer holds at most one of them.
type Message struct {
	Channel  uint64
	Sequence uint32
	Rank     uint32
	Tag      Tag
}
