package native

import (
	"time"

	"gossipmap/protocol"
)

// clockTolerance allows for the time between the two clock readings of time.Now, and for
// that between a packet's timestamp and its arrival in the socket.
const clockTolerance = 500 * time.Microsecond

// measureClockStep returns the net step of the wall clock between two time.Now readings.
// Slewing changes the monotonic clock equally, and so does not count.
func measureClockStep(start, end time.Time) time.Duration {
	return end.Round(0).Sub(start) - end.Sub(start)
}

// convertKernelTime moves the wall-clock time kernelTime, of input that arrived between emptyAt
// and readAt, to the monotonic clock. The budget relies on a time never being early, so after
// a clock step, and for a kernelTime outside that interval, it returns readAt as an upper bound.
func convertKernelTime(kernelTime, emptyAt, readAt time.Time, clockStep time.Duration) protocol.Timestamp {
	age := readAt.Sub(kernelTime)
	if clockStep.Abs() > clockTolerance || age < 0 || age > readAt.Sub(emptyAt)+clockTolerance {
		return protocol.Timestamp{At: readAt, IsUpperBound: true}
	}
	return protocol.Timestamp{At: readAt.Add(-age)}
}
