package scenario

import "gossipmap/internal/measurement"

// GetFaultProgress returns the value to compare with Fault.AtProgress. It is 0 during the
// preparation of reused channels, so that those faults occur while the sweep probes.
func GetFaultProgress(progress *measurement.Progress) float64 {
	if progress.Phase == measurement.PhasePrepareChannels {
		return 0
	}
	return progress.Fraction
}
