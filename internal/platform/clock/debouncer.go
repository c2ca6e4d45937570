package clock

import "time"

const (
	// A wall clock that moves by more than minStep against the monotonic clock has stepped.
	minStep = 100 * time.Millisecond
	// debounceTime is how long a step must last to count as a correction.
	debounceTime = 15 * time.Second
)

// Debouncer follows a wall clock, without its recent steps. It is not safe for concurrent use.
type Debouncer struct {
	// latest is the first reading after the latest step.
	accepted, latest Anchor
}

// NewDebouncer accepts the reading start at once.
func NewDebouncer(start Anchor) *Debouncer { return &Debouncer{start, start} }

// filterReading takes wall, the wall-clock time of now. It returns that time without the steps that it first saw within debounceTime.
func (d *Debouncer) filterReading(now, wall time.Time) time.Time {
	if wall.Sub(d.latest.Convert(now)).Abs() > minStep {
		d.latest = Anchor{Local: now, Cluster: wall}
	}
	if now.Sub(d.latest.Local) >= debounceTime {
		d.accepted = d.latest
	}
	return d.accepted.Convert(now)
}

// ReadVotes returns a process's two votes on the wall-clock time of now: the debounced one and the current one.
func (d *Debouncer) ReadVotes(now time.Time) [2]time.Time {
	wall := ConvertToWall(now)
	return [2]time.Time{d.filterReading(now, wall), wall}
}
