package harness

import (
	"math/rand/v2"
	"time"

	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/leader/budget"
)

const (
	// stressStream separates the draws of GenerateStressScenario from those of GenerateIrregularScenario.
	stressStream = 0x737472657373
	// One network in largeNetworkInverse is largeNetworkFactor times as large. Most of those exceed
	// the size up to which the mapper keeps its reserves for small networks.
	largeNetworkInverse = 16
	largeNetworkFactor  = 8
)

// GenerateStressScenario adds to GenerateIrregularScenario what strains the message budget: links of
// up to 8 s, heavy churn, many hidden peers, their own flood limits, and long outages.
func GenerateStressScenario(seed uint64) *scenario.Scenario {
	s := GenerateIrregularScenario(seed)
	g := generator{Rand: rand.New(rand.NewPCG(seed, stressStream)), scenario: s}
	network := &s.Network
	network.Links = min(network.Links*chooseValue(g.Rand, 1, 1, 2), network.Peers*network.Topology.MaxDegree/4)
	network.Delay.SlowLinkFraction = chooseValue(g.Rand, 0.002, 0.01, 0.05, 0.2)
	network.Delay.SlowLinkMax = chooseValue(g.Rand, 300*time.Millisecond, time.Second, 2*time.Second, 4*time.Second, 8*time.Second)
	network.Churn.LinksPerHour = chooseValue(g.Rand, 0.05, 1, 3)
	network.Churn.PeersPerHour = chooseValue(g.Rand, 0, 0.25, 1, 3)
	network.UnreachableFraction = chooseValue(g.Rand, 0, 0.05, 0.2, 0.6)
	for index := range s.Faults {
		s.Faults[index].Duration *= time.Duration(chooseValue(g.Rand, 1, 1, 1, 3, 10))
	}
	if network.UnreachableFraction > 0.5 && len(network.PeerClasses) <= 1 {
		network.PeerClasses = append(network.PeerClasses, scenario.PeerClass{
			Share: 0.5, UnreachableOnly: true, FloodLimit: new(g.drawInteger(budget.MinLimit, network.FloodLimit)),
		})
	}
	if g.IntN(largeNetworkInverse) == 0 {
		network.Peers, network.Links = network.Peers*largeNetworkFactor, network.Links*largeNetworkFactor
	}
	return s
}
