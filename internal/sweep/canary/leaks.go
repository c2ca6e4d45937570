package canary

import (
	"slices"
	"time"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/pairs"
)

// Evidence is what the probes of a sweep have shown.
type Evidence interface {
	// GetPairState disregards requests for further probes.
	GetPairState(a, b measurement.PeerIndex) pairs.State
	// FindAbsenceSince reports whether a batch released after since has shown the pair absent, and whether that is confirmed.
	FindAbsenceSince(a, b measurement.PeerIndex, since time.Time) (isAbsent, isConfirmed bool)
	// CountPassesSinceFailure returns false unless an absence has followed a pass of the pair.
	CountPassesSinceFailure(a, b measurement.PeerIndex) (count int, hasFailed bool)
}

const (
	// A round is inconclusive if most of its leaks, and at least minUnjudgedCount, could not be judged, or
	// if one at a sink that has leaked before could not.
	minUnjudgedCount = 3
	// After maxInconclusiveCount such rounds, the next one's leaks count as confirmed.
	maxInconclusiveCount = 2
	// A keeper that copies different peers passes erraticPassCount probes in a row only rarely.
	erraticPassCount = 6
)

// version identifies what one source got on one canary.
type version struct {
	source measurement.PeerIndex
	canary uint8
}

// suspect is a leak at a sink that no link has explained yet.
type suspect struct {
	measurement.Leak
	reportedAt time.Time
	// isRetested is true once the sink was absent with all holders.
	isRetested bool
	// untested lists the holders without a verdict since the leak. retestBatch is the latest batch that probes them.
	untested    []measurement.PeerIndex
	retestBatch measurement.BatchID
}

// Review follows the leaks of one test.
//
// A link that opened after its pair's probe leaks too. It passes the next probe, or has closed and
// does not leak again. A leak is therefore unexplained if its sink is then shown absent with every
// other holder of the version, and confirmed if that happens in two rounds.
type Review struct {
	// holders lists the source and the relays of each version of the round that has spread.
	holders  map[version][]measurement.PeerIndex
	suspects []*suspect
	// reopened holds the former suspects whose pair has passed its retest. A relay that copies the
	// source does that too, so they are suspects again if the pair then fails.
	reopened []*suspect
	// repeated holds the unexplained leaks of the earlier rounds, once for each holder as the source.
	repeated        []measurement.Leak
	isRoundComplete bool
	// unobserved lists the members that may have relayed in the round without an echo.
	unobserved []measurement.PeerIndex
	confirmed  *measurement.Leak
	// unjudged holds those of the round's leakCount leaks that were dropped for lack of probes.
	unjudged                     []measurement.Leak
	leakCount, inconclusiveCount int
}

// AddReport takes what the executor has seen.
func (r *Review) AddReport(report measurement.CanaryReport) {
	if report.IsRestarted {
		*r = Review{}
	}
	if r.holders == nil {
		r.holders = map[version][]measurement.PeerIndex{}
	}
	for _, relay := range report.Relays {
		r.addHolder(relay)
	}
	for _, leak := range report.Leaks {
		if r.addHolder(leak) {
			r.suspects = append(r.suspects, &suspect{Leak: leak, reportedAt: report.At})
			r.leakCount++
		}
	}
	if report.IsRoundComplete {
		r.isRoundComplete, r.unobserved = true, report.Unobserved
	}
}

// addHolder reports whether the holder is new. Two probers report each.
func (r *Review) addHolder(leak measurement.Leak) bool {
	leaked := version{leak.Source, leak.Canary}
	if r.holders[leaked] == nil {
		r.holders[leaked] = []measurement.PeerIndex{leak.Source}
	}
	isNew := !slices.Contains(r.holders[leaked], leak.Sink)
	if isNew {
		r.holders[leaked] = append(r.holders[leaked], leak.Sink)
	}
	return isNew
}

