package verify

import (
	"fmt"
	"maps"
	"time"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/pairs"
)

// unreachableTimeout is how long a listed peer must have shown nothing before proofs
// need not account for it. It then counts as a hidden relay.
const unreachableTimeout = 60 * time.Second

type peerState struct {
	// leftAt is zero while the directory lists the peer.
	leftAt time.Time
	// missingSince is the release of the first of the consecutive batches in which the
	// peer showed nothing. It is zero if the peer responded to the latest batch.
	missingSince time.Time
	// hasAnswered is true once a calibration has named the peer, or it has responded to a batch.
	hasAnswered bool
	// rules is zero for an alias, and aliasOf, a peer ID, is empty for any other entry.
	rules   measurement.PeerRules
	aliasOf string
}

func (c *checker) applyRosterChange(change *measurement.RosterChange) error {
	for _, entry := range change.Joined {
		index := len(c.peers)
		if index == len(c.published.Peers) {
			return fmt.Errorf("the snapshot lacks peer %q", entry.ID)
		}
		if peer := c.published.Peers[index]; peer.ID != entry.ID || peer.Region != entry.Region {
			return fmt.Errorf("peer %d is %q in region %q, but the snapshot has %q in %q", index, entry.ID, entry.Region, peer.ID, peer.Region)
		}
		if stated := c.published.Peers[index].Attributes; !maps.Equal(stated, entry.Attributes) {
			return fmt.Errorf("peer %q has the attributes %q, but the snapshot has %q", entry.ID, entry.Attributes, stated)
		}
		c.peers = append(c.peers, peerState{})
	}
	if err := c.validatePeerIndexes(change.Left, change.Returned); err != nil {
		return err
	}
	for _, peer := range change.Left {
		c.peers[peer].leftAt = change.At
	}
	for _, peer := range change.Returned {
		c.peers[peer].leftAt = time.Time{}
	}
	return nil
}

func (c *checker) updateReachability(batch *measurement.Batch, responses []response) {
	for peer := range batch.PeerCount {
		if state := &c.peers[peer]; responses[peer].hasResponded {
			state.missingSince, state.hasAnswered = time.Time{}, true
		} else if state.missingSince.IsZero() && (state.hasAnswered || !c.published.Settings.Calibrated) {
			state.missingSince = batch.ReleasedAt
		}
	}
}

// selectRequiredPeers returns the peers for which a proof in batch must account.
func (c *checker) selectRequiredPeers(batch *measurement.Batch) pairs.Set {
	required := pairs.NewSet(len(c.peers))
	for peer, state := range c.peers[:batch.PeerCount] {
		isListed := state.leftAt.IsZero() || state.leftAt.After(batch.ReleasedAt)
		isIncluded := state.missingSince.IsZero() || batch.ReleasedAt.Sub(state.missingSince) < unreachableTimeout
		if batch.Members != nil {
			isIncluded = batch.Members.Contains(measurement.PeerIndex(peer))
		}
		if c.published.Settings.Calibrated {
			isIncluded = isIncluded && state.hasAnswered && state.aliasOf == ""
			isListed = isListed || batch.Members != nil // a member that has vanished may still relay
		}
		if isListed && isIncluded {
			required.Add(measurement.PeerIndex(peer))
		}
	}
	return required
}
