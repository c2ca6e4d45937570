package host

import (
	"sync/atomic"
	"time"
)

const (
	// directoryDriftDivisor is the assumed drift between two machines, 20 ppm. It
	// sets how fast a clock sample with a short round trip loses its preference.
	directoryDriftDivisor = 50_000
	// proberDriftDivisor bounds the drift of a prober's clock, at 200 ppm.
	proberDriftDivisor = 5_000
)

// clock is the monotonic clock of the process, and an estimate of its offset to
// the directory's. One goroutine calls addSample.
type clock struct {
	origin time.Time
	offset atomic.Int64
	// uncertainty is half the round trip of the sample adopted at adoptedAt.
	uncertainty, adoptedAt time.Duration
}

func (c *clock) getLocalTime() time.Duration { return time.Since(c.origin) }

// convertKernelTime returns the local time of input that the kernel received at the
// wall-clock time kernelTime, and after the local time emptyAt. If those disagree,
// as after a step of the wall clock, it returns the current time.
func (c *clock) convertKernelTime(kernelTime time.Time, emptyAt time.Duration) time.Duration {
	now := time.Now()
	local, age := now.Sub(c.origin), now.Sub(kernelTime)
	if age < 0 || age > local-emptyAt {
		return local
	}
	return local - age
}

// getOffset returns the directory's time minus the local time.
func (c *clock) getOffset() time.Duration { return time.Duration(c.offset.Load()) }

// addSample takes a directory reading from between the local times sentAt and
// receivedAt. A sample with a long round trip moves the offset only as far as it
// proves it wrong, so queueing delay under load does not disturb the estimate.
func (c *clock) addSample(sentAt, directoryTime, receivedAt time.Duration) {
	lower, upper := directoryTime-receivedAt, directoryTime-sentAt
	offset := min(max(c.getOffset(), lower), upper)
	uncertainty := (upper - lower) / 2
	if c.adoptedAt == 0 || uncertainty <= c.uncertainty+(receivedAt-c.adoptedAt)/directoryDriftDivisor {
		offset, c.uncertainty, c.adoptedAt = lower+uncertainty, uncertainty, receivedAt
	}
	c.offset.Store(int64(offset))
}

// arrivalEstimator estimates when a prober's frames reached the socket. Without
// it, frames that an overloaded host reads together would count as a flood. All
// times but sendTime are local.
type arrivalEstimator struct {
	// offset is the smallest recent difference between read time and send time.
	offset, updatedAt time.Duration
	// expectedAt is when the latest write would have been read without any wait.
	expectedAt time.Duration
}

func (e *arrivalEstimator) addSendTime(sendTime, readAt time.Duration) {
	offset := readAt - sendTime
	if e.updatedAt != 0 {
		offset = min(offset, e.offset+(readAt-e.updatedAt)/proberDriftDivisor)
	}
	e.offset, e.updatedAt, e.expectedAt = offset, readAt, sendTime+offset
}

// estimateArrival returns a time between emptyAt, when the socket had no input,
// and readAt. A backlog that built up outside this host therefore arrives at
// once, whatever send times it carries.
func (e *arrivalEstimator) estimateArrival(emptyAt, readAt time.Duration) time.Duration {
	if e.updatedAt == 0 {
		return readAt
	}
	return min(max(e.expectedAt, emptyAt), readAt)
}
