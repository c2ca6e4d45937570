// Package grant issues the permissions to write to peers, and follows each write until its
// credits return.
package grant

import (
	"cmp"
	"slices"
	"time"

	"gossipmap/internal/control"
	"gossipmap/internal/leader/budget"
	"gossipmap/internal/leader/fleet"
	"gossipmap/internal/leader/state"
	"gossipmap/internal/measurement"
	"gossipmap/internal/timing"
)

// Status is the state of a write.
type Status uint8

// The statuses that a Handler gets. Each write gets one of the first two, and before it Stalled at most once.
const (
	// Answered: the peer has processed all messages.
	Answered Status = iota
	// Failed: some messages may have arrived, and no more can.
	Failed
	// Stalled: no result is expected soon, and messages can still arrive.
	Stalled
)

// Result is a change in the state of one write.
type Result struct {
	control.Write
	Grant  *Grant
	Status Status
	// HadStalled is true in the result that follows Stalled.
	HadStalled bool
	// Answer is set for an answered exchange.
	Answer control.Answer
	// EarliestAt and LatestAt bound the time of the change, and EstimatedAt that time by fleet.Prober.EstimateTime.
	EarliestAt, LatestAt, EstimatedAt time.Time
}

// Handler receives the results of a group's writes.
type Handler func(Result)

// Record is the saved part of a grant. It has no payloads.
type Record struct {
	control.Grant
	Sweep       measurement.SweepID
	Prober      string
	Incarnation uint64
	// FrameBatch, unless 0, is the batch whose frame these exchanges inject.
	FrameBatch measurement.BatchID `cbor:",omitempty"`
	// MessageCounts is parallel to Writes.
	MessageCounts []uint8
	// RemainingLease bounds the time from the save to the end of the lease. It can be negative.
	RemainingLease time.Duration
}

// Grant is a control.Grant whose writes have not all ended.
type Grant struct {
	Record
	// IsStalled is true while another prober should repeat the open writes.
	IsStalled bool
	payloads  []*control.Payload
	leaseEnd  time.Time
	open      openWrites
	handler   Handler
}

// IsHeldBy reports whether the grant was issued to the current incarnation of prober.
func (g *Grant) IsHeldBy(prober *fleet.Prober) bool {
	return g.Prober == prober.Name && g.Incarnation == prober.Incarnation
}

func (g *Grant) buildCommand() *control.Grant {
	command := g.Grant
	command.Payloads = g.payloads
	return &command
}

// Issuer holds the open grants of one sweep.
type Issuer struct {
	Ledger  budget.Ledger
	Fleet   *fleet.Fleet
	Sweep   measurement.SweepID
	Changes state.Changes
	LastID  *control.GrantID

	// grants is ordered by ID. unsent holds those of this step.
	grants, unsent []*Grant
	// standing is ordered by ID.
	standing []*Standing
	// stalledCredits holds the credits that stalled writes keep after their lease, by peer.
	stalledCredits map[measurement.PeerIndex]int
	// failures holds the writes that have failed since the last answered one of their kind. Those
	// of persistentFailures have reached the limits, and TakeFailingPeers has not returned them.
	failures           map[failureKey]failureSeries
	persistentFailures []failureKey
}

// Restore adds the grant of an earlier leader.
func (i *Issuer) Restore(record Record, handler Handler, now time.Time) *Grant {
	g := &Grant{Record: record, leaseEnd: now.Add(record.RemainingLease), handler: handler}
	for index, write := range g.Writes {
		open := g.prepareOpenWrite(write, int(g.MessageCounts[index]))
		i.Ledger.Restore(write.Peer, &open.Reservation, now)
		g.open.addPrepared(write.Peer)
	}
	i.grants = append(i.grants, g)
	return g
}

func (g *Grant) prepareOpenWrite(write control.Write, messageCount int) *openWrite {
	return g.open.prepareWrite(budget.Reservation{
		Holder: g.Incarnation, MessageCount: messageCount, FrameSize: write.FrameSize, Allowance: write.Allowance, LeaseEnd: g.leaseEnd,
	})
}

// ApplyUpdate ends the writes of an UpdateAnswered or an UpdateFailed.
func (i *Issuer) ApplyUpdate(prober *fleet.Prober, update fleet.Update) {
	position, isFound := slices.BinarySearchFunc(i.grants, update.Grant, func(g *Grant, id control.GrantID) int { return cmp.Compare(g.ID, id) })
	if !isFound || !i.grants[position].IsHeldBy(prober) {
		return
	}
	result := Result{Status: Failed, LatestAt: update.LatestAt, EstimatedAt: prober.EstimateTime(update.At)}
	if update.Kind == control.UpdateAnswered {
		result.Status, result.EarliestAt = Answered, prober.GetEarliestTime(update.FirstAt)
	}
	for index, peer := range update.Peers {
		if index < len(update.Answers) {
			result.Answer = update.Answers[index]
		}
		i.grants[position].EndWrite(peer, result)
	}
}

