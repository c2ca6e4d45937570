package fleet

import (
	"time"

	"gossipmap/internal/timing"
)

// ClockReading is the monotonic clock of one prober process at some moment. A later leader can
// date that moment without a wall clock, as long as the process runs.
type ClockReading struct {
	Prober      string
	Incarnation uint64
	// Reading has an error of at most Uncertainty.
	Reading, Uncertainty time.Duration
}

// ReadClocks returns the reading at now of each prober that has sent a heartbeat.
func (f *Fleet) ReadClocks(now time.Time) (readings []ClockReading) {
	for _, p := range f.Probers {
		if !p.sampledAt.IsZero() {
			readings = append(readings, ClockReading{p.Name, p.Incarnation, p.EstimateReading(now), p.getClockUncertainty(now)})
		}
	}
	return readings
}

// DateReadings returns the local time of a result of ReadClocks, and a bound of its error.
// It returns false if none of those processes has sent this leader a heartbeat.
func (f *Fleet) DateReadings(readings []ClockReading) (at time.Time, uncertainty time.Duration, isKnown bool) {
	for _, reading := range readings {
		p := f.FindProber(reading.Prober, reading.Incarnation)
		if p == nil || p.sampledAt.IsZero() {
			continue
		}
		estimate := p.EstimateTime(reading.Reading)
		if bound := reading.Uncertainty + p.getClockUncertainty(estimate); !isKnown || bound < uncertainty {
			at, uncertainty, isKnown = estimate, bound, true
		}
	}
	return at, uncertainty, isKnown
}

// getClockUncertainty bounds the error of a conversion between the local time at and the prober's clock.
func (p *Prober) getClockUncertainty(at time.Time) time.Duration {
	return p.roundTrip/2 + at.Sub(p.sampledAt).Abs()/timing.MaxClockDriftInverse
}
