package hidden

import (
	"cmp"
	"slices"
)

const (
	// A star is a duplicate of a larger one that has over duplicateShare of its links, or duplicateLinkCount of them.
	duplicateShare, duplicateLinkCount = 0.4, 4
	// minCrossPathCount is the number of a star's peers to which paths must lead from another, to be part of it.
	minCrossPathCount = 3
)

// sharedPeer is a peer that has a link to the star in question and to another.
type sharedPeer struct {
	starIndex int
	// own is the index of its link to the first.
	own   int
	other *link
}

// listOverlaps returns, for each star other than own that has at least two peers of links, those peers. The result is valid until the next call.
func (w *workspace) listOverlaps(own *star, links []link) (overlaps [][]sharedPeer) {
	w.sharedCounts = extendSlice(w.sharedCounts, len(w.stars.stars))
	for index := range links {
		for _, other := range w.stars.peerLinks[links[index].peer] {
			w.sharedCounts[other.star.index]++
		}
	}
	shared := w.shared[:0]
	for index := range links {
		for _, other := range w.stars.peerLinks[links[index].peer] {
			if w.sharedCounts[other.star.index] >= 2 && other.star != own {
				shared = append(shared, sharedPeer{other.star.index, index, other})
			}
		}
	}
	for index := range links {
		for _, other := range w.stars.peerLinks[links[index].peer] {
			w.sharedCounts[other.star.index] = 0
		}
		w.stepCount += 3 * len(w.stars.peerLinks[links[index].peer])
	}
	slices.SortFunc(shared, func(a, b sharedPeer) int {
		return cmp.Or(cmp.Compare(a.starIndex, b.starIndex), cmp.Compare(a.own, b.own))
	})
	for w.shared = shared; len(shared) > 0; {
		count := 1
		for count < len(shared) && shared[count].starIndex == shared[0].starIndex {
			count++
		}
		overlaps, shared = append(overlaps, shared[:count]), shared[count:]
	}
	return overlaps
}

// findRivals sets the rivals of links, among the stars other than parts. Of two stars that explain a path, the one whose two links have more partners owns it.
func (w *workspace) findRivals(own *star, links []link, parts []*star) {
	for index := range links {
		links[index].rivals = nil
	}
	for _, overlap := range w.listOverlaps(own, links) {
		if slices.Contains(parts, overlap[0].other.star) {
			continue
		}
		for position, first := range overlap {
			for _, second := range overlap[:position] {
				a, b := &links[first.own], &links[second.own]
				isStronger := min(first.other.countPartners(), second.other.countPartners()) > max(minPartnerCount, min(a.countPartners(), b.countPartners()))
				if isStronger && getDistance(a.delay+b.delay, first.other.delay+second.other.delay) <= w.window.tolerance {
					a.rivals, b.rivals = append(a.rivals, b.peer), append(b.rivals, a.peer)
				}
			}
		}
	}
}

func (w *workspace) countEqualDelays(overlap []sharedPeer, links []link) (count int) {
	for _, shared := range overlap {
		if getDistance(shared.other.delay, links[shared.own].delay) <= w.window.tolerance {
			count++
		}
	}
	return count
}

// isDuplicate reports whether a star that is at least as large has too many of links for a coincidence.
func (w *workspace) isDuplicate(tested *star, links []link) bool {
	for _, overlap := range w.listOverlaps(tested, links) {
		count := w.countEqualDelays(overlap, links)
		if len(overlap[0].other.star.links) >= len(links) && (count >= duplicateLinkCount || count >= 2 && float64(count) > duplicateShare*float64(len(links))) {
			return true
		}
	}
	return false
}

// findParts returns the stars, no larger than that of links, that are probably the same hidden peer: they have a
// link in common with it, paths lead from its other links to theirs, and those do not fail. It reads the votes of links.
func (w *workspace) findParts(own *star, links []link, activations []activation) (parts []*star) {
	var tested []*star
	for index := range links {
		for _, shared := range w.stars.peerLinks[links[index].peer] {
			other := shared.star
			if other == own || len(other.links) > len(links) || getDistance(shared.delay, links[index].delay) > w.window.tolerance ||
				w.countCrossPaths(links, other, index) < minCrossPathCount || slices.Contains(tested, other) {
				continue
			}
			tested = append(tested, other)
			var outcomes tally
			for otherIndex := range other.links {
				if l := &other.links[otherIndex]; l.isCore && !hasPeer(links, l.peer) {
					w.testPeer(l.peer, l.delay, activations, &outcomes)
				}
			}
			if outcomes.passCount > passesPerVerifiedFailure*outcomes.verifiedFailureCount {
				parts = append(parts, other)
			}
		}
	}
	return parts
}

// countCrossPaths counts the peers of other to which a path leads from one of links that other lacks,
// as if they were one star. It omits the peer of links[omitted], and reads the votes of links.
func (w *workspace) countCrossPaths(links []link, other *star, omitted int) (count int) {
	for index := range other.links {
		l := &other.links[index]
		for next := w.voteHeads[l.peer]; next != 0 && l.peer != links[omitted].peer; next = w.votes[next].next {
			cast := &w.votes[next]
			if int(cast.link) != omitted && getDistance(cast.delay, l.delay) <= w.window.tolerance && !w.hasLink(other, links[cast.link].peer, links[cast.link].delay) {
				count++
				break
			}
		}
	}
	w.stepCount += 2 * len(other.links)
	return count
}

// hasLink reports whether s has a link to peer with about the given delay.
func (w *workspace) hasLink(s *star, peer peerIndex, delay float32) bool {
	return slices.ContainsFunc(w.stars.peerLinks[peer], func(l *link) bool { return l.star == s && getDistance(l.delay, delay) <= 2*w.window.tolerance })
}
