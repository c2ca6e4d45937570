package hidden

import (
	"math/bits"
	"slices"
)

const (
	// A link needs minPartnerCount partners, and those beyond maxPartnerCount are no further evidence.
	minPartnerCount, maxPartnerCount = 2, 6
	// It needs these numbers of passes for each verified failure, and for each likely one.
	passesPerVerifiedFailure, passesPerLikelyFailure = 10, 2
	// establishedScore is about four partners with two verified passes.
	establishedScore = 11
	// A link of a smaller star needs ownershipFactor times the passes of another to keep the hits that they share.
	ownershipFactor = 1.3
)

// link is a candidate link from a star to a reachable peer.
type link struct {
	peer peerIndex
	// delay includes half of the mean noise of a transit.
	delay float32
	star  *star
	tally
	// passes holds the probes that reached peer as the star predicts, in release order. The first
	// tally.passCount are those that no stronger link of peer explains.
	passes []probeIndex
	confirmation
}

// tally counts the outcomes of a link before the instant. Later ones add only partners and likely failures.
type tally struct {
	// These count the outcomes with peer as a sink. A verified one has supportVerified, and a likely one supportLikely.
	passCount, verifiedPassCount, verifiedFailureCount, likelyFailureCount int
	// indirectPassCount counts the passes whose source is no neighbor of the star.
	indirectPassCount int
	// sourceBits holds the sources of the passes, and sinkBits the sinks that the markers of peer reached. They are its partners.
	// Passes with one partner are not independent: another hidden peer between the two causes them all.
	sourceBits, sinkBits uint64
	// sourcePassCount counts the activations of the markers of peer.
	sourcePassCount int
}

func (t *tally) countPartners() int { return bits.OnesCount64(t.sourceBits | t.sinkBits) }

// hasFewFailures tolerates the failures that a wrong activation or a stalled echo causes.
func (t *tally) hasFewFailures() bool {
	return passesPerVerifiedFailure*t.verifiedFailureCount <= t.verifiedPassCount && passesPerLikelyFailure*t.likelyFailureCount <= t.passCount
}

// isPlausible reports whether the link takes part in its star.
func (t *tally) isPlausible() bool {
	return t.countPartners() >= minPartnerCount && t.hasFewFailures()
}

// getScore ranks links by their evidence.
func (t *tally) getScore() int {
	return 2*min(t.countPartners(), maxPartnerCount) + min(bits.OnesCount64(t.sourceBits), 3) + min(3, t.verifiedPassCount) - 3*min(2, t.verifiedFailureCount)
}

// isEstablished reports whether the link needs no further probe before the instant.
func (l *link) isEstablished() bool { return l.passCount > 0 && l.getScore() >= establishedScore }

// isStrongerThan reports whether l explains the hits that it shares with a link of the same peer, which has
// passCount passes and belongs to a star of linkCount links.
//
// A hidden peer that copies another has all passes of the other, and more. Of two stars that are one peer, the larger survives.
func (l *link) isStrongerThan(passCount, linkCount int) bool {
	if len(l.star.links) >= linkCount {
		return ownershipFactor*float64(len(l.passes)) >= float64(passCount)
	}
	return float64(len(l.passes)) > ownershipFactor*float64(passCount)
}

// trial is a pass of a link.
type trial struct {
	activation *activation
	support    support
}

// testLink sets the tally and the passes of candidate, and reports whether it is plausible.
// isCounted is true if the activations include the candidate's own outcomes.
func (w *workspace) testLink(candidate *link, isCounted bool, activations []activation, linkCount int) bool {
	candidate.tally, candidate.passes = tally{}, nil
	row, trials := w.table.rows[candidate.peer], w.trials[:0]
	for index := range activations {
		a := &activations[index]
		if a.source == candidate.peer {
			candidate.addSourcePass(a, w.table.probes[a.probe].relayedAt, w.window)
			continue
		}
		c := &row[a.batch]
		result, own := a.classifyCell(c, candidate.delay, w.window), outcomeNone
		if result == outcomeNone {
			continue
		}
		if isCounted {
			own = result
		}
		switch level := a.getSupport(c.slot, own); {
		case result == outcomePass && level != supportRefuted:
			trials = append(trials, trial{a, level})
		case result == outcomeFailure && level == supportVerified:
			candidate.verifiedFailureCount++
		case result == outcomeFailure && level == supportLikely:
			candidate.likelyFailureCount++
		}
	}
	w.trials, w.stepCount = trials, w.stepCount+2*len(activations)
	if passesPerVerifiedFailure*candidate.verifiedFailureCount > len(trials) {
		return false
	}
	w.countPasses(candidate, trials, linkCount)
	return candidate.isPlausible()
}

func (l *link) addSourcePass(a *activation, relayedAt float32, w window) {
	if getDistance(a.relayedAt, relayedAt+l.delay) > w.tolerance {
		return
	}
	if a.passBits != 0 && !a.isRefuted() {
		l.sourcePassCount, l.sinkBits = l.sourcePassCount+1, l.sinkBits|a.passBits
	}
}

// countPasses counts the trials that no stronger link explains.
func (w *workspace) countPasses(candidate *link, trials []trial, linkCount int) {
	var stronger []*link
	for _, other := range w.stars.peerLinks[candidate.peer] {
		if other.star != candidate.star && other.isStrongerThan(len(trials), linkCount) {
			stronger = append(stronger, other)
		}
	}
	passes, row := make([]probeIndex, len(trials)), w.table.rows[candidate.peer]
	for index, t := range trials {
		a := t.activation
		if row[a.batch].explanationCount > 0 && slices.ContainsFunc(stronger, func(other *link) bool { return other.explains(a.probe) }) {
			passes[len(passes)-1-index+candidate.passCount] = a.probe
			continue
		}
		passes[candidate.passCount] = a.probe
		candidate.passCount++
		candidate.sourceBits |= a.sourceBit
		if !a.isDirect {
			candidate.indirectPassCount++
		}
		if t.support == supportVerified {
			candidate.verifiedPassCount++
		}
	}
	candidate.passes = passes
}

func (l *link) getOwnPasses() []probeIndex { return l.passes[:l.passCount] }

func (l *link) explains(marker probeIndex) bool {
	_, isFound := slices.BinarySearch(l.getOwnPasses(), marker)
	return isFound
}
