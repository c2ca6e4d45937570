package hidden

import "slices"

// fitIterationCount is the number of alternating steps of one fit. A star is fitted again at each refinement.
const fitIterationCount = 6

// workspace holds the buffers of the inference.
type workspace struct {
	stars  *starSet
	table  *table
	window window
	// stepCount counts the cells and paths that were read since prepare.
	stepCount int

	activations []activation
	rows        [][]cell
	column      column
	// linkNumbers holds 1 plus the index of a peer's link, and pathNumbers of its path. Both are zero between calls.
	linkNumbers, pathNumbers []int32
	// voteHeads holds the index of the latest vote for each of votedPeers, and is zero for other peers.
	voteHeads  []int32
	votes      []vote
	votedPeers []peerIndex
	equations  []equation
	// sharedCounts is indexed by star, and zero between calls.
	sharedCounts []int32
	shared       []sharedPeer
}

func (w *workspace) prepare(stars *starSet, t *table) {
	w.stars, w.table, w.window, w.stepCount = stars, t, t.noise.window, 0
	for _, buffer := range []*[]int32{&w.linkNumbers, &w.pathNumbers, &w.voteHeads} {
		*buffer = extendSlice(*buffer, len(t.rows))
	}
}

// numberLinks sets linkNumbers, until the returned function is called.
func (w *workspace) numberLinks(links []link) (reset func()) {
	for index := range links {
		w.linkNumbers[links[index].peer] = int32(index + 1)
	}
	return func() {
		for index := range links {
			w.linkNumbers[links[index].peer] = 0
		}
	}
}

// refineLinks alternates between testing links against the activations and fitting their delays. It
// returns nil if they are no star. It does not modify links.
func (w *workspace) refineLinks(refined *star, links []link, maxRoundCount int) []link {
	links = slices.Clone(links)
	for range maxRoundCount {
		activations, oldCount := w.findActivations(links, w.table.getFirstBatch()), len(links)
		if links = w.addCandidates(refined, links, activations); len(links) > oldCount {
			activations = w.findActivations(links, w.table.getFirstBatch())
		}
		w.countOutcomes(links, activations)
		w.fitDelays(links, activations)
		testedCount := len(links)
		if links = slices.DeleteFunc(links, func(l link) bool { return !l.isPlausible(l.countPartners()) }); len(links) < minLinkCount {
			return nil
		}
		w.markCore(links)
		for index := range links {
			l := &links[index]
			if l.star, l.confirmation = refined, (confirmation{}); l.isEstablished() {
				l.attempts = attempts{}
			}
		}
		if len(links) == testedCount && testedCount == oldCount {
			break
		}
	}
	return links
}

// addCandidates appends the links of the other parts of a star, and those for which enough links vote, unless they fail. It sets the rivals of all.
func (w *workspace) addCandidates(own *star, links []link, activations []activation) []link {
	w.castVotes(links)
	parts := w.findParts(own, links, activations)
	for _, part := range parts {
		for index := range part.links {
			if l := &part.links[index]; !hasPeer(links, l.peer) {
				links = append(links, link{peer: l.peer, delay: l.delay})
			}
		}
	}
	keptCount := len(links)
	candidates := slices.DeleteFunc(w.selectCandidates(links), func(c candidate) bool {
		var outcomes tally
		w.testPeer(c.peer, c.delay, activations, &outcomes)
		return !outcomes.isPlausible(c.voteCount)
	})
	for _, c := range candidates {
		links = append(links, link{peer: c.peer, delay: c.delay})
	}
	w.findRivals(own, links, parts)
	kept := links[:keptCount]
	for index, c := range candidates {
		if added := links[keptCount+index]; c.voteCount-len(added.rivals) >= minPartnerCount {
			kept = append(kept, added)
		}
	}
	return kept
}

func hasPeer(links []link, peer peerIndex) bool {
	for index := range links {
		if links[index].peer == peer {
			return true
		}
	}
	return false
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
			if c := &row[a.batch]; a.entry == linkIndex && a.passWeight > 0 {
				equations = append(equations, equation{index, linkIndex, -1, c.hitAt})
			} else if c.probe == a.probe && a.classifyCell(c, l.delay, w.window) == outcomePass {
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
