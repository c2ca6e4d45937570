package channel

import (
	"cmp"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"gossipmap/internal/control"
	"gossipmap/internal/leader/grant"
	"gossipmap/internal/leader/state"
	"gossipmap/internal/measurement"
	"gossipmap/internal/timing"
)

// A lost control channel costs a whole wait. While the pool has one, each prober therefore holds a standing grant, under which it renews
// all channels if it has no leader. The pool records every period in which that can have happened as a renewal of all channels.

const (
	// The standing grants are replaced standingUpdateCount times in the shortest expiry.
	standingUpdateCount = 12
	// A schedule leaves skippedRenewalCount indexes of each channel to the leader, which goes on renewing it.
	skippedRenewalCount = 2
	// Under a standing grant, a credit returns after about standingCreditTime.
	standingCreditTime = 1300 * time.Millisecond
)

// savedSchedule is the schedule of the latest standing grants, which starts at the cluster time StartAt.
type savedSchedule struct {
	*control.RenewalSchedule
	StartAt time.Time
}

// standingPeriods holds the times at which probers can have renewed under standing grants.
type standingPeriods struct {
	Renewals []*renewalRecord
	// IsOpen is true while the last of Renewals has not ended.
	IsOpen bool
}

// standingState is the pool's state of the standing grants.
type standingState struct {
	schedule savedSchedule
	periods  standingPeriods
	// active holds the grants of the open period. followedAt is the time of the latest FollowStandingGrants.
	active     []*grant.Standing
	followedAt Time
	// issuedAt is a local time.
	issuedAt time.Time
}

func (p *Pool) restoreStandingState(saved map[string][]byte, areUsable bool) error {
	s := &p.standing
	if !areUsable {
		p.Issuer.Changes[state.ScheduleKey], p.Issuer.Changes[state.StandingPeriodsKey] = nil, nil
		return nil
	}
	if err := state.DecodeValue(saved, state.StandingPeriodsKey, &s.periods); err != nil {
		return err
	}
	s.followedAt = p.record.SavedAt
	return state.DecodeValue(saved, state.ScheduleKey, &s.schedule)
}

// getStandingLead returns the time that a channel must have left when the leader fails.
func (p *Pool) getStandingLead() time.Duration {
	return min(timing.StandingDelay, p.Expiry.Shortest/standingUpdateCount)
}

// IssueStandingGrants replaces the standing grants if they are due. presencePeers get the presence messages.
func (p *Pool) IssueStandingGrants(listPresencePeers func() []measurement.PeerIndex, clusterID uint32, now time.Time) {
	interval, period := p.Expiry.Shortest/standingUpdateCount, p.Expiry.Shortest*2/3
	terms := grant.StandingTerms{StartWindow: 2*interval + timing.StandingDelay, ScheduleStart: p.Anchor.Convert(now), ClusterID: clusterID}
	canFence := terms.StartWindow+timing.MaxClockError+timing.StandingLease < p.Expiry.Shortest
	if now.Sub(p.standing.issuedAt) < interval || p.CountRenewalCredits() == 0 || !canFence || p.Placement.Available.None() {
		return
	}
	terms.Schedule = &control.RenewalSchedule{Period: period}
	for _, c := range slices.SortedStableFunc(slices.Values(p.channels), func(a, b *Channel) int { return cmp.Compare(p.getAge(b, now), p.getAge(a, now)) }) {
		first := c.getNextRenewal()
		first.Index += skippedRenewalCount
		terms.Schedule.Channels = append(terms.Schedule.Channels, control.ScheduledChannel{First: first, FirstDelay: max(0, period-p.getAge(c, now))})
	}
	// One further credit is for the presence messages, and for the renewals that are overdue at the start. The witness keeps one.
	terms.Allowance = min(p.Issuer.Ledger.Limit-1, 2+int(time.Duration(len(p.channels))*standingCreditTime/period))
	terms.Peers, terms.PresencePeers = p.ListRelaying(), listPresencePeers()
	for _, peer := range p.Placement.OptedOut {
		terms.Peers.Clear(uint(peer))
	}
	p.Issuer.IssueStandingGrants(terms, p.Placement, now)
	p.standing.issuedAt, p.standing.schedule = now, savedSchedule{terms.Schedule, terms.ScheduleStart}
	p.Issuer.Changes[state.ScheduleKey] = p.standing.schedule
}

// FollowStandingGrants accounts for the renewals that probers can have sent since its last call. It must precede each release.
func (p *Pool) FollowStandingGrants(now time.Time) {
	grants := p.Issuer.ListStandingGrants()
	active := slices.DeleteFunc(slices.Clone(grants), func(g *grant.Standing) bool { return !g.MayHaveRenewed })
	for _, g := range active {
		if g.Schedule == nil { // an earlier leader has issued it
			g.Schedule, g.ScheduleStart = p.standing.schedule.RenewalSchedule, p.standing.schedule.StartAt
		}
	}
	if len(active) > 0 {
		p.skipScheduledRenewals(active, now)
		p.adoptScheduledRenewals(grants, now)
	}
	p.recordStandingPeriod(active, now)
}

