package canary

import (
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/control"
	"gossipmap/internal/leader/budget"
	"gossipmap/internal/leader/grant"
	"gossipmap/internal/measurement"
)

// These are ages of the canaries, in percent of the shortest expiry.
const (
	// A renewal starts at renewalPercent. A later one would have a better map, and less time for a leader change.
	renewalPercent = 72
	// The canaries follow each other for renewalSpanPercent, so that staging keeps its credits.
	renewalSpanPercent = 14
	// After renewalEndPercent, it no longer waits for a few members.
	renewalEndPercent = 97
)

// renewal stages one message on each canary at each of its members.
type renewal struct {
	startedAt time.Time
	canaries  measurement.CanaryMask
	// missing holds, by peer, the canaries without a write.
	missing  []measurement.CanaryMask
	payloads map[measurement.CanaryMask]*control.Payload
}

func (t *Test) startRenewal(now time.Time) {
	t.renewal = &renewal{startedAt: now, canaries: t.getActiveCanaries(), payloads: map[measurement.CanaryMask]*control.Payload{}}
	for peer, sinkMask := range t.roles.Sinks {
		t.renewal.missing = append(t.renewal.missing, t.renewal.canaries&(t.roles.Sources[peer]|sinkMask))
	}
	t.record.RenewalCount++
	t.saveRecord()
}

func (t *Test) advanceRenewal(now time.Time) {
	r, placement := t.renewal, t.Pool.Placement
	elapsedPercent := max(0, t.getAgePercent(now)-renewalPercent) // a new leader catches up at once
	due, missingCount, isBlocked := ^(allCanaries << (1 + elapsedPercent*r.canaries.Count()/renewalSpanPercent)), 0, false
	group := t.Pool.Issuer.NewGroup(0, func(grant.Result) {}, now)
	group.SendWindow = t.Pool.SendWindow
	for _, peer := range selectPeers(r.missing, due) {
		canaries := limitCanaries(r.missing[peer]&due, t.Guard.Limit/budget.MinLimit)
		if group.AddOwnerExchange(peer, t.getRenewalPayload(canaries), t.Pool.Placement) {
			r.missing[peer] &^= canaries
		}
		if r.missing[peer] != 0 && placement.Roster.Listed[peer] {
			missingCount, isBlocked = missingCount+1, isBlocked || placement.IsAvailable(peer)
		}
	}
	isOverdue := elapsedPercent > renewalEndPercent-renewalPercent && 2*missingCount < int(t.Pool.Tested.Count())
	if isOverdue || r.canaries&^due == 0 && !isBlocked && missingCount <= placement.GetToleratedCount() {
		t.renewal, t.record.RefreshedAt = nil, t.Pool.Anchor.Convert(r.startedAt)
		t.saveRecord()
	}
}

func (t *Test) getRenewalPayload(canaries measurement.CanaryMask) *control.Payload {
	if t.renewal.payloads[canaries] == nil {
		t.renewal.payloads[canaries] = t.buildPayload(canaries, func(id uint64, _ uint8) gossip.Message {
			return measurement.RenewalID{Channel: id, Index: t.record.RenewalCount - 1}.NewMessage()
		})
	}
	return t.renewal.payloads[canaries]
}
