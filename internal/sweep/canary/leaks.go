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
	// RetestAbsence reports whether a batch released after since has shown a confirmed absence of
	// the absent pair a-b. If no such batch has tested it, it requests a probe.
	RetestAbsence(a, b measurement.PeerIndex, since time.Time) bool
}

// version identifies what one source got on one canary.
type version struct {
	source measurement.PeerIndex
	canary uint8
}

// suspect is a leak that no link has explained yet.
type suspect struct {
	measurement.Leak
	reportedAt time.Time
	isRepeated bool
}

// Review follows the leaks of one test.
//
// A link that opened after its pair's probe leaks too. It passes the next probe, or has closed and
// does not leak again. A leak therefore counts if its sink is then shown absent with every other
// holder of the version, and a further version leaks in the same way.
type Review struct {
	// holders lists the source and the sinks of each version that has leaked.
	holders  map[version][]measurement.PeerIndex
	suspects []suspect
	// isRoundComplete is false until the first injection has ended, and during a repetition.
	isRoundComplete bool
	confirmed       *measurement.Leak
}

// AddReport takes the leaks that the executor has seen.
func (r *Review) AddReport(report measurement.CanaryReport) {
	isRepetition := slices.ContainsFunc(r.suspects, func(s suspect) bool { return s.isRepeated })
	for _, leak := range report.Leaks {
		if isRepetition && slices.ContainsFunc(r.suspects, func(s suspect) bool { return s.isRepeated && s.Leak == leak }) {
			r.confirmed = &leak
		}
		r.addLeak(leak, report.At)
	}
	if report.IsRoundComplete {
		r.isRoundComplete, r.suspects = true, slices.DeleteFunc(r.suspects, func(s suspect) bool { return s.isRepeated })
	}
}

func (r *Review) addLeak(leak measurement.Leak, at time.Time) {
	leaked := version{leak.Source, leak.Canary}
	if r.holders == nil {
		r.holders = map[version][]measurement.PeerIndex{}
	}
	if r.holders[leaked] == nil {
		r.holders[leaked] = []measurement.PeerIndex{leak.Source}
	}
	if !slices.Contains(r.holders[leaked], leak.Sink) {
		r.holders[leaked], r.suspects = append(r.holders[leaked], leak.Sink), append(r.suspects, suspect{Leak: leak, reportedAt: at})
	}
}

// Update drops the suspects that a link explains or that cannot be probed, requests probes for
// the others, and returns those that must be repeated now. Only the peers in usable can be
// probed, and those in unobserved may have relayed a canary without an echo.
func (r *Review) Update(evidence Evidence, usable, unobserved pairs.Set) (repetitions []measurement.Leak) {
	remaining := r.suspects[:0]
	for _, s := range r.suspects {
		carriers := slices.DeleteFunc(slices.Clone(r.holders[version{s.Source, s.Canary}]), func(peer measurement.PeerIndex) bool { return peer == s.Sink })
		hasCarrier := func(state pairs.State) bool {
			return slices.ContainsFunc(carriers, func(peer measurement.PeerIndex) bool { return evidence.GetPairState(peer, s.Sink) == state })
		}
		isUnusable := func(peer measurement.PeerIndex) bool { return !usable.Contains(peer) }
		switch {
		case s.isRepeated:
		case isUnusable(s.Sink), slices.ContainsFunc(carriers, isUnusable), hasCarrier(pairs.Candidate):
			continue
		case hasCarrier(pairs.Undecided): // discovery will decide it
		case s.retestCarriers(evidence, carriers) && r.isRoundComplete:
			if s.hasUnobservedCarrier(evidence, unobserved) {
				continue
			}
			s.isRepeated, repetitions = true, append(repetitions, s.Leak)
		}
		remaining = append(remaining, s)
	}
	r.suspects, r.isRoundComplete = remaining, r.isRoundComplete && len(repetitions) == 0
	return repetitions
}

func (s *suspect) retestCarriers(evidence Evidence, carriers []measurement.PeerIndex) (areAbsent bool) {
	areAbsent = true
	for _, peer := range carriers {
		areAbsent = evidence.RetestAbsence(peer, s.Sink, s.reportedAt) && areAbsent
	}
	return areAbsent
}

func (s *suspect) hasUnobservedCarrier(evidence Evidence, unobserved pairs.Set) bool {
	for peer := range unobserved.All() {
		if evidence.GetPairState(peer, s.Source) != pairs.Absent && evidence.GetPairState(peer, s.Sink) != pairs.Absent {
			return true
		}
	}
	return false
}

// DropSuspects gives up the leaks whose pairs the sweep cannot decide.
func (r *Review) DropSuspects(reportedBefore time.Time) {
	r.suspects = slices.DeleteFunc(r.suspects, func(s suspect) bool { return !s.isRepeated && s.reportedAt.Before(reportedBefore) })
}

// HasPassed reports whether all canaries were injected and every leak is explained.
func (r *Review) HasPassed() bool {
	return r.isRoundComplete && len(r.suspects) == 0 && r.confirmed == nil
}

// GetConfirmedLeak returns a leak that only a hidden peer explains, or nil.
func (r *Review) GetConfirmedLeak() *measurement.Leak { return r.confirmed }
