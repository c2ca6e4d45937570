package delay

import (
	"slices"

	"gossipmap/internal/measurement"
	"gossipmap/snapshot"
)

// coverDirectTransits raises the upper bound of the link of proof to that of its timed receipts. A hidden
// path beside the link can have carried every marker, but none of those receipts.
func (e *Estimator) coverDirectTransits(proof Transit, delay snapshot.Delay) snapshot.Delay {
	transits := e.directTransits[[2]measurement.PeerIndex{min(proof.Source, proof.Sink), max(proof.Source, proof.Sink)}]
	if len(transits) < measurement.MinDirectTransitCount {
		return delay
	}
	upper := slices.Sorted(slices.Values(transits))[measurement.MinDirectTransitCount-1]
	return newDelay(delay.Lower, delay.Estimate, max(delay.Upper, toMilliseconds(upper)))
}
