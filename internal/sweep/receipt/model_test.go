package receipt

import (
	"cmp"
	"flag"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/measurement"
	"gossipmap/protocol"
)

var seedCount = flag.Int("seeds", 10, "networks of each kind in TestHiddenPathsAreNotConfirmed")

const listedCount = 60

// model spreads a receipt layer as go-ethereum does. Nodes from listedCount up are hidden.
type model struct {
	random *rand.Rand
	links  [][]modelLink
	// minReceiptLayers is that of measurement.Settings.
	minReceiptLayers int
}

type modelLink struct {
	neighbor int
	delayMs  float64
}

func newModel(seed uint64, hiddenCount int) *model {
	m := &model{random: rand.New(rand.NewPCG(seed, 0)), links: make([][]modelLink, listedCount+hiddenCount)}
	for range 4 * len(m.links) {
		a, b := m.drawUnlinkedPair(len(m.links))
		delayMs := 5 + 150*m.random.Float64()
		if m.random.IntN(10) == 0 {
			delayMs += 800 * m.random.Float64()
		}
		m.addLink(a, b, delayMs)
	}
	return m
}

func (m *model) isLinked(a, b int) bool {
	return slices.ContainsFunc(m.links[a], func(link modelLink) bool { return link.neighbor == b })
}

func (m *model) drawUnlinkedPair(nodeCount int) (a, b int) {
	for a == b || m.isLinked(a, b) {
		a, b = m.random.IntN(nodeCount), m.random.IntN(nodeCount)
	}
	return a, b
}

func (m *model) addLink(a, b int, delayMs float64) {
	m.links[a], m.links[b] = append(m.links[a], modelLink{b, delayMs}), append(m.links[b], modelLink{a, delayMs})
}

// addRelays joins one unlinked pair by a hidden node for each element of delaysMs.
func (m *model) addRelays(delaysMs ...[2]float64) {
	a, b := m.drawUnlinkedPair(listedCount)
	for _, delays := range delaysMs {
		m.links = append(m.links, nil)
		m.addLink(a, len(m.links)-1, delays[0])
		m.addLink(b, len(m.links)-1, delays[1])
	}
}

// listCandidates returns the pairs with a link or a common hidden neighbor.
func (m *model) listCandidates() (candidates []Pair) {
	for b := range listedCount {
		for a := range b {
			if slices.ContainsFunc(m.links[a], func(l modelLink) bool {
				return l.neighbor == b || l.neighbor >= listedCount && m.isLinked(l.neighbor, b)
			}) {
				candidates = append(candidates, Pair{measurement.PeerIndex(a), measurement.PeerIndex(b)})
			}
		}
	}
	return candidates
}

// spreadRelease returns the owner of each node's version, and the time in milliseconds at which
// the node relayed it. A hidden node keeps the first version, and relays it once it has fetched the release.
func (m *model) spreadRelease(origins []measurement.PeerIndex) (owners []int, relayTimes []float64) {
	// delayFailureChance is the chance that a node fetches a delayed release from a neighbor.
	const delayFailureChance = 0.05
	nodeCount, never := len(m.links), math.Inf(1)
	owners, relayTimes = make([]int, nodeCount), slices.Repeat([]float64{never}, nodeCount)
	versionTimes, releaseTimes, isDelayed := slices.Clone(relayTimes), slices.Clone(relayTimes), make([]bool, nodeCount)
	for node := range owners {
		if owners[node] = node; node < listedCount {
			startAt := protocol.ReleaseDelay
			if slices.Contains(origins, measurement.PeerIndex(node)) {
				startAt = protocol.ReleaseDelaySetupTime
			}
			versionTimes[node], releaseTimes[node] = 0, float64(startAt.Milliseconds())+200*m.random.Float64()
			isDelayed[node] = m.random.Float64() > delayFailureChance
		}
	}
	for {
		node, now := -1, never
		for candidate := range owners {
			if readyAt := max(versionTimes[candidate], releaseTimes[candidate]); relayTimes[candidate] == never && readyAt < now {
				node, now = candidate, readyAt
			}
		}
		if node < 0 {
			return owners, relayTimes
		}
		relayTimes[node] = now
		for _, link := range m.links[node] {
			if !isDelayed[link.neighbor] {
				releaseTimes[link.neighbor] = min(releaseTimes[link.neighbor], now+link.getFetchTime())
			}
			if arrival := now + m.drawTransit(node, link); arrival < versionTimes[link.neighbor] {
				versionTimes[link.neighbor], owners[link.neighbor] = arrival, owners[node]
			}
		}
	}
}

