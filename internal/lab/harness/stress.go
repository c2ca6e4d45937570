package harness

import (
	"math/rand/v2"
	"time"

	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/leader/budget"
)

// stressStream separates the draws of GenerateStressScenario from those of GenerateIrregularScenario.
const stressStream = 0x737472657373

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
	// The truncation test can miss a rare limit, and slow links spread its two frames over more than two seconds.
	if network.UnreachableFraction > 0.5 && network.Delay.SlowLinkMax < time.Second && len(network.PeerClasses) <= 1 {
		network.PeerClasses = append(network.PeerClasses, scenario.PeerClass{
			Share: 0.5, UnreachableOnly: true, FloodLimit: new(g.drawInteger(budget.MinLimit, network.FloodLimit)),
		})
	}
	return s
}
