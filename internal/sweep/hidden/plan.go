package hidden

import (
	"math"
	"math/rand/v2"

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
	// sourceShare of the roles in a batch of discovery are sources, and the others sinks.
	sourceShare = 1.0 / 3
	// targetShare is the share of those that discovery may choose for single links.
	targetShare = 0.5
	// minGapLength is the least number of turns in which a random sink awaits a marker.
	minGapLength = 4
	// Links with fewer than promptAttemptCount attempts are confirmed first.
	promptAttemptCount = 2
)

// planner holds what only planning depends on.
type planner struct {
	random    *rand.Rand
	planCount int
}

// PlanBatch plans an open batch in which each of the usable peers has at most one role, and the other peers
// below peerCount have none. The executor must inject the release at Plan.Origins, and at no other peer that gossip reaches.
// It returns false if NeedsBatches does, or if constraints allow no probe.
func (m *Mapper) PlanBatch(constraints measurement.Constraints, usable pairs.Set, peerCount int) (measurement.Plan, bool) {
	if !m.NeedsBatches() || constraints.Shape.LayerCount == 0 {
		return measurement.Plan{}, false
	}
	d, order := m.newDraft(constraints, usable, peerCount)
	m.planner.planCount++
	if m.instant.IsZero() {
		m.planner.planDiscovery(d, order)
	} else {
		m.planner.planConfirmation(d, order)
	}
	for _, peer := range order {
		if d.canBeOrigin(peer) {
			d.addOrigin(peer)
		}
	}
	return d.buildPlan()
}

func (p *planner) planDiscovery(d *draft, order []peerIndex) {
	roleCount := 0.0
	for _, peer := range order {
		if d.canTakeRole(peer) {
			roleCount++
		}
	}
	sourceCount, sinkCount := sourceShare*roleCount, (1-sourceShare)*roleCount
	isTarget := func(l *link) bool { return p.isDue(l) && !l.isEstablished() }
	p.countAttempts(d.addTargets(isTarget, int(targetShare*sourceCount), int(targetShare*sinkCount)), resultLatency+d.table.getRefineInterval())
	d.addVerifiers()
	d.addRandomSources(order, int(math.Ceil(sourceCount)))
	d.addReferences(order)
	d.addRandomSinks(order, int(math.Ceil(sinkCount)))
}

// planConfirmation gives spare roles to links whose latest probe has no result yet.
func (p *planner) planConfirmation(d *draft, order []peerIndex) {
	d.addRandomSources(order, referenceCount)
	d.addReferences(order)
	isTarget := func(l *link) bool {
		return (l.needsConfirmation() || l.needsRetest()) && l.attempts.count < maxAttemptCount
	}
	for _, attemptLimit := range []int{promptAttemptCount, maxAttemptCount} {
		isDue := func(l *link) bool { return isTarget(l) && p.isDue(l) && l.attempts.count < attemptLimit }
		p.countAttempts(d.addTargets(isDue, len(order), len(order)), resultLatency)
	}
	d.addTargets(isTarget, len(order), len(order))
	d.addVerifiers()
}

func (p *planner) isDue(l *link) bool {
	return l.attempts.dueAt <= p.planCount && l.attempts.count < maxAttemptCount
}

func (p *planner) countAttempts(probed []*link, latency int) {
	for _, l := range probed {
		l.attempts = attempts{l.attempts.count + 1, p.planCount + latency}
	}
}

// newDraft also returns the usable peers, in random order.
func (m *Mapper) newDraft(constraints measurement.Constraints, usable pairs.Set, peerCount int) (*draft, []peerIndex) {
	d := &draft{
		view: m.view, stars: &m.stars, table: &m.table, random: m.planner.random, margin: min(m.table.noise.window.tolerance/2, maxMargin),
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

func (d *draft) isSource(peer peerIndex) bool { return d.peers[peer].role == measurement.RoleSource }

func (d *draft) addRandomSources(order []peerIndex, sourceCount int) {
	for _, peer := range order {
		if d.sourceCount >= sourceCount {
			return
		}
		if !d.canTakeRole(peer) || !d.canBeOrigin(peer) {
			continue
		}
		free := d.findSourceTurns(peer)
		if drawn, isValid := d.drawSlot(&free); isValid {
			d.addSource(peer, drawn)
		}
	}
}

// addReferences makes a random known neighbor of some sources their sink.
func (d *draft) addReferences(order []peerIndex) {
	for _, peer := range order {
		source, neighbors := &d.peers[peer], d.view.GetNeighbors(peer)
		if !d.isSource(peer) || len(neighbors) == 0 {
			continue
		}
		sink, turns := neighbors[d.random.IntN(len(neighbors))], getTurns(source.getTurn(), 1)
		if !d.canTakeRole(sink) || d.peers[sink].layers[source.layer].sinkTurns&turns != 0 {
			continue
		}
		d.addSink(sink, source.slot, turns)
		if d.references = append(d.references, measurement.Probe{Source: peer, Sink: sink}); len(d.references) == referenceCount {
			return
		}
	}
}

// addRandomSinks gives each free peer the longest gap between the known markers that can reach it.
func (d *draft) addRandomSinks(order []peerIndex, sinkCount int) {
	d.predictRelays()
	for _, peer := range order {
		if d.sinkCount >= sinkCount {
			return
		}
		var bestLayer, bestFirst, bestCount int
		for offset, start := 0, d.random.IntN(d.layerCount); offset < d.layerCount && d.canTakeRole(peer); offset++ {
			layer := (start + offset) % d.layerCount
			if first, count := d.peers[peer].layers[layer].findLongestGap(); count > bestCount {
				bestLayer, bestFirst, bestCount = layer, first, count
			}
		}
		if bestCount >= minGapLength {
			d.addSink(peer, slot{uint8(bestLayer), uint8(bestFirst * levelsPerTurn)}, getTurns(bestFirst, bestCount+1))
		}
	}
}
