package hidden

import "slices"

const (
	// seedRoundCount is the number of refinements of a new star, after which it needs minSeedLinkCount links. Three peers form a star by coincidence too often.
	seedRoundCount, minSeedLinkCount = 3, 4
	// maxSeedsPerPath limits the points of one path at which a star is tried.
	maxSeedsPerPath = 3
	// maxBranchCenterCount limits the quadratic search among the branches of a path.
	maxBranchCenterCount = 64
	// An offset is half of a sum of transits, so its tolerance is offsetToleranceShare of that of a transit.
	offsetToleranceShare = 0.6
)

// seedStars tries to explain those of paths that no star explains.
func (s *starSet) seedStars(paths []pathEnds, maxStepCount int) {
	w := &s.workspaces[0]
	first := s.table.hitCount // any number that varies, so that the limit does not always omit the same peers
	for offset := 0; offset < len(paths) && s.countSteps() < maxStepCount; offset++ {
		ends := paths[(first+offset)%len(paths)]
		if s.hasPath(ends) {
			continue
		}
		for _, seed := range w.listSeeds(ends) {
			added := &star{index: len(s.stars)}
			if links := w.growSeed(added, seed); links != nil {
				s.stars = append(s.stars, added)
				s.setLinks(added, links)
				break
			}
		}
	}
}

// growSeed returns the links of a new star, or nil.
func (w *workspace) growSeed(added *star, seed []link) []link {
	if len(seed) < minSeedLinkCount {
		w.castVotes(seed)
		for _, c := range w.selectCandidates(seed) {
			seed = append(seed, link{peer: c.peer, delay: c.delay})
		}
	}
	if len(seed) < minSeedLinkCount || w.isDuplicate(added, seed) {
		return nil
	}
	links := w.refineLinks(added, seed, seedRoundCount)
	if len(links) < minSeedLinkCount || w.isDuplicate(added, links) {
		return nil
	}
	return links
}

// branch is a third peer with paths to both ends of a path.
type branch struct {
	peer peerIndex
	// offset is the delay from the path's first end to the point at which the paths to peer leave it, and delay the rest.
	offset, delay float32
}

// listBranches omits the paths that a star explains.
func (w *workspace) listBranches(ends pathEnds) (branches []branch) {
	fromA, fromB := w.table.paths[ends.a], w.table.paths[ends.b]
	for index := range fromA {
		if number := &w.pathNumbers[fromA[index].peer]; *number == 0 || fromA[index].transit < fromA[*number-1].transit {
			*number = int32(index + 1)
		}
	}
	for _, second := range fromB {
		if w.pathNumbers[second.peer] == 0 {
			continue
		}
		first := fromA[w.pathNumbers[second.peer]-1]
		offset := (ends.transit + first.transit - second.transit) / 2
		if min(offset, ends.transit-offset, first.transit-offset) > -w.window.tolerance/4 &&
			!w.stars.hasPath(pathEnds{ends.a, first.peer, first.transit}) && !w.stars.hasPath(pathEnds{ends.b, second.peer, second.transit}) {
			branches = append(branches, branch{first.peer, offset, first.transit - offset})
		}
	}
	for _, first := range fromA {
		w.pathNumbers[first.peer] = 0
	}
	w.stepCount += 2*len(fromA) + len(fromB)
	return branches
}

// listSeeds returns stars at the points of a path at which third peers branch off, the largest first.
func (w *workspace) listSeeds(ends pathEnds) (seeds [][]link) {
	branches := w.listBranches(ends)
	for len(branches) > 0 && len(seeds) < maxSeedsPerPath {
		var center float32
		isNear := func(other branch) bool {
			return getDistance(other.offset, center) <= offsetToleranceShare*w.window.tolerance
		}
		counts := make([]int, min(len(branches), maxBranchCenterCount))
		for index := range counts {
			center = branches[index].offset
			for _, other := range branches {
				if isNear(other) {
					counts[index]++
				}
			}
		}
		center = branches[slices.Index(counts, slices.Max(counts))].offset
		var links []link
		var offset mean
		for _, other := range branches {
			if isNear(other) && !hasPeer(links, other.peer) {
				offset.addValue(other.offset)
				links = append(links, link{peer: other.peer, delay: other.delay})
			}
		}
		seeds = append(seeds, append(links, link{peer: ends.a, delay: offset.getValue()}, link{peer: ends.b, delay: ends.transit - offset.getValue()}))
		branches = slices.DeleteFunc(branches, isNear)
	}
	return seeds
}
