package execute

import (
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"gossipmap/internal/leader/channel"
	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/clock"
	"gossipmap/internal/timing"
)

func (e *Executor) stepChannels(now time.Time) {
	e.discardBatchesBeforeAlarm(now)
	var relays []channel.Relay
	for _, b := range e.batches {
		if b.IsVoid { // the next batch on its channel would lack the history of this one
			e.abandonBatch(b, now)
		} else if b.release != nil {
			relays = append(relays, b.listRelays()...)
		}
	}
	e.pool.EchoUncertainty, e.pool.SendWindow = e.fleet.GetEchoUncertainty(), e.findSendWindow(now)
	e.pool.AreCreditsNeeded, e.pool.PrefersJoiners = e.pairs.NeedsCredits(now), e.sweep.ReusesChannels()
	e.pool.RecordRelays(relays, now)
	e.pool.Step(now)
	e.pool.IssueStandingGrants(e.calibrator.ListPresencePeers, e.counters.ClusterID, now)
	e.pairs.Step(relays, now)
	e.canaries.Step(!e.backoff.IsActive(now), now)
	e.delayOpenBatch()
}

// followStandingGrants accounts for the messages of the probers that have had no leader.
func (e *Executor) followStandingGrants(now time.Time) {
	e.pool.FollowStandingGrants(now)
	e.calibrator.RecordPresence(e.fleet.GetPresencePeriod(e.sweep.ID))
	if e.issuer.HasEarlierStandingGrant() {
		e.quietUntil = clock.GetLater(e.quietUntil, now.Add(timing.CreditReturn))
	}
}

func (b *batch) describeRelay() channel.Relay {
	hasOpenWrites, writesEndedAt := b.markers.isPending(), clock.GetLater(b.lastWriteEndAt, b.release.LastMarkerAt)
	for peer := 0; peer < len(b.peers) && b.openWriteCount > 0 && !hasOpenWrites; peer++ {
		hasOpenWrites = b.peers[peer].openWriteCount > 0 && b.countsWrite(measurement.PeerIndex(peer))
	}
	return channel.Relay{
		Slot: b.Slot, SpreadEndedAt: b.spreadEndAt, HasSpread: b.HasSpread, WritesEndedAt: writesEndedAt, HasOpenWrites: hasOpenWrites,
		IsSettled: b.hadSpread, ListConfirmed: b.listConfirmed, Echoed: &b.echoed,
	}
}

// recordChannelRelease runs once, before the release of b is saved.
func (r *releaser) recordChannelRelease(b *batch, now time.Time) {
	if r.sweep.ReusesChannels() {
		r.pairs.RecordGossip(&b.Entry, now)
		b.providesChannel = b.providesChannel && b.isProbe()
	}
	if b.Batch.Channel = (&measurement.ChannelHistory{Slot: b.Slot}); b.providesChannel {
		r.pool.AddChannel(measurement.Slot{Channel: b.Slot.Channel, ReleaseSequence: b.Slot.ReleaseSequence + 1 + uint32(len(b.Batch.Layers))}, now)
		b.providesChannel = false
	}
	if b.channel == nil {
		return
	}
	var written, lapsed bitset.BitSet
	for index, progress := range b.peers {
		written.SetTo(uint(index), progress.stagingCount > 0)
		lapsed.SetTo(uint(index), !progress.isStaged && progress.delivered == b.getAllLayers())
	}
	history := r.pool.RecordRelease(b.channel, &lapsed, now)
	history.Slot, history.Renewals = b.Slot, append(history.Renewals, measurement.Renewal{
		StartedAt: r.anchor.Convert(b.stagingStartAt), EndedAt: r.anchor.Convert(now), Peers: *channel.NewMembership(&written, len(b.peers)),
	})
	slices.SortStableFunc(history.Renewals, func(a, b measurement.Renewal) int { return a.StartedAt.Compare(b.StartedAt) })
	b.Batch.Channel = &history
}

// getChannelInterval returns the time between the first releases of two channels. See openChains.
func (e *Executor) getChannelInterval() time.Duration {
	return min(max(e.sweep.Settings.MaxLinkDelay, e.guard.Lateness+e.guard.Spacing), timing.AbsenceHorizon, e.rules.expiry.Shortest/3)
}

// listRelays returns one element for each channel that b releases.
func (b *batch) listRelays() []channel.Relay {
	relay := b.describeRelay()
	if !b.Kind.IsAtomic() {
		return []channel.Relay{relay}
	}
	var relays []channel.Relay
	for index, key := range b.Keys {
		if index == 0 || key.Channel != b.Keys[index-1].Channel {
			relay.Slot = newSlot(key)
			relays = append(relays, relay)
		}
	}
	return relays
}

func (b *batch) listConfirmed() *bitset.BitSet {
	confirmed := bitset.New(uint(len(b.peers)))
	for peer, progress := range b.peers {
		confirmed.SetTo(uint(peer), progress.isReleased)
	}
	return confirmed
}
