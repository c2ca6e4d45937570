package grant

import (
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"gossipmap/gossip"
	"gossipmap/internal/control"
	"gossipmap/internal/leader/budget"
	"gossipmap/internal/leader/fleet"
	"gossipmap/internal/leader/state"
	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/clock"
	"gossipmap/internal/timing"
)

// fenceChannelFlag sets the channels of fences apart from those of batches and tests.
const fenceChannelFlag = 3 << 30

// StandingRecord is the saved part of a standing grant. It has no schedule.
type StandingRecord struct {
	control.StandingGrant
	Sweep       measurement.SweepID
	Prober      string
	Incarnation uint64
	// RemainingTime bounds the time from the save to the arrival of the last frame.
	RemainingTime time.Duration
	// IsFenced is true once most of Peers have held the fence together.
	IsFenced bool
}

// Standing is a control.StandingGrant under which a message can still arrive.
type Standing struct {
	StandingRecord
	// MayHaveRenewed is true once the holder can have sent a frame.
	MayHaveRenewed bool
	// ScheduleStart is the cluster time of IssuedAt.
	ScheduleStart time.Time
	// reservations is parallel to Peers. It is nil for a grant of an earlier sweep.
	reservations []budget.Reservation
	// The holder sends nothing before notBefore, and no frame arrives after endAt. latestStart bounds StartBy.
	notBefore, endAt, latestStart time.Time
	hasEnded                      bool
	fences                        map[measurement.PeerIndex]*fenceWrite
}

// StandingTerms is what the standing grants of all probers share.
type StandingTerms struct {
	Schedule      *control.RenewalSchedule
	ScheduleStart time.Time
	Peers         *bitset.BitSet
	PresencePeers []measurement.PeerIndex
	Allowance     int
	// StartWindow is the time from control.StandingGrant.IssuedAt to StartBy.
	StartWindow time.Duration
	ClusterID   uint32
}

// ListStandingGrants returns the standing grants of this sweep, oldest first.
func (i *Issuer) ListStandingGrants() []*Standing {
	return slices.DeleteFunc(slices.Clone(i.standing), func(g *Standing) bool { return g.reservations == nil })
}

// HasEarlierStandingGrant reports whether a prober can still send under a standing grant of an earlier sweep.
func (i *Issuer) HasEarlierStandingGrant() bool {
	return slices.ContainsFunc(i.standing, func(g *Standing) bool { return g.reservations == nil })
}

// IssueStandingGrants reserves, saves and queues a standing grant for the steady sender of each of terms.Peers.
func (i *Issuer) IssueStandingGrants(terms StandingTerms, placement *fleet.Placement, now time.Time) {
	shards := map[*fleet.Prober][]measurement.PeerIndex{}
	for peer := range terms.Peers.EachSet() {
		sender := placement.FindSteadySender(measurement.PeerIndex(peer))
		shards[sender] = append(shards[sender], measurement.PeerIndex(peer))
	}
	for _, holder := range i.Fleet.Probers {
		if len(shards[holder]) > 0 && holder.IsActive() && holder.EstimateReading(now)-holder.Heartbeat.Time < timing.Lease/2 { // each grant would need its own fence
			i.issueStandingGrant(holder, shards[holder], &terms, now)
		}
	}
}

func (i *Issuer) issueStandingGrant(holder *fleet.Prober, peers []measurement.PeerIndex, terms *StandingTerms, now time.Time) {
	*i.LastID++
	issuedAt := holder.EstimateReading(now)
	g := &Standing{ScheduleStart: terms.ScheduleStart, StandingRecord: StandingRecord{
		Sweep: i.Sweep, Prober: holder.Name, Incarnation: holder.Incarnation, RemainingTime: timing.StandingLifetime,
		StandingGrant: control.StandingGrant{
			ID: *i.LastID, IssuedAt: issuedAt, StartBy: issuedAt + terms.StartWindow, Allowance: terms.Allowance, FrameSize: (terms.Allowance + 2) / 3,
			Fence: gossip.Message{Channel: uint64(terms.ClusterID)<<32 | fenceChannelFlag | uint64(uint32(*i.LastID)), Sequence: measurement.FirstRenewalSequence, Rank: 1},
		},
	}}
	g.startTimers(now)
	g.reservations = make([]budget.Reservation, len(peers))
	for _, peer := range peers {
		reservation := &g.reservations[len(g.Peers)]
		if *reservation = g.newReservation(); i.Ledger.Reserve(peer, reservation, now) {
			g.Peers = append(g.Peers, peer)
		}
	}
	if len(g.Peers) == 0 {
		return
	}
	i.standing = append(i.standing, g)
	i.saveStandingGrant(g, now)
	g.Schedule, g.PresencePeers = terms.Schedule, terms.PresencePeers
	holder.GetCommand().Standing = &g.StandingGrant
}

// startTimers takes a time at or after the save of g.
func (g *Standing) startTimers(savedBy time.Time) {
	g.endAt, g.latestStart = savedBy.Add(g.RemainingTime), savedBy.Add(g.StartBy-g.IssuedAt+timing.MaxClockError)
}

