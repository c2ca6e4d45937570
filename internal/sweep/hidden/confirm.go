package hidden

import "slices"

const (
	// minCandidateScore selects the links that are probed after the instant.
	minCandidateScore = 5
	// They are probed until they have requiredPartnerCount partners.
	requiredPartnerCount = 3
)

// confirmation holds the outcomes of a link after the instant.
type confirmation struct {
	// firstPass and secondPass are an independent pair of passes around the instant, or 0.
	firstPass, secondPass probeIndex
	// isRefuted is true after a verified failure.
	isRefuted bool
}

func (l *link) isConfirmed() bool { return l.secondPass != 0 && !l.isRefuted }

func (l *link) isCandidate() bool { return l.passCount > 0 && l.getScore() >= minCandidateScore }

func (l *link) needsConfirmation() bool {
	return l.isCandidate() && !l.isRefuted && (l.secondPass == 0 || l.countPartners() < requiredPartnerCount)
}

// confirmLinks applies the latest batch, which follows the instant.
func (s *starSet) confirmLinks(t *table) {
	s.prepare(t)
	for _, tested := range s.stars {
		activations := s.workspaces[0].findActivations(tested.links, t.getBatchCount()-1)
		for index := range activations {
			a := &activations[index]
			for linkIndex := range tested.links {
				if l := &tested.links[linkIndex]; l.peer == a.source {
					l.addSourcePass(a, t.probes[a.probe].relayedAt, t.noise.window)
				} else if l.isCandidate() {
					t.confirmLink(l, a)
				}
			}
		}
	}
}

func (t *table) confirmLink(l *link, a *activation) {
	c := &t.rows[l.peer][a.batch]
	result := a.classifyCell(c, l.delay, t.noise.window)
	if result == outcomeNone {
		return
	}
	switch level := a.getSupport(c.slot, result); {
	case result == outcomeFailure && level == supportVerified:
		l.isRefuted = true
	case result == outcomeFailure && level == supportLikely:
		l.likelyFailureCount++
	case result == outcomePass && level != supportRefuted:
		l.sourceBits |= a.sourceBit
		t.citePass(l, a.probe)
	}
}

// citePass pairs second with the latest pass before the instant that is independent of it, unless l has a pair.
func (t *table) citePass(l *link, second probeIndex) {
	for index := l.passCount - 1; index >= 0 && l.secondPass == 0; index-- {
		first := l.passes[index]
		_, isIndependent := t.selectSightings(l.peer, first, second)
		if isIndependent {
			l.firstPass, l.secondPass = first, second
		}
	}
}

// selectSightings returns one record of each of two hits of sink. They are independent if their sources and their probers differ.
func (t *table) selectSightings(sink peerIndex, first, second probeIndex) (selected [2]sighting, isIndependent bool) {
	a, b := &t.probes[first], &t.probes[second]
	if a.source == b.source {
		return selected, false
	}
	for _, selected[0] = range a.findHit(sink).sightings {
		for _, selected[1] = range b.findHit(sink).sightings {
			if t.batches[a.batch].observations[selected[0].observationIndex].prober != t.batches[b.batch].observations[selected[1].observationIndex].prober {
				return selected, true
			}
		}
	}
	return selected, false
}

func (p *probe) findHit(sink peerIndex) *hit {
	return &p.hits[slices.IndexFunc(p.hits, func(h hit) bool { return h.sink == sink })]
}
