package infer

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

// TakeChangedHistories returns the histories that got or lost a trial or a verdict since the
// previous call, deleted ones included. If isAll, any other proof may have been voided too.
func (s *State) TakeChangedHistories() (changed []*History, isAll bool) {
	changed, isAll = s.changes.histories, s.changes.generation != s.generation
	for _, history := range changed {
		history.isChanged = false
	}
	s.changes = changeLog{generation: s.generation}
	return changed, isAll
}
