package hidden

import (
	"cmp"
	"maps"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/pairs"
)

const (
	// referenceCount is the number of known links that a batch times.
	referenceCount = 32
	// resultLatency is the usual number of plans before the result of the first.
	resultLatency = 3
	// maxMargin, in ms, limits draft.margin.
	maxMargin = 6
	// targetShare is the share of the sources and sinks that discovery may choose for single links.
	targetShare = 0.5
	// A probed star gets at least minSinkCount sinks, so that they verify each other.
	minSinkCount = 2
	// unknownSinkShare is the share of the random sinks that avoid the markers of established links. The others verify activations.
	unknownSinkShare = 0.5
	// usualLead is the time, in ms, by which an origin's burst usually precedes those of the other peers.
	usualLead = 20
)

// planner holds what only planning depends on.
type planner struct {
	random    *rand.Rand
	planCount int
	// plannedAt holds the planCount of the latest probe of each target whose result is due.
	plannedAt map[target]int
}

type target struct {
	star *star
	peer peerIndex
}

// PlanBatch plans an open batch in which each of the usable peers has at most one role, and the other peers
// below peerCount have none. The executor must inject the release at Plan.Origins, and at no other peer that gossip reaches.
// It returns false if NeedsBatches does, or if constraints allow no probe.
func (m *Mapper) PlanBatch(constraints measurement.Constraints, usable pairs.Set, peerCount int) (measurement.Plan, bool) {
	if !m.NeedsBatches() || constraints.Shape.LayerCount == 0 {
		return measurement.Plan{}, false
	}
	d, order := m.newDraft(constraints, usable, peerCount)
	if m.instant.IsZero() {
		m.planner.planDiscovery(d, order, m.table.chooseRoleShares(d.isDeferred))
	} else {
		m.planner.addTargets(d, listUnconfirmed, len(order), len(order))
		d.addRandomSources(order, referenceCount)
		d.addReferences(order)
	}
	for _, peer := range order {
		if d.canBeOrigin(peer) {
			d.addOrigin(peer)
		}
	}
	return d.buildPlan()
}

// roleShares holds the shares of the peers that are sources and sinks in a batch of discovery.
type roleShares struct{ sources, sinks float64 }

// chooseRoleShares gives deferred markers more sources, because each has one layer. Where most sinks are hit, hidden peers are
// many, and those that copy a decoy pass markers from sink to sink. Fewer sinks and more sources shorten those chains.
func (t *table) chooseRoleShares(isDeferred bool) roleShares {
	switch isDense := 2*t.hitCount > t.sinkCount; {
	case isDense && isDeferred:
		return roleShares{0.45, 0.48}
	case isDense:
		return roleShares{0.17, 0.48}
	case isDeferred:
		return roleShares{0.33, 0.65}
	default:
		return roleShares{0.1, 0.6}
	}
}

func (p *planner) planDiscovery(d *draft, order []peerIndex, shares roleShares) {
	sourceCount, sinkCount := shares.sources*float64(len(order)), shares.sinks*float64(len(order))
	p.addTargets(d, listUnestablished, int(targetShare*sourceCount), int(targetShare*sinkCount))
	d.addRandomSources(order, int(math.Ceil(sourceCount)))
	d.addReferences(order)
	d.addRandomSinks(order, int(math.Ceil(sinkCount)))
}

// newDraft also returns the usable peers, in random order.
func (m *Mapper) newDraft(constraints measurement.Constraints, usable pairs.Set, peerCount int) (*draft, []peerIndex) {
	d := &draft{
		// The levels of deferred markers take turns, so no probe of a confirmation overtakes another.
		isDeferred: m.view.IsWaveLagging() || !m.instant.IsZero(),
		view:       m.view, stars: &m.stars, random: m.planner.random, margin: min(m.table.noise.window.tolerance/2, maxMargin),
		markerWindow: m.table.noise.window.chooseMarkerWindow(),
		layerCount:   min(constraints.Shape.LayerCount, maxLayerCount), peers: make([]peerDraft, peerCount), starDrafts: make([]starDraft, len(m.stars.stars)),
	}
	nonSinks, limits := pairs.NewSet(peerCount, constraints.NonSinks...), constraints.SinkRoleLimits
	var order []peerIndex
	for peer := range usable.All() {
		hasRole := constraints.Shape.SinkRoleLimit > 0
		if limits != nil {
			hasRole = int(peer) < len(limits) && int(limits[peer])+constraints.Shape.LayerCount > d.layerCount
		}
		d.peers[peer].isFree, d.peers[peer].canHoldDecoy, order = true, hasRole && !nonSinks.Contains(peer), append(order, peer)
	}
	d.random.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
	return d, order
}

