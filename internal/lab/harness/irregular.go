package harness

import (
	"math/rand/v2"
	"time"

	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/leader/budget"
)

const (
	// irregularStream separates the draws of GenerateIrregularScenario from those of GenerateScenario.
	irregularStream = 0x72756c6573
	// calibrationTime is the part of the first sweep in which the early faults start.
	calibrationTime = 8 * time.Second
)

// GenerateIrregularScenario adds to GenerateScenario what the mapper must measure: wrong
// settings, peer classes, expiry, jitter, hidden peers and directory errors. It also moves
// one or two faults into the calibration.
func GenerateIrregularScenario(seed uint64) *scenario.Scenario {
	s := GenerateScenario(seed)
	g := generator{Rand: rand.New(rand.NewPCG(seed, irregularStream)), scenario: s}
	network := &s.Network
	// Most expiries are short, because a small sweep mostly waits for one. Without any, it is refused.
	network.ChannelExpiry = chooseValue(g.Rand, 20*time.Second, 20*time.Second, 30*time.Second, 45*time.Second, time.Minute)
	if g.IntN(25) == 0 {
		network.ChannelExpiry = 0
	}
	network.Delay.Jitter = time.Duration(chooseValue(g.Rand, 0, 2, 2, 2, 10, 50)) * time.Millisecond
	network.UnreachableFraction = chooseValue(g.Rand, 0, 0, 0.05, 0.2)
	network.SilentFraction = chooseValue(g.Rand, 0, 0, 0.03)
	network.Churn.PeersPerHour = chooseValue(g.Rand, 0, 0, 0.5)
	network.Churn.DelistedPerHour = chooseValue(g.Rand, 0, 0, 0.5)
	network.Directory.DeadFraction = chooseValue(g.Rand, 0, 0, 0.1, 0.6)
	network.Directory.AliasFraction = chooseValue(g.Rand, 0, 0, 0.03, 0.2)
	for range chooseValue(g.Rand, 0, 0, 1, 2) {
		network.PeerClasses = append(network.PeerClasses, scenario.PeerClass{
			Share:              chooseValue(g.Rand, 0.2, 0.4),
			ReplaceBumpPercent: chooseValue(g.Rand, new(5), new(12), new(25), new(100)),
			FloodLimit:         chooseValue(g.Rand, nil, new(max(budget.MinLimit, network.FloodLimit-2)), new(network.FloodLimit+5)),
			ChannelExpiry:      chooseValue(g.Rand, nil, new(25*time.Second), new(network.ChannelExpiry*3/2)),
		})
	}
	s.Mapper.FloodLimit = chooseValue(g.Rand, nil, nil, new(network.FloodLimit+1), new(network.FloodLimit+4), new(max(budget.MinLimit, network.FloodLimit-1)))
	s.Mapper.ReplaceBumpPercent = chooseValue(g.Rand, nil, new(10), new(network.ReplaceBumpPercent+1))
	s.Mapper.Sweeps = g.drawInteger(1, s.Mapper.Sweeps)
	for index := range g.drawInteger(1, 2) {
		s.Faults[index].At, s.Faults[index].AtProgress = new(time.Duration(g.Int64N(calibrationTime.Milliseconds()))*time.Millisecond), nil
	}
	return s
}
