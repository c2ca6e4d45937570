package wire

import "encoding/binary"

// FindFrameEnd returns the length of the prefix of data that belongs to its first frame.
func FindFrameEnd(data []byte) int {
	if len(data) < headerSize {
		return len(data)
	}
	return min(len(data), headerSize+int(binary.BigEndian.Uint32(data)&(1<<24-1)))
}