func listUnestablished(s *star) []*link {
	return append(selectPointers(s.links, func(l *link) bool { return !l.isEstablished() }), selectPointers(s.leads, func(*link) bool { return true })...)
}

func listUnconfirmed(s *star) []*link { return selectPointers(s.links, (*link).needsConfirmation) }

func selectPointers(links []link, isSelected func(*link) bool) (selected []*link) {
	for index := range links {
		if isSelected(&links[index]) {
			selected = append(selected, &links[index])
		}
	}
	return selected
}

// addTargets plans probes of the links that listTargets returns, and adds sources for them up to maxSourceCount.
// Stars with many such links tend to go first.
func (p *planner) addTargets(d *draft, listTargets func(*star) []*link, maxSourceCount, maxSinkCount int) {
	p.planCount++
	maps.DeleteFunc(p.plannedAt, func(_ target, count int) bool { return count+resultLatency <= p.planCount })
	type demand struct {
		star     *star
		links    []*link
		priority float64
	}
	var demands []demand
	for _, s := range d.stars.stars {
		links := slices.DeleteFunc(listTargets(s), func(l *link) bool { return p.plannedAt[target{s, l.peer}] != 0 })
		if len(links) > 0 {
			demands = append(demands, demand{s, links, d.random.ExpFloat64() / float64(len(links))})
		}
	}
	slices.SortFunc(demands, func(a, b demand) int { return cmp.Compare(a.priority, b.priority) })
	for _, needed := range demands {
		if d.sinkCount >= maxSinkCount {
			return
		}
		for _, probed := range d.probeLinks(needed.star, needed.links, d.sourceCount < maxSourceCount) {
			p.plannedAt[target{needed.star, probed.peer}] = p.planCount
		}
	}
}

// chooseSource returns the link of the source that s will copy, or a random one whose peer could become that, or nil.
func (d *draft) chooseSource(s *star, canAddSource bool) *link {
	chosen, maxDelay, count := d.starDrafts[s.index].parent, s.links[1].delay+usualLead, 0
	if chosen != nil && chosen.delay <= maxDelay {
		return chosen
	}
	chosen = nil
	for index := 0; canAddSource && index < len(s.links) && s.links[index].delay <= maxDelay; index++ {
		if l := &s.links[index]; (l.isCandidate() || l.sourcePassCount > 0) && d.canBeOrigin(l.peer) {
			if count++; d.random.IntN(count) == 0 {
				chosen = l
			}
		}
	}
	return chosen
}

// probeLinks makes s copy a source, and makes the peers of links its sinks. It returns the links that got a probe.
func (d *draft) probeLinks(s *star, links []*link, canAddSource bool) (probed []*link) {
	parent := d.chooseSource(s, canAddSource)
	if parent == nil {
		return nil
	}
	links = slices.DeleteFunc(links, func(l *link) bool { return l == parent || d.stars.table.isRedundant(l, parent.peer) })
	source := &d.peers[parent.peer]
	if source.isFree && !d.addSourceForSinks(parent.peer, links) {
		return nil
	}
	addSink := func(l *link) bool {
		for layer := range d.listLayers(source.layers) {
			if d.canBeSink(l.peer, layer, source.level) {
				d.addSink(l.peer, layer, source.level)
				return true
			}
		}
		return false
	}
	for _, l := range links {
		if addSink(l) {
			probed = append(probed, l)
		}
	}
	if len(probed) == 0 {
		return nil
	}
	d.starDrafts[s.index].isReserved = true
	// Further sinks show whether the star held the marker.
	for index, sinkCount := 0, len(probed); index < len(s.links) && sinkCount < minSinkCount; index++ {
		if l := &s.links[index]; l.isEstablished() && addSink(l) {
			sinkCount++
		}
	}
	return probed
}

