package hidden

import (
	"cmp"
	"slices"

	"gossipmap/internal/platform/parallel"
)

const (
	// minLinkCount is the least number of links from which the delays of a star follow.
	minLinkCount = 3
	// refineInterval is the number of batches in which every star is refined once.
	refineInterval = 12
	// duplicateShare is the share of its links, or of its activations, that makes a star part of another.
	duplicateShare = 0.4
	// Up to workspaceCount cores revise groupSize stars at a time.
	workspaceCount, groupSize = 8, 128
	// maxStepsPerPeer limits the work of one batch on refinement, and again on seeds, in a network that yields many false stars.
	maxStepsPerPeer = 2000
)

// star is a candidate hidden peer.
type star struct {
	// links is in ascending order of delay. It is nil once the star has been discarded.
	links []link
	// leads holds the peers that have passed with one source only, and never failed.
	leads []link
	// index is the position in starSet.stars.
	index int
}

// starSet holds the candidates, and keeps cell.explanationCount equal to their passes.
type starSet struct {
	stars     []*star
	peerLinks [][]*link
	// nextRefined is the index of the star whose turn it is.
	nextRefined int
	table       *table
	// Seeds and confirmations use the first of workspaces.
	workspaces [workspaceCount]workspace
}

func (s *starSet) setPeerCount(peerCount int) { s.peerLinks = extendSlice(s.peerLinks, peerCount) }

func (s *starSet) countLinks(isCounted func(*link) bool) int {
	count := 0
	for _, candidate := range s.stars {
		for index := range candidate.links {
			if isCounted(&candidate.links[index]) {
				count++
			}
		}
	}
	return count
}

// update refines a share of the stars, and seeds new ones from the latest batch.
func (s *starSet) update(t *table) {
	s.prepare(t)
	maxStepCount := maxStepsPerPeer * len(t.rows)
	for remaining := (len(s.stars) + refineInterval - 1) / refineInterval; remaining > 0 && s.countSteps() < maxStepCount; {
		first := s.nextRefined % len(s.stars)
		group := s.stars[first:min(first+min(remaining, groupSize), len(s.stars))]
		s.reviseStars(group, (*workspace).refineStar)
		s.nextRefined, remaining = first+len(group), remaining-len(group)
	}
	s.removeDiscardedStars()
	s.seedStars(s.countSteps() + maxStepCount)
}

// fixStars refines all stars for the last time, and forgets their confirmations.
func (s *starSet) fixStars(t *table) {
	s.prepare(t)
	for _, revise := range []revision{(*workspace).refineStar, (*workspace).recountStar} {
		for group := range slices.Chunk(s.stars, groupSize) {
			s.reviseStars(group, revise)
		}
		s.removeDiscardedStars()
	}
}

func (s *starSet) prepare(t *table) {
	s.table = t
	for index := range s.workspaces {
		s.workspaces[index].prepare(s, t)
	}
}

func (s *starSet) countSteps() (count int) {
	for index := range s.workspaces {
		count += s.workspaces[index].stepCount
	}
	return count
}

// revision returns the new links and leads of a star, and modifies only the workspace.
type revision func(*workspace, *star) (links, leads []link)

// reviseStars revises all stars of group from the same state, so the result does not depend on the number of cores.
func (s *starSet) reviseStars(group []*star, revise revision) {
	links, leads := make([][]link, len(group)), make([][]link, len(group))
	parallel.ProcessIndexes(min(len(s.workspaces), len(group)), func(first int) {
		for index := first; index < len(group); index += len(s.workspaces) {
			links[index], leads[index] = revise(&s.workspaces[first], group[index])
		}
	})
	for index, revised := range group {
		if s.isDuplicate(revised, links[index]) {
			links[index] = nil
		}
		s.setLinks(revised, links[index])
		revised.leads = leads[index]
	}
}

// overlap describes the links of a star that another star has too, with about the same delays.
type overlap struct {
	linkCount int
	// sourceShare is their share of the activations by the star's own sources.
	sourceShare float64
}

// listOverlaps compares links with each star, other than own, that is at least as large and has some of them.
func (s *starSet) listOverlaps(own *star, links []link) map[*star]overlap {
	overlaps, sourcePassCount := map[*star]overlap{}, 0
	for index := range links {
		sourcePassCount += links[index].sourcePassCount
	}
	for index := range links {
		l := &links[index]
		for _, other := range s.peerLinks[l.peer] {
			if other.star != own && len(other.star.links) >= len(links) && getDistance(other.delay, l.delay) <= s.table.noise.window.timeout {
				sum := overlaps[other.star]
				overlaps[other.star] = overlap{sum.linkCount + 1, sum.sourceShare + float64(l.sourcePassCount)/float64(max(1, sourcePassCount))}
			}
		}
	}
	return overlaps
}

// isDuplicate reports whether another star has too many of links for a coincidence, or the sources that activate them.
// Hits that lagged, or that the other star has not counted yet, form such stars.
func (s *starSet) isDuplicate(tested *star, links []link) bool {
	for _, shared := range s.listOverlaps(tested, links) {
		if shared.linkCount >= 2 && float64(shared.linkCount) >= duplicateShare*float64(len(links)) || shared.linkCount >= 3 && shared.sourceShare >= duplicateShare {
			return true
		}
	}
	return false
}

func (s *starSet) removeDiscardedStars() {
	s.stars = slices.DeleteFunc(s.stars, func(candidate *star) bool { return candidate.links == nil })
	for index, kept := range s.stars {
		kept.index = index
	}
}

func (s *starSet) setLinks(changed *star, links []link) {
	t := s.table
	for _, old := range changed.links {
		s.peerLinks[old.peer] = slices.DeleteFunc(s.peerLinks[old.peer], func(other *link) bool { return other.star == changed })
		for _, pass := range old.getOwnPasses() {
			t.rows[old.peer][t.probes[pass].batch].explanationCount--
		}
	}
	slices.SortFunc(links, func(a, b link) int { return cmp.Or(cmp.Compare(a.delay, b.delay), cmp.Compare(a.peer, b.peer)) })
	changed.links = links
	for index := range links {
		added := &links[index]
		s.peerLinks[added.peer] = append(s.peerLinks[added.peer], added)
		for _, pass := range added.getOwnPasses() {
			t.rows[added.peer][t.probes[pass].batch].explanationCount++
		}
	}
}
