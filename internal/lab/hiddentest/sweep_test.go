package hiddentest

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/lab/score"
	"gossipmap/internal/lab/simulator/virtual"
	"gossipmap/internal/lab/truth"
	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/hidden"
	"gossipmap/internal/sweep/pairs"
	"gossipmap/snapshot"
)

const (
	// A result is applied after resultLatency further plans.
	resultLatency = 2
	// delayError is the standard deviation, in ms, of the delays of the known links.
	delayError = 1.5
)

// knownGraph is the hidden.View of a sweep that mapped the observable peers at its start. It misses all later changes of links.
type knownGraph struct {
	ids       []string
	indexes   map[string]measurement.PeerIndex
	isListed  []bool
	rules     []gossip.Rules
	neighbors [][]measurement.PeerIndex
	delays    map[measurement.Probe]float32
	// observable holds the peers that answered and echoed at the start.
	observable []measurement.PeerIndex
}

func (g *knownGraph) IsListed(peer measurement.PeerIndex) bool { return g.isListed[peer] }
func (g *knownGraph) GetNeighbors(peer measurement.PeerIndex) []measurement.PeerIndex {
	return g.neighbors[peer]
}
func (g *knownGraph) EstimateDelay(link measurement.Probe) float32 { return g.delays[link] }

// sweep drives a hidden.Mapper in a virtual network.
type sweep struct {
	config     *scenario.Scenario
	network    *virtual.Network
	fleet      *fleet
	graph      *knownGraph
	mapper     *hidden.Mapper
	layerCount int
	batchCount int
	instant    time.Time
	// handleResult, if set, gets each result before the mapper.
	handleResult func(*measurement.Result)
	// mapperTime and longestCall measure the calls of the mapper.
	mapperTime, longestCall time.Duration
}

func startSweep(t testing.TB, config *scenario.Scenario, lag lagModel) *sweep {
	network, err := virtual.New(config)
	require.NoError(t, err)
	s := &sweep{
		config: config, network: network, fleet: newFleet(network, config, lag), layerCount: 5,
		graph: &knownGraph{indexes: map[string]measurement.PeerIndex{}, delays: map[measurement.Probe]float32{}},
	}
	s.readDirectory()
	s.mapKnownLinks(network.BuildTruth())
	s.fleet.pingPeers(5)
	s.mapper = hidden.NewMapper(s.graph, config.Seed)
	return s
}

func (s *sweep) readDirectory() {
	g := s.graph
	clear(g.isListed)
	for _, entry := range s.network.GetDirectory().Peers {
		if _, isKnown := g.indexes[entry.ID]; !isKnown {
			g.indexes[entry.ID] = measurement.PeerIndex(len(g.ids))
			g.ids, g.isListed, g.rules, g.neighbors = append(g.ids, entry.ID), append(g.isListed, true), append(g.rules, s.config.GetMapperRules()), append(g.neighbors, nil)
			s.fleet.connectPeer(entry)
		}
		g.isListed[g.indexes[entry.ID]] = true
	}
}

func (s *sweep) mapKnownLinks(history *truth.Truth) {
	g, isObservable := s.graph, map[string]bool{}
	for _, peer := range history.Peers {
		if peer.Kind == truth.KindNormal {
			index := g.indexes[peer.ID]
			isObservable[peer.ID], g.observable, g.rules[index].ReplaceBumpPercent = true, append(g.observable, index), peer.Rules.ReplaceBumpPercent
		}
	}
	for _, link := range history.Links {
		if a, b := g.indexes[link.A], g.indexes[link.B]; isObservable[link.A] && isObservable[link.B] {
			delay := float32(max(0.1, link.DelayMs+delayError*s.fleet.random.NormFloat64()))
			g.neighbors[a], g.neighbors[b] = append(g.neighbors[a], b), append(g.neighbors[b], a)
			g.delays[measurement.Probe{Source: a, Sink: b}], g.delays[measurement.Probe{Source: b, Sink: a}] = delay, delay
		}
	}
}

func (s *sweep) callMapper(call func()) {
	startedAt := time.Now()
	call()
	elapsed := time.Since(startedAt)
	s.mapperTime, s.longestCall = s.mapperTime+elapsed, max(s.longestCall, elapsed)
}

// planBatch lets one bump be the sinks of a batch, as the executor does beside copiers.
func (s *sweep) planBatch() (plan measurement.Plan, isPlanned bool) {
	g := s.graph
	constraints := measurement.Constraints{Shape: measurement.Shape{LayerCount: s.layerCount, SinkRoleLimit: 1}}
	usable, turn := pairs.NewSet(len(g.ids)), g.observable[s.fleet.random.IntN(len(g.observable))]
	for _, peer := range g.observable {
		if g.isListed[peer] {
			usable.Add(peer)
		}
		if g.rules[peer].ReplaceBumpPercent != g.rules[turn].ReplaceBumpPercent {
			constraints.NonSinks = append(constraints.NonSinks, peer)
		}
	}
	s.callMapper(func() { plan, isPlanned = s.mapper.PlanBatch(constraints, usable, len(g.ids)) })
	return plan, isPlanned
}

// runBatches runs batches until the mapper plans none, or maxCount have run. It returns their number.
func (s *sweep) runBatches(maxCount int) (count int) {
	var results []*measurement.Result
	applyOldest := func() {
		if s.handleResult != nil {
			s.handleResult(results[0])
		}
		s.callMapper(func() { s.mapper.AddResult(results[0]) })
		results = slices.Delete(results, 0, 1)
	}
	for ; count < maxCount; count++ {
		s.readDirectory()
		plan, isPlanned := s.planBatch()
		if !isPlanned {
			break
		}
		s.batchCount++
		results = append(results, s.fleet.runBatch(measurement.BatchID(s.batchCount), plan, func(peer measurement.PeerIndex) gossip.Rules { return s.graph.rules[peer] }))
		if len(results) > resultLatency {
			applyOldest()
		}
	}
	for len(results) > 0 {
		applyOldest()
	}
	return count
}

func (s *sweep) commitInstant() {
	s.instant = s.network.GetWallTime()
	s.callMapper(func() { s.mapper.SetInstant(s.instant) })
}

// scoreMap returns the mapper's map, and the scorer's judgement of it.
func (s *sweep) scoreMap(history *truth.Truth) (hidden.Map, score.HiddenAccuracy) {
	var built hidden.Map
	s.callMapper(func() { built = s.mapper.BuildMap(s.graph.ids) })
	return built, scorePeers(built, history, s.instant)
}

func scorePeers(built hidden.Map, history *truth.Truth, at time.Time) score.HiddenAccuracy {
	instant := snapshot.NewTime(at)
	published := &snapshot.Snapshot{Window: snapshot.Window{Start: instant, Instant: instant, End: instant}, HiddenPeers: built.Peers}
	return score.Evaluate(published, history, score.Options{}).Hidden
}
