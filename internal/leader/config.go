package leader

import (
	"fmt"
	"time"

	"github.com/spf13/pflag"

	"gossipmap/internal/measurement"
	"gossipmap/internal/settings"
	"gossipmap/protocol"
)

// minProberCount follows from the rule that two probers observe each link.
const minProberCount = 2

// Config holds the operator's parameters. All coordinators should get the same ones.
type Config struct {
	// Settings are the defaults of a sweep.
	Settings     measurement.Settings
	Capabilities protocol.Capabilities
	Provenance   measurement.Provenance
	// DirectoryLocation is the URL or path that Runtime.OpenDirectory reads.
	DirectoryLocation string
	// Preparer may be nil. Only jobs use it.
	Preparer protocol.Preparer
	// SweepInterval is the period of scheduled sweeps. Zero disables them.
	SweepInterval time.Duration
	// Retention is how long the data of an unpublished sweep is kept.
	Retention time.Duration
	// A sweep is refused with fewer than MinProbers working probers, or if they
	// would need more than MaxProberConnections connections each, on average.
	MinProbers, MaxProberConnections int
	// reusedChannelsFlag is nil unless NewConfig made the Config.
	reusedChannelsFlag *pflag.Flag
}

// NewConfig returns the defaults for a protocol, bound to flags.
func NewConfig(flags *pflag.FlagSet, capabilities protocol.Capabilities) *Config {
	c := &Config{Capabilities: capabilities}
	settings.AddFlags(flags, &c.Settings, capabilities)
	c.reusedChannelsFlag = flags.Lookup("reused-channels")
	flags.StringVar(&c.Provenance.Network, "network-name", "", "name of the measured network, which snapshots record")
	flags.DurationVar(&c.SweepInterval, "sweep-interval", 6*time.Hour, "period of scheduled sweeps; 0 disables them")
	flags.DurationVar(&c.Retention, "retention", 7*24*time.Hour, "how long whole observations are kept after their sweep; a map keeps what its verification reads")
	flags.IntVar(&c.MinProbers, "min-probers", minProberCount, "refuse a sweep with fewer working probers")
	flags.IntVar(&c.MaxProberConnections, "max-prober-connections", 8000, "refuse a sweep that needs more peer connections per prober")
	return c
}

// Resolve completes the settings, and returns an error that names the first invalid parameter.
func (c *Config) Resolve() error {
	switch {
	case c.SweepInterval != 0 && c.SweepInterval < time.Second:
		return fmt.Errorf("sweep-interval is %s, expected 0 or at least 1s", c.SweepInterval)
	case c.Retention <= 0:
		return fmt.Errorf("retention is %s, expected a positive duration", c.Retention)
	case c.MinProbers < minProberCount:
		return fmt.Errorf("min-probers is %d, expected at least %d", c.MinProbers, minProberCount)
	case c.MaxProberConnections < 1:
		return fmt.Errorf("max-prober-connections is %d, expected at least 1", c.MaxProberConnections)
	}
	if c.reusedChannelsFlag != nil && !c.reusedChannelsFlag.Changed && !c.Settings.ExclusiveChannels {
		c.Settings.ReusedChannels = false // its default applies only to exclusive channels
	}
	return settings.Resolve(&c.Settings)
}
