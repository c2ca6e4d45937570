package hidden

import (
	"slices"
)

// fitIterationCount is the number of alternating steps of one fit. A star is fitted again at each refinement.
const fitIterationCount = 6

// workspace holds the buffers of the inference. Those that are indexed by peer are zero between calls.
type workspace struct {
	stars  *starSet
	table  *table
	window window
	// stepCount counts the cells that were read since prepare.
	stepCount int

	activations []activation
	arrivals    []arrival
	trials      []trial
	rows        [][]cell
	// linkNumbers holds 1 plus the index of a peer's link.
	linkNumbers []int32
	// voteHeads holds the index of a peer's latest vote.
	voteHeads []int32
	votes     []vote
	equations []equation
	transits  []transit
}

func (w *workspace) prepare(stars *starSet, t *table) {
	w.stars, w.table, w.window, w.stepCount = stars, t, t.noise.window, 0
	w.linkNumbers, w.voteHeads, w.transits = extendSlice(w.linkNumbers, len(t.rows)), extendSlice(w.voteHeads, len(t.rows)), extendSlice(w.transits, len(t.rows))
}

func (w *workspace) refineStar(refined *star) (links, leads []link) {
	return w.refineLinks(refined, refined.links, 1)
}

// recountStar keeps the links and their order, on which the bits of their partners depend.
func (w *workspace) recountStar(counted *star) (links, leads []link) {
	links = slices.Clone(counted.links)
	activations := w.findActivations(links, 0)
	for index := range links {
		links[index].confirmation = confirmation{}
		w.testLink(&links[index], true, activations, len(links))
	}
	return links, nil
}

// refineLinks alternates between testing links against the activations and fitting their delays. It
// returns nil if they are no star. It does not modify links.
func (w *workspace) refineLinks(refined *star, links []link, maxRoundCount int) (accepted, leads []link) {
	for range maxRoundCount {
		activations := w.findActivations(links, 0)
		accepted, leads = make([]link, 0, len(links)), nil
		for _, kept := range links {
			if kept.star = refined; w.testLink(&kept, true, activations, len(links)) {
				accepted = append(accepted, kept)
			}
		}
		keptCount := len(accepted)
		for _, added := range w.findCandidates(links, activations) {
			if added.star = refined; w.testLink(&added, false, activations, len(links)) {
				accepted = append(accepted, added)
			} else if added.verifiedPassCount > 0 && added.verifiedFailureCount == 0 {
				leads = append(leads, added)
			}
		}
		if !isStar(accepted) {
			return nil, nil
		}
		w.fitDelays(accepted, activations)
		if keptCount == len(links) && keptCount == len(accepted) {
			break
		}
		links = accepted
	}
	return accepted, leads
}

// isStar reports whether links are enough, and explain hits of their own.
func isStar(links []link) bool {
	sinkCount := 0
	for index := range links {
		sinkCount += min(1, links[index].passCount)
	}
	return len(links) >= minLinkCount && sinkCount >= minLinkCount-1
}

// vote is the delay that one activation implies for a peer outside the star.
type vote struct {
	next   int32
	source peerIndex
	delay  float32
	// isNew is true for a hit that no link explains, and for the source of the activation.
	isNew bool
}

// findCandidates returns a link for each peer outside links that was a sink or the source of an activation.
func (w *workspace) findCandidates(links []link, activations []activation) (candidates []link) {
	w.votes = append(w.votes[:0], vote{})
	var peers []peerIndex
	addVote := func(peer peerIndex, added vote) {
		if added.delay < -w.window.tolerance/2 {
			return
		}
		if added.next = w.voteHeads[peer]; added.next == 0 {
			peers = append(peers, peer)
		}
		w.voteHeads[peer], w.votes = int32(len(w.votes)), append(w.votes, added)
	}
	for index := range activations {
		a := &activations[index]
		marker := &w.table.probes[a.probe]
		if a.isRefuted() {
			continue
		}
		if !a.isDirect {
			addVote(a.source, vote{source: a.source, delay: a.relayedAt - marker.relayedAt, isNew: true})
		}
		for _, h := range marker.hits {
			if c := &w.table.rows[h.sink][a.batch]; a.getSupport(c.slot, outcomeNone) >= supportLikely {
				addVote(h.sink, vote{source: a.source, delay: h.at - a.relayedAt, isNew: c.explanationCount == 0})
			}
		}
	}
	for index := range links {
		w.voteHeads[links[index].peer] = 0
	}
	for _, peer := range peers {
		if delay, isFound := w.countVotes(w.voteHeads[peer]); isFound {
			candidates = append(candidates, link{peer: peer, delay: delay})
		}
		w.voteHeads[peer] = 0
	}
	return candidates
}

// maxVoteCenterCount limits the quadratic search among a peer's votes.
const maxVoteCenterCount = 8

// countVotes returns the delay on which most votes from head on agree. It requires a new vote or two sources.
func (w *workspace) countVotes(head int32) (delay float32, isFound bool) {
	bestScore := 0
	for center, centerCount := head, 0; center != 0 && centerCount < maxVoteCenterCount; center, centerCount = w.votes[center].next, centerCount+1 {
		count, sum, hasTwoSources := 0, float32(0), false
		for index := head; index != 0; index = w.votes[index].next {
			if other := &w.votes[index]; getDistance(other.delay, w.votes[center].delay) <= w.window.tolerance {
				count, sum, hasTwoSources = count+1, sum+other.delay, hasTwoSources || other.source != w.votes[center].source
			}
		}
		score := count
		if hasTwoSources {
			score += 2 * count
		}
		if score > bestScore && (hasTwoSources || w.votes[center].isNew) {
			bestScore, delay = score, sum/float32(count)
		}
	}
	return delay, bestScore > 0
}

// equation states that an activation's relay time plus sign times a link's delay is at.
type equation struct {
	activation, link int
	sign, at         float32
}

// fitDelays finds the least-squares delays of links, by alternating between them and the relay times.
func (w *workspace) fitDelays(links []link, activations []activation) {
	equations := w.equations[:0]
	for linkIndex := range links {
		l, row := &links[linkIndex], w.table.rows[links[linkIndex].peer]
		for index := range activations {
			a := &activations[index]
			if a.source == l.peer {
				if relayedAt := w.table.probes[a.probe].relayedAt; getDistance(a.relayedAt, relayedAt+l.delay) <= w.window.tolerance {
					equations = append(equations, equation{index, linkIndex, -1, relayedAt})
				}
			} else if c := &row[a.batch]; c.probe == a.probe && a.classifyCell(c, l.delay, w.window) == outcomePass {
				equations = append(equations, equation{index, linkIndex, 1, c.hitAt})
			}
		}
	}
	w.equations = equations
	relayTimes, delays := make([]mean, len(activations)), make([]mean, len(links))
	for range fitIterationCount {
		clear(relayTimes)
		clear(delays)
		for _, e := range equations {
			relayTimes[e.activation].addValue(e.at - e.sign*links[e.link].delay)
		}
		for _, e := range equations {
			delays[e.link].addValue(e.sign * (e.at - relayTimes[e.activation].getValue()))
		}
		for index, delay := range delays {
			if delay.count > 0 {
				links[index].delay = delay.getValue()
			}
		}
	}
}

type mean struct{ sum, count float32 }

func (m *mean) addValue(value float32) { m.sum, m.count = m.sum+value, m.count+1 }
func (m *mean) getValue() float32      { return m.sum / m.count }
