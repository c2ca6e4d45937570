package hidden

import (
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"gossipmap/internal/measurement"
)

const (
	// The marker window has turnCount turns of levelsPerTurn levels.
	turnCount, levelsPerTurn = 64, (math.MaxUint8 + 1) / turnCount
	// The marker window spreads a batch's markers and hits, which are about as many as the echoes of a wave. It
	// lasts windowPerTolerance times the tolerance of a pass, so it grows while those markers lag.
	minMarkerWindow, maxMarkerWindow = time.Second, 2500 * time.Millisecond
	windowPerTolerance               = 25
)

// turnSet is a set of the turns of one layer.
type turnSet uint64

// getTurns returns count turns from first on, as far as the window has them.
func getTurns(first, count int) turnSet { return (1<<count - 1) << first }

func (s slot) getTurn() int { return int(s.level) / levelsPerTurn }

// layerDraft holds what can reach one peer in one layer.
type layerDraft struct {
	// sourceTurns holds the turns of the adjacent sources, and sinkTurns those in which adjacent sinks await a marker.
	sourceTurns, sinkTurns turnSet
	// relayTurns holds the turns of the markers that hidden peers will probably relay to the peer.
	relayTurns turnSet
}

// peerDraft is the part of one peer in a draft.
type peerDraft struct {
	// canHoldDecoy is true if the budget leaves the peer a sink role, which a source needs too.
	canHoldDecoy bool
	// isFree is true while the peer can take a role.
	isFree   bool
	role     measurement.Role
	isOrigin bool
	slot
	// turns holds those in which a sink awaits a marker.
	turns  turnSet
	layers [maxLayerCount]layerDraft
}

type starDraft struct {
	// parent is the fastest link to an origin, whose burst the star will probably copy.
	parent *link
	// sinkCount counts the sinks that rely on that.
	sinkCount int
}

// draft is a batch of deferred markers that is being planned. Each peer has at most one role. Adjacent peers
// await or inject their markers in different turns or layers, except for the references. No sink is an origin,
// so that hidden peers seldom copy a decoy.
type draft struct {
	view   View
	stars  *starSet
	table  *table
	random *rand.Rand
	// margin is the lead by which a burst arrives first in spite of jitter.
	margin                 float32
	layerCount             int
	markerWindow           time.Duration
	peers                  []peerDraft
	starDrafts             []starDraft
	references             []measurement.Probe
	sourceCount, sinkCount int
}

func (w window) chooseMarkerWindow() time.Duration {
	return min(max(minMarkerWindow, time.Duration(windowPerTolerance*w.tolerance)*time.Millisecond), maxMarkerWindow)
}

func (d *draft) getLinks(peer peerIndex) []*link {
	if int(peer) >= len(d.stars.peerLinks) {
		return nil
	}
	return d.stars.peerLinks[peer]
}

func (d *draft) canTakeRole(peer peerIndex) bool {
	return d.peers[peer].isFree && d.peers[peer].canHoldDecoy
}

// canBeOrigin reports whether peer is free, and cannot overtake a parent on which a sink relies.
func (d *draft) canBeOrigin(peer peerIndex) bool {
	return d.peers[peer].isFree && !slices.ContainsFunc(d.getLinks(peer), func(l *link) bool {
		state := d.starDrafts[l.star.index]
		return state.sinkCount > 0 && l.delay < state.parent.delay+d.margin
	})
}

// isParent reports whether the star of l would copy its peer as an origin.
func (d *draft) isParent(l *link) bool {
	parent := d.starDrafts[l.star.index].parent
	return l.delay <= l.star.links[0].delay+2*usualLead && (parent == nil || l.delay <= parent.delay)
}

// findSourceTurns returns, for each layer, the turns in which a marker of peer would reach no sink that awaits another.
func (d *draft) findSourceTurns(peer peerIndex) (free [maxLayerCount]turnSet) {
	for layer := range d.layerCount {
		free[layer] = ^d.peers[peer].layers[layer].sinkTurns
	}
	for _, own := range d.getLinks(peer) {
		for index := 0; d.sinkCount > 0 && index < len(own.star.links) && d.isParent(own); index++ {
			other := &d.peers[own.star.links[index].peer]
			free[other.layer] &^= other.turns
		}
	}
	return free
}

// drawSlot returns a random slot, which is valid if its turn is among free.
func (d *draft) drawSlot(free *[maxLayerCount]turnSet) (drawn slot, isValid bool) {
	drawn = slot{uint8(d.random.IntN(d.layerCount)), uint8(d.random.IntN(math.MaxUint8 + 1))}
	return drawn, free[drawn.layer]>>drawn.getTurn()&1 != 0
}

func (d *draft) addSource(peer peerIndex, own slot) {
	d.peers[peer].role, d.peers[peer].slot = measurement.RoleSource, own
	d.sourceCount++
	for _, neighbor := range d.view.GetNeighbors(peer) {
		d.peers[neighbor].layers[own.layer].sourceTurns |= 1 << own.getTurn()
	}
	d.addOrigin(peer)
}

