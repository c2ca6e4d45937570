package scenario

import (
	"cmp"
	"fmt"
	"time"

	"gossipmap/gossip"
)

// PeerRules are the values that one peer applies to what it receives.
type PeerRules struct {
	gossip.Rules
	// ChannelExpiry is 0 if channels never expire.
	ChannelExpiry  time.Duration
	IgnoreDuration time.Duration
	PoolSize       int
}

// PeerClass gives a random share of the peers other rules. A nil rule is the network's.
type PeerClass struct {
	// Share is of all peers or, with UnreachableOnly, of the unreachable ones.
	Share              float64        `yaml:"share"`
	UnreachableOnly    bool           `yaml:"unreachable_only,omitempty"`
	ReplaceBumpPercent *int           `yaml:"replace_bump_percent,omitempty"`
	FloodLimit         *int           `yaml:"flood_limit,omitempty"`
	ChannelExpiry      *time.Duration `yaml:"channel_expiry,omitempty"`
	IgnoreDuration     *time.Duration `yaml:"ignore_duration,omitempty"`
	PoolSize           *int           `yaml:"pool_size,omitempty"`
}

// GetRules returns the true rules of a peer without a class. A mapper gets GetMapperRules.
func (n *Network) GetRules() gossip.Rules {
	return gossip.Rules{FloodLimit: n.FloodLimit, ReplaceBumpPercent: n.ReplaceBumpPercent}
}

// GetClassRules returns the rules of the peers in class. The zero class has the network's.
func (n *Network) GetClassRules(class PeerClass) PeerRules {
	return PeerRules{
		Rules:          n.overrideRules(class.FloodLimit, class.ReplaceBumpPercent),
		ChannelExpiry:  *cmp.Or(class.ChannelExpiry, &n.ChannelExpiry),
		IgnoreDuration: *cmp.Or(class.IgnoreDuration, &n.IgnoreDuration),
		PoolSize:       *cmp.Or(class.PoolSize, &n.PoolSize),
	}
}

// GetMapperRules returns the rules that the operator configures.
func (s *Scenario) GetMapperRules() gossip.Rules {
	return s.Network.overrideRules(s.Mapper.FloodLimit, s.Mapper.ReplaceBumpPercent)
}

func (n *Network) overrideRules(floodLimit, bumpPercent *int) gossip.Rules {
	return gossip.Rules{FloodLimit: *cmp.Or(floodLimit, &n.FloodLimit), ReplaceBumpPercent: *cmp.Or(bumpPercent, &n.ReplaceBumpPercent)}
}

// validateRules checks the rules that are not nil.
func validateRules(v *validator, key string, rules PeerClass) {
	checkOptionalRange(v, key+".replace_bump_percent", rules.ReplaceBumpPercent, 1, 1000)
	checkOptionalRange(v, key+".flood_limit", rules.FloodLimit, 1, 10_000)
	checkOptionalRange(v, key+".channel_expiry", rules.ChannelExpiry, 0, 24*time.Hour)
	checkOptionalRange(v, key+".ignore_duration", rules.IgnoreDuration, 0, 24*time.Hour)
	checkOptionalRange(v, key+".pool_size", rules.PoolSize, 1, 1_000_000)
}

func (n *Network) validateClasses(v *validator) {
	checkRange(v, "the length of network.peer_classes", len(n.PeerClasses), 0, maxClassCount)
	var shareOfAll, shareOfUnreachable float64
	for index, class := range n.PeerClasses {
		key := fmt.Sprintf("network.peer_classes[%d]", index)
		if !(class.Share > 0 && class.Share <= 1) {
			v.addError("%s.share is %v; expected a value above 0 and at most 1", key, class.Share)
		}
		validateRules(v, key, class)
		if class.UnreachableOnly {
			shareOfUnreachable += class.Share
		} else {
			shareOfAll += class.Share
		}
	}
	const roundingError = 1e-9
	if sum := max(shareOfUnreachable, shareOfAll+shareOfUnreachable*n.UnreachableFraction); sum > 1+roundingError {
		v.addError("the shares of network.peer_classes sum to %.4g; expected at most 1", sum)
	}
}
