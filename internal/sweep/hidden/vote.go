package hidden

import "slices"

const (
	// maxVoteCenterCount limits the quadratic search among a peer's votes.
	maxVoteCenterCount = 8
	// Two votes are enough while at most maxCoincidenceShare peers for each link of a star have them by chance.
	maxCoincidenceShare = 0.35
)

// vote is the delay that a path from the peer of one link implies for a link to its other end.
type vote struct {
	// next is the index of the previous vote for that end, or 0.
	next, link int32
	delay      float32
}

// candidate is a peer outside a star, for whose delay voteCount of its links vote.
type candidate struct {
	peer      peerIndex
	delay     float32
	voteCount int
}

// castVotes replaces the workspace's votes by those of links.
func (w *workspace) castVotes(links []link) {
	for _, peer := range w.votedPeers {
		w.voteHeads[peer] = 0
	}
	w.votes, w.votedPeers = append(w.votes[:0], vote{}), w.votedPeers[:0]
	for index := range links {
		for _, p := range w.table.paths[links[index].peer] {
			added := vote{next: w.voteHeads[p.peer], link: int32(index), delay: p.transit - links[index].delay}
			if added.delay < -w.window.tolerance/2 {
				continue
			}
			if added.next == 0 {
				w.votedPeers = append(w.votedPeers, p.peer)
			}
			w.voteHeads[p.peer], w.votes = int32(len(w.votes)), append(w.votes, added)
		}
	}
	w.stepCount += 2 * len(w.votes)
}

// listCandidates returns the peers outside links for which at least two of the votes agree. coincidenceCount
// estimates how many do so by chance: it counts the peers with two votes whose difference is in a control interval of the same width.
func (w *workspace) listCandidates(links []link) (candidates []candidate, coincidenceCount int) {
	defer w.numberLinks(links)()
	for _, peer := range w.votedPeers {
		head := &w.votes[w.voteHeads[peer]]
		if head.next == 0 || w.linkNumbers[peer] != 0 {
			continue
		}
		if elected := w.countVotes(peer); elected.voteCount >= minPartnerCount {
			candidates = append(candidates, elected)
		}
		if previous := &w.votes[head.next]; previous.link != head.link && getDistance(getDistance(head.delay, previous.delay), 1.5*w.window.tolerance) <= w.window.tolerance/2 {
			coincidenceCount++
		}
	}
	return candidates, coincidenceCount
}

// selectCandidates is listCandidates, but requires a third vote if too many peers have two by chance.
func (w *workspace) selectCandidates(links []link) []candidate {
	candidates, coincidenceCount := w.listCandidates(links)
	if len(links) <= minLinkCount || float64(coincidenceCount) <= maxCoincidenceShare*float64(len(links)) {
		return candidates
	}
	return slices.DeleteFunc(candidates, func(c candidate) bool { return c.voteCount == minPartnerCount })
}

// countVotes returns the delay of peer on which most links agree.
func (w *workspace) countVotes(peer peerIndex) (best candidate) {
	head := w.voteHeads[peer]
	for center, centerCount := head, 0; center != 0 && centerCount < maxVoteCenterCount; center, centerCount = w.votes[center].next, centerCount+1 {
		delay, lastLink := mean{}, int32(-1)
		for index := head; index != 0; index = w.votes[index].next {
			if other := &w.votes[index]; other.link != lastLink && getDistance(other.delay, w.votes[center].delay) <= w.window.tolerance {
				lastLink = other.link
				delay.addValue(other.delay)
			}
		}
		if int(delay.count) > best.voteCount {
			best = candidate{peer, delay.getValue(), int(delay.count)}
		}
	}
	return best
}
