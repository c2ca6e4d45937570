package infer

// Churn is what the probes of a sweep show of links that close, and of pairs that link again.
type Churn struct {
	// ClosureCount links closed during LinkSeconds of observation of all links together.
	ClosureCount int
	LinkSeconds  float64
	// ReturnCount of those pairs were linked again, during ClosedSeconds of all of them together.
	ReturnCount   int
	ClosedSeconds float64
}

// MeasureChurn observes each link from its first pass that no relay can have carried.
func (s *State) MeasureChurn() (churn Churn) {
	for history := range s.Histories() {
		if len(history.failedRuns) > 0 {
			s.addClosedPair(&churn, history)
		} else if first := s.findFirstPass(&history.current); first != nil && !history.IsReopened() {
			churn.LinkSeconds += history.GetLatestTrialTime().Sub(first.releasedAt).Seconds()
		}
	}
	return churn
}

func (s *State) addClosedPair(churn *Churn, history *History) {
	closed := &history.failedRuns[0]
	first := s.findFirstPass(&closed.run)
	if first == nil || closed.isReopened {
		return
	}
	churn.ClosureCount++
	churn.LinkSeconds += closed.refutedBy.releasedAt.Sub(first.releasedAt).Seconds()
	closedUntil := s.now
	if returned := s.findFirstPass(&history.current); returned != nil {
		churn.ReturnCount++
		closedUntil = returned.releasedAt
	}
	churn.ClosedSeconds += closedUntil.Sub(closed.refutedBy.releasedAt).Seconds()
}

// findFirstPass returns the batch of the first proof of passes, or nil. If a hidden relay
// is detected, only an exclusive proof counts.
func (s *State) findFirstPass(passes *run) *batch {
	for index := range passes.trials {
		if tested := &passes.trials[index]; (!s.isRelayDetected || tested.layer.batch.isExclusive()) && s.isProof(tested, nil) {
			return tested.layer.batch
		}
	}
	return nil
}
