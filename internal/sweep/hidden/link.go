package hidden

import "slices"

const (
	// A link needs minPartnerCount partners, and those beyond maxPartnerCount are no further evidence.
	minPartnerCount, maxPartnerCount = 2, 8
	// It needs these numbers of passes for each verified failure, and for each likely one. A partner
	// beyond those that the core requires counts as passesPerPartner passes.
	passesPerVerifiedFailure, passesPerLikelyFailure, passesPerPartner = 10, 2, 2
	// coreWeight is the weight of the outcomes of a link of the core. That of others is 1.
	coreWeight = 2
)

// link is a candidate link from a star to a reachable peer.
type link struct {
	peer peerIndex
	// delay includes half of the mean noise of a transit.
	delay float32
	// isCore is true if the link belongs to the core of its star.
	isCore bool
	star   *star
	tally
	// passes holds the probes that reached peer as the star predicts before the instant, in release order.
	passes []probeIndex
	// rivals holds the peers whose paths to peer another star explains better. They are no partners.
	rivals []peerIndex
	confirmation
	// attempts affects only planning.
	attempts attempts
}

// partnerSet holds up to maxPartnerCount peers.
type partnerSet struct {
	peers [maxPartnerCount]peerIndex
	count int
}

func (s *partnerSet) listPeers() []peerIndex { return s.peers[:s.count] }

func (s *partnerSet) contains(peer peerIndex) bool { return slices.Contains(s.listPeers(), peer) }

// tally counts the outcomes of a link.
type tally struct {
	// These count the outcomes with the link's peer as a sink. trialPassCount omits those with less than supportLikely.
	passCount, trialPassCount, verifiedFailureCount, likelyFailureCount int
	// partners holds the other ends of the passes, in either direction.
	// Passes with one partner are not independent: another hidden peer between the two causes them all.
	partners partnerSet
}

func (t *tally) countPartners() int { return t.partners.count }

func (t *tally) addOutcome(result outcome, level support) {
	switch {
	case result == outcomePass && level >= supportLikely:
		t.passCount, t.trialPassCount = t.passCount+1, t.trialPassCount+1
	case result == outcomePass && level == supportNone:
		t.passCount++
	case result == outcomeFailure && level == supportVerified:
		t.verifiedFailureCount++
	case result == outcomeFailure && level == supportLikely:
		t.likelyFailureCount++
	}
}

// isPlausible reports whether a link with partnerCount partners takes part in its star.
// It tolerates the failures that a wrong activation or a stalled echo causes.
func (t *tally) isPlausible(partnerCount int) bool {
	return partnerCount >= minPartnerCount && passesPerLikelyFailure*t.likelyFailureCount < t.passCount+partnerCount &&
		passesPerVerifiedFailure*t.verifiedFailureCount <= t.passCount+passesPerPartner*max(0, partnerCount-corePartnerCount)
}

func (l *link) getWeight() int32 {
	if l.isCore {
		return coreWeight
	}
	return 1
}

// isEstablished reports whether the link needs no further probe before the instant.
func (l *link) isEstablished() bool { return len(l.passes) > 0 && l.isCore }

func (l *link) addPartner(partner peerIndex) {
	if own := &l.partners; own.count < maxPartnerCount && !own.contains(partner) && !slices.Contains(l.rivals, partner) {
		own.peers[own.count] = partner
		own.count++
	}
}

// countOutcome adds the outcome of links[index] in a to the tallies, and returns it. A refuted activation has none.
func (t *table) countOutcome(links []link, index int, a *activation) (outcome, support) {
	l, w := &links[index], t.noise.window
	result := a.classifyCell(&t.rows[l.peer][a.batch], l.delay, w)
	if result == outcomeNone || index == a.entry {
		return outcomeNone, supportNone
	}
	level := a.getSupport(result, l.getWeight())
	if level == supportRefuted {
		return outcomeNone, level
	}
	l.addOutcome(result, level)
	if result == outcomePass && a.entry != noEntry && (!a.isAmbiguous || w.isAtCenter(l)) {
		links[a.entry].addPartner(l.peer)
		l.addPartner(links[a.entry].peer)
	}
	return result, level
}

// countOutcomes sets the tallies and the passes of links.
func (w *workspace) countOutcomes(links []link, activations []activation) {
	for index := range links {
		links[index].tally, links[index].passes = tally{}, make([]probeIndex, 0, len(links[index].passes)+2)
	}
	for index := range activations {
		a := &activations[index]
		for linkIndex := range links {
			if result, _ := w.table.countOutcome(links, linkIndex, a); result == outcomePass {
				links[linkIndex].passes = append(links[linkIndex].passes, a.probe)
			}
		}
	}
	w.stepCount += 2 * len(links) * len(activations)
}

// testPeer adds to sum the outcomes that peer, which has no link to the star of activations, would have with one of delay.
func (w *workspace) testPeer(peer peerIndex, delay float32, activations []activation, sum *tally) {
	row := w.table.rows[peer]
	for index := range activations {
		a := &activations[index]
		if result := a.classifyCell(&row[a.batch], delay, w.window); result != outcomeNone {
			sum.addOutcome(result, a.getSupport(outcomeNone, 0))
		}
	}
	w.stepCount += len(activations)
}
