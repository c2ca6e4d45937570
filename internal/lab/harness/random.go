package harness

import (
	"fmt"
	"math/rand/v2"
	"time"

	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/leader/budget"
)

// generatorStream separates the generator's draws from those of the network.
const generatorStream = 0x6661756c7473

type generator struct {
	*rand.Rand
	scenario *scenario.Scenario
	// damagedDiskCount counts the coordinator disks that faults wipe or roll back.
	damagedDiskCount int
}

// GenerateScenario returns a small network with random rules and faults. It is a
// function of seed alone. Consecutive seeds cycle through the generated topology models.
func GenerateScenario(seed uint64) *scenario.Scenario {
	s := scenario.NewDefault()
	s.Name, s.Seed = fmt.Sprint("random-", seed), seed
	g := generator{Rand: rand.New(rand.NewPCG(seed, generatorStream)), scenario: s}

	models := []scenario.Model{scenario.ModelRandom, scenario.ModelPowerLaw, scenario.ModelRegional, scenario.ModelSmallWorld}
	s.Network.Topology.Model = models[seed%uint64(len(models))]
	s.Network.FloodLimit = chooseValue(g.Rand, budget.MinLimit, 4, 5, 7, 10, 10, 14, 20)
	s.Network.ReplaceBumpPercent = chooseValue(g.Rand, 1, 5, 10, 10, 15, 25, 100)
	// The layer count follows the degree and the layer rate follows the flood limit,
	// so these sizes give sweeps of similar duration.
	sizeFactor := min(s.Network.FloodLimit, 10)
	s.Network.Peers = g.drawInteger(8*sizeFactor, 20*sizeFactor)
	s.Network.Links = s.Network.Peers * g.drawInteger(12, 12+2*sizeFactor) / 10
	s.Network.Topology.MaxDegree = 3 * sizeFactor
	s.Network.Delay.SlowLinkFraction = chooseValue(g.Rand, 0.01, 0.1)
	s.Network.Delay.SlowLinkMax = chooseValue(g.Rand, 300*time.Millisecond, 300*time.Millisecond, 2*time.Second)
	s.Network.Churn.LinksPerHour = chooseValue(g.Rand, 0.05, 1.0)
	s.Mapper.Coordinators = chooseValue(g.Rand, 3, 3, 5)
	s.Mapper.Probers = g.drawInteger(scenario.RegionCount, 9)
	s.Mapper.Sweeps = g.drawInteger(1, 2)

	for range g.drawInteger(2, 5) {
		s.Faults = append(s.Faults, g.drawFault())
	}
	return s
}

// drawFault returns a fault after which the cluster can recover: coordinators
// always return, and only a minority of them ever loses data.
func (g *generator) drawFault() scenario.Fault {
	fault := scenario.Fault{
		AtProgress: new(float64(g.drawInteger(0, 100)) / 100),
		Action: chooseValue(g.Rand, scenario.ActionKill, scenario.ActionKill, scenario.ActionPause, scenario.ActionPause,
			scenario.ActionPartition, scenario.ActionPartition, scenario.ActionSlow, scenario.ActionWipeDisk,
			scenario.ActionRestoreOldDisk, scenario.ActionClockStep),
		Target: chooseValue(g.Rand, scenario.TargetProber, scenario.TargetProber, scenario.TargetLeader, scenario.TargetLeader,
			scenario.TargetFollower, scenario.TargetAllCoordinators, scenario.TargetEverything,
			scenario.Target("region:"+scenario.Region(g.IntN(scenario.RegionCount)).String())),
		Count:    1,
		Duration: time.Duration(g.drawInteger(3, 120)) * 100 * time.Millisecond,
	}
	switch {
	case fault.Target == scenario.TargetProber && g.IntN(4) == 0:
		fault.Duration = 0
	case fault.Target == scenario.TargetProber:
		fault.Count = g.drawInteger(1, g.scenario.Mapper.Probers/2)
	case targetsCoordinator(fault) && (fault.Action == scenario.ActionWipeDisk || fault.Action == scenario.ActionRestoreOldDisk):
		isSingle := fault.Target == scenario.TargetLeader || fault.Target == scenario.TargetFollower
		if !isSingle || g.damagedDiskCount == g.scenario.Mapper.Coordinators/2 {
			return g.drawFault()
		}
		g.damagedDiskCount++
	}
	switch fault.Action {
	case scenario.ActionSlow:
		fault.Factor = chooseValue(g.Rand, 2.0, 5, 10, 30)
	case scenario.ActionClockStep:
		fault.Offset = chooseValue(g.Rand, -time.Hour, -20*time.Second, -time.Second, time.Second, 20*time.Second, 24*time.Hour)
	}
	return fault
}

// drawInteger includes both bounds.
func (g *generator) drawInteger(minimum, maximum int) int { return minimum + g.IntN(maximum-minimum+1) }

func chooseValue[Value any](random *rand.Rand, values ...Value) Value {
	return values[random.IntN(len(values))]
}
