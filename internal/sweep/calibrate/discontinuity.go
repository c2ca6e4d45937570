package calibrate

import (
	"time"

	"gossipmap/internal/measurement"
)

// ClockDiscontinuity states that the caller's cluster time may not continue that of the saved state and
// events, because each was anchored to wall clocks. A difference between the two is then no duration.
type ClockDiscontinuity struct {
	// MaxShift, added to a saved time, gives the latest cluster time at which that moment can have been.
	MaxShift time.Duration
}

// applyDiscontinuity makes the saved cooldowns last at least their real remainder, and marks the saved ages as unknown.
func (s State) applyDiscontinuity(discontinuity *ClockDiscontinuity, now time.Time, elapsed time.Duration) State {
	if discontinuity == nil {
		return s
	}
	for _, at := range []*time.Time{
		&s.FloodSentAt, &s.FloodIntentAt, &s.CooldownUntil, &s.DropAt, &s.Truncation.CooldownUntil, &s.Truncation.RelayLimitUntil, &s.Truncation.QuietAt,
		&s.Truncation.PenaltyUntil,
	} {
		if !at.IsZero() {
			*at = at.Add(discontinuity.MaxShift)
		}
	}
	if s.PresencePeriod > measurement.GetPresencePeriod(now)+1 {
		s.PresencePeriod += int64(min(0, discontinuity.MaxShift) / measurement.PresencePeriod)
	}
	s.ContinuousSince, s.FramesAbsentAt = elapsed, elapsed-maxExpiry
	s.Truncation.TestedBudget = 0 // frames of unknown age test no later sweep
	return s
}

// discardUndatedTests repeats the tests whose start is not on the current cluster time.
func (c *Calibrator) discardUndatedTests() {
	for _, e := range c.entries {
		if e.stage == stageTested && e.IdleSince != 0 && e.IdleSince < c.state.ContinuousSince {
			c.repeatExpiryTest(e)
		}
	}
	if c.config.Discontinuity != nil {
		c.saveState() // the next leader can continue this cluster time, and then sees no discontinuity
	}
}
