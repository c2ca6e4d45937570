package hidden

import (
	"cmp"
	"slices"

	"gossipmap/internal/platform/parallel"
)

const (
	// minLinkCount is the least number of links from which the delays of a star follow.
	minLinkCount = 3
	// Every star is refined once in minRefineInterval batches, or refinementsPerHistory times in those that are evidence if that is less often.
	minRefineInterval, refinementsPerHistory = 8, 20
	// Up to workspaceCount cores refine groupSize stars at a time.
	workspaceCount, groupSize = 8, 128
	// maxStepsPerPeer limits the work of one batch on refinement, and again on seeds, in a network that yields many false stars.
	maxStepsPerPeer = 8000
)

// star is a candidate hidden peer.
type star struct {
	// links is in ascending order of delay. It is nil once the star has been discarded.
	links []link
	// index is the position in starSet.stars.
	index int
}

// starSet holds the candidates.
type starSet struct {
	stars     []*star
	peerLinks [][]*link
	// nextRefined is the index of the star whose turn it is.
	nextRefined int
	table       *table
	// Seeds use the first of workspaces.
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
	paths, interval := s.addPaths(), t.getRefineInterval()
	maxStepCount := maxStepsPerPeer * len(t.rows)
	for remaining := (len(s.stars) + interval - 1) / interval; remaining > 0 && s.countSteps() < maxStepCount; {
		first := s.nextRefined % len(s.stars)
		group := s.stars[first:min(first+min(remaining, groupSize), len(s.stars))]
		s.refineStars(group)
		s.nextRefined, remaining = first+len(group), remaining-len(group)
	}
	s.removeDiscardedStars()
	s.seedStars(paths, s.countSteps()+maxStepCount)
}

func (t *table) getRefineInterval() int {
	return max(minRefineInterval, (t.getBatchCount()-t.getFirstBatch())/refinementsPerHistory)
}

// fixStars refines all stars for the last time, and forgets their confirmations and attempts.
func (s *starSet) fixStars(t *table) {
	s.prepare(t)
	for group := range slices.Chunk(s.stars, groupSize) {
		s.refineStars(group)
	}
	s.removeDiscardedStars()
	for _, fixed := range s.stars {
		for index := range fixed.links {
			fixed.links[index].attempts = attempts{}
		}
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

// processStars calls process for each index of group, on several cores.
func (s *starSet) processStars(group []*star, process func(w *workspace, index int)) {
	parallel.ProcessIndexes(min(len(s.workspaces), len(group)), func(first int) {
		for index := first; index < len(group); index += len(s.workspaces) {
			process(&s.workspaces[first], index)
		}
	})
}

// refineStars refines all stars of group from the same state, so the result does not depend on the number of cores.
func (s *starSet) refineStars(group []*star) {
	links := make([][]link, len(group))
	s.processStars(group, func(w *workspace, index int) { links[index] = w.refineLinks(group[index], group[index].links, 1) })
	for index, refined := range group {
		if s.workspaces[0].isDuplicate(refined, links[index]) {
			links[index] = nil
		}
		s.setLinks(refined, links[index])
	}
}

func (s *starSet) removeDiscardedStars() {
	s.stars = slices.DeleteFunc(s.stars, func(candidate *star) bool { return candidate.links == nil })
	for index, kept := range s.stars {
		kept.index = index
	}
}

func (s *starSet) setLinks(changed *star, links []link) {
	for _, old := range changed.links {
		s.peerLinks[old.peer] = slices.DeleteFunc(s.peerLinks[old.peer], func(other *link) bool { return other.star == changed })
	}
	slices.SortFunc(links, func(a, b link) int { return cmp.Or(cmp.Compare(a.delay, b.delay), cmp.Compare(a.peer, b.peer)) })
	changed.links = links
	for index := range links {
		added := &links[index]
		s.peerLinks[added.peer] = append(s.peerLinks[added.peer], added)
	}
}