// drawTransit returns the time in milliseconds that a small message takes from node over link.
func (m *model) drawTransit(node int, link modelLink) float64 {
	if m.random.Float64() < 1/math.Sqrt(float64(len(m.links[node])+2)) {
		return link.delayMs
	}
	return link.getFetchTime()
}

func (l modelLink) getFetchTime() float64 { return 3*l.delayMs + 500 }

// probePair returns a batch whose marker takes the fastest path with at most one hidden node.
// The sink is released sinkLagMs after the source.
func (m *model) probePair(source, sink measurement.PeerIndex, sinkLagMs float64) *measurement.Result {
	const checkTimeMs = 5000
	transit := math.Inf(1)
	for _, first := range m.links[source] {
		if first.neighbor == int(sink) {
			transit = min(transit, m.drawTransit(int(source), first))
		}
		for _, second := range m.links[first.neighbor] {
			if first.neighbor >= listedCount && second.neighbor == int(sink) {
				transit = min(transit, m.drawTransit(int(source), first)+m.drawTransit(first.neighbor, second))
			}
		}
	}
	observation := &measurement.Observation{Peers: []measurement.PeerRecord{{Peer: source, EchoAt: 1}, {Peer: sink, EchoAt: 1}}}
	if transit < checkTimeMs {
		observation.Hits = []measurement.Hit{{Source: source, Peer: sink, At: measurement.Microseconds(1000 * max(transit, sinkLagMs))}}
	}
	plan := measurement.Plan{Layers: []measurement.Layer{{Targets: []measurement.Probe{{Source: source, Sink: sink}}}}}
	return &measurement.Result{Batch: &measurement.Batch{Plan: plan}, Observations: []*measurement.Observation{observation}}
}

// runLayers returns the tracker once no candidate is pending, and the number of layers.
func (m *model) runLayers(candidates []Pair) (tracker *Tracker, layerCount int) {
	tracker = NewTracker(measurement.Settings{Receipts: true, MaxFalseLinks: 0.05, MinReceiptLayers: m.minReceiptLayers})
	for _, pair := range candidates { // its discovery and two proofs
		for index := range 3 {
			tracker.AddResult(m.probePair(pair[index%2], pair[1-index%2], 0))
		}
	}
	usable, queryRandom := make([]measurement.PeerIndex, listedCount), rand.New(rand.NewPCG(uint64(len(candidates)), 1))
	for index := range usable {
		usable[index] = measurement.PeerIndex(index)
	}
	for pairs := tracker.ListPairs(candidates); len(pairs) > 0; pairs, layerCount = tracker.ListPairs(candidates), layerCount+1 {
		var targets []measurement.Probe
		for _, index := range m.random.Perm(len(pairs))[:min(len(pairs), listedCount)] {
			end := m.random.IntN(2)
			targets = append(targets, measurement.Probe{Source: pairs[index][end], Sink: pairs[index][1-end]})
		}
		plan, observation := tracker.ExtendPlan(measurement.Plan{Layers: []measurement.Layer{{Targets: targets}}}, pairs, usable, m.random), new(measurement.Observation)
		owners, relayTimes := m.spreadRelease(plan.Origins)
		for _, peer := range usable {
			observation.Peers = append(observation.Peers, measurement.PeerRecord{Peer: peer, EchoAt: measurement.Microseconds(1000 * relayTimes[peer]), RoundTrip: 1})
		}
		for peer, partners := range plan.Receipts.GroupPartners() {
			answerQuery := func(atMs float64) measurement.ReceiptRecord {
				isReceived := make([]bool, len(partners))
				for index, partner := range partners {
					isReceived[index] = slices.ContainsFunc(m.links[peer], func(link modelLink) bool {
						// During the request wait, a node fetches an announced version from the prober in half of the cases.
						ageMs := atMs - relayTimes[link.neighbor] - link.delayMs
						return owners[link.neighbor] == int(partner) && (ageMs >= 500 || ageMs >= 0 && queryRandom.IntN(2) == 0)
					})
				}
				return measurement.NewReceiptRecord(peer, partners, isReceived)
			}
			if observation.Receipts = append(observation.Receipts, answerQuery(math.MaxFloat64)); !slices.Contains(plan.Origins, peer) {
				continue
			}
			for index := range 4 {
				atMs := relayTimes[peer] + float64(4300+layerCount*309%500+500*index)
				observation.TimedReceipts = append(observation.TimedReceipts, measurement.TimedReceipt{Answer: answerQuery(atMs), At: measurement.Microseconds(1000 * atMs)})
			}
		}
		tracker.AddResult(&measurement.Result{Batch: &measurement.Batch{Plan: plan}, Observations: []*measurement.Observation{observation}})
		for _, target := range targets {
			tracker.AddResult(m.probePair(target.Source, target.Sink, relayTimes[target.Sink]-relayTimes[target.Source]))
		}
	}
	return tracker, layerCount
}

