package round

import (
	"gossipmap/internal/measurement"
)

// A peer fails once it has been connected in maxMissedRoundCount rounds, and has completed no layer.
const maxMissedRoundCount = 2

// calibrator holds the verdict on each peer. A peer that fails, and an alias, get no further write.
type calibrator struct {
	*Config
	verdicts      map[measurement.PeerIndex]measurement.PeerCalibration
	unsaved       []measurement.PeerCalibration
	hasPassedPeer bool
	// mappedEntries holds the entry that stands for each key, and hasKey the entries that findAliases has seen.
	mappedEntries map[string]measurement.PeerIndex
	hasKey        map[measurement.PeerIndex]bool
	// hasCompleted and missedRoundCounts cover only the rounds of this leader.
	hasCompleted      map[measurement.PeerIndex]bool
	missedRoundCounts map[measurement.PeerIndex]int
}

func newCalibrator(config *Config) *calibrator {
	c := &calibrator{
		Config: config, verdicts: map[measurement.PeerIndex]measurement.PeerCalibration{}, mappedEntries: map[string]measurement.PeerIndex{},
		hasKey: map[measurement.PeerIndex]bool{}, hasCompleted: map[measurement.PeerIndex]bool{}, missedRoundCounts: map[measurement.PeerIndex]int{},
	}
	for _, calibration := range config.Calibrations {
		for _, verdict := range calibration.Peers {
			c.setVerdict(verdict)
			if verdict.AliasOf != nil {
				c.registerKey(*verdict.AliasOf)
			} else {
				c.registerKey(verdict.Peer)
			}
		}
	}
	c.unsaved = nil
	return c
}

func (c *calibrator) setVerdict(verdict measurement.PeerCalibration) {
	c.verdicts[verdict.Peer], c.unsaved = verdict, append(c.unsaved, verdict)
	c.hasPassedPeer = c.hasPassedPeer || !c.isExcluded(verdict.Peer)
}

func (c *calibrator) hasVerdict(peer measurement.PeerIndex) bool {
	_, found := c.verdicts[peer]
	return found
}

func (c *calibrator) isExcluded(peer measurement.PeerIndex) bool {
	return c.verdicts[peer].HasFailed || c.verdicts[peer].AliasOf != nil
}

func (c *calibrator) countFailed() (count int) {
	for _, verdict := range c.verdicts {
		if verdict.HasFailed {
			count++
		}
	}
	return count
}

func (c *calibrator) failPeer(verdict measurement.PeerCalibration, reason string) {
	if verdict.HasFailed = true; !c.isExcluded(verdict.Peer) {
		c.Logger.Warn("peer failed calibration, and counts as a hidden relay", "peer", c.Placement.Roster.Peers[verdict.Peer].ID, "reason", reason)
		c.setVerdict(verdict)
	}
}

// registerKey returns the entry that stands for the key of peer. The first one to be registered does.
func (c *calibrator) registerKey(peer measurement.PeerIndex) measurement.PeerIndex {
	c.hasKey[peer] = true
	if c.GetPeerKey == nil {
		return peer
	}
	key := c.GetPeerKey(c.Placement.Roster.Peers[peer].Address)
	if _, found := c.mappedEntries[key]; !found || key == "" {
		c.mappedEntries[key] = peer
	}
	return c.mappedEntries[key]
}

// findAliases considers only connected entries, which have proved their keys.
func (c *calibrator) findAliases() {
	for index := range c.Placement.Available.EachSet() {
		peer := measurement.PeerIndex(index)
		if c.hasKey[peer] || c.hasVerdict(peer) {
			continue
		}
		if mapped := c.registerKey(peer); mapped != peer {
			c.setVerdict(measurement.PeerCalibration{Peer: peer, AliasOf: &mapped})
		}
	}
}

// reviewRound fails the peers that never take part, as do clients that reject the messages or keep no receipts.
func (c *calibrator) reviewRound(ended *round) {
	var missing []measurement.PeerIndex
	for _, p := range ended.peers {
		if len(p.answeredBy[0])+len(p.answeredBy[1])+len(p.answeredBy[2]) > 0 {
			c.hasCompleted[p.index] = true
		} else if !c.hasCompleted[p.index] && !p.hasLostTask {
			missing = append(missing, p.index)
		}
	}
	if len(ended.observations) == 0 || ended.IsDelayRound {
		return
	}
	for _, peer := range missing {
		if c.missedRoundCounts[peer]++; c.missedRoundCounts[peer] >= maxMissedRoundCount {
			c.failPeer(measurement.PeerCalibration{Peer: peer}, "it does not store or relay the messages, or shows no receipts")
		}
	}
}