// visitLatestRenewals calls visit with the latest renewal of each channel that is due before the cluster time until.
func (p *Pool) visitLatestRenewals(schedule savedSchedule, until time.Time, visit func(c *Channel, number int)) {
	for index := 0; schedule.RenewalSchedule != nil && index < len(schedule.Channels); index++ {
		number, isDue := schedule.FindLatest(index, until.Sub(schedule.StartAt))
		if c := p.FindChannel(schedule.Channels[index].First.Channel); isDue && c != nil {
			visit(c, number)
		}
	}
}

// skipScheduledRenewals keeps the leader from repeating a renewal of the active grants, which no peer would store again.
func (p *Pool) skipScheduledRenewals(active []*grant.Standing, now time.Time) {
	for _, g := range slices.CompactFunc(slices.Clone(active), func(a, b *grant.Standing) bool { return a.Schedule == b.Schedule }) {
		p.visitLatestRenewals(savedSchedule{g.Schedule, g.ScheduleStart}, p.Anchor.Convert(now).Add(timing.StandingLease), func(c *Channel, number int) {
			if count := g.Schedule.GetRenewal(number).Index + 1; count > c.RenewalCount {
				c.RenewalCount = count
				p.saveChannel(c, now)
			}
		})
	}
}

// adoptScheduledRenewals takes over the schedule as far as three quarters of the holders have followed it, so that not all channels are due at once.
func (p *Pool) adoptScheduledRenewals(grants []*grant.Standing, now time.Time) {
	var times []time.Time
	for _, g := range grants {
		if holder := p.Issuer.Fleet.FindProber(g.Prober, g.Incarnation); holder != nil && holder.IsHeardWithin(timing.ReassignTimeout, now) {
			times = append(times, p.Anchor.Convert(holder.EstimateTime(holder.Heartbeat.Standing.RenewedUntil)))
		}
	}
	if len(times) == 0 {
		return
	}
	slices.SortFunc(times, time.Time.Compare)
	schedule := p.standing.schedule
	p.visitLatestRenewals(schedule, times[len(times)/4].Add(-timing.MaintenanceInterval), func(c *Channel, number int) {
		if renewedAt := schedule.StartAt.Add(schedule.GetDelay(number)); renewedAt.After(c.RefreshedAt) {
			c.RefreshedAt = renewedAt
			p.saveChannel(c, now)
		}
	})
}

// recordStandingPeriod extends the open period, or replaces it. Each is a part of every channel's history, so one
// lasts for timing.StandingLease even if some of its grants have ended.
func (p *Pool) recordStandingPeriod(active []*grant.Standing, now time.Time) {
	s, at := &p.standing, p.ReadClock(now)
	periods, startedAt := &s.periods, s.followedAt
	s.followedAt = at
	isChanged := false
	if periods.IsOpen {
		open := periods.Renewals[len(periods.Renewals)-1]
		hasEndedGrant := len(s.active) == 0 || slices.ContainsFunc(s.active, func(g *grant.Standing) bool { return !slices.Contains(active, g) })
		open.EndedAt = at
		if len(active) == 0 || hasEndedGrant && at-open.StartedAt > timing.StandingLease {
			periods.IsOpen, s.active, isChanged = false, nil, true
		}
	}
	for _, g := range active {
		if slices.Contains(s.active, g) {
			continue
		}
		if !periods.IsOpen {
			periods.Renewals, periods.IsOpen = appendRenewal(periods.Renewals, &renewalRecord{StartedAt: startedAt, EndedAt: at, Peers: &bitset.BitSet{}}), true
		}
		for _, peer := range g.Peers {
			periods.Renewals[len(periods.Renewals)-1].Peers.Set(uint(peer))
		}
		s.active, isChanged = append(s.active, g), true
	}
	if isChanged {
		p.Issuer.Changes[state.StandingPeriodsKey] = periods
		p.SaveClock(now)
	}
}

// followsStandingPeriod reports whether the renewal before one that starts at startedAt can have been left to a prober without a leader, which may have failed.
func (p *Pool) followsStandingPeriod(startedAt Time) bool {
	periods := p.standing.periods.Renewals
	return len(periods) > 0 && startedAt < periods[len(periods)-1].EndedAt+p.GetLifetime()
}

// listRenewals returns the renewals of c, and those under standing grants since its latest batch.
func (c *Channel) listRenewals() []*renewalRecord {
	renewals := slices.Clip(c.Renewals)
	for index := 0; c.standing != nil && index < len(c.standing.Renewals); index++ {
		if period := c.standing.Renewals[index]; period.EndedAt >= c.RelayedUntil {
			renewals = append(renewals, period)
		}
	}
	return renewals
}
