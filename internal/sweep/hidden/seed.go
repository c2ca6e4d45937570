package hidden

import (
	"cmp"
	"iter"
	"slices"
)

const (
	// seedRoundCount is the number of refinements of a new star, after which it needs minSeedLinkCount links. Three peers form a star by coincidence too often.
	seedRoundCount, minSeedLinkCount = 4, 4
	// maxSeedsPerProbe limits the hits of one probe from which a star is seeded.
	maxSeedsPerProbe = 8
	// maxBranchCenterCount limits the quadratic search among the branches of a path.
	maxBranchCenterCount = 64
	// An offset is half of a sum of transits, so its tolerance is offsetToleranceShare of that of a transit.
	offsetToleranceShare = 0.6
)

// transit is the earliest time that markers took between two peers, in either direction, without an explanation.
type transit struct{ mean }

func (t *transit) addSample(sample, tolerance float32) {
	switch {
	case t.count == 0 || sample < t.getValue()-tolerance:
		t.mean = mean{sample, 1}
	case sample <= t.getValue()+tolerance:
		t.addValue(sample)
	}
}

// listUnexplained yields the other end and the transit time of each hit of peer, or by its markers, that no link explains.
func (t *table) listUnexplained(peer peerIndex) iter.Seq2[peerIndex, float32] {
	return func(yield func(peerIndex, float32) bool) {
		for _, c := range t.rows[peer] {
			if c.isHit() && c.explanationCount == 0 && !yield(t.probes[c.probe].source, c.hitAt-t.probes[c.probe].relayedAt) {
				return
			}
		}
		for _, index := range t.sourceProbes[peer] {
			marker := &t.probes[index]
			for _, h := range marker.hits {
				if t.rows[h.sink][marker.batch].explanationCount == 0 && !yield(h.sink, h.at-marker.relayedAt) {
					return
				}
			}
		}
	}
}

// seedStars tries to explain the hits of the latest batch that no star explains.
func (s *starSet) seedStars(maxStepCount int) {
	t := s.table
	probes := t.probes[t.batches[len(t.batches)-1].firstProbe:]
	first := s.table.hitCount // any number that varies, so that the limit does not always omit the same peers
	for offset := 0; offset < len(probes) && s.countSteps() < maxStepCount; offset++ {
		s.seedFromProbe(&probes[(first+offset)%len(probes)])
	}
}

func (s *starSet) seedFromProbe(marker *probe) {
	w := &s.workspaces[0]
	isExplained := func(h hit) bool {
		return w.table.rows[h.sink][marker.batch].explanationCount > 0 || s.hasPath(marker.source, h.sink, h.at-marker.relayedAt)
	}
	hits := slices.DeleteFunc(slices.Clone(marker.hits), isExplained)
	if len(hits) == 0 {
		return
	}
	var partners []peerIndex
	for partner, sample := range w.table.listUnexplained(marker.source) {
		if w.transits[partner].count == 0 {
			partners = append(partners, partner)
		}
		w.transits[partner].addSample(sample, w.window.tolerance)
	}
	slices.SortFunc(hits, func(a, b hit) int {
		return cmp.Or(cmp.Compare(w.transits[b.sink].count, w.transits[a.sink].count), cmp.Compare(a.at, b.at), cmp.Compare(a.sink, b.sink))
	})
	for _, h := range hits[:min(len(hits), maxSeedsPerProbe)] {
		if isExplained(h) {
			continue
		}
		seed, added := w.buildSeed(marker.source, h.sink), &star{index: len(s.stars)}
		if seed == nil || s.isDuplicate(added, seed) {
			continue
		}
		if links, _ := w.refineLinks(added, seed, seedRoundCount); len(links) >= minSeedLinkCount && !s.isDuplicate(added, links) {
			s.stars = append(s.stars, added)
			s.setLinks(added, links)
		}
	}
	for _, partner := range partners {
		w.transits[partner] = transit{}
	}
}

// hasPath reports whether a star links a and b with the given transit time. Its next refinement will count that hit.
func (s *starSet) hasPath(a, b peerIndex, transitTime float32) bool {
	for _, first := range s.peerLinks[a] {
		for _, second := range s.peerLinks[b] {
			if first.star == second.star && getDistance(first.delay+second.delay, transitTime) <= s.table.noise.window.tolerance {
				return true
			}
		}
	}
	return false
}

// branch is a third peer with transits to both ends of a path.
type branch struct {
	peer peerIndex
	// offset is the delay from the path's first end to the point at which the paths to peer leave it, and delay the rest.
	offset, delay float32
}

// buildSeed returns the star at the point on the path from a to b at which the most third peers branch off,
// or nil if there is none. w.transits holds the transits of a.
func (w *workspace) buildSeed(a, b peerIndex) []link {
	length, tolerance := w.transits[b].getValue(), w.window.tolerance
	var branches []branch
	w.stepCount += 4 * w.table.getBatchCount()
	for third, sample := range w.table.listUnexplained(b) {
		if w.transits[third].count == 0 {
			continue
		}
		fromA := w.transits[third].getValue()
		offset := (length + fromA - sample) / 2
		if min(offset, length-offset, fromA-offset) > -tolerance/4 && !w.stars.hasPath(a, third, fromA) && !w.stars.hasPath(b, third, sample) {
			branches = append(branches, branch{third, offset, fromA - offset})
		}
	}
	var best []link
	var bestOffset mean
	for _, center := range branches[:min(len(branches), maxBranchCenterCount)] {
		var links []link
		var offset mean
		for _, other := range branches {
			if getDistance(other.offset, center.offset) > offsetToleranceShare*tolerance {
				continue
			}
			if offset.addValue(other.offset); !slices.ContainsFunc(links, func(l link) bool { return l.peer == other.peer }) {
				links = append(links, link{peer: other.peer, delay: other.delay})
			}
		}
		if cmp.Or(cmp.Compare(len(links), len(best)), cmp.Compare(offset.count, bestOffset.count)) > 0 {
			best, bestOffset = links, offset
		}
	}
	if len(best) == 0 {
		return nil
	}
	return append(best, link{peer: a, delay: bestOffset.getValue()}, link{peer: b, delay: length - bestOffset.getValue()})
}
