package scenario

import (
	"time"

	"gossipmap/internal/measurement"
)

// faultStages holds the values of Fault.AtStage.
var faultStages = []measurement.Stage{
	measurement.StageFloodTest, measurement.StageFill, measurement.StageDiscover, measurement.StageScreen, measurement.StageWait,
	measurement.StageRefresh, measurement.StageControl, measurement.StageBracket, measurement.StageProve,
}

// FaultTrigger follows the progress of the sweeps, and tells when a fault is due. Its times count from the start of the first sweep.
type FaultTrigger struct {
	// Fraction is the highest progress so far. It omits the preparation of reused channels, so that faults occur while the sweep probes.
	Fraction    float64
	stageStarts map[measurement.Stage]time.Duration
}

// RecordProgress takes the progress at elapsed.
func (t *FaultTrigger) RecordProgress(progress *measurement.Progress, elapsed time.Duration) {
	if progress.Phase != measurement.PhasePrepareChannels {
		t.Fraction = max(t.Fraction, progress.Fraction)
	}
	if t.stageStarts == nil {
		t.stageStarts = map[measurement.Stage]time.Duration{}
	}
	if _, hasStarted := t.stageStarts[progress.Stage]; !hasStarted {
		t.stageStarts[progress.Stage] = elapsed
	}
}

// IsDue reports whether the run has reached share of the time or the progress of fault.
func (t *FaultTrigger) IsDue(fault *Fault, elapsed time.Duration, share float64) bool {
	if fault.AtProgress != nil {
		return t.Fraction >= share**fault.AtProgress
	}
	dueAt, hasStarted := time.Duration(0), true
	if fault.AtStage != "" {
		dueAt, hasStarted = t.stageStarts[fault.AtStage]
	}
	if fault.At != nil {
		dueAt += time.Duration(share * float64(*fault.At))
	}
	return hasStarted && elapsed >= dueAt
}
