package replica

import "io"

// ContainsRaftFrame reports whether one of the frames in source is a Raft message.
func ContainsRaftFrame(source io.Reader) bool {
	for {
		if next, err := readFrame(source, maxFrameBytes); err != nil || next.kind == frameRaft {
			return err == nil
		}
	}
}
