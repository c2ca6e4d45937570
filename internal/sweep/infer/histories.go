package infer

import (
	"iter"
	"slices"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/pairs"
)

type historyEntry struct {
	partner measurement.PeerIndex
	history *History
}

// GetHistory returns the history of the pair a-b, or nil if it has none.
func (s *State) GetHistory(a, b measurement.PeerIndex) *History {
	if position, found := s.findHistory(a, b); found {
		return s.peers[a].histories[position].history
	}
	return nil
}

// Histories iterates over all histories in ascending order of A, then B.
func (s *State) Histories() iter.Seq[*History] { return s.listHistories(0, len(s.peers)) }

// listHistories is Histories for A in [start, end).
func (s *State) listHistories(start, end int) iter.Seq[*History] {
	return func(yield func(*History) bool) {
		for peer := start; peer < end; peer++ {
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

// addTrial records a trial and makes its pair a candidate link. It reports whether
// earlier batches can no longer use the pair's absence.
func (s *State) addTrial(added trial) (hasVoidedAbsence bool) {
	source := added.marker.source
	history := s.GetHistory(source, added.sink)
	if history == nil {
		history = &History{A: min(source, added.sink), B: max(source, added.sink)}
	}
	s.changes.addHistory(history)
	added.source, added.layer.batch.histories = source, append(added.layer.batch.histories, history)
	if history.IsOpen() {
		s.linkSeconds += added.layer.batch.releasedAt.Sub(history.GetLatestTrialTime()).Seconds()
		history.addTrial(added, false, 0)
		return false
	}
	hasVerdict, startNumber := s.getState(source, added.sink) == pairs.Absent, 0
	if hasVerdict {
		startNumber = s.findRunStart(&added)
	}
	history.addTrial(added, hasVerdict, startNumber)
	s.indexHistory(history, false)
	return hasVerdict && startNumber < added.layer.batch.number
}

// findRunStart returns the number of the batch after the latest absence of the pair of first, in which
// its link can have opened. If a hidden relay explains the trial, that is the trial's own batch.
func (s *State) findRunStart(first *trial) int {
	if first.layer.batch.isExclusive() || !s.isRelayDetected {
		for _, applied := range slices.Backward(s.layers) {
			if applied.verdicts.containsPair(first.source, first.sink) {
				return applied.batch.number + 1
			}
		}
	}
	return first.layer.batch.number
}

// addAbsence records a verdict on a pair that the table already calls absent.
func (s *State) addAbsence(history *History, applied *batch) {
	wasOpen := history.IsOpen()
	s.changes.addHistory(history)
	if wasOpen {
		s.linkSeconds += applied.releasedAt.Sub(history.GetLatestTrialTime()).Seconds()
	}
	for index := range history.current.trials {
		tested := &history.current.trials[index]
		tested.isDirect = tested.isDirect || s.isAbsentWithHolders(tested, nil)
	}
	if history.addAbsence(applied); wasOpen {
		s.indexHistory(history, true)
	}
}

// rebuildHistories undoes the effect of the retracted verdicts of sinks on their histories.
func (s *State) rebuildHistories(sinks pairs.Set) {
	for sink := range sinks.All() {
		for _, entry := range slices.Clone(s.peers[sink].histories) {
			isRebuilt := entry.partner < sink && sinks.Contains(entry.partner)
			if history := entry.history; !isRebuilt && (len(history.failedRuns) > 0 || history.IsReopened()) {
				wasOpen := history.IsOpen()
				s.changes.addHistory(history)
				history.replayVerdicts(s.layers)
				s.indexHistory(history, wasOpen)
			}
		}
	}
}

// indexHistory updates the table, the counts and the indexes after history has changed.
// A history without a run is deleted.
func (s *State) indexHistory(history *History, wasOpen bool) {
	openChange, hasFailedRun := 0, len(history.failedRuns) > 0
	if history.IsOpen() && !wasOpen {
		openChange = 1
		s.cancelRequest(history.A, history.B)
		s.setPairState(history.A, history.B, pairs.Candidate)
	} else if wasOpen && !history.IsOpen() {
		openChange = -1
		s.setPairState(history.A, history.B, pairs.Absent)
	}
	s.openPairCount += openChange
	if delete(s.failedPairs, history); hasFailedRun {
		s.failedPairs[history] = struct{}{}
	}
	for _, ends := range [2][2]measurement.PeerIndex{{history.A, history.B}, {history.B, history.A}} {
		peer := &s.peers[ends[0]]
		peer.openPairCount += openChange
		peer.hasFailedRun = peer.hasFailedRun || hasFailedRun
		if position, found := s.findHistory(ends[0], ends[1]); !found {
			peer.histories = slices.Insert(peer.histories, position, historyEntry{partner: ends[1], history: history})
		} else if !history.IsOpen() && !hasFailedRun {
			peer.histories = slices.Delete(peer.histories, position, position+1)
		}
	}
}
