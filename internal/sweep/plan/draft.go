package plan

import (
	"math"
	"slices"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/pairs"
)

const topLevel = math.MaxUint8

// draft is a layer under construction. Sinks are added at rising levels. A peer is open
// until it becomes a sink, or its marker could be the first to reach one over a known
// link. It then closes, as a source just below that sink's level, so that its marker tests
// all earlier sinks and not this one.
//
// Invariants, over known links: no marker can reach a sink without a target; no other
// marker can reach the sink of a target before that of its source; a strict target shares
// no source; the sinks of a star are not adjacent.
type draft struct {
	*batch
	layer     measurement.Layer
	sinkQuota int
	open      pairs.Set
	openCount int
	// rivals holds the peers that have closed, or would have as participants.
	rivals pairs.Set
	// level is that of the next sink, and levelSize the number of sinks that have it.
	level, levelSize int
	// reservedLevelCount levels are kept for optional requests.
	reservedLevelCount int
	// closedLevels holds, for each closed peer, the lowest level that it must not
	// replace. It is 0 for a sink or a blocker.
	closedLevels []int16
	// free holds the participants that are neither a sink nor the source of a target.
	free pairs.Set
	// windows holds, for each peer, when it may relay a marker of the current level
	// without overtaking the marker of an earlier target, or being overtaken by it.
	windows []interval
	// levelSenders holds both ends of the targets at the current level.
	levelSenders pairs.Set
	// stars holds the sinks of each source of star targets, and starSources those sources.
	stars       map[peerIndex][]peerIndex
	starSources pairs.Set
}

func newDraft(b *batch, participants []peerIndex) draft {
	return draft{
		batch:              b,
		reservedLevelCount: min(len(b.Optional), topLevel/4),
		sinkQuota:          b.getSinkQuota(),
		open:               pairs.NewSet(b.peerCount, participants...),
		rivals:             pairs.NewSet(b.peerCount),
		openCount:          len(participants),
		closedLevels:       make([]int16, b.peerCount),
		free:               pairs.NewSet(b.peerCount, participants...),
		windows:            slices.Repeat([]interval{{-never, never}}, b.peerCount),
		levelSenders:       pairs.NewSet(b.peerCount),
		stars:              make(map[peerIndex][]peerIndex),
		starSources:        pairs.NewSet(b.peerCount),
	}
}

// addParticipants makes peers free, and open unless they are rivals.
func (d *draft) addParticipants(peers []peerIndex) {
	for _, peer := range peers {
		if d.free.Add(peer); !d.rivals.Contains(peer) && !d.open.Contains(peer) {
			d.open.Add(peer)
			d.openCount++
		}
	}
}

func (d *draft) isFull() bool { return len(d.layer.Sinks) >= d.sinkQuota }

func (d *draft) canBeSink(peer peerIndex) bool { return d.free.Contains(peer) && d.sinkRoles[peer] > 0 }

// canDiscover reports whether no marker can reach sink through an adjacent sink.
func (d *draft) canDiscover(sink peerIndex) bool {
	return d.open.Contains(sink) && d.windows[sink].latest == never
}

// canServe reports whether sink can be the target of served, as far as its source and the times decide.
func (d *draft) canServe(sink peerIndex, served *option) bool {
	return d.open.Contains(served.source) && served.arrival.earliest >= d.windows[sink].earliest &&
		served.arrival.latest <= d.windows[sink].latest && (!served.strict || !d.starSources.Contains(served.source))
}

// canJoinStar reports whether sink is absent with the other sinks of source. A star
// proves nothing otherwise.
func (d *draft) canJoinStar(sink, source peerIndex) bool {
	if !d.starSources.Contains(source) {
		return true
	}
	if d.windows[sink].latest == never && d.Table.GetUndecidedCount(sink)+len(d.doubtful[sink]) == 0 {
		return true // it is adjacent to no sink of any star
	}
	return !slices.ContainsFunc(d.stars[source], func(other peerIndex) bool { return d.Table.GetState(sink, other) != pairs.Absent })
}

// makeLevelSafe raises the level if a rival of served sends a marker at this level. It
// returns false if it must keep the levels for the sinks still to come.
func (d *draft) makeLevelSafe(sink peerIndex, served *option) bool {
	canHit := func(neighbor peerIndex) bool { return neighbor != served.source && d.levelSenders.Contains(neighbor) }
	if !slices.ContainsFunc(d.getNeighbors(sink)[:served.rivalCount], canHit) {
		return true
	}
	return d.level < topLevel/2+topLevel/2*len(d.layer.Sinks)/d.sinkQuota && d.raiseLevel()
}

func (d *draft) raiseLevel() bool {
	if d.level == topLevel {
		return false
	}
	d.level, d.levelSize = d.level+1, 0
	clear(d.levelSenders)
	return true
}

// addTarget adds sink as the target of served.
func (d *draft) addTarget(sink peerIndex, served *option) {
	source := served.source
	d.layer.Targets = append(d.layer.Targets, measurement.Probe{Source: source, Sink: sink})
	d.free.Remove(source)
	d.levelSenders.Add(source)
	d.levelSenders.Add(sink)
	if served.strict {
		d.closePeer(source, d.level+1)
	} else {
		// The source stays open for further sinks, so its level can still rise.
		d.starSources.Add(source)
		d.stars[source] = append(d.stars[source], sink)
		for index, delay := range d.getDelays(sink) {
			window := &d.windows[d.getNeighbors(sink)[index]]
			window.latest = min(window.latest, served.arrival.earliest+delay)
		}
	}
	d.addSink(sink, served)
}

// newDiscoveryOption returns the option of a sink without a target: all neighbors are rivals.
func (d *draft) newDiscoveryOption(sink peerIndex) option {
	return option{source: sink, arrival: interval{-never, never}, rivalCount: int32(len(d.getNeighbors(sink)))}
}

// addSink adds sink at the current level and closes the rivals of served.
func (d *draft) addSink(sink peerIndex, served *option) {
	d.closePeer(sink, 0)
	d.closedLevels[sink] = 0
	d.free.Remove(sink)
	delays := d.getDelays(sink)
	for index, neighbor := range d.getNeighbors(sink)[:served.rivalCount] {
		if neighbor != served.source {
			d.closePeer(neighbor, d.level)
			d.windows[neighbor].earliest = max(d.windows[neighbor].earliest, served.arrival.latest-delays[index])
		}
	}
	d.layer.Sinks, d.layer.SinkLevels = append(d.layer.Sinks, sink), append(d.layer.SinkLevels, uint8(d.level))
	// The sinks that can still follow share the remaining levels equally.
	d.levelSize++
	if d.levelSize*(topLevel-d.reservedLevelCount-d.level) >= min(d.sinkQuota-len(d.layer.Sinks), d.openCount) {
		d.raiseLevel()
	}
}

func (d *draft) closePeer(peer peerIndex, level int) {
	if d.rivals.Add(peer); d.open.Contains(peer) {
		d.open.Remove(peer)
		d.openCount--
		d.closedLevels[peer] = int16(level)
	}
}

// buildLayer returns the draft with its sources. The peers that are still open test every sink.
func (d *draft) buildLayer() measurement.Layer {
	layer := d.layer
	for peer := range d.open.All() {
		d.closedLevels[peer] = int16(d.level + 1)
	}
	for peer, level := range d.closedLevels {
		if level > 0 {
			layer.Sources, layer.SourceLevels = append(layer.Sources, peerIndex(peer)), append(layer.SourceLevels, uint8(level-1))
		}
	}
	return layer
}