// getLeaseEnd returns a time after which the holder sends no frame.
func (g *Standing) getLeaseEnd() time.Time { return g.endAt.Add(-timing.StalledWriteLifetime) }

func (g *Standing) newReservation() budget.Reservation {
	return budget.Reservation{Holder: g.Incarnation, MessageCount: g.Allowance, FrameSize: g.FrameSize, Allowance: g.Allowance, LeaseEnd: g.getLeaseEnd(), IsStanding: true}
}

func (i *Issuer) saveStandingGrant(g *Standing, now time.Time) {
	record := g.StandingRecord
	record.Schedule, record.PresencePeers, record.RemainingTime = nil, nil, g.endAt.Sub(now)
	i.Changes[state.MakeKey(state.StandingPrefix, g.ID)] = record
}

// RestoreStandingGrant adds a grant that an earlier leader has saved by savedBy. Its peer indexes count only in the same sweep.
func (i *Issuer) RestoreStandingGrant(record StandingRecord, savedBy, now time.Time) {
	g := &Standing{StandingRecord: record}
	g.startTimers(savedBy)
	if i.standing = append(i.standing, g); record.Sweep != i.Sweep {
		return
	}
	g.reservations = slices.Repeat([]budget.Reservation{g.newReservation()}, len(g.Peers))
	for index, peer := range g.Peers {
		i.Ledger.Restore(peer, &g.reservations[index], now)
	}
}

// RevokeStandingGrants replaces the grant of each prober that holds one by a grant without peers.
func (i *Issuer) RevokeStandingGrants(now time.Time) {
	for _, g := range i.standing {
		if holder := i.Fleet.FindProber(g.Prober, g.Incarnation); holder != nil && holder.IsActive() {
			*i.LastID++
			holder.GetCommand().Standing = &control.StandingGrant{ID: *i.LastID, IssuedAt: holder.EstimateReading(now), StartBy: holder.EstimateReading(now) + holder.GetLease()}
		}
	}
}

// findResponsiveHolder returns nil unless the holder of g sends heartbeats.
func (i *Issuer) findResponsiveHolder(g *Standing, now time.Time) *fleet.Prober {
	holder := i.Fleet.FindProber(g.Prober, g.Incarnation)
	if holder == nil || !holder.IsHeardWithin(timing.TakeoverTimeout, now) {
		return nil
	}
	return holder
}

// updateStandingGrants applies the holders' heartbeats. It removes a grant in the step after its end, so that ListStandingGrants has shown its last state.
func (i *Issuer) updateStandingGrants(now time.Time) {
	i.standing = slices.DeleteFunc(i.standing, func(g *Standing) bool { return g.hasEnded })
	for _, g := range i.standing {
		if holder := i.findResponsiveHolder(g, now); holder != nil {
			g.applyHeartbeat(holder, now)
		}
		if g.endAt.After(now) {
			g.MayHaveRenewed = g.MayHaveRenewed || !now.Before(g.notBefore)
			continue
		}
		// The holder may have used the grant unnoticed if it ends by its deadline, as during a pause of the leader.
		g.MayHaveRenewed, g.hasEnded = g.MayHaveRenewed || g.endAt.After(g.notBefore), true
		for index := range g.reservations {
			g.reservations[index].Confirm(g.endAt)
		}
		i.Changes[state.MakeKey(state.StandingPrefix, g.ID)] = nil
	}
}

// holding names the credits of one peer that one prober holds.
type holding struct {
	peer   measurement.PeerIndex
	holder uint64
}

// addStalledStandingGrants adds to i.stalledCredits the credits of silent probers that may be renewing, beyond those of their stalled writes in counts.
func (i *Issuer) addStalledStandingGrants(counts map[holding]int, now time.Time) {
	for _, g := range i.standing {
		if !g.MayHaveRenewed || g.reservations == nil || i.findResponsiveHolder(g, now) != nil {
			continue
		}
		count := g.Allowance
		if now.After(g.getLeaseEnd()) {
			count = g.FrameSize
		}
		for _, peer := range g.Peers {
			if key := (holding{peer, g.Incarnation}); counts[key] < count {
				i.stalledCredits[peer], counts[key] = i.stalledCredits[peer]+count-counts[key], count
			}
		}
	}
}

// applyHeartbeat ends g if its holder will not use it again, and its frames have arrived.
func (g *Standing) applyHeartbeat(holder *fleet.Prober, now time.Time) {
	heartbeat := &holder.Heartbeat
	status := heartbeat.Standing
	g.notBefore = clock.GetLater(g.notBefore, holder.GetEarliestTime(status.NotBefore))
	g.MayHaveRenewed = g.MayHaveRenewed || status.SettledAt > 0 && status.SettledAt > g.IssuedAt-timing.MaxClockError
	if status.SettledAt <= heartbeat.Time && (status.Grant > g.ID || status.Grant != g.ID && heartbeat.Time > g.StartBy) {
		g.end(now)
	}
}

// end records that no frame can arrive after now. The credits of a grant that was never used return at once.
func (g *Standing) end(now time.Time) {
	if g.endAt = now; !g.MayHaveRenewed {
		g.endAt = time.Time{}
	}
}
