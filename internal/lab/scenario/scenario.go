// Package scenario loads and validates the YAML description of an experiment:
// a network, a mapper and a list of faults. docs/scenarios.md lists the keys.
package scenario

import (
	"math"
	"time"

	"gossipmap/gossip"
)

// Scenario is one experiment. The mapper must not see Seed or Network.
type Scenario struct {
	Name    string  `yaml:"name"`
	Seed    uint64  `yaml:"seed"`
	Network Network `yaml:"network"`
	Mapper  Mapper  `yaml:"mapper"`
	Faults  []Fault `yaml:"faults"`
}

// Network describes the hidden network.
type Network struct {
	// Peers and Links are counts. With ModelFile they are those of the edge list.
	Peers    int      `yaml:"peers"`
	Links    int      `yaml:"links"`
	Topology Topology `yaml:"topology"`
	// Regions maps a region name to its share of the peers. The shares sum to 1.
	Regions             map[string]float64 `yaml:"regions"`
	Delay               Delay              `yaml:"delay"`
	Churn               Churn              `yaml:"churn"`
	UnreachableFraction float64            `yaml:"unreachable_fraction"`
	SilentFraction      float64            `yaml:"silent_fraction"`
	ReplaceBumpPercent  int                `yaml:"replace_bump_percent"`
	FloodLimit          int                `yaml:"flood_limit"`
	// ChannelExpiry is 0 if channels never expire.
	ChannelExpiry time.Duration `yaml:"channel_expiry"`
	// IgnoreDuration is how long a peer ignores an expired channel from which it relayed.
	IgnoreDuration time.Duration `yaml:"ignore_duration"`
	// PoolSize is the number of messages above which a peer evicts a channel.
	PoolSize int `yaml:"pool_size"`
	// UnreachableOutboundLinks, unless 0, is the degree of every unreachable peer. Its neighbors are then all reachable.
	UnreachableOutboundLinks int         `yaml:"unreachable_outbound_links"`
	PeerClasses              []PeerClass `yaml:"peer_classes"`
	Directory                Directory   `yaml:"directory"`
}

// CountUnreachablePeers returns the number of initial peers that are unreachable.
func (n *Network) CountUnreachablePeers() int {
	return int(math.Round(n.UnreachableFraction * float64(n.Peers)))
}

// Directory describes the errors of the directory.
type Directory struct {
	// DeadFraction is the share of all entries at which no peer exists.
	DeadFraction float64 `yaml:"dead_fraction"`
	// AliasFraction is the share of reachable peers that have a second ID.
	AliasFraction float64 `yaml:"alias_fraction"`
}

// Model names a topology generator.
type Model string

// The topology models.
const (
	ModelRandom     Model = "random"
	ModelPowerLaw   Model = "power_law"
	ModelRegional   Model = "regional"
	ModelSmallWorld Model = "small_world"
	ModelFile       Model = "file"
)

// Topology selects a model and its parameters.
type Topology struct {
	Model             Model   `yaml:"model"`
	MaxDegree         int     `yaml:"max_degree"`
	Exponent          float64 `yaml:"exponent"`
	LocalFraction     float64 `yaml:"local_fraction"`
	RewireProbability float64 `yaml:"rewire_probability"`
	// Path names the edge list of ModelFile. Parse makes it absolute.
	Path string `yaml:"path"`
	// Edges is the content of Path, as pairs of indexes below Network.Peers.
	Edges [][2]int32 `yaml:"-"`
}

// Delay holds the parameters of the delay model.
type Delay struct {
	Spread           float64       `yaml:"spread"`
	ExtraMax         time.Duration `yaml:"extra_max"`
	Jitter           time.Duration `yaml:"jitter"`
	SlowLinkFraction float64       `yaml:"slow_link_fraction"`
	SlowLinkMax      time.Duration `yaml:"slow_link_max"`
}

// Churn holds the shares of links and peers that are replaced in one hour.
type Churn struct {
	LinksPerHour float64 `yaml:"links_per_hour"`
	PeersPerHour float64 `yaml:"peers_per_hour"`
	// DelistedPerHour is the share of peers that become unreachable and keep their links.
	DelistedPerHour float64 `yaml:"delisted_per_hour"`
	// OutagesPerHour is the share of peers that lose all connections for an exponential time with the mean OutageMean.
	OutagesPerHour float64       `yaml:"outages_per_hour"`
	OutageMean     time.Duration `yaml:"outage_mean"`
}

// Mapper describes the measuring cluster and its settings.
type Mapper struct {
	Coordinators int `yaml:"coordinators"`
	Probers      int `yaml:"probers"`
	Sweeps       int `yaml:"sweeps"`
	// SweepInterval, unless 0, makes the coordinators' schedule start the sweeps.
	SweepInterval time.Duration `yaml:"sweep_interval"`
	MaxLinkDelay  time.Duration `yaml:"max_link_delay"`
	MaxFalseLinks float64       `yaml:"max_false_links"`
	// FloodLimit and ReplaceBumpPercent are nil if the operator configures the
	// network's values. Scenario.GetMapperRules resolves them.
	FloodLimit         *int `yaml:"flood_limit,omitempty"`
	ReplaceBumpPercent *int `yaml:"replace_bump_percent,omitempty"`
	// ExclusiveChannels is the coordinator's --exclusive-channels.
	ExclusiveChannels bool `yaml:"exclusive_channels"`
	// ReusedChannels false sets the coordinator's --reused-channels=false. Otherwise its default applies.
	ReusedChannels bool `yaml:"reused_channels"`
	// Planner names the planning strategy. The empty string selects the default.
	Planner string `yaml:"planner"`
}

// NewDefault returns the scenario in which every key has its default value.
func NewDefault() *Scenario {
	return &Scenario{
		Name: "observatory",
		Seed: 1,
		Network: Network{
			Peers:    15000,
			Links:    130000,
			Topology: Topology{Model: ModelRandom, MaxDegree: 1000, Exponent: 2.5, LocalFraction: 0.8, RewireProbability: 0.1},
			Regions: map[string]float64{
				"north-america": 0.33, "europe": 0.45, "asia": 0.13, "south-america": 0.03, "oceania": 0.04, "africa": 0.02,
			},
			Delay: Delay{
				Spread: 0.4, ExtraMax: 10 * time.Millisecond, Jitter: 2 * time.Millisecond,
				SlowLinkFraction: 0.01, SlowLinkMax: 300 * time.Millisecond,
			},
			Churn:              Churn{LinksPerHour: 0.05, OutageMean: 2 * time.Minute},
			ReplaceBumpPercent: 10,
			FloodLimit:         10,
			ChannelExpiry:      time.Minute,
			IgnoreDuration:     10 * time.Minute,
			PoolSize:           gossip.MaxHeldMessages,
		},
		Mapper: Mapper{Coordinators: 3, Probers: 60, Sweeps: 1, MaxLinkDelay: 3 * time.Second, MaxFalseLinks: 0.05, ExclusiveChannels: true, ReusedChannels: true},
	}
}
