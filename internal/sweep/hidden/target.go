package hidden

import (
	"cmp"
	"slices"
)

const (
	// usualLead is the time, in ms, by which an origin's burst usually precedes those of the other peers.
	usualLead = 20
	// maxParentRank is the number of a star's nearest links that can be chosen as its parent.
	maxParentRank = 8
	// maxGuardCount limits the guards of a parent.
	maxGuardCount = 2
	// A parent's gain is its number of probes, less these costs for a further source and for each guard.
	sourceCost, guardCost = 0.7, 0.1
	// A probed star gets at least minSinkCount sinks, so that they verify each other.
	minSinkCount = 2
	// slotDrawCount is the number of slots among which a source gets the best.
	slotDrawCount = 6
	// maxAttemptCount limits the probes of a link on each side of the instant.
	maxAttemptCount = 6
)

// attempts holds the probes that were planned for a link.
type attempts struct {
	count int
	// dueAt is the planner.planCount from which the link's tally has the outcome of the latest.
	dueAt int
}

// request holds the links of a star that need a probe.
type request struct {
	star     *star
	links    []*link
	priority float64
}

// addTargets plans probes of the links that satisfy isTarget, until the draft has maxSourceCount sources or maxSinkCount sinks.
// Stars with many such links tend to go first. It returns the links that got a probe.
func (d *draft) addTargets(isTarget func(*link) bool, maxSourceCount, maxSinkCount int) (probed []*link) {
	var requests []request
	for _, s := range d.stars.stars {
		if links := selectPointers(s.links, func(l *link) bool { return d.canTakeRole(l.peer) && isTarget(l) }); len(links) > 0 {
			requests = append(requests, request{s, links, (0.5 + d.random.Float64()) / float64(len(links))})
		}
	}
	slices.SortFunc(requests, func(a, b request) int { return cmp.Compare(a.priority, b.priority) })
	// The second round adds the stars that have got a parent from the sources of later ones.
	for round := range 2 {
		for index := 0; index < len(requests) && d.sinkCount < maxSinkCount; index++ {
			probed = append(probed, d.probeLinks(&requests[index], round == 0 && d.sourceCount < maxSourceCount)...)
		}
	}
	return probed
}

// listGuards returns the links of the peers whose bursts precede that of parent although they are no origins.
// As sinks of its marker they give the star a decoy that the marker replaces.
func listGuards(parent *link) []link {
	links := parent.star.links
	return links[:slices.IndexFunc(links, func(l link) bool { return l.delay+usualLead >= parent.delay })]
}

// chooseParent returns the link of the source with which most links of needed can be probed, or nil.
func (d *draft) chooseParent(needed *request, canAddSource bool) (chosen *link) {
	state, bestGain := d.starDrafts[needed.star.index], 0.0
	for index := range min(len(needed.star.links), maxParentRank) {
		option, gain := &needed.star.links[index], d.random.Float64()/10
		guards := listGuards(option)
		if len(guards) > maxGuardCount || state.parent != nil && option.delay > state.parent.delay {
			break
		}
		if option != state.parent {
			if gain -= sourceCost; state.sinkCount > 0 || !canAddSource || !d.canTakeRole(option.peer) {
				continue
			}
		} else if !d.isSource(option.peer) {
			continue
		}
		if state.sinkCount == 0 && slices.ContainsFunc(guards, func(l link) bool { return !d.canTakeRole(l.peer) }) {
			continue
		}
		gain -= guardCost * float64(len(guards))
		for _, l := range needed.links {
			if l != option && d.canTakeRole(l.peer) && !d.table.isRedundant(l, option.peer) {
				gain++
			}
		}
		if gain > max(bestGain, 0.1) && (option == state.parent || d.canBeOrigin(option.peer)) {
			chosen, bestGain = option, gain
		}
	}
	return chosen
}

// probeLinks makes a star copy a source, and makes the peers of the needed links its sinks. It returns the links that got a probe.
func (d *draft) probeLinks(needed *request, canAddSource bool) (probed []*link) {
	parent := d.chooseParent(needed, canAddSource)
	if parent == nil {
		return nil
	}
	links := slices.DeleteFunc(slices.Clone(needed.links), func(l *link) bool { return l == parent || d.table.isRedundant(l, parent.peer) })
	if d.peers[parent.peer].isFree && !d.addSourceForSinks(parent, links) {
		return nil
	}
	for _, l := range links {
		if d.addTargetSink(l, parent) {
			probed = append(probed, l)
		}
	}
	for index := 0; len(probed) > 0 && index < len(listGuards(parent)); index++ {
		d.addTargetSink(&needed.star.links[index], parent)
	}
	return probed
}

func (d *draft) addTargetSink(l, parent *link) bool {
	sent := d.peers[parent.peer].slot
	if !d.canAwait(l, parent, sent) {
		return false
	}
	d.addSink(l.peer, sent, d.getTransitTurns(sent, parent, l))
	d.starDrafts[l.star.index].sinkCount++
	return true
}

// addVerifiers gives each probed star sinks of its core, which show whether it held the marker.
func (d *draft) addVerifiers() {
	for index, s := range d.stars.stars {
		state := &d.starDrafts[index]
		for linkIndex := 0; linkIndex < len(s.links) && state.sinkCount > 0 && state.sinkCount < minSinkCount; linkIndex++ {
			if l := &s.links[linkIndex]; l.isCore {
				d.addTargetSink(l, state.parent)
			}
		}
	}
}

// addSourceForSinks makes the peer of parent a source in a slot in which many peers of links can be its sinks, unless none can.
func (d *draft) addSourceForSinks(parent *link, links []*link) bool {
	free, bestCount := d.findSourceTurns(parent.peer), 0
	var best slot
	for draw := 0; draw < slotDrawCount && bestCount < len(links); draw++ {
		drawn, isValid := d.drawSlot(&free)
		count := 0
		for _, l := range links {
			if isValid && d.canAwait(l, parent, drawn) {
				count++
			}
		}
		if count > bestCount {
			bestCount, best = count, drawn
		}
	}
	if bestCount > 0 {
		d.addSource(parent.peer, best)
	}
	return bestCount > 0
}

// isRedundant reports whether a pass with a marker of source would give l nothing that it lacks.
func (t *table) isRedundant(l *link, source peerIndex) bool {
	if !l.isCore {
		return l.partners.contains(source)
	}
	return len(l.passes) > 0 && !slices.ContainsFunc(l.passes, func(pass probeIndex) bool { return t.probes[pass].source != source })
}

func selectPointers(links []link, isSelected func(*link) bool) (selected []*link) {
	for index := range links {
		if isSelected(&links[index]) {
			selected = append(selected, &links[index])
		}
	}
	return selected
}
