package timeline

import (
	"fmt"
	"time"

	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/measurement"
)

// passDuration estimates one pass over all links and the absence horizon.
const passDuration = 30 * time.Second

// Limit is the least time that the network's rules permit for a sweep from a cold start, on any hardware.
type Limit struct {
	Seconds float64 `json:"seconds"`
	// Derivation lists the terms of Seconds.
	Derivation string `json:"derivation"`
}

func (l *Limit) addTerm(duration time.Duration, purpose string) {
	if l.Derivation != "" {
		l.Derivation += " + "
	}
	l.Seconds += duration.Seconds()
	l.Derivation += fmt.Sprintf("%g s %s", duration.Seconds(), purpose)
}

func computeLimit(network *scenario.Network, settings measurement.Settings) Limit {
	expiry, ignoreDuration := network.ChannelExpiry, network.IgnoreDuration
	for _, class := range network.PeerClasses {
		if !class.UnreachableOnly {
			rules := network.GetClassRules(class)
			expiry, ignoreDuration = max(expiry, rules.ChannelExpiry), max(ignoreDuration, rules.IgnoreDuration)
		}
	}
	var limit Limit
	if settings.ExclusiveChannels && settings.ReusedChannels {
		limit.addTerm(expiry, "longest expiry")
		limit.addTerm(ignoreDuration, "ignore duration")
	}
	if settings.ExclusiveChannels {
		limit.addTerm(network.ChannelExpiry, "expiry at hidden peers")
	}
	limit.addTerm(passDuration, "for one pass and the absence horizon (an estimate)")
	return limit
}
