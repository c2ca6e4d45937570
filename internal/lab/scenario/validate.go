package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"
)

// Size limits of a scenario.
const (
	maxPeerCount        = 200_000
	maxLinkCount        = 5_000_000
	maxProberCount      = 1000
	maxCoordinatorCount = 9
	maxSweepCount       = 1000
	maxClassCount       = 100
	maxEntryCount       = 2_000_000
	maxFaultCount       = 1000
	maxDocumentBytes    = 1 << 20
	maxEdgeListBytes    = 256 << 20
)

// shareTolerance admits region shares that were rounded to two decimals.
const shareTolerance = 0.011

// validator collects errors, so that one run reports every invalid key.
type validator struct{ errors []error }

func (v *validator) addError(format string, arguments ...any) {
	v.errors = append(v.errors, fmt.Errorf(format, arguments...))
}

func checkRange[T cmp.Ordered](v *validator, key string, value, minimum, maximum T) {
	if cmp.Less(value, minimum) || value > maximum { // cmp.Less orders NaN below every number
		v.addError("%s is %v; expected a value from %v to %v", key, value, minimum, maximum)
	}
}

func checkOptionalRange[T cmp.Ordered](v *validator, key string, value *T, minimum, maximum T) {
	if value != nil {
		checkRange(v, key, *value, minimum, maximum)
	}
}

func checkChoice[T ~string](v *validator, key string, value T, choices ...T) {
	if !slices.Contains(choices, value) {
		v.addError("%s is %q; expected one of %v", key, value, choices)
	}
}

// Validate returns an error that names every key with an impossible value.
func (s *Scenario) Validate() error {
	v := &validator{}
	s.Network.validate(v)
	s.Mapper.validate(v)
	checkRange(v, "the length of faults", len(s.Faults), 0, maxFaultCount)
	for index := range s.Faults {
		s.Faults[index].validate(v, fmt.Sprintf("faults[%d]", index), &s.Mapper)
	}
	return errors.Join(v.errors...)
}

func (n *Network) validate(v *validator) {
	checkRange(v, "network.peers", n.Peers, 2, maxPeerCount)
	checkRange(v, "network.links", n.Links, 0, maxLinkCount)
	n.validateTopology(v)
	n.validateRegions(v)
	checkRange(v, "network.delay.spread", n.Delay.Spread, 0, 2)
	checkRange(v, "network.delay.extra_max", n.Delay.ExtraMax, 0, 10*time.Second)
	checkRange(v, "network.delay.jitter", n.Delay.Jitter, 0, time.Second)
	checkRange(v, "network.delay.slow_link_fraction", n.Delay.SlowLinkFraction, 0, 1)
	checkRange(v, "network.delay.slow_link_max", n.Delay.SlowLinkMax, 0, time.Minute)
	checkRange(v, "network.churn.links_per_hour", n.Churn.LinksPerHour, 0, 100)
	checkRange(v, "network.churn.peers_per_hour", n.Churn.PeersPerHour, 0, 100)
	checkRange(v, "network.churn.delisted_per_hour", n.Churn.DelistedPerHour, 0, 100)
	checkRange(v, "network.churn.outages_per_hour", n.Churn.OutagesPerHour, 0, 100)
	checkRange(v, "network.churn.outage_mean", n.Churn.OutageMean, time.Millisecond, 24*time.Hour)
	checkRange(v, "network.unreachable_fraction", n.UnreachableFraction, 0, 1)
	n.validateOutboundLinks(v)
	checkRange(v, "network.silent_fraction", n.SilentFraction, 0, 1)
	if sum := n.UnreachableFraction + n.SilentFraction; sum > 1 {
		v.addError("network.unreachable_fraction and network.silent_fraction sum to %.4g; expected at most 1", sum)
	}
	checkRange(v, "network.directory.dead_fraction", n.Directory.DeadFraction, 0, 0.99)
	checkRange(v, "network.directory.alias_fraction", n.Directory.AliasFraction, 0, 1)
	if count := float64(n.Peers) * (1 + n.Directory.AliasFraction) / (1 - n.Directory.DeadFraction); n.Directory.DeadFraction > 0 && count > maxEntryCount {
		v.addError("network.directory gives up to %.0f entries; expected at most %d", count, maxEntryCount)
	}
	validateRules(v, "network", PeerClass{
		FloodLimit: &n.FloodLimit, ReplaceBumpPercent: &n.ReplaceBumpPercent,
		ChannelExpiry: &n.ChannelExpiry, IgnoreDuration: &n.IgnoreDuration, PoolSize: &n.PoolSize,
	})
	n.validateClasses(v)
}

