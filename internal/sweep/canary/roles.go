// Package canary plans the canaries of a sweep, and tells the leaks of a hidden peer that keeps
// channels from those of links. docs/hidden-relays.md has the method.
package canary

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/pairs"
)

const (
	// A canary covers up to minRefutedCount refuted pairs, and one more for every refutedPairInverse peers.
	minRefutedCount    = 4
	refutedPairInverse = 400
	// Each group costs the time of a batch, so the later ones have members only if the first misses a relay with maxMissChance.
	maxMissChance = 0.0015
	// No canary tells a relay with fewer than minRelayDegree links from a link.
	minRelayDegree = 3
	// Each neighbor of a peer forms a target with at most maxPartnerCount others.
	maxPartnerCount = 16
	// A network has low degrees if over 1 peer in lowDegreeInverse has at most maxLowDegree links.
	maxLowDegree     = 10
	lowDegreeInverse = 10
	// otherPairWeight is the worth of all other pairs of a peer, in targets.
	otherPairWeight = 1.0
)

// gainRatios holds the least gain ratio of a sink in each pass over the peers.
var gainRatios = [...]float64{8, 4, 2, 1}

// ChooseRoles gives the peers in usable their roles in up to maxCount canaries, so that no sink has a
// candidate link with another member. A canary covers each pair of a source and a sink: a hidden relay between them leaks.
//
// The pairs in refuted, which it reorders, have passed a probe and failed a later one. They point
// at relays, and get their roles first. The first group then covers as many pairs as it can. A relay that always
// copies one peer has its other neighbors among that peer's candidates, so later groups target those pairs.
func ChooseRoles(table *pairs.Table, usable pairs.Set, refuted []measurement.Probe, maxCount int, random *rand.Rand) *measurement.CanaryRoles {
	peerCount := table.GetPeerCount()
	c := &cover{table: table, usable: usable, peers: slices.Collect(usable.All()), targets: make([][]measurement.PeerIndex, peerCount), random: random}
	c.Sources, c.Sinks = make([]measurement.CanaryMask, peerCount), make([]measurement.CanaryMask, peerCount)
	random.Shuffle(len(refuted), func(i, j int) { refuted[i], refuted[j] = refuted[j], refuted[i] })
	for first := 0; first < maxCount && (first != measurement.MaxCanaryBurst || c.estimateMissChance() >= maxMissChance); first += measurement.MaxCanaryBurst {
		if c.group = (1<<measurement.MaxCanaryBurst - 1) << first; first > 0 {
			c.chooseTargets()
		}
		c.sortPeers()
		for offset := range min(measurement.MaxCanaryBurst, maxCount-first) {
			c.addCanary(1<<(first+offset), refuted)
		}
	}
	lowDegreeCount := len(slices.DeleteFunc(c.peers, func(peer measurement.PeerIndex) bool { return len(table.GetNeighbors(peer)) > maxLowDegree }))
	return &measurement.CanaryRoles{Sources: c.Sources, Sinks: c.Sinks, HasLowDegrees: lowDegreeInverse*lowDegreeCount > len(c.peers)}
}

// cover holds the canaries so far.
type cover struct {
	measurement.CanaryRoles
	table  *pairs.Table
	usable pairs.Set
	peers  []measurement.PeerIndex
	// targets holds, by peer, the other ends of the uncovered pairs that the current group should cover.
	targets [][]measurement.PeerIndex
	// group holds the canaries that can share a burst with the current one.
	group  measurement.CanaryMask
	random *rand.Rand
}

// isCovered reports whether a relay between peers would leak.
func (c *cover) isCovered(peers ...measurement.PeerIndex) bool {
	var sources, sinks measurement.CanaryMask
	for _, peer := range peers {
		sources, sinks = sources|c.Sources[peer], sinks|c.Sinks[peer]
	}
	return sources&sinks != 0
}

// estimateMissChance returns the share of the peers that have at least minRelayDegree links, and that
// would not leak if they were hidden and copied one of their neighbors.
func (c *cover) estimateMissChance() (chance float64) {
	for _, peer := range c.peers {
		neighbors := c.listUsableNeighbors(peer)
		for copied := 0; copied < minRelayDegree && len(neighbors) >= minRelayDegree; copied++ {
			if !c.isCovered(slices.Concat(neighbors[:copied], neighbors[copied+1:])...) {
				chance += 1 / float64(minRelayDegree*len(c.peers))
			}
		}
	}
	return chance
}

func (c *cover) listUsableNeighbors(peer measurement.PeerIndex) []measurement.PeerIndex {
	return slices.DeleteFunc(slices.Clone(c.table.GetNeighbors(peer)), func(other measurement.PeerIndex) bool { return !c.usable.Contains(other) })
}