func TestHiddenPathsAreNotConfirmed(t *testing.T) {
	for _, test := range []struct {
		name        string
		hiddenCount int
		relays      [][2]float64
		// pairCount is the number of pairs with such relays, or 0 for three.
		pairCount int
		// exceedsLead is true if no announced version reaches a relay in time, which can refuse the sweep.
		exceedsLead bool
	}{
		{name: "no hidden node"},
		{name: "single relays", relays: [][2]float64{{5, 700}}},
		{name: "a third hidden", hiddenCount: listedCount / 2},
		{name: "two thirds hidden", hiddenCount: 2 * listedCount},
		{name: "parallel relays at 100 ms", relays: [][2]float64{{5, 100}, {100, 5}}},
		{name: "parallel relays at 300 ms", relays: [][2]float64{{5, 300}, {300, 5}}},
		{name: "parallel relays at 700 ms", relays: [][2]float64{{5, 700}, {700, 5}}},
		{name: "parallel relays at 1000 ms", relays: [][2]float64{{5, 1000}, {1000, 5}}},
		{name: "parallel relays at 1300 ms", relays: [][2]float64{{5, 1300}, {1300, 5}}},
		{name: "parallel relays at 2500 ms", relays: [][2]float64{{5, 2500}, {2500, 5}}, exceedsLead: true},
		{name: "one such pair", relays: [][2]float64{{5, 2500}, {2500, 5}}, pairCount: 1, exceedsLead: true},
	} {
		t.Run(test.name, func(t *testing.T) {
			var layerSum, falseCount, refusalCount int
			var estimateSum float64
			for seed := range uint64(*seedCount) {
				m := newModel(seed, test.hiddenCount)
				for range cmp.Or(test.pairCount, 3) {
					m.addRelays(test.relays...)
				}
				candidates := m.listCandidates()
				tracker, layerCount := m.runLayers(candidates)
				if layerSum += layerCount; tracker.EstimateFalseLinks() > tracker.maxFalseLinks {
					refusalCount++
					continue
				}
				estimateSum += tracker.EstimateFalseLinks()
				for _, pair := range candidates {
					if m.isLinked(int(pair[0]), int(pair[1])) {
						require.True(t, tracker.IsConfirmed(pair[0], pair[1]), "seed %d, link %v", seed, pair)
					} else if tracker.IsConfirmed(pair[0], pair[1]) {
						falseCount++
					}
				}
			}
			t.Logf("%d false links, %.2f expected, %d refusals, %d layers on average", falseCount, estimateSum, refusalCount, layerSum / *seedCount)
			require.Zero(t, falseCount)
			if !test.exceedsLead {
				require.Zero(t, refusalCount)
			}
		})
	}
}

// publishesSlowParallelPaths reports whether two slow hidden paths pass as a link under the default settings.
// A third, fast path makes the pair look fast. Ends with many neighbors rarely push over a slow link.
func publishesSlowParallelPaths(seed uint64) bool {
	const leafCount = 40
	m := newModel(seed, 0)
	m.minReceiptLayers = DefaultLayerCount
	m.addRelays([2]float64{5, 2500}, [2]float64{2500, 5}, [2]float64{5, 5})
	ends := m.links[listedCount]
	for index := range 2 * leafCount {
		m.links = append(m.links, nil)
		m.addLink(ends[index%2].neighbor, len(m.links)-1, 50)
	}
	tracker, _ := m.runLayers(m.listCandidates())
	isPublished := tracker.EstimateFalseLinks() <= tracker.maxFalseLinks
	return isPublished && tracker.IsConfirmed(measurement.PeerIndex(ends[0].neighbor), measurement.PeerIndex(ends[1].neighbor))
}

// With 16 layers, 23 of these maps have the false link.
func TestSlowParallelPathsBesideFastPathAreNotConfirmed(t *testing.T) {
	for seed := range uint64(60) {
		require.False(t, publishesSlowParallelPaths(seed), "seed %d", seed)
	}
}

// With this seed, the paths pass 64 layers in which no leading end pushes its version over a slow link.
func TestSlowParallelPathsWithoutPushAreNotConfirmed(t *testing.T) {
	require.False(t, publishesSlowParallelPaths(434))
}