func (n *Network) validateTopology(v *validator) {
	topology := &n.Topology
	checkChoice(v, "network.topology.model", topology.Model, ModelRandom, ModelPowerLaw, ModelRegional, ModelSmallWorld, ModelFile)
	checkRange(v, "network.topology.max_degree", topology.MaxDegree, 1, maxPeerCount)
	checkRange(v, "network.topology.exponent", topology.Exponent, 1.1, 10)
	checkRange(v, "network.topology.local_fraction", topology.LocalFraction, 0, 1)
	checkRange(v, "network.topology.rewire_probability", topology.RewireProbability, 0, 1)
	if (topology.Model == ModelFile) != (topology.Path != "") {
		v.addError("network.topology.path is %q with model %s; model file needs a path, and no other model takes one",
			topology.Path, topology.Model)
	}
	capacity := n.Peers * min(topology.MaxDegree, n.Peers-1) / 2
	if topology.Model != ModelFile && capacity > 0 && n.Links > capacity {
		v.addError("network.links is %d, but %d peers with max_degree %d have at most %d links",
			n.Links, n.Peers, topology.MaxDegree, capacity)
	}
}

func (n *Network) validateOutboundLinks(v *validator) {
	const key = "network.unreachable_outbound_links"
	if n.UnreachableOutboundLinks == 0 {
		return
	}
	unreachableCount := n.CountUnreachablePeers()
	checkRange(v, key, n.UnreachableOutboundLinks, 0, min(n.Topology.MaxDegree, n.Peers-unreachableCount))
	switch {
	case n.Topology.Model == ModelFile:
		v.addError("%s is %d; expected 0 with model file, whose edge list sets every link", key, n.UnreachableOutboundLinks)
	case n.UnreachableOutboundLinks*unreachableCount > n.Links:
		v.addError("%s is %d for %d unreachable peers, which exceeds network.links (%d)", key, n.UnreachableOutboundLinks, unreachableCount, n.Links)
	}
}

func (n *Network) validateRegions(v *validator) {
	for _, name := range slices.Sorted(maps.Keys(n.Regions)) {
		if _, err := ParseRegion(name); err != nil {
			v.addError("network.regions: %w", err)
		}
		checkRange(v, "network.regions."+name, n.Regions[name], 0, 1)
	}
	if !isDistribution(n.Regions) {
		v.addError("network.regions is %v with its defaults; expected shares that sum to 1", n.Regions)
	}
}

func isDistribution(shares map[string]float64) bool {
	sum := 0.0
	for _, share := range shares {
		sum += share
	}
	return math.Abs(sum-1) <= shareTolerance
}

func (m *Mapper) validate(v *validator) {
	checkRange(v, "mapper.coordinators", m.Coordinators, 1, maxCoordinatorCount)
	checkRange(v, "mapper.probers", m.Probers, 1, maxProberCount)
	checkRange(v, "mapper.sweeps", m.Sweeps, 1, maxSweepCount)
	if m.SweepInterval != 0 {
		checkRange(v, "mapper.sweep_interval", m.SweepInterval, time.Second, 7*24*time.Hour)
	}
	validateRules(v, "mapper", PeerClass{FloodLimit: m.FloodLimit, ReplaceBumpPercent: m.ReplaceBumpPercent})
	checkRange(v, "mapper.max_link_delay", m.MaxLinkDelay, time.Millisecond, 30*time.Second)
	checkRange(v, "mapper.max_false_links", m.MaxFalseLinks, 0, 1e18)
}
