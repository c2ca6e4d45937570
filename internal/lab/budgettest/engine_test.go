package budgettest

import (
	"math/rand/v2"
	"slices"

	"gossipmap/internal/leader"
	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep"
)

// randomEngine plans batches forever. The leader never calls the methods that it lacks.
type randomEngine struct {
	leader.Engine
	random                 *rand.Rand
	defersMarkers, isMixed bool
}

func newRandomEngine(seed uint64) randomEngine {
	return randomEngine{random: rand.New(rand.NewPCG(seed, 1)), defersMarkers: seed >= firstTimingSeed, isMixed: seed >= firstMixedSeed}
}

func (randomEngine) Apply(measurement.Event)                               {}
func (randomEngine) AddEarlyHits(measurement.BatchID, []measurement.Probe) {}
func (randomEngine) AbandonBatch(measurement.BatchID)                      {}
func (randomEngine) GetSupervisor() *sweep.Supervisor                      { return nil }

func (randomEngine) GetReady() sweep.Ready {
	return sweep.Ready{
		Stage: measurement.StageDiscover, Channels: measurement.ChannelDemand{PrefersExclusive: true}, Progress: measurement.Progress{PeerCount: listedPeerCount, Fraction: 1},
	}
}

// PlanBatch uses every permitted sink role, to cause as many relays as possible.
func (e randomEngine) PlanBatch(constraints measurement.Constraints) (measurement.Plan, bool) {
	shape := constraints.Shape
	tradedCount := e.random.IntN(2) * e.random.IntN(shape.LayerCount)
	shape.LayerCount -= tradedCount
	plan := measurement.Plan{Layers: make([]measurement.Layer, shape.LayerCount)}
	originFraction := e.random.Float64() * e.random.Float64()
	for index := range measurement.PeerIndex(listedPeerCount) {
		shape.SinkRoleLimit = int(constraints.SinkRoleLimits[index]) + tradedCount
		if constraints.PairUse != nil {
			shape.SinkRoleLimit = min(shape.SinkRoleLimit, constraints.SinkRoleCap)
		}
		if slices.Contains(constraints.NonSinks, index) {
			shape.SinkRoleLimit = 0
		}
		for rank, layerIndex := range e.random.Perm(shape.LayerCount) {
			if layer := &plan.Layers[layerIndex]; rank < shape.SinkRoleLimit {
				layer.Sinks = append(layer.Sinks, index)
			} else if e.random.IntN(3) == 0 {
				layer.Sources = append(layer.Sources, index)
			}
		}
		if e.random.Float64() < originFraction {
			plan.Origins = append(plan.Origins, index)
		}
	}
	if e.defersMarkers {
		plan = deferMarkers(plan, e.isMixed, e.random)
	}
	return plan, true
}