func (d *draft) addOrigin(peer peerIndex) {
	d.peers[peer].isFree, d.peers[peer].isOrigin = false, true
	for _, l := range d.getLinks(peer) {
		if state := &d.starDrafts[l.star.index]; state.parent == nil || l.delay < state.parent.delay {
			state.parent = l
		}
	}
}

// addSink makes peer a sink that awaits a marker in turns.
func (d *draft) addSink(peer peerIndex, own slot, turns turnSet) {
	p := &d.peers[peer]
	p.isFree, p.role, p.slot, p.turns = false, measurement.RoleSink, own, turns
	d.sinkCount++
	for _, neighbor := range d.view.GetNeighbors(peer) {
		d.peers[neighbor].layers[own.layer].sinkTurns |= turns
	}
}

// getTransitTurns returns the turns from the injection of a marker in sent until it has crossed two links.
func (d *draft) getTransitTurns(sent slot, first, second *link) turnSet {
	turnTime := float32(d.markerWindow.Milliseconds()) / turnCount
	return getTurns(sent.getTurn(), 1+int(max(0, first.delay+second.delay)/turnTime))
}

// canAwait reports whether the peer of l can be a sink that a marker from parent, in sent, reaches before any other.
func (d *draft) canAwait(l, parent *link, sent slot) bool {
	if !d.canTakeRole(l.peer) {
		return false
	}
	turns, limits := d.getTransitTurns(sent, parent, l), &d.peers[l.peer].layers[sent.layer]
	return (limits.sourceTurns|limits.sinkTurns)&turns == 0 && !slices.ContainsFunc(d.getLinks(l.peer), func(other *link) bool {
		rival := d.starDrafts[other.star.index].parent
		if rival == nil || other == l {
			return false
		}
		source := &d.peers[rival.peer]
		return source.role == measurement.RoleSource && source.canReplace(sent) &&
			d.getInjectionTime(source.slot)+rival.delay+other.delay < d.getInjectionTime(sent)+parent.delay+l.delay
	})
}

func (d *draft) getInjectionTime(sent slot) float32 {
	return float32(d.markerWindow.Milliseconds()) * float32(sent.level) / math.MaxUint8
}

// predictRelays sets relayTurns. It follows the last source.
func (d *draft) predictRelays() {
	expectHit := func(source *peerDraft, sink peerIndex) {
		d.peers[sink].layers[source.layer].relayTurns |= 1 << source.getTurn()
	}
	for index, state := range d.starDrafts {
		if state.parent == nil || d.peers[state.parent.peer].role != measurement.RoleSource {
			continue
		}
		links := d.stars.stars[index].links
		for linkIndex := range links {
			if links[linkIndex].isEstablished() {
				expectHit(&d.peers[state.parent.peer], links[linkIndex].peer)
			}
		}
	}
	for peer, paths := range d.table.paths {
		for index := 0; index < len(paths) && d.peers[peer].role == measurement.RoleSource; index++ {
			if paths[index].isOutbound {
				expectHit(&d.peers[peer], paths[index].peer)
			}
		}
	}
}

// findLongestGap returns the longest run of turns in which no known marker reaches the peer, with the turn that ends it.
// An adjacent sink's turn cannot end it, because the peer would go on waiting, and pass a later marker on.
func (l *layerDraft) findLongestGap() (first, count int) {
	for start, busy := 0, l.sourceTurns|l.relayTurns|l.sinkTurns; start < turnCount; {
		length := min(bits.TrailingZeros64(uint64(busy>>start)), turnCount-start)
		if length > count && l.sinkTurns>>(start+length)&1 == 0 {
			first, count = start, length
		}
		start += length + bits.TrailingZeros64(^uint64(busy>>(start+length)))
	}
	return first, count
}

// buildPlan omits the layers that lack a source or a sink. It returns false if all do.
func (d *draft) buildPlan() (measurement.Plan, bool) {
	built := measurement.Plan{Layers: slices.Repeat([]measurement.Layer{{IsDeferred: true}}, d.layerCount), MarkerWindow: d.markerWindow}
	for index := range d.peers {
		p, peer := &d.peers[index], peerIndex(index)
		if p.isOrigin {
			built.Origins = append(built.Origins, peer)
		}
		switch layer := &built.Layers[p.layer]; p.role {
		case measurement.RoleSource:
			layer.Sources, layer.SourceLevels = append(layer.Sources, peer), append(layer.SourceLevels, p.level)
		case measurement.RoleSink:
			layer.Sinks, layer.SinkLevels = append(layer.Sinks, peer), append(layer.SinkLevels, p.level)
		}
	}
	for _, link := range d.references {
		layer := &built.Layers[d.peers[link.Sink].layer]
		layer.Targets = append(layer.Targets, link)
	}
	built.Layers = slices.DeleteFunc(built.Layers, func(layer measurement.Layer) bool { return len(layer.Sources) == 0 || len(layer.Sinks) == 0 })
	return built, len(built.Layers) > 0
}
