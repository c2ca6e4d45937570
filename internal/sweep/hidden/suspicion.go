package hidden

import "slices"

// minBranchShare of the tolerance is the least delay between a star and a second hidden peer that can be told from it.
const minBranchShare = 0.75

// suspicion holds the results of the direct tests of whether a link leads through a second hidden peer, which copies the
// star, or belongs to a larger star.
type suspicion struct {
	// branchCount is the most paths from the link's peer to others near the star that leave the link at one point.
	branchCount int
	// relayedPassCount is the most passes in which the other links of one star, which has a faster link to the peer, passed too.
	relayedPassCount int
	// sharedShare is the largest share of the passes that a faster link of the peer has too.
	sharedShare float64
}

// starSuspicion describes how much a star resembles one that is at least as large, and has a link in common with it.
type starSuspicion struct {
	// sharedCount counts the further links in common, and crossPathCount the other links that a path reaches.
	sharedCount, crossPathCount int
	links                       []suspicion
}

// examineStar applies the direct tests to s and its links.
func (w *workspace) examineStar(s *star) starSuspicion {
	examined := starSuspicion{links: make([]suspicion, len(s.links))}
	activations := w.findActivations(s.links, w.table.getFirstBatch())
	w.castVotes(s.links)
	// The neighbors of a second hidden peer are links of the star, or candidates that have failed.
	delays := map[peerIndex]float32{}
	candidates, _ := w.listCandidates(s.links)
	for _, c := range candidates {
		delays[c.peer] = c.delay
	}
	for index := range s.links {
		delays[s.links[index].peer] = s.links[index].delay
	}
	for index := range s.links {
		l, suspected := &s.links[index], &examined.links[index]
		suspected.branchCount = w.countBranches(l, delays)
		for _, other := range w.stars.peerLinks[l.peer] {
			if other.star == s {
				continue
			}
			offset := l.delay - other.delay
			isTwin := getDistance(offset, 0) <= w.window.tolerance && len(other.star.links) >= len(s.links)
			if isTwin {
				examined.crossPathCount = max(examined.crossPathCount, w.countCrossPaths(s.links, other.star, index))
			}
			if isTwin || offset >= w.window.tolerance/2 {
				suspected.relayedPassCount = max(suspected.relayedPassCount, w.countRelayedPasses(l, other, activations))
			}
			if offset > 0 {
				suspected.sharedShare = max(suspected.sharedShare, measureSharedPasses(l, other))
			}
		}
	}
	for _, overlap := range w.listOverlaps(s, s.links) {
		if len(overlap[0].other.star.links) >= len(s.links) {
			examined.sharedCount = max(examined.sharedCount, w.countEqualDelays(overlap, s.links)-1)
		}
	}
	return examined
}

// countBranches returns suspicion.branchCount. delays holds those of the peers near the star of l.
func (w *workspace) countBranches(l *link, delays map[peerIndex]float32) (count int) {
	var offsets []float32
	for _, p := range w.table.paths[l.peer] {
		delay, isNear := delays[p.peer]
		if offset := (l.delay + delay - p.transit) / 2; isNear && offset > minBranchShare*w.window.tolerance && offset < min(l.delay, delay) {
			offsets = append(offsets, offset)
		}
	}
	slices.Sort(offsets)
	for first, last := 0, 0; last < len(offsets); last++ {
		for offsets[last]-offsets[first] > minBranchShare*w.window.tolerance {
			first++
		}
		count = max(count, last-first+1)
	}
	return count
}

// countRelayedPasses counts the passes of l that the star of other, a link of the same peer, relayed. It returns 0 if that star also failed often.
func (w *workspace) countRelayedPasses(l, other *link, activations []activation) int {
	offset, relayedCount, failedCount := l.delay-other.delay, 0, 0
	for index := range activations {
		a := &activations[index]
		if a.entry == noEntry || a.classifyCell(&w.table.rows[l.peer][a.batch], l.delay, w.window) != outcomePass {
			continue
		}
		entry := &l.star.links[a.entry]
		if entry == l || w.hasLink(other.star, entry.peer, entry.delay+offset) {
			continue
		}
		var counts [outcomeFailure + 1]int
		for siblingIndex := range other.star.links {
			if sibling := &other.star.links[siblingIndex]; sibling.isCore && sibling != other && sibling.peer != entry.peer {
				counts[a.classifyCell(&w.table.rows[sibling.peer][a.batch], offset+sibling.delay, w.window)]++
			}
		}
		if counts[outcomePass] > 2*counts[outcomeFailure] {
			relayedCount++
		} else if counts[outcomeFailure] > 0 {
			failedCount++
		}
	}
	if relayedCount <= 2*failedCount {
		return 0
	}
	return relayedCount
}

// measureSharedPasses returns the share of the passes of l that other has too.
func measureSharedPasses(l, other *link) float64 {
	count := 0
	for _, pass := range l.passes {
		if _, isShared := slices.BinarySearch(other.passes, pass); isShared {
			count++
		}
	}
	return float64(count) / float64(max(1, len(l.passes)))
}
