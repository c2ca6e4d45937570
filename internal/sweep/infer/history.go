package infer

import (
	"iter"
	"slices"
	"time"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/pairs"
)

const (
	// maxFailedRunCount is the number of failed runs after which hits no longer
	// reopen a pair: no link opens and closes that often within a sweep.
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
	A, B measurement.PeerIndex
	// AbsenceCount is the number of absence verdicts since the latest trial.
	AbsenceCount int
	current      run
	// failedRuns holds the earlier runs that had a pass.
	failedRuns []run
	// status is the result of GetProofStatus at State.generation statusGeneration.
	status           ProofStatus
	statusGeneration int32
}

// run is a sequence of trials without an absence verdict between them.
type run struct {
	trials []trial
	// passCount is the number of batches with a direct trial. The layers of a batch
	// share one release, so they are not independent tests of a hidden relay.
	passCount     int
	lastPassBatch *batch
	// isReopened is true if an absence verdict precedes the run.
	isReopened bool
	// isResumed is true if the pair had another trial within ClosedAbsenceCount verdicts.
	isResumed bool
	// refutedBy is the batch with the absence verdict that ended the run, or nil.
	refutedBy *batch
}

func (r *run) getFirstBatch() *batch { return r.trials[0].layer.batch }

func (r *run) isBrief() bool {
	return r.isReopened && r.refutedBy.number-r.getFirstBatch().number <= briefRunBatchCount
}

// trial is a sink's echo of a marker.
type trial struct {
	holding
	// layer, isSoleHolder and isIndependent repeat what marker holds. A survey of all
	// pairs then needs no cache miss for each marker.
	layer                       *layer
	isSoleHolder, isIndependent bool
	sink                        measurement.PeerIndex
	// clearedCount is the layer's unaccountedCount at which no unaccounted peer
	// could have carried the marker.
	clearedCount int32
	// isDirect is true if the sink was absent with every other holder at the time.
	isDirect bool
	// isIncidental is true if nothing else suggested the link and the sink was not the
	// earliest holder. That is how a new link between two holders appears.
	isIncidental bool
}

type historyEntry struct {
	partner measurement.PeerIndex
	history *History
}

// IsOpen reports whether the pair has a trial after its latest absence verdict.
func (h *History) IsOpen() bool { return len(h.current.trials) > 0 }

// IsReopened reports whether the pair is open although it was once shown absent.
func (h *History) IsReopened() bool { return h.current.isReopened }

// GetPassCount returns the number of batches since the latest absence verdict in
// which one end took the other's marker, and not from another observed holder.
func (h *History) GetPassCount() int { return h.current.passCount }

// GetLatestTrialTime returns the release time of an open pair's latest trial.
func (h *History) GetLatestTrialTime() time.Time {
	return h.current.trials[len(h.current.trials)-1].layer.batch.releasedAt
}

// GetReversedProbe returns the opposite direction of an open pair's latest trial.
func (h *History) GetReversedProbe() measurement.Probe {
	sink := h.current.trials[len(h.current.trials)-1].sink
	return measurement.Probe{Source: sink, Sink: h.A + h.B - sink}
}

// GetLongestFailedRun returns the highest pass count that an absence verdict ended. A run
// that can be the lifetime of a real link counts as one pass.
func (h *History) GetLongestFailedRun() int {
	longest := 0
	for index := range h.failedRuns {
		longest = max(longest, 1)
		if failed := &h.failedRuns[index]; h.failedRuns[0].isResumed || failed.isBrief() {
			longest = max(longest, failed.passCount)
		}
	}
	return longest
}

// GetHistory returns the history of the pair a-b, or nil if it has none.
func (s *State) GetHistory(a, b measurement.PeerIndex) *History {
	if position, found := s.findHistory(a, b); found {
		return s.peers[a].histories[position].history
	}
	return nil
}

// Histories iterates over all histories in ascending order of A, then B.
func (s *State) Histories() iter.Seq[*History] {
	return func(yield func(*History) bool) {
		for peer := range s.peers {
			for _, entry := range s.peers[peer].histories {
				if int(entry.partner) > peer && !yield(entry.history) {
					return
				}
			}
		}
	}
}

func (s *State) isOpen(a, b measurement.PeerIndex) bool {
	history := s.GetHistory(a, b)
	return history != nil && history.IsOpen()
}

func (s *State) findHistory(peer, partner measurement.PeerIndex) (position int, found bool) {
	return slices.BinarySearchFunc(s.peers[peer].histories, partner, func(entry historyEntry, target measurement.PeerIndex) int {
		return int(entry.partner - target)
	})
}

// setHistory inserts history for the pair a-b, or deletes the pair's history if it is nil.
func (s *State) setHistory(a, b measurement.PeerIndex, history *History) {
	for _, ends := range [2][2]measurement.PeerIndex{{a, b}, {b, a}} {
		entries := &s.peers[ends[0]].histories
		if position, _ := s.findHistory(ends[0], ends[1]); history == nil {
			*entries = slices.Delete(*entries, position, position+1)
		} else {
			*entries = slices.Insert(*entries, position, historyEntry{partner: ends[1], history: history})
		}
	}
}

// addTrial records a trial and makes its pair a candidate link.
func (s *State) addTrial(sink measurement.PeerIndex, held *holding, isDirect, isEarliest bool) {
	source := held.marker.source
	history := s.GetHistory(source, sink)
	if history == nil {
		history = &History{A: min(source, sink), B: max(source, sink)}
		s.setHistory(source, sink, history)
	}
	if len(history.failedRuns) >= maxFailedRunCount {
		return
	}
	current := &history.current
	if !history.IsOpen() {
		current.isReopened = s.table.GetState(source, sink) == pairs.Absent
		s.table.SetState(source, sink, pairs.Candidate)
		if len(history.failedRuns) > 0 {
			history.failedRuns[0].isResumed = history.AbsenceCount < ClosedAbsenceCount
		}
	}
	history.AbsenceCount = 0
	current.trials = append(current.trials, trial{
		holding: *held, layer: held.marker.layer, isSoleHolder: len(held.marker.holders) == 1, sink: sink, isDirect: isDirect,
		isIncidental: !isEarliest && !held.isTarget && !history.IsOpen(),
	})
	if applied := held.marker.layer.batch; isDirect && current.lastPassBatch != applied {
		current.passCount++
		current.lastPassBatch = applied
	}
}

// refuteCandidate makes a candidate link absent and ends its run.
func (s *State) refuteCandidate(a, b measurement.PeerIndex) {
	s.table.SetState(a, b, pairs.Absent)
	history := s.GetHistory(a, b)
	if history == nil {
		return
	}
	if ended := history.current; ended.passCount > 0 {
		ended.refutedBy = s.batches[len(s.batches)-1]
		history.failedRuns = append(history.failedRuns, ended)
	}
	history.current, history.status = run{}, Unproved
	if len(history.failedRuns) == 0 {
		s.setHistory(a, b, nil)
	}
}

// wasAbsent reports whether the sweep has shown the pair a-b absent, and no trial up
// to the given batch has contradicted that. Later events never make it false.
func (s *State) wasAbsent(a, b measurement.PeerIndex, during *batch) bool {
	if state := s.table.GetState(a, b); state != pairs.Candidate {
		return state == pairs.Absent
	}
	history := s.GetHistory(a, b)
	return history != nil && history.IsReopened() && history.current.getFirstBatch().number > during.number
}
