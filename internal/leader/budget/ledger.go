// Package budget has the safety checks of the marked-message budget. The Ledger bounds
// what probers inject, and the Guard what peers relay to each other. docs/budget.md has the argument.
package budget

import (
	"slices"
	"time"

	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/failpoint"
	"gossipmap/internal/timing"
)

// MinLimit is the smallest usable budget: a release, one layer and one replacement.
const MinLimit = 3

// Reservation holds the credits of one write.
type Reservation struct {
	// Holder is the incarnation of the prober.
	Holder uint64
	// FrameSize and Allowance are those of the control.Write.
	MessageCount, FrameSize, Allowance int
	// LeaseEnd is a time after which the prober sends no frame of the write.
	LeaseEnd time.Time
	// IsStanding is true for a standing grant, whose MessageCount is its allowance.
	IsStanding bool
	// freeAt is zero until the write is confirmed.
	freeAt time.Time
}

// Confirm records that no message of the write can arrive after at.
func (r *Reservation) Confirm(at time.Time) { r.freeAt = at.Add(timing.CreditReturn) }

// countInUse bounds the messages of the write that arrive in any window that ends at now or later.
func (r *Reservation) countInUse(now time.Time) int {
	if !r.freeAt.IsZero() {
		if now.After(r.freeAt) {
			return 0
		}
		return r.MessageCount
	}
	switch age := now.Sub(r.LeaseEnd) - timing.CreditReturn; {
	case age > timing.StalledWriteLifetime || failpoint.IsActive("no-credit-reserve"):
		return 0
	case age > 0: // all frames but the last were answered within the lease
		return r.FrameSize
	default:
		return r.MessageCount
	}
}

// Ledger holds the credits of every peer. One credit is one marked message from any
// prober. A prober holds as many as its writes have messages, or as the highest allowance
// of those writes, whichever is less. Its standing grants count only if they allow more,
// because it sends no frame of a write while one of a standing grant holds credits.
type Ledger struct {
	Limit int
	// IsBlocked, unless nil, reports whether a peer must get no message.
	IsBlocked func(measurement.PeerIndex) bool
	accounts  [][]*Reservation
	// peakUse was reached at peakAt.
	peakUse int
	peakAt  time.Time
}

// GetAllowance returns the credits of peer that no prober but holder has. With holder 0, it
// returns those that no write has, and so leaves out the standing grants.
func (l *Ledger) GetAllowance(peer measurement.PeerIndex, holder uint64, now time.Time) int {
	return l.countFreeCredits(peer, holder, holder != 0, now)
}

func (l *Ledger) countFreeCredits(peer measurement.PeerIndex, holder uint64, countsStanding bool, now time.Time) int {
	if int(peer) >= len(l.accounts) {
		l.accounts = append(l.accounts, make([][]*Reservation, int(peer)+1-len(l.accounts))...)
	}
	account := slices.DeleteFunc(l.accounts[peer], func(r *Reservation) bool { return r.countInUse(now) == 0 })
	l.accounts[peer] = account
	allowance := l.Limit
	for index, r := range account {
		if r.Holder == holder || slices.ContainsFunc(account[:index], func(other *Reservation) bool { return other.Holder == r.Holder }) {
			continue
		}
		messageCount, highestAllowance, standingCount := l.sumReservations(peer, r.Holder, now)
		if !countsStanding {
			standingCount = 0
		}
		allowance -= max(min(messageCount, highestAllowance), standingCount)
	}
	return allowance
}

func (l *Ledger) sumReservations(peer measurement.PeerIndex, holder uint64, now time.Time) (messageCount, highestAllowance, standingCount int) {
	for _, r := range l.accounts[peer] {
		switch {
		case r.Holder != holder:
		case r.IsStanding:
			standingCount = max(standingCount, r.countInUse(now))
		default:
			messageCount, highestAllowance = messageCount+r.countInUse(now), max(highestAllowance, r.Allowance)
		}
	}
	return messageCount, highestAllowance, standingCount
}

// HasForeignStandingGrant reports whether a prober other than holder has a standing grant for peer.
func (l *Ledger) HasForeignStandingGrant(peer measurement.PeerIndex, holder uint64) bool {
	return int(peer) < len(l.accounts) && slices.ContainsFunc(l.accounts[peer], func(r *Reservation) bool { return r.IsStanding && r.Holder != holder })
}

// Reserve lowers r.Allowance to what peer has room for. It adds r, and returns true,
// unless the write would then need more than one flood window.
func (l *Ledger) Reserve(peer measurement.PeerIndex, r *Reservation, now time.Time) bool {
	allowance := l.countFreeCredits(peer, r.Holder, true, now)
	messageCount, highestAllowance, _ := l.sumReservations(peer, r.Holder, now)
	if !r.IsStanding {
		messageCount += r.MessageCount
	}
	r.Allowance = min(r.Allowance, allowance) // not only messageCount: a later write can be sent first
	if r.Allowance < r.MessageCount || min(messageCount, highestAllowance) > allowance || l.IsBlocked != nil && l.IsBlocked(peer) {
		return false
	}
	l.accounts[peer] = append(l.accounts[peer], r)
	if use := l.Limit - allowance + r.Allowance; use >= l.GetPeakUse(now) {
		l.peakUse, l.peakAt = use, now
	}
	return true
}

// GetPeakUse returns the most credits of one peer that were in use within a lease before now.
func (l *Ledger) GetPeakUse(now time.Time) int {
	if now.Sub(l.peakAt) > timing.Lease {
		return 0
	}
	return l.peakUse
}

// AddAlias charges peer for the writes to alias, which is the same peer.
func (l *Ledger) AddAlias(alias, peer measurement.PeerIndex) {
	if int(max(alias, peer)) < len(l.accounts) {
		l.accounts[peer] = append(l.accounts[peer], l.accounts[alias]...)
	}
}

// Restore adds the reservation of an earlier leader, whether or not it fits.
func (l *Ledger) Restore(peer measurement.PeerIndex, r *Reservation, now time.Time) {
	l.GetAllowance(peer, r.Holder, now)
	l.accounts[peer] = append(l.accounts[peer], r)
}
