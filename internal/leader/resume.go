package leader

import (
	"hash/crc32"

	"gossipmap/gossip"
	"gossipmap/internal/measurement"
	"gossipmap/internal/verify"
)

// minNetworkSize is the least number of entries that a reading of another network has.
const minNetworkSize = 2

// getDirectoryChecksum is too short to reveal a credential in DirectoryLocation.
func (c *Config) getDirectoryChecksum() uint32 {
	return crc32.ChecksumIEEE([]byte(c.DirectoryLocation))
}

// limitBudget returns record with at most the configured budget.
func (c *Config) limitBudget(record measurement.Sweep) measurement.Sweep {
	record.Settings.Budget = min(record.Settings.Budget, c.Settings.Budget)
	return record
}

// checkResumption returns a refusal unless the sweep has the safeguards of this release, and is one of the configured network.
func (c *Config) checkResumption(record *measurement.Sweep) *measurement.RefusalError {
	switch started, configured := record.Provenance, c.Provenance; {
	case record.ProofRulesVersion < verify.RulesVersion:
		return measurement.NewRefusal(measurement.RefusalSettings, "an earlier release started the sweep")
	case record.ProofRulesVersion > verify.RulesVersion:
		return measurement.NewRefusal(measurement.RefusalSettings, "a later release started the sweep")
	case started.Network != configured.Network:
		return measurement.NewRefusal(measurement.RefusalSettings, "the sweep started with network-name %q, but the leader has %q", started.Network, configured.Network)
	case started.Simulated != configured.Simulated:
		return measurement.NewRefusal(measurement.RefusalSettings, "the sweep started with simulated-network=%t, but the leader has %t", started.Simulated, configured.Simulated)
	case record.Settings.CutLayers != c.Settings.CutLayers:
		return measurement.NewRefusal(measurement.RefusalSettings, "the sweep started with another peer protocol than the leader has")
	}
	return nil
}

// checkSameNetwork returns a refusal if listing, of which joinedCount entries are not in the roster, is that of another
// network. A mirror of the directory shares most entries. At the same location, only a complete replacement counts,
// because churn during an outage can replace most. Two networks can share dead entries, so the live ones must overlap too.
func (r *sweepRun) checkSameNetwork(listing *gossip.Directory, joinedCount int) *measurement.RefusalError {
	if listing == nil || len(r.roster.Peers) == 0 || joinedCount < minNetworkSize {
		return nil
	}
	hasMoved := r.record.DirectoryChecksum != r.config.getDirectoryChecksum()
	hasOverlap := func(commonCount, formerCount int) bool {
		return commonCount > 0 && (!hasMoved || 2*commonCount >= min(commonCount+joinedCount, formerCount))
	}
	commonLiveCount, liveCount := r.countLivePeers(listing)
	if hasOverlap(len(listing.Peers)-joinedCount, r.roster.CountListed()) && (liveCount == 0 || hasOverlap(commonLiveCount, liveCount)) {
		return nil
	}
	return measurement.NewRefusal(measurement.RefusalDirectory,
		"the directory no longer lists the network of the sweep: %d of its %d entries are new, the sweep had %d, and %d of the %d that answered remain",
		joinedCount, len(listing.Peers), r.roster.CountListed(), commonLiveCount, liveCount)
}

// countLivePeers returns the number of the roster's listed peers that have answered, and how many of them listing has.
func (r *sweepRun) countLivePeers(listing *gossip.Directory) (commonCount, liveCount int) {
	liveIDs := map[string]bool{}
	for index, entry := range r.roster.Peers {
		if r.roster.Listed[index] && r.executor.HasAnswered(measurement.PeerIndex(index)) {
			liveIDs[entry.ID] = true
		}
	}
	for _, entry := range listing.Peers {
		if liveIDs[entry.ID] {
			commonCount++
		}
	}
	return commonCount, len(liveIDs)
}
