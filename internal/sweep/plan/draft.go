package plan

import (
	"math"
	"slices"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/pairs"
)

const topLevel = math.MaxUint8

// draft is a layer under construction. Sinks are added at rising levels. A peer is
// open until it or a neighbor becomes a sink. It then closes, as a source just below
// that neighbor's level, so that its marker tests all earlier sinks and not this one.
//
// Invariants, over known links: no two sinks are adjacent; a marker can replace the
// decoy of a neighbor only if the two are a target; a strict target shares no source.
type draft struct {
	*batch
	layer     measurement.Layer
	sinkQuota int
	open      pairs.Set
	openCount int
	// level is that of the next sink, and levelSize the number of sinks that have it.
	level, levelSize int
	// closedLevels holds, for each closed peer, the lowest level that it must not
	// replace. It is 0 for a sink or a blocker.
	closedLevels []int16
	// levelSources holds the sources of the targets at the current level.
	levelSources pairs.Set
	// stars holds the sinks of each open source of star targets.
	stars       map[peerIndex][]peerIndex
	starSources pairs.Set
}

func newDraft(b *batch, participants []peerIndex) draft {
	return draft{
		batch:        b,
		sinkQuota:    b.getSinkQuota(),
		open:         pairs.NewSet(b.peerCount, participants...),
		openCount:    len(participants),
		closedLevels: make([]int16, b.peerCount),
		levelSources: pairs.NewSet(b.peerCount),
		stars:        make(map[peerIndex][]peerIndex),
		starSources:  pairs.NewSet(b.peerCount),
	}
}

func (d *draft) isFull() bool { return len(d.layer.Sinks) >= d.sinkQuota }

func (d *draft) canBeSink(peer peerIndex) bool {
	return d.open.Contains(peer) && d.sinkRoles[peer] > 0 && !d.starSources.Contains(peer)
}

// canServe reports whether sink can be the target of served. A star proves nothing
// unless its sinks are pairwise absent.
func (d *draft) canServe(sink peerIndex, served option) bool {
	switch {
	case !d.starSources.Contains(served.source):
		return true
	case served.strict:
		return false
	default:
		return d.Table.GetUndecidedCount(sink) == 0 || !slices.ContainsFunc(d.stars[served.source], d.Table.GetUndecided(sink).Contains)
	}
}

// makeLevelSafe raises the level if a neighbor of sink other than source serves a target
// at this level. It returns false if it must keep the levels for the sinks still to come.
func (d *draft) makeLevelSafe(sink, source peerIndex) bool {
	canHit := func(neighbor peerIndex) bool { return neighbor != source && d.levelSources.Contains(neighbor) }
	if !slices.ContainsFunc(d.getNeighbors(sink), canHit) {
		return true
	}
	return d.level < topLevel/2+topLevel/2*len(d.layer.Sinks)/d.sinkQuota && d.raiseLevel()
}

func (d *draft) raiseLevel() bool {
	if d.level == topLevel {
		return false
	}
	d.level, d.levelSize = d.level+1, 0
	clear(d.levelSources)
	return true
}

// addTarget adds sink as the target of served.
func (d *draft) addTarget(sink peerIndex, served option) {
	source := served.source
	d.layer.Targets = append(d.layer.Targets, measurement.Probe{Source: source, Sink: sink})
	d.levelSources.Add(source)
	d.closePeer(source, d.level+1)
	d.addSink(sink)
	if !served.strict {
		d.open.Add(source) // it can serve further sinks
		d.openCount++
		d.starSources.Add(source)
		d.stars[source] = append(d.stars[source], sink)
	}
}

// addSink adds sink at the current level and closes its neighbors.
func (d *draft) addSink(sink peerIndex) {
	d.closePeer(sink, 0)
	for _, neighbor := range d.getNeighbors(sink) {
		d.closePeer(neighbor, d.level)
	}
	d.layer.Sinks, d.layer.SinkLevels = append(d.layer.Sinks, sink), append(d.layer.SinkLevels, uint8(d.level))
	// The sinks that can still follow share the remaining levels equally.
	d.levelSize++
	if d.levelSize*(topLevel-d.level) >= min(d.sinkQuota-len(d.layer.Sinks), d.openCount) {
		d.raiseLevel()
	}
}

func (d *draft) closePeer(peer peerIndex, level int) {
	if d.open.Contains(peer) {
		d.open.Remove(peer)
		d.openCount--
		d.closedLevels[peer] = int16(level)
	}
}

// buildLayer completes the draft. The peers that are still open test every sink.
func (d *draft) buildLayer() measurement.Layer {
	for peer := range d.open.All() {
		d.closedLevels[peer] = int16(d.level + 1)
	}
	for peer, level := range d.closedLevels {
		if level > 0 {
			d.layer.Sources = append(d.layer.Sources, peerIndex(peer))
			d.layer.SourceLevels = append(d.layer.SourceLevels, uint8(level-1))
		}
	}
	return d.layer
}
