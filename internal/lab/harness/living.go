package harness

import (
	"fmt"
	"math/rand/v2"
	"time"

	"gossipmap/internal/lab/scenario"
)

// livingStream separates the draws of GenerateLivingScenario from those of the other generators.
const livingStream = 0x6c6976696e67

// GenerateLivingScenario returns a network of 1,000 to 3,000 peers that mixes hubs or clustering
// with slow links, up to 75% hidden peers, and up to 30% peer and link churn an hour. It has no faults.
func GenerateLivingScenario(seed uint64) *scenario.Scenario {
	s := scenario.NewDefault()
	g := generator{Rand: rand.New(rand.NewPCG(seed, livingStream)), scenario: s}
	s.Name, s.Seed = fmt.Sprintf("living-%d", seed), seed
	network := &s.Network
	network.Peers = g.drawInteger(1000, 3000)
	network.Links = network.Peers * g.drawInteger(4, 12)
	network.Topology.Model = chooseValue(g.Rand, scenario.ModelRandom, scenario.ModelRegional,
		scenario.ModelPowerLaw, scenario.ModelPowerLaw, scenario.ModelSmallWorld, scenario.ModelSmallWorld)
	network.Topology.MaxDegree = network.Peers / chooseValue(g.Rand, 4, 8, 16)
	network.Topology.Exponent = chooseValue(g.Rand, 2.1, 2.3, 2.5, 3)
	network.Topology.RewireProbability = chooseValue(g.Rand, 0.05, 0.1, 0.3)
	network.Delay.Spread = chooseValue(g.Rand, 0.4, 0.5, 0.7)
	network.Delay.Jitter = time.Duration(chooseValue(g.Rand, 2, 2, 5, 12)) * time.Millisecond
	network.Delay.SlowLinkFraction = chooseValue(g.Rand, 0.01, 0.05, 0.15)
	network.Delay.SlowLinkMax = chooseValue(g.Rand, 300*time.Millisecond, time.Second, 2*time.Second)
	network.UnreachableFraction = chooseValue(g.Rand, 0, 0, 0.05, 0.15, 0.3, 0.5, 0.75)
	network.Churn.PeersPerHour = chooseValue(g.Rand, 0, 0.05, 0.15, 0.3)
	network.Churn.LinksPerHour = chooseValue(g.Rand, 0.02, 0.05, 0.15, 0.3)
	s.Mapper.Probers = network.Peers / 200
	return s
}