// Update drops the suspects that a link explains, and requests probes for the others. Only the
// peers in usable can be probed. It returns the canaries that need another round.
func (r *Review) Update(evidence Evidence, usable pairs.Set) (repetitions measurement.CanaryMask) {
	var unexplained []measurement.Leak
	isUnusable := func(peer measurement.PeerIndex) bool { return !usable.Contains(peer) }
	r.suspects, r.reopened = append(r.suspects, r.reopened...), nil
	r.suspects = slices.DeleteFunc(r.suspects, func(s *suspect) bool {
		holders := r.holders[version{s.Source, s.Canary}]
		switch s.untested = nil; {
		case slices.ContainsFunc(holders, isUnusable):
			r.unjudged = append(r.unjudged, s.Leak)
			return true
		case len(s.listLinkedHolders(evidence, holders)) > 0:
			return r.acceptLink(evidence, s, holders)
		case hasPair(evidence, s.Sink, holders, pairs.Undecided), !s.checkRetest(evidence, holders), !r.isRoundComplete:
		case r.hasUnobservedCarrier(evidence, s.Sink, holders):
			r.unjudged = append(r.unjudged, s.Leak)
			return true
		default:
			unexplained = append(unexplained, s.listPossibleLeaks(holders)...)
		}
		return false
	})
	if index := slices.IndexFunc(unexplained, r.isRepeated); index >= 0 {
		r.confirmed = &unexplained[index]
	}
	if r.isRoundComplete && len(r.suspects) == 0 && r.confirmed == nil && r.isInconclusive() {
		return r.repeatRound()
	}
	if len(unexplained) == 0 || r.confirmed != nil || slices.ContainsFunc(r.suspects, func(s *suspect) bool { return r.isRepeated(s.Leak) }) {
		return 0
	}
	for _, s := range r.suspects {
		repetitions |= 1 << s.Canary
	}
	*r = Review{repeated: append(r.repeated, unexplained...), inconclusiveCount: r.inconclusiveCount}
	return repetitions
}

// acceptLink takes a suspect whose sink has a candidate link with one of holders. It returns false if that needs further probes.
func (r *Review) acceptLink(evidence Evidence, s *suspect, holders []measurement.PeerIndex) bool {
	if slices.ContainsFunc(s.listPossibleLeaks(holders), func(leak measurement.Leak) bool {
		return evidence.GetPairState(leak.Source, leak.Sink) == pairs.Candidate && slices.Contains(r.repeated, leak)
	}) {
		r.confirmed = &s.Leak // no link opens, closes and opens again so soon
	}
	if linked := s.listLinkedHolders(evidence, holders); !slices.ContainsFunc(linked, func(holder measurement.PeerIndex) bool { return isStable(evidence, holder, s.Sink) }) {
		s.untested, s.isRetested = linked, true
		return false
	}
	if s.isRetested {
		r.reopened = append(r.reopened, s)
	}
	return true
}

func (r *Review) isInconclusive() bool {
	return len(r.unjudged) >= minUnjudgedCount && 2*len(r.unjudged) > r.leakCount || slices.ContainsFunc(r.unjudged, r.isRepeated)
}

// repeatRound returns the canaries of the unjudged leaks.
func (r *Review) repeatRound() (repetitions measurement.CanaryMask) {
	if r.inconclusiveCount == maxInconclusiveCount {
		r.confirmed = &r.unjudged[0]
		return 0
	}
	for _, leak := range r.unjudged {
		repetitions |= 1 << leak.Canary
	}
	*r = Review{repeated: r.repeated, inconclusiveCount: r.inconclusiveCount + 1}
	return repetitions
}

func (r *Review) isRepeated(leak measurement.Leak) bool {
	return slices.ContainsFunc(r.repeated, func(earlier measurement.Leak) bool { return earlier.Sink == leak.Sink })
}

func hasPair(evidence Evidence, peer measurement.PeerIndex, others []measurement.PeerIndex, state pairs.State) bool {
	return slices.ContainsFunc(others, func(other measurement.PeerIndex) bool { return evidence.GetPairState(peer, other) == state })
}

// isStable reports whether a candidate has never failed, or has since passed enough probes to be a link.
func isStable(evidence Evidence, a, b measurement.PeerIndex) bool {
	passCount, hasFailed := evidence.CountPassesSinceFailure(a, b)
	return !hasFailed || passCount >= erraticPassCount
}

