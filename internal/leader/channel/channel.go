// Package channel keeps the pool of exclusive channels.
//
// An exclusive channel is the channel of a past open batch that probers renew at its
// members and that expires at every other peer. Such a peer then lacks the channel's first
// sequence, and cannot relay a later batch on it. docs/hidden-relays.md has the argument.
package channel

import (
	"time"

	"github.com/bits-and-blooms/bitset"

	"gossipmap/internal/measurement"
)

// unobservedWeight makes a member that can void the proofs of others worse than a missing one.
const unobservedWeight = 16

// Record is the saved part of a channel.
type Record struct {
	NextSlot measurement.Slot
	// Members is nil until the first renewal. Each change replaces the set.
	Members *bitset.BitSet
	// IdleTime is the time from the last write to a peer that is no member until the save.
	// A new leader continues from it, because it cannot bound the age of the record without
	// trusting a wall clock.
	IdleTime     time.Duration
	RenewalCount uint32
	HasBatches   bool
}

// Channel is a channel that is exclusive, or will be.
type Channel struct {
	Record
	idleSince time.Time
	// refreshedAt is when the latest batch or renewal on the channel started.
	refreshedAt time.Time
	// lapsed holds the members that have ignored the latest staging, and gapped those that
	// have stopped relaying because they missed a sequence.
	lapsed, gapped bitset.BitSet
}

// ListUsable returns the members that are expected to relay the next batch.
func (c *Channel) ListUsable() *bitset.BitSet {
	return c.Members.Difference(&c.lapsed).Difference(&c.gapped)
}

// countMismatches counts the peers of reachable that cannot use c, and the members that can
// relay on it unobserved.
func (c *Channel) countMismatches(reachable *bitset.BitSet) int {
	if c.Members == nil {
		return 0
	}
	return int(reachable.DifferenceCardinality(c.ListUsable()) + unobservedWeight*c.Members.DifferenceCardinality(reachable))
}

// BuildMembership returns the members in the form that a batch records.
func (c *Channel) BuildMembership(peerCount int) *measurement.Membership {
	membership := &measurement.Membership{PeerCount: peerCount}
	for peer := range measurement.PeerIndex(peerCount) {
		if !c.Members.Test(uint(peer)) {
			membership.Excluded = append(membership.Excluded, peer)
		}
	}
	return membership
}
