package hidden

import (
	"iter"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"gossipmap/internal/measurement"
)

const (
	levelCount = math.MaxUint8 + 1
	// The marker window spreads a batch's markers and hits, which are about as many as the echoes of a wave. It
	// lasts windowPerTolerance times the tolerance of a pass, so it grows while those markers lag.
	minMarkerWindow, maxMarkerWindow = time.Second, 2500 * time.Millisecond
	windowPerTolerance               = 25
)

// layerLimits holds what the roles of a peer's neighbors in one layer leave to it.
type layerLimits struct {
	// minSinkLevel exceeds the level of every adjacent source.
	minSinkLevel int16
	// blockedLevelCount is the number of highest levels at which a marker would replace the decoy of an adjacent sink.
	blockedLevelCount int16
	// minUnknownLevel exceeds the level of every marker that a known star will relay to the peer.
	minUnknownLevel int16
}

// peerDraft is the part of one peer in a draft.
type peerDraft struct {
	// canHoldDecoy is true if the budget leaves the peer a sink role, which the source of a deferred marker needs too.
	canHoldDecoy bool
	// isFree is true while the peer can take a role.
	isFree   bool
	role     measurement.Role
	isOrigin bool
	layers   layerMask
	level    int16
	limits   [maxLayerCount]layerLimits
}

type starDraft struct {
	// parent is the fastest link to an origin, whose burst the star will probably copy.
	parent *link
	// isReserved is true if a probe relies on that.
	isReserved bool
}

// draft is a batch that is being planned. Each peer has at most one role. No marker can reach a sink
// over a known link, except for the references. No sink is an origin, so that hidden peers seldom copy a decoy.
type draft struct {
	view   View
	stars  *starSet
	random *rand.Rand
	// margin is the lead by which a burst arrives first in spite of jitter.
	margin                 float32
	layerCount             int
	markerWindow           time.Duration
	isDeferred             bool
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

// canBeOrigin reports whether peer is free, and cannot overtake the parent of a reserved star.
func (d *draft) canBeOrigin(peer peerIndex) bool {
	return d.peers[peer].isFree && !slices.ContainsFunc(d.getLinks(peer), func(l *link) bool {
		state := d.starDrafts[l.star.index]
		return state.isReserved && l.delay < state.parent.delay+d.margin
	})
}

// drawSourceLevel returns a random level at which peer can be a source in layer.
func (d *draft) drawSourceLevel(peer peerIndex, layer int) (level int16, isPossible bool) {
	count := levelCount - int(d.peers[peer].limits[layer].blockedLevelCount)
	return int16(d.random.IntN(max(1, count))), count > 0 && (!d.isDeferred || d.peers[peer].canHoldDecoy)
}

// canBeSink reports whether peer is free, and has no adjacent sink in layer and no adjacent source from level up.
func (d *draft) canBeSink(peer peerIndex, layer int, level int16) bool {
	limits := &d.peers[peer].limits[layer]
	return d.peers[peer].isFree && d.peers[peer].canHoldDecoy && limits.blockedLevelCount == 0 && limits.minSinkLevel <= level && level < levelCount
}

func (d *draft) setRole(peer peerIndex, role measurement.Role, layers layerMask, level int16) {
	p := &d.peers[peer]
	p.isFree, p.role, p.layers, p.level = false, role, layers, level
}

// listLayers yields the indexes in layers, from a random one on.
func (d *draft) listLayers(layers layerMask) iter.Seq[int] {
	return func(yield func(int) bool) {
		for offset, first := 0, d.random.IntN(d.layerCount); offset < d.layerCount; offset++ {
			if layer := (first + offset) % d.layerCount; layers>>layer&1 != 0 && !yield(layer) {
				return
			}
		}
	}
}

func (d *draft) addSource(peer peerIndex, layers layerMask, level int16) {
	d.setRole(peer, measurement.RoleSource, layers, level)
	d.sourceCount++
	for _, neighbor := range d.view.GetNeighbors(peer) {
		for rest := layers; rest != 0; rest &= rest - 1 {
			limits := &d.peers[neighbor].limits[bits.TrailingZeros8(rest)]
			limits.minSinkLevel = max(limits.minSinkLevel, level+1)
		}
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

func (d *draft) addSink(peer peerIndex, layer int, level int16) {
	d.setRole(peer, measurement.RoleSink, 1<<layer, level)
	d.sinkCount++
	for _, neighbor := range d.view.GetNeighbors(peer) {
		limits := &d.peers[neighbor].limits[layer]
		limits.blockedLevelCount = max(limits.blockedLevelCount, levelCount-level)
	}
}

// predictHits sets minUnknownLevel. It follows the last source.
func (d *draft) predictHits() {
	for index, state := range d.starDrafts {
		if state.parent == nil {
			continue
		}
		source, links := &d.peers[state.parent.peer], d.stars.stars[index].links
		for linkIndex := range links {
			for l, rest := &links[linkIndex], source.layers; rest != 0 && l.isEstablished(); rest &= rest - 1 {
				limits := &d.peers[l.peer].limits[bits.TrailingZeros8(rest)]
				limits.minUnknownLevel = max(limits.minUnknownLevel, source.level+1)
			}
		}
	}
}

// buildPlan omits the layers that lack a source or a sink. It returns false if all do.
func (d *draft) buildPlan() (measurement.Plan, bool) {
	built := measurement.Plan{Layers: slices.Repeat([]measurement.Layer{{IsDeferred: d.isDeferred}}, d.layerCount)}
	if d.isDeferred {
		built.MarkerWindow = d.markerWindow
	}
	for index := range d.peers {
		p, peer := &d.peers[index], peerIndex(index)
		if p.isOrigin {
			built.Origins = append(built.Origins, peer)
		}
		for rest := p.layers; rest != 0; rest &= rest - 1 {
			if layer := &built.Layers[bits.TrailingZeros8(rest)]; p.role == measurement.RoleSource {
				layer.Sources, layer.SourceLevels = append(layer.Sources, peer), append(layer.SourceLevels, uint8(p.level))
			} else {
				layer.Sinks, layer.SinkLevels = append(layer.Sinks, peer), append(layer.SinkLevels, uint8(p.level))
			}
		}
	}
	for _, link := range d.references {
		layer := &built.Layers[bits.TrailingZeros8(d.peers[link.Sink].layers)]
		layer.Targets = append(layer.Targets, link)
	}
	built.Layers = slices.DeleteFunc(built.Layers, func(layer measurement.Layer) bool { return len(layer.Sources) == 0 || len(layer.Sinks) == 0 })
	return built, len(built.Layers) > 0
}