// listPossibleLeaks returns the leak with each other holder as its source, since any of them can have passed the version on.
func (s *suspect) listPossibleLeaks(holders []measurement.PeerIndex) (leaks []measurement.Leak) {
	for _, holder := range holders {
		if leak := s.Leak; holder != s.Sink {
			leak.Source = holder
			leaks = append(leaks, leak)
		}
	}
	return leaks
}

// listLinkedHolders returns the holders that have a candidate link with the sink, unless a probe since the leak has refuted it.
func (s *suspect) listLinkedHolders(evidence Evidence, holders []measurement.PeerIndex) (linked []measurement.PeerIndex) {
	for _, holder := range holders {
		if evidence.GetPairState(s.Sink, holder) == pairs.Candidate {
			if isAbsent, _ := evidence.FindAbsenceSince(holder, s.Sink, s.reportedAt); !isAbsent {
				linked = append(linked, holder)
			}
		}
	}
	return linked
}

// checkRetest reports whether probes after the leak have confirmed the sink's absence with all other holders.
func (s *suspect) checkRetest(evidence Evidence, holders []measurement.PeerIndex) (isUnexplained bool) {
	isUnexplained, s.isRetested, s.untested = true, true, nil
	for _, holder := range holders {
		if isAbsent, isConfirmed := evidence.FindAbsenceSince(holder, s.Sink, s.reportedAt); holder != s.Sink && !isConfirmed {
			if isUnexplained = false; !isAbsent {
				s.untested = append(s.untested, holder)
			}
		}
	}
	return isUnexplained
}

// PlanRetests returns a layer in which suspects are sinks and their holders sources. A new link
// then hits its sink, so that the layer shows no absence whose horizon the sweep would await.
// Only the peers in canBeSource and canBeSink get those roles, and batches up to lastEnded have ended.
func (r *Review) PlanRetests(table *pairs.Table, canBeSource, canBeSink pairs.Set, batch, lastEnded measurement.BatchID) measurement.Layer {
	sources, sinks := pairs.NewSet(table.GetPeerCount()), pairs.NewSet(table.GetPeerCount())
	isNear := func(peer measurement.PeerIndex, others pairs.Set) bool {
		return others.Contains(peer) || slices.ContainsFunc(table.GetNeighbors(peer), others.Contains)
	}
	for _, s := range r.suspects {
		if len(s.untested) == 0 || s.retestBatch > lastEnded || !canBeSink.Contains(s.Sink) || isNear(s.Sink, sources) ||
			slices.ContainsFunc(s.untested, func(holder measurement.PeerIndex) bool { return !canBeSource.Contains(holder) || isNear(holder, sinks) }) {
			continue
		}
		sinks.Add(s.Sink)
		for _, holder := range s.untested {
			sources.Add(holder)
		}
		s.retestBatch = batch
	}
	return measurement.Layer{Sources: slices.Collect(sources.All()), Sinks: slices.Collect(sinks.All())}
}

// hasUnobservedCarrier reports whether a path through a vanished member needs at most one new link.
func (r *Review) hasUnobservedCarrier(evidence Evidence, sink measurement.PeerIndex, holders []measurement.PeerIndex) bool {
	return slices.ContainsFunc(r.unobserved, func(member measurement.PeerIndex) bool {
		return hasPair(evidence, member, holders, pairs.Candidate) || evidence.GetPairState(member, sink) == pairs.Undecided
	})
}

// DropSuspects gives up the leaks whose pairs the sweep cannot decide.
func (r *Review) DropSuspects(reportedBefore time.Time) {
	r.suspects = slices.DeleteFunc(r.suspects, func(s *suspect) bool {
		if s.reportedAt.Before(reportedBefore) {
			r.unjudged = append(r.unjudged, s.Leak)
		}
		return s.reportedAt.Before(reportedBefore)
	})
}

// HasPassed reports whether all canaries were injected and every leak is explained.
func (r *Review) HasPassed() bool {
	return r.isRoundComplete && len(r.suspects) == 0 && r.confirmed == nil && !r.isInconclusive()
}

// GetConfirmedLeak returns a leak that only a hidden peer explains, or nil.
func (r *Review) GetConfirmedLeak() *measurement.Leak { return r.confirmed }
