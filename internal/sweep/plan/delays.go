package plan

import "gossipmap/internal/measurement"

// EstimateDelay returns the delay of a link in ms, or 0 if no hit has timed it.
func (t *Timing) EstimateDelay(probe measurement.Probe) float32 {
	link, _ := t.findLink(probe)
	return link.delay
}
