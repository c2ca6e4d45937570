package hidden

import "slices"

// After the instant, a link of the core may pass within lateFactor times the tolerance. Its partners have already excluded a coincidence.
const lateFactor = 3

// confirmation holds the outcomes of a link after the instant.
type confirmation struct {
	// firstPass and secondPass are an independent pair of passes around the instant, or 0.
	firstPass, secondPass probeIndex
	// isRefuted is true after a verified failure, and isRetested after a further outcome.
	isRefuted, isRetested bool
	// isIntermittent is true after a pass that follows the failure. A link that has closed has none.
	isIntermittent bool
}

func (l *link) isConfirmed() bool { return l.secondPass != 0 && l.isCore && !l.isRefuted }

func (l *link) needsConfirmation() bool { return len(l.passes) > 0 && !l.isRefuted && !l.isConfirmed() }

// needsRetest selects the control probes, which tell false links from closed ones.
func (l *link) needsRetest() bool { return l.isCore && l.isRefuted && !l.isIntermittent }

// confirmLinks applies the latest batch, which follows the instant.
func (s *starSet) confirmLinks(t *table) {
	s.prepare(t)
	s.processStars(s.stars, func(w *workspace, index int) { w.confirmStar(s.stars[index]) })
}

func (w *workspace) confirmStar(tested *star) {
	t := w.table
	activations := w.findActivations(tested.links, t.getBatchCount()-1)
	for index := range activations {
		a := &activations[index]
		for linkIndex := range tested.links {
			l := &tested.links[linkIndex]
			switch result, level := t.countOutcome(tested.links, linkIndex, a); {
			case result != outcomeNone && l.isRefuted:
				l.isRetested, l.isIntermittent = true, l.isIntermittent || result == outcomePass
			case result == outcomePass:
				t.citePass(l, a.probe)
			case result == outcomeFailure && level == supportVerified:
				l.isRefuted = true
			case result == outcomeNone && l.isCore && !l.isRefuted && w.isLatePass(l, a):
				t.citePass(l, a.probe)
			}
		}
	}
	if len(activations) > 0 {
		w.markCore(tested.links)
	}
}

// isLatePass reports whether the marker of a reached the peer of l within lateFactor times the tolerance.
func (w *workspace) isLatePass(l *link, a *activation) bool {
	wide := window{lateFactor * w.window.tolerance, never}
	return a.classifyCell(&w.table.rows[l.peer][a.batch], l.delay, wide) == outcomePass && a.getSupport(outcomeNone, 0) >= supportLikely
}

// citePass pairs second with the latest pass before the instant that is independent of it, unless l has a pair.
func (t *table) citePass(l *link, second probeIndex) {
	for index := len(l.passes) - 1; index >= 0 && l.secondPass == 0; index-- {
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
