package infer

import (
	"cmp"
	"slices"
	"time"

	"gossipmap/internal/measurement"
)

const (
	// maxFailedRunCount is the number of failed runs after which hits no longer
	// reopen a pair: no link opens and closes that often within a sweep. A pair that has
	// passed only in open batches gets one more run in exclusive ones.
	maxFailedRunCount = 2
	// briefRunBatchCount is the length, in batches, up to which a run between two
	// absences is too short to be the lifetime of a link.
	briefRunBatchCount = 20
)

// ClosedAbsenceCount is the number of consecutive absence verdicts after which a pair
// that once passed counts as a link that closed.
const ClosedAbsenceCount = 4

// History holds the trials of a pair: the probes in which one end took the other's marker.
type History struct {
	// A is less than B.
	A, B    measurement.PeerIndex
	current run
	// failedRuns holds the earlier runs that had a pass.
	failedRuns []failedRun
	// excess holds the exclusive trials beyond maxFailedRunCount runs, or is nil. No verdict ends it.
	excess *run
	// absenceCount is the number of absence verdicts since the latest trial.
	absenceCount int32
	// status and isConfirmed cache GetProofStatus and IsConfirmed at State.generation statusGeneration.
	statusGeneration int32
	status           ProofStatus
	isConfirmed      bool
	// isChanged is true while State.changes holds the history.
	isChanged bool
}

// run is a sequence of trials without an absence verdict between them.
type run struct {
	trials []trial
	// isReopened is true if an absence verdict precedes the run.
	isReopened bool
	// hasExclusiveTrial spares a survey of all pairs the cache misses of reading trials.
	hasExclusiveTrial bool
	// startNumber is the number of the first batch in which the link behind the run may have existed.
	startNumber int32
}

// failedRun is a run that an absence verdict in batch refutedBy has ended.
type failedRun struct {
	run
	refutedBy *batch
	// isResumed is true if the pair had another trial within ClosedAbsenceCount verdicts.
	isResumed bool
}

func (r *run) appendTrial(added trial) {
	r.trials, r.hasExclusiveTrial = append(r.trials, added), r.hasExclusiveTrial || added.layer.batch.isExclusive()
}

func (r *run) getFirstBatch() *batch { return r.trials[0].layer.batch }

func (r *run) getLastBatch() *batch { return r.trials[len(r.trials)-1].layer.batch }

// hasStartedBy reports whether the link behind the run may have existed in the given batch.
func (r *run) hasStartedBy(during *batch) bool { return int(r.startNumber) <= during.number }

func (r *failedRun) isBrief() bool {
	return r.isReopened && r.refutedBy.number-r.getFirstBatch().number <= briefRunBatchCount
}

// IsOpen reports whether the pair has a trial after its latest absence verdict.
func (h *History) IsOpen() bool { return len(h.current.trials) > 0 }

// IsReopened reports whether the pair is open although it was once shown absent.
func (h *History) IsReopened() bool { return h.current.isReopened }

// GetPassCount returns the number of batches since the latest absence verdict in
// which one end took the other's marker, and not from another observed holder.
func (h *History) GetPassCount() (count int) {
	var lastBatch *batch
	for index := range h.current.trials {
		if tested := &h.current.trials[index]; tested.isDirect && tested.layer.batch != lastBatch {
			count, lastBatch = count+1, tested.layer.batch
		}
	}
	return count
}

// GetLatestTrialTime returns the release time of an open pair's latest trial.
func (h *History) GetLatestTrialTime() time.Time { return h.current.getLastBatch().releasedAt }

// GetReversedProbe returns the opposite direction of an open pair's latest trial.
func (h *History) GetReversedProbe() measurement.Probe {
	sink := h.current.trials[len(h.current.trials)-1].sink
	return measurement.Probe{Source: sink, Sink: h.A + h.B - sink}
}

// spansBatch reports whether one of the runs suggests a link during the given batch.
func (h *History) spansBatch(during *batch) bool {
	if h.excess != nil && h.excess.hasStartedBy(during) {
		return true
	}
	return h.IsOpen() && h.current.hasStartedBy(during) || slices.ContainsFunc(h.failedRuns, func(failed failedRun) bool {
		return failed.hasStartedBy(during) && during.number < failed.refutedBy.number
	})
}

// addTrial appends added. A new run gets startNumber, which is 0 unless the pair has been shown absent.
func (h *History) addTrial(added trial, hasVerdict bool, startNumber int) {
	startNumber = min(startNumber, added.layer.batch.number)
	if len(h.failedRuns) >= maxFailedRunCount && (!added.layer.batch.isExclusive() || h.failedRuns[len(h.failedRuns)-1].hasExclusivePass()) {
		if added.layer.batch.isExclusive() {
			h.excess = cmp.Or(h.excess, &run{isReopened: true, startNumber: int32(startNumber)})
			h.excess.appendTrial(added)
		}
		return
	}
	if !h.IsOpen() {
		h.current.isReopened, h.current.startNumber = hasVerdict, int32(startNumber)
		if len(h.failedRuns) > 0 {
			h.failedRuns[0].isResumed = h.absenceCount < ClosedAbsenceCount
		}
	}
	h.absenceCount = 0
	h.current.appendTrial(added)
}

// addAbsence ends the current run with a verdict of the given batch.
func (h *History) addAbsence(applied *batch) {
	if h.GetPassCount() > 0 {
		h.failedRuns = append(h.failedRuns, failedRun{run: h.current, refutedBy: applied})
	}
	h.absenceCount++
	h.current, h.status, h.isConfirmed = run{}, Unproved, false
}

// replayVerdicts divides the trials into runs again, by the verdicts that layers now hold.
func (h *History) replayVerdicts(layers []*layer) {
	var trials []trial
	for _, failed := range h.failedRuns {
		trials = append(trials, failed.trials...)
	}
	if h.excess != nil {
		trials = append(trials, h.excess.trials...)
	}
	trials, *h = append(trials, h.current.trials...), History{A: h.A, B: h.B, isChanged: h.isChanged}
	hasVerdict, startNumber := false, 0
	for _, applied := range layers {
		for ; len(trials) > 0 && trials[0].layer.batch.number < applied.batch.number; trials = trials[1:] {
			h.addTrial(trials[0], hasVerdict, startNumber)
		}
		if applied.verdicts.containsPair(h.A, h.B) {
			h.addAbsence(applied.batch)
			hasVerdict, startNumber = true, applied.batch.number+1
		}
	}
	for _, added := range trials {
		h.addTrial(added, hasVerdict, startNumber)
	}
}