func (c *cover) chooseTargets() {
	clear(c.targets)
	for _, peer := range c.peers {
		neighbors := c.listUsableNeighbors(peer)
		c.random.Shuffle(len(neighbors), func(i, j int) { neighbors[i], neighbors[j] = neighbors[j], neighbors[i] })
		for chunk := range slices.Chunk(neighbors, 1+maxPartnerCount) {
			for index, a := range chunk {
				for _, b := range chunk[:index] {
					if !c.isCovered(a, b) && c.table.GetState(a, b) != pairs.Candidate {
						c.targets[a], c.targets[b] = append(c.targets[a], b), append(c.targets[b], a)
					}
				}
			}
		}
	}
}

// sortPeers favors the peers with many targets, and hubs, which can be sinks only among the first.
func (c *cover) sortPeers() {
	keys := make([]float64, len(c.Sinks))
	for _, peer := range c.peers {
		keys[peer] = (c.random.ExpFloat64() - float64(len(c.targets[peer]))) / float64(1+len(c.table.GetNeighbors(peer)))
	}
	slices.SortFunc(c.peers, func(a, b measurement.PeerIndex) int { return cmp.Compare(keys[a], keys[b]) })
}

// addCanary makes every peer a source of canary, and then chooses its sinks greedily.
func (c *cover) addCanary(canary measurement.CanaryMask, refuted []measurement.Probe) {
	d := draft{cover: c, canary: canary, barred: pairs.NewSet(len(c.Sinks)), sourceCount: len(c.peers), targetCounts: make([]int, len(c.Sinks))}
	for _, peer := range c.peers {
		c.Sources[peer] |= canary
		c.targets[peer] = slices.DeleteFunc(c.targets[peer], func(other measurement.PeerIndex) bool { return c.isCovered(peer, other) })
	}
	pairCount := 0
	for _, pair := range refuted {
		if pairCount < minRefutedCount+len(c.peers)/refutedPairInverse && !c.isCovered(pair.Source, pair.Sink) && d.addPair(pair) {
			pairCount++
		}
	}
	for _, minRatio := range gainRatios {
		for _, peer := range c.peers {
			if d.canBeSink(peer) && d.computeGainRatio(peer) > minRatio {
				d.addSink(peer)
			}
		}
	}
}

// draft is a canary whose sinks are being chosen.
type draft struct {
	*cover
	canary measurement.CanaryMask
	// barred holds the peers that must stay sources, and their neighbors.
	barred                 pairs.Set
	sourceCount, sinkCount int
	// targetCounts holds, by peer, its targets whose other end is a sink.
	targetCounts []int
}

func (d *draft) isSource(peer measurement.PeerIndex) bool { return d.Sources[peer]&d.canary != 0 }

func (d *draft) canBeSink(peer measurement.PeerIndex) bool {
	return d.isSource(peer) && d.Sinks[peer]&d.group == 0 && !d.barred.Contains(peer)
}

// addPair reports whether it has covered pair.
func (d *draft) addPair(pair measurement.Probe) bool {
	if !d.isSource(pair.Source) || !d.canBeSink(pair.Sink) {
		return false
	}
	d.addSink(pair.Sink)
	d.barred.Add(pair.Source)
	for _, neighbor := range d.table.GetNeighbors(pair.Source) {
		d.barred.Add(neighbor)
	}
	return true
}

// computeGainRatio returns the worth of the pairs that peer would cover as a sink, over that of the pairs that it would uncover.
func (d *draft) computeGainRatio(peer measurement.PeerIndex) float64 {
	pairWorth := otherPairWeight / float64(len(d.peers))
	getWorth := func(source measurement.PeerIndex) float64 {
		return float64(d.targetCounts[source]) + pairWorth*float64(d.sinkCount)
	}
	gain, loss := pairWorth*float64(d.sourceCount-1), getWorth(peer)
	for _, neighbor := range d.table.GetNeighbors(peer) {
		if d.isSource(neighbor) {
			gain, loss = gain-pairWorth, loss+getWorth(neighbor)
		}
	}
	for _, other := range d.targets[peer] {
		if d.isSource(other) {
			gain++
		}
	}
	return gain / (loss + pairWorth/2)
}

func (d *draft) addSink(peer measurement.PeerIndex) {
	d.Sinks[peer], d.sinkCount = d.Sinks[peer]|d.canary, d.sinkCount+1
	d.removeSource(peer)
	for _, neighbor := range d.table.GetNeighbors(peer) {
		d.removeSource(neighbor)
	}
	for _, other := range d.targets[peer] {
		d.targetCounts[other]++
	}
}

func (d *draft) removeSource(peer measurement.PeerIndex) {
	if d.isSource(peer) {
		d.Sources[peer], d.sourceCount = d.Sources[peer]&^d.canary, d.sourceCount-1
	}
}
