package execute

import (
	"time"

	"gossipmap/internal/control"
	"gossipmap/internal/leader/budget"
	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/clock"
)

// grantTimeout is the age at which a responsive prober's open grant counts as stalled.
const grantTimeout = 2500 * time.Millisecond

// grant is a control.Grant whose writes are not all settled.
type grant struct {
	grantRecord
	issuedAt time.Time
	open     map[measurement.PeerIndex]control.Write
	// stalled is true if another prober should repeat the open writes.
	stalled bool
}

// grantRecord is the saved part of a grant.
type grantRecord struct {
	control.Grant
	Prober      string
	Incarnation uint64
}

func (g *grant) isHeldBy(m *member) bool { return g.Prober == m.Name && g.Incarnation == m.Incarnation }

// grantSet collects the writes of one flight into one grant for each prober.
type grantSet map[*member]*grant

// chooseSender returns the prober that should write to peer next, or nil if
// there is none or an earlier write is still expected to be answered.
func (e *Executor) chooseSender(f *flight, peer int, now time.Time) *member {
	pending := f.peers[peer].pending
	if pending != nil && !pending.stalled {
		return nil
	}
	for _, sender := range e.placement.senders[peer] {
		// A silent witness may be cut off with the owner, and would stall the remaining credits.
		if sender != nil && sender.isHeardWithin(suspectTimeout, now) && (pending == nil || !pending.isHeldBy(sender)) {
			return sender
		}
	}
	return nil
}

// addWrite grants write to sender. The caller has checked the peer's balance.
func (e *Executor) addWrite(grants grantSet, f *flight, sender *member, write control.Write, now time.Time) {
	g := grants[sender]
	if g == nil {
		e.counters.LastGrant++
		g = f.addGrant(grantRecord{
			Grant:  control.Grant{ID: e.counters.LastGrant, Batch: f.Batch.ID, Deadline: sender.heartbeat.Time + budget.LeaseDuration},
			Prober: sender.Name, Incarnation: sender.Incarnation,
		}, now)
		grants[sender], e.stateChanges[getGrantKey(g.ID)] = g, &g.grantRecord
		sender.getCommand().Grants = append(sender.getCommand().Grants, &g.Grant)
	}
	g.Writes = append(g.Writes, write)
	e.openWrite(f, g, write, now)
}

func (f *flight) addGrant(record grantRecord, now time.Time) *grant {
	g := &grant{grantRecord: record, issuedAt: now, open: map[measurement.PeerIndex]control.Write{}}
	f.grants[g.ID] = g
	return g
}

func (e *Executor) openWrite(f *flight, g *grant, write control.Write, now time.Time) {
	g.open[write.Peer], f.peers[write.Peer].pending = write, g
	e.ledger.Reserve(g.ID, write.Peer, write.CountMessages(), now)
}

// settleWrite applies the end of one write, which m reported in update.
func (e *Executor) settleWrite(f *flight, m *member, update timedUpdate, peer measurement.PeerIndex, now time.Time) {
	g := f.grants[update.Grant]
	if g == nil || !g.isHeldBy(m) {
		return
	}
	write, isOpen := g.open[peer]
	if !isOpen {
		return
	}
	e.ledger.Confirm(g.ID, peer, update.latestAt)
	e.closeWrite(f, g, peer, update.latestAt)
	if update.Kind != control.UpdateAnswered {
		return
	}
	progress := &f.peers[peer]
	progress.delivered |= write.Layers
	progress.queried = progress.queried || write.CountMessages() == 0
	f.progressAt = now
	if write.Release && !progress.released { // also if the peer ignored it: the channel has expired there
		progress.released = true
		f.release.RecordEcho(update.latestAt)
	}
}

func (e *Executor) closeWrite(f *flight, g *grant, peer measurement.PeerIndex, endAt time.Time) {
	f.lastWriteEndAt = clock.GetLater(f.lastWriteEndAt, endAt)
	if f.peers[peer].pending == g {
		f.peers[peer].pending = nil
	}
	if delete(g.open, peer); len(g.open) == 0 {
		delete(f.grants, g.ID)
		e.stateChanges[getGrantKey(g.ID)] = nil
	}
}

// updateGrants closes expired grants and returns the credits of stalled ones, by peer.
func (e *Executor) updateGrants(now time.Time) map[measurement.PeerIndex]int {
	stalledCredits := map[measurement.PeerIndex]int{}
	for _, f := range e.flights {
		for _, g := range f.grants {
			m, age := e.fleet.byName[g.Prober], now.Sub(g.issuedAt)
			if g.stalled = m == nil || !g.isHeldBy(m) || !m.isHeardWithin(takeoverTimeout, now) || age > grantTimeout; !g.stalled {
				continue
			}
			for peer, write := range g.open {
				if age > budget.ReservationLifetime {
					e.closeWrite(f, g, peer, now)
				} else {
					stalledCredits[peer] += write.CountMessages()
				}
			}
		}
	}
	return stalledCredits
}
