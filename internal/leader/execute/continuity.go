package execute

import (
	"time"

	"gossipmap/internal/leader/fleet"
	"gossipmap/internal/leader/state"
	"gossipmap/internal/platform/clock"
	"gossipmap/internal/sweep/calibrate"
)

const (
	clockSaveInterval = 5 * time.Second
	// maxHandoverError covers the error of an anchor that a leader takes over from the probers.
	maxHandoverError = 250 * time.Millisecond
	// Readings with an error above maxDatingError show no continuity.
	maxDatingError = 500 * time.Millisecond
	// maxOriginError is the change of a clock estimate at which its prober gets a new control.Scope.
	maxOriginError = 100 * time.Millisecond
)

// clockRecord relates the cluster time of the saved state to the probers' monotonic clocks. It outlasts the sweep.
type clockRecord struct {
	ClusterTime  time.Time
	ProberClocks []fleet.ClockReading
}

// saveClocks adds a clockRecord to the executor's first save, and to one in each clockSaveInterval.
func (e *Executor) saveClocks(now time.Time) {
	if len(e.changes) > 0 && now.Sub(e.clocksSavedAt) >= clockSaveInterval {
		e.clocksSavedAt, e.changes[state.ClockKey] = now, clockRecord{e.anchor.Convert(now), e.fleet.ReadClocks(now)}
	}
}

func (e *Executor) hasStaleClockOrigin(prober *fleet.Prober) bool {
	return prober.IsActive() && e.anchor.Convert(prober.EstimateTime(0)).Sub(e.sentClockOrigins[prober.Name]).Abs() > maxOriginError
}

// findDiscontinuity returns nil if a prober's monotonic clock shows that anchor continues the saved cluster time.
func findDiscontinuity(config *Config, anchor *clock.Anchor) (*calibrate.ClockDiscontinuity, error) {
	saved := clockRecord{ClusterTime: anchor.Convert(config.PredecessorStoppedAt)} // earlier releases saved none
	if err := state.DecodeValue(config.State, state.ClockKey, &saved); err != nil {
		return nil, err
	}
	savedAt, uncertainty, isKnown := config.Fleet.DateReadings(saved.ProberClocks)
	if !isKnown {
		savedAt = config.PredecessorStoppedAt
	}
	shift := anchor.Convert(savedAt).Sub(saved.ClusterTime)
	if isKnown && uncertainty <= maxDatingError && shift.Abs() <= uncertainty+maxHandoverError {
		return nil, nil
	}
	return &calibrate.ClockDiscontinuity{MaxShift: shift + uncertainty}, nil
}
