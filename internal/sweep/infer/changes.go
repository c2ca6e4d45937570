package infer

import (
	"slices"

	"gossipmap/internal/sweep/pairs"
)

// changeLog holds the histories that have changed since TakeChangedHistories, which was
// called at State.generation generation.
type changeLog struct {
	histories  []*History
	generation int32
}

func (l *changeLog) addHistory(history *History) {
	if !history.isChanged {
		history.isChanged, l.histories = true, append(l.histories, history)
	}
}

// TakeChangedHistories returns the histories that got or lost a trial or a verdict, or may have
// lost a proof, since the previous call, deleted ones included. If isAll, the instant has changed.
func (s *State) TakeChangedHistories() (changed []*History, isAll bool) {
	changed, isAll = s.changes.histories, s.changes.generation != s.generation
	for _, history := range changed {
		history.isChanged = false
	}
	s.changes = changeLog{generation: s.generation}
	return changed, isAll
}

// invalidateHistory discards what history has cached of its proofs.
func (s *State) invalidateHistory(history *History) {
	s.changes.addHistory(history)
	history.status, history.isConfirmed = Unproved, false
}

// invalidateBatch follows a change in the carriers of applied, or in their pairs.
func (s *State) invalidateBatch(applied *batch) {
	for _, history := range applied.histories {
		s.invalidateHistory(history)
	}
}

// invalidateDependents follows the retraction of absences of peers. A proof can have relied on
// one only if that peer was its source, a holder of its marker, or a carrier in its layer.
func (s *State) invalidateDependents(peers pairs.Set) {
	ends := slices.Clone(peers)
	for peer := range peers.All() {
		for _, source := range s.peers[peer].starSources {
			ends.Add(source)
		}
	}
	for end := range ends.All() {
		for _, entry := range s.peers[end].histories {
			s.invalidateHistory(entry.history)
			entry.history.current.discardAbsences()
			for _, failed := range entry.history.failedRuns {
				failed.discardAbsences()
			}
		}
	}
	for _, applied := range s.batches {
		if slices.ContainsFunc(applied.layers, func(l *layer) bool { return l.carriers != nil && l.carriers.unaccounted.CountCommon(peers) > 0 }) {
			s.invalidateBatch(applied)
		}
	}
}

func (r *run) discardAbsences() {
	for index := range r.trials {
		r.trials[index].recheck, r.trials[index].absentHolderCount = nil, 0
	}
}
