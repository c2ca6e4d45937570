package control

import (
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/measurement"
)

// StandingGrant permits a prober to renew channels while it has no leader. It replaces any earlier one, and one
// without Peers only does that. docs/budget.md has the argument.
//
// The grant is active from timing.StandingDelay after the latest command. The prober then queries its peers for Fence.
// It sends a frame only within timing.StandingLease of a query that half of Peers have answered without it. The grant
// ends if an answer has Fence, if that lease lapses after StartBy, or timing.StandingDuration after IssuedAt.
type StandingGrant struct {
	ID                GrantID
	IssuedAt, StartBy time.Duration
	Peers             []measurement.PeerIndex `cbor:",omitempty"`
	// Allowance and FrameSize are those of a Write.
	Allowance, FrameSize int
	// Fence is the message that a leader stages at Peers if it cannot reach the prober.
	Fence gossip.Message
	// Schedule starts at IssuedAt.
	Schedule *RenewalSchedule `cbor:",omitempty"`
	// PresencePeers, a part of Peers, get the presence message of each period too.
	PresencePeers []measurement.PeerIndex `cbor:",omitempty"`
}

// RenewalSchedule renews each of Channels once in a Period. Its renewals are numbered from 0, in the order of their times.
type RenewalSchedule struct {
	Period time.Duration
	// Channels is ordered by FirstDelay.
	Channels []ScheduledChannel
}

// ScheduledChannel is a channel of a RenewalSchedule.
type ScheduledChannel struct {
	_ struct{} `cbor:",toarray"`
	// First is the first renewal, which is due FirstDelay after the start. That is at most the period.
	First      measurement.RenewalID
	FirstDelay time.Duration
}

// GetDelay returns the time from the start of the schedule until the renewal with the given number is due.
func (s *RenewalSchedule) GetDelay(number int) time.Duration {
	return s.Channels[number%len(s.Channels)].FirstDelay + time.Duration(number/len(s.Channels))*s.Period
}

// GetRenewal returns the renewal with the given number.
func (s *RenewalSchedule) GetRenewal(number int) measurement.RenewalID {
	id := s.Channels[number%len(s.Channels)].First
	id.Index += uint32(number / len(s.Channels))
	return id
}

// FindLatest returns the number of the latest renewal of Channels[index] that is due before delay. It returns false if there is none.
func (s *RenewalSchedule) FindLatest(index int, delay time.Duration) (number int, isFound bool) {
	elapsed := delay - 1 - s.Channels[index].FirstDelay
	return index + int(elapsed/s.Period)*len(s.Channels), elapsed >= 0
}

// StandingStatus describes a prober's use of its standing grants.
type StandingStatus struct {
	_ struct{} `cbor:",toarray"`
	// Grant is the one that the prober holds, or 0. None is active before NotBefore.
	Grant     GrantID
	NotBefore time.Duration
	// No frame that the prober has sent under any standing grant can arrive after SettledAt.
	SettledAt time.Duration
	// The usable peers have answered the renewals that were due before RenewedUntil.
	RenewedUntil time.Duration
	// PresencePeriod is that of the latest presence message.
	PresencePeriod int64
}
