package coordinator

import (
	"errors"
	"fmt"
	"math"
	"net/url"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/leader/budget"
	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep"
)

const (
	// minProberCount follows from the rule that two probers observe each link.
	minProberCount = 2
	// maxLinkDelayLimit lets a batch settle before the next staged one is abandoned.
	maxLinkDelayLimit     = gossip.ChannelExpiry / 4
	maxReplaceBumpPercent = 10_000
)

// Config holds the operator's parameters. All coordinators should get the same
// ones, except for APIURL.
type Config struct {
	// APIURL is the base URL at which other coordinators reach this one's API.
	APIURL       string
	DirectoryURL string
	// Settings are the defaults of a sweep.
	Settings measurement.Settings
	// SweepInterval is the period of scheduled sweeps. Zero disables them.
	SweepInterval time.Duration
	// Retention is how long the data of an unpublished sweep is kept.
	Retention time.Duration
	// A sweep is refused with fewer than MinProbers working probers, or if they
	// would need more than MaxProberConnections connections each, on average.
	MinProbers, MaxProberConnections int
}

// Validate returns an error that names the first invalid parameter.
func (c Config) Validate() error {
	directoryURL, err := url.Parse(c.DirectoryURL)
	switch {
	case err != nil || (directoryURL.Scheme != "http" && directoryURL.Scheme != "https"):
		return fmt.Errorf("directory-url is %q, expected an http or https URL", c.DirectoryURL)
	case c.SweepInterval != 0 && c.SweepInterval < time.Second:
		return fmt.Errorf("sweep-interval is %s, expected 0 or at least 1s", c.SweepInterval)
	case c.Retention <= 0:
		return fmt.Errorf("retention is %s, expected a positive duration", c.Retention)
	case c.MinProbers < minProberCount:
		return fmt.Errorf("min-probers is %d, expected at least %d", c.MinProbers, minProberCount)
	case c.MaxProberConnections < 1:
		return fmt.Errorf("max-prober-connections is %d, expected at least 1", c.MaxProberConnections)
	}
	return validateSettings(c.Settings)
}

func validateSettings(s measurement.Settings) error {
	switch {
	case s.FloodLimit < budget.MinLimit:
		return fmt.Errorf("flood_limit is %d, expected at least %d", s.FloodLimit, budget.MinLimit)
	case s.Budget < budget.MinLimit || s.Budget > s.FloodLimit:
		return fmt.Errorf("budget is %d, expected %d to flood_limit (%d)", s.Budget, budget.MinLimit, s.FloodLimit)
	case s.ReplaceBumpPercent < 1 || s.ReplaceBumpPercent > maxReplaceBumpPercent:
		return fmt.Errorf("replace_bump_percent is %d, expected 1 to %d", s.ReplaceBumpPercent, maxReplaceBumpPercent)
	case s.MaxLinkDelay <= 0 || s.MaxLinkDelay > maxLinkDelayLimit:
		return fmt.Errorf("max_link_delay is %s, expected more than 0 and at most %s", s.MaxLinkDelay, maxLinkDelayLimit)
	case s.MaxFalseLinks < 0 || math.IsNaN(s.MaxFalseLinks) || math.IsInf(s.MaxFalseLinks, 0):
		return fmt.Errorf("max_false_links is %g, expected a finite number of at least 0", s.MaxFalseLinks)
	case s.MaxWindow <= 0:
		return errors.New("max_window is " + s.MaxWindow.String() + ", expected a positive duration")
	}
	_, err := sweep.New(measurement.Sweep{Settings: s}, nil, 0) // validates the names in s
	return err
}
