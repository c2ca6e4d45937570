package plan

import "gossipmap/internal/measurement"

// CompareDelay returns the difference, in milliseconds, between the delays that t and other have
// measured for pair. It returns false if either has measured none.
func (t *Timing) CompareDelay(other *Timing, pair measurement.Probe) (difference float64, found bool) {
	link, found := t.findLink(pair)
	otherLink, otherFound := other.findLink(pair)
	return float64(getDistance(link.delay, otherLink.delay)), found && otherFound
}