// EndWrite returns the credits of the write to peer, if it is open, and calls its handler.
func (g *Grant) EndWrite(peer measurement.PeerIndex, result Result) {
	if write, index := g.open.endWrite(peer); write != nil {
		write.Confirm(result.LatestAt)
		result.Write, result.Grant, result.HadStalled = g.Writes[index], g, write.hasStalled
		g.handler(result)
	}
}

// Update finds the stalled writes, and ends those that can no longer arrive.
func (i *Issuer) Update(now time.Time) {
	i.stalledCredits = map[measurement.PeerIndex]int{}
	stalledCounts := map[holding]int{}
	i.grants = slices.DeleteFunc(i.grants, func(g *Grant) bool {
		holder := i.Fleet.FindProber(g.Prober, g.Incarnation)
		g.IsStalled = holder == nil || !holder.IsHeardWithin(timing.TakeoverTimeout, now) || now.Sub(g.leaseEnd) > timing.GrantTimeout
		for index := 0; g.IsStalled && index < len(g.Writes); index++ {
			switch write, open := g.Writes[index], g.open.getWrite(index); {
			case open.hasEnded:
			case now.Sub(g.leaseEnd) > timing.StalledWriteLifetime || write.FrameSize == 0:
				g.EndWrite(write.Peer, Result{Status: Failed, LatestAt: now})
			default:
				stalledCounts[holding{write.Peer, g.Incarnation}] += write.FrameSize
				if i.stalledCredits[write.Peer] += write.FrameSize; !open.hasStalled {
					open.hasStalled = true
					g.handler(Result{Write: write, Grant: g, Status: Stalled, LatestAt: now})
				}
			}
		}
		if g.open.count == 0 && g.hasMessages() {
			i.Changes[state.MakeKey(state.GrantPrefix, g.ID)] = nil
		} else if g.IsStalled && g.hasMessages() && g.RemainingLease-g.leaseEnd.Sub(now) > timing.Lease {
			i.saveOpenWrites(g, now)
		}
		return g.open.count == 0
	})
	i.updateStandingGrants(now)
	i.addStalledStandingGrants(stalledCounts, now)
}

// saveOpenWrites keeps a successor from reserving all credits of an old grant anew.
func (i *Issuer) saveOpenWrites(g *Grant, now time.Time) {
	g.RemainingLease = g.leaseEnd.Sub(now)
	record := g.Record
	record.Writes, record.MessageCounts = nil, nil
	for index, write := range g.Writes {
		if !g.open.getWrite(index).hasEnded {
			record.Writes, record.MessageCounts = append(record.Writes, write), append(record.MessageCounts, g.MessageCounts[index])
		}
	}
	i.Changes[state.MakeKey(state.GrantPrefix, g.ID)] = record
}

func (g *Grant) hasMessages() bool { return slices.Max(g.MessageCounts) > 0 }

// GetCapacity returns the credits of peer that stalled writes do not keep.
func (i *Issuer) GetCapacity(peer measurement.PeerIndex) int {
	return max(0, i.Ledger.Limit-i.stalledCredits[peer])
}

// GetCommonCapacity returns the least capacity of the available peers. It leaves out a tolerated
// number of those with less than a third of their credits.
func (i *Issuer) GetCommonCapacity(placement *fleet.Placement) int {
	var capacities []int
	for peer := range i.stalledCredits {
		if placement.IsAvailable(peer) {
			capacities = append(capacities, i.GetCapacity(peer))
		}
	}
	capacities = append(capacities, i.Ledger.Limit)
	slices.Sort(capacities)
	usefulIndex, _ := slices.BinarySearch(capacities, (i.Ledger.Limit+2)/3)
	return capacities[min(usefulIndex, placement.GetToleratedCount())]
}

// IsSettled reports whether every open write is stalled, and every standing grant of this sweep has ended.
func (i *Issuer) IsSettled() bool {
	return len(i.ListStandingGrants()) == 0 && !slices.ContainsFunc(i.grants, func(g *Grant) bool { return !g.IsStalled })
}

// RepeatGrants queues the open grants of a prober with a new session.
func (i *Issuer) RepeatGrants(prober *fleet.Prober) {
	for _, g := range i.grants {
		if g.IsHeldBy(prober) {
			prober.GetCommand().Grants = append(prober.GetCommand().Grants, g.buildCommand())
		}
	}
}

// SendGrants saves and queues the grants of this step. Their groups must not be used again.
func (i *Issuer) SendGrants() {
	for _, g := range i.unsent {
		if g.hasMessages() {
			i.Changes[state.MakeKey(state.GrantPrefix, g.ID)] = &g.Record
			i.trackFailures(g)
		}
		command := i.Fleet.FindProber(g.Prober, g.Incarnation).GetCommand()
		command.Grants = append(command.Grants, g.buildCommand())
	}
	i.unsent = nil
}
