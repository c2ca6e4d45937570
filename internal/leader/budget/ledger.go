package budget

import (
	"slices"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/failpoint"
)

const (
	// LeaseDuration is how long after its latest heartbeat a prober may use a grant.
	LeaseDuration = 2 * time.Second
	// ReservationLifetime is how long the credits of an unconfirmed write stay
	// reserved. The write starts within the lease; if it stalls, the peer closes
	// the idle connection. The last term is a margin for the path's delay.
	ReservationLifetime = LeaseDuration + gossip.IdleTimeout + gossip.FloodWindow + 2*time.Second
	// returnDelay is the flood window plus an allowance for clock drift.
	returnDelay = gossip.FloodWindow + 5*time.Millisecond
)

// GrantID identifies one permission to send marked messages.
type GrantID uint64

type reservation struct {
	grant     GrantID
	count     int
	freeAt    time.Time
	confirmed bool
}

// Ledger holds the credits of every peer. One credit is one marked message from
// any prober. It is in use from the grant until a flood window after the latest
// time at which the message can have arrived.
type Ledger struct {
	limit    int
	accounts [][]reservation
}

// NewLedger returns a ledger with limit credits for each peer.
func NewLedger(limit int) *Ledger { return &Ledger{limit: limit} }

// Balance is the state of one peer's credits.
type Balance struct {
	// Available credits can be reserved now.
	Available int
	// Unconfirmed credits belong to writes that can still arrive.
	Unconfirmed int
}

// GetBalance returns the credits of peer at time now.
func (l *Ledger) GetBalance(peer measurement.PeerIndex, now time.Time) Balance {
	account := l.getAccount(peer)
	*account = slices.DeleteFunc(*account, func(r reservation) bool { return now.After(r.freeAt) })
	balance := Balance{Available: l.limit}
	for _, r := range *account {
		balance.Available -= r.count
		if !r.confirmed {
			balance.Unconfirmed += r.count
		}
	}
	return balance
}

// Reserve takes count credits of peer for grant. The caller has checked the balance.
func (l *Ledger) Reserve(grant GrantID, peer measurement.PeerIndex, count int, now time.Time) {
	lifetime := ReservationLifetime
	if failpoint.IsActive("no-credit-reserve") {
		lifetime = 0
	}
	account := l.getAccount(peer)
	*account = append(*account, reservation{grant: grant, count: count, freeAt: now.Add(lifetime)})
}

// Confirm records that no message of grant can arrive at peer after time at.
func (l *Ledger) Confirm(grant GrantID, peer measurement.PeerIndex, at time.Time) {
	account := *l.getAccount(peer)
	for index := range account {
		if r := &account[index]; r.grant == grant && !r.confirmed {
			r.freeAt, r.confirmed = at.Add(returnDelay), true
		}
	}
}

// GetPeakUse returns the highest number of credits in use at any peer.
func (l *Ledger) GetPeakUse(now time.Time) int {
	peak := 0
	for peer := range l.accounts {
		peak = max(peak, l.limit-l.GetBalance(measurement.PeerIndex(peer), now).Available)
	}
	return peak
}

func (l *Ledger) getAccount(peer measurement.PeerIndex) *[]reservation {
	for int(peer) >= len(l.accounts) {
		l.accounts = append(l.accounts, nil)
	}
	return &l.accounts[peer]
}