// addSourceForSinks makes peer a source in the layer in which most peers of links can be its sinks, unless none can.
func (d *draft) addSourceForSinks(peer peerIndex, links []*link) bool {
	var bestCount, bestLayer int
	var bestLevel int16
	for offset, first := 0, d.random.IntN(d.layerCount); offset < d.layerCount; offset++ {
		layer, count := (first+offset)%d.layerCount, 0
		level, isPossible := d.drawSourceLevel(peer, layer)
		for _, l := range links {
			if isPossible && d.canBeSink(l.peer, layer, level) {
				count++
			}
		}
		if count > bestCount {
			bestCount, bestLayer, bestLevel = count, layer, level
		}
	}
	if bestCount > 0 {
		d.addSource(peer, d.extendLayers(peer, bestLayer, bestLevel), bestLevel)
	}
	return bestCount > 0
}

// isRedundant reports whether l lacks partners, and has passed with a marker of source.
func (t *table) isRedundant(l *link, source peerIndex) bool {
	return (l.countPartners() < requiredPartnerCount || bits.OnesCount64(l.sourceBits) == 1) && slices.ContainsFunc(l.getOwnPasses(), func(pass probeIndex) bool { return t.probes[pass].source == source })
}

func (d *draft) addRandomSources(order []peerIndex, sourceCount int) {
	for _, peer := range order {
		if d.sourceCount >= sourceCount {
			return
		}
		layer := d.random.IntN(d.layerCount)
		if level, isPossible := d.drawSourceLevel(peer, layer); isPossible && d.canBeOrigin(peer) {
			d.addSource(peer, d.extendLayers(peer, layer, level), level)
		}
	}
}

// extendLayers returns layer and, unless the marker is deferred, all others in which peer can be a source of level.
func (d *draft) extendLayers(peer peerIndex, layer int, level int16) layerMask {
	layers := layerMask(1) << layer
	for other := 0; other < d.layerCount && !d.isDeferred; other++ {
		if level < levelCount-d.peers[peer].limits[other].blockedLevelCount {
			layers |= 1 << other
		}
	}
	return layers
}

// addReferences makes a random known neighbor of some sources their sink.
func (d *draft) addReferences(order []peerIndex) {
	for _, peer := range order {
		source, neighbors := &d.peers[peer], d.view.GetNeighbors(peer)
		if source.role != measurement.RoleSource || len(neighbors) == 0 {
			continue
		}
		sink := neighbors[d.random.IntN(len(neighbors))]
		layer := bits.TrailingZeros8(source.layers)
		if !d.canBeSink(sink, layer, levelCount-1) {
			continue
		}
		d.addSink(sink, layer, source.level)
		if d.references = append(d.references, measurement.Probe{Source: peer, Sink: sink}); len(d.references) == referenceCount {
			return
		}
	}
}

// addRandomSinks gives each free peer the layer in which its level can be lowest, so that most markers can reach it.
func (d *draft) addRandomSinks(order []peerIndex, sinkCount int) {
	d.predictHits()
	for _, peer := range order {
		if d.sinkCount >= sinkCount {
			return
		}
		bestLayer, bestLevel, avoidsKnown := 0, int16(levelCount), d.random.Float64() < unknownSinkShare
		for offset, first := 0, d.random.IntN(d.layerCount); offset < d.layerCount && d.peers[peer].isFree; offset++ {
			layer := (first + offset) % d.layerCount
			level := d.peers[peer].limits[layer].minSinkLevel
			if avoidsKnown {
				level = max(level, d.peers[peer].limits[layer].minUnknownLevel)
			}
			if level < bestLevel && d.canBeSink(peer, layer, level) {
				bestLayer, bestLevel = layer, level
			}
		}
		if bestLevel < levelCount {
			d.addSink(peer, bestLayer, bestLevel)
		}
	}
}
