package infer

import (
	"slices"

	"gossipmap/internal/platform/parallel"
)

// peersPerTask is the number of peers whose pairs one core reads at a time.
const peersPerTask = 1024

// Churn is what the probes of a sweep show of links that close, and of pairs that link again.
type Churn struct {
	// Links holds the pairs that were linked when they were first tested.
	Links []*History
	// ClosedLinks holds those of Links that ClosureCount counts.
	ClosedLinks []*History
	// ClosureCount links closed during LinkSeconds of observation of all links together.
	ClosureCount int
	LinkSeconds  float64
	// ReturnCount refuted pairs were proved again, during ClosedSeconds of all refuted pairs together.
	ReturnCount   int
	ClosedSeconds float64
}

// HasExclusiveFirstPasses reports whether most links have an exclusive trial before the instant.
func (s *State) HasExclusiveFirstPasses() bool {
	isFirstPass := func(tested trial) bool {
		return tested.layer.batch.isExclusive() && tested.layer.batch.checkedAt.Before(s.instant)
	}
	count := 0
	for history := range s.Histories() {
		if slices.ContainsFunc(history.current.trials, isFirstPass) {
			count++
		}
	}
	return 2*count > s.openPairCount
}

// MeasureChurn observes each link from its first pass. With exclusiveOnly,
// that must be exclusive: a pair that a relay has carried looks like a link that closed.
// Batches on filled channels observe no link, because they refute the pairs of non-expiring relays too.
// Nor has a pair closed that a relay without the fills carries.
func (s *State) MeasureChurn(exclusiveOnly bool) (churn Churn) {
	rule := observationRule{exclusiveOnly: exclusiveOnly}
	if exclusiveOnly {
		rule.variedPassCount = s.countTrustedPasses()
	}
	parts := make([]Churn, (len(s.peers)+peersPerTask-1)/peersPerTask)
	parallel.ProcessRanges(len(s.peers), peersPerTask, func(start, end int) { parts[start/peersPerTask] = s.measureChurnInRange(start, end, rule) })
	for _, part := range parts {
		churn.Links = append(churn.Links, part.Links...)
		churn.ClosedLinks = append(churn.ClosedLinks, part.ClosedLinks...)
		churn.ClosureCount += part.ClosureCount
		churn.LinkSeconds += part.LinkSeconds
		churn.ReturnCount += part.ReturnCount
		churn.ClosedSeconds += part.ClosedSeconds
	}
	return churn
}

func (s *State) measureChurnInRange(start, end int, rule observationRule) (churn Churn) {
	for history := range s.listHistories(start, end) {
		switch {
		case len(history.failedRuns) == 0:
			s.addObservedLink(&churn, history, &history.current, rule)
		case history.failedRuns[0].refutedBy.isFilled() || history.hasFreshPath():
			s.addObservedLink(&churn, history, &history.failedRuns[0].run, rule)
		default:
			s.addClosedPair(&churn, history, rule)
		}
	}
	return churn
}

// addObservedLink takes the first run of a pair that has not been seen to close.
func (s *State) addObservedLink(churn *Churn, history *History, passes *run, rule observationRule) {
	first := s.findFirstPass(passes, rule)
	if first == nil || passes.isReopened {
		return
	}
	churn.Links = append(churn.Links, history)
	for _, latest := range slices.Backward(passes.trials) {
		if batch := latest.layer.batch; !batch.isFilled() {
			churn.LinkSeconds += max(0, batch.releasedAt.Sub(first.releasedAt).Seconds())
			return
		}
	}
}

func (s *State) addClosedPair(churn *Churn, history *History, rule observationRule) {
	closed, returned := &history.failedRuns[0], s.findReturn(history)
	closedUntil := s.now
	if returned != nil && s.isRefutationConfirmed(closed) {
		churn.ReturnCount++
		closedUntil = returned.releasedAt
	}
	churn.ClosedSeconds += closedUntil.Sub(closed.refutedBy.releasedAt).Seconds()
	if returned != nil { // a pair that is a link later has hardly passed through a relay before
		rule = observationRule{}
	}
	if first := s.findFirstPass(&closed.run, rule); first != nil && !closed.isReopened {
		churn.Links = append(churn.Links, history)
		churn.ClosedLinks = append(churn.ClosedLinks, history)
		churn.ClosureCount++
		churn.LinkSeconds += closed.refutedBy.releasedAt.Sub(first.releasedAt).Seconds()
	}
}

// findReturn returns the batch in which a refuted pair was a link again, or nil. With channel pairs, a non-expiring
// relay explains any passes but those that include one on a control channel, and that no absence has followed.
func (s *State) findReturn(history *History) *batch {
	if s.usesPairs() {
		if history.current.hasControlPass() {
			return history.current.getFirstBatch()
		}
		return nil
	}
	rule := observationRule{exclusiveOnly: s.isRelayDetected || s.settings.ExclusiveChannels}
	returned := s.findFirstPass(&history.current, rule)
	for index := 1; index < len(history.failedRuns) && returned == nil; index++ {
		returned = s.findFirstPass(&history.failedRuns[index].run, rule)
	}
	return returned
}

// observationRule selects the proof from which a link is observed.
type observationRule struct {
	exclusiveOnly bool
	// variedPassCount passes with varied origins must precede or include that proof, because non-expiring relays carry exclusive batches too.
	variedPassCount int
}

// findFirstPass returns the batch of the first proof of passes that rule selects, or nil.
func (s *State) findFirstPass(passes *run, rule observationRule) *batch {
	for index := range passes.trials {
		tested := &passes.trials[index]
		isTrusted := tested.layer.batch.isExclusive() && countVariedPasses(passes.trials[:index+1]) >= rule.variedPassCount
		if (!rule.exclusiveOnly || isTrusted) && s.isProof(tested, nil) {
			return tested.layer.batch
		}
	}
	return nil
}
