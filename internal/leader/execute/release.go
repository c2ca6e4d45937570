package execute

import (
	"bytes"
	"log/slog"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"gossipmap/internal/control"
	"gossipmap/internal/leader/budget"
	"gossipmap/internal/leader/channel"
	"gossipmap/internal/leader/fleet"
	"gossipmap/internal/leader/grant"
	"gossipmap/internal/leader/pacing"
	"gossipmap/internal/leader/pair"
	"gossipmap/internal/leader/source"
	"gossipmap/internal/leader/state"
	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/clock"
	"gossipmap/internal/sweep/calibrate"
	"gossipmap/internal/timing"
)

// maxOriginLeg limits the time that the lead of a release takes from staging.
const maxOriginLeg = timing.WaveTime / 2

// releaseSchedule holds what determines the times of the releases.
type releaseSchedule struct {
	guard  budget.Guard
	policy pacing.Policy
	fleet  *fleet.Fleet
	// channels is batchQueue.pool.
	channels *channel.Pool
	chains   openChains
	// originDelay is the longest time from the leader to an origin of the latest release.
	originDelay time.Duration
}

// releaser injects each release when the guard allows it, and follows its spread.
type releaser struct {
	*batchQueue
	*savedState
	*releaseSchedule
	sweep      *measurement.Sweep
	anchor     *clock.Anchor
	logger     *slog.Logger
	placement  *fleet.Placement
	issuer     *grant.Issuer
	rules      *peerRules
	calibrator *calibrate.Calibrator
	pairs      *pair.Set

	origins     pacing.Origins
	nextGuardAt time.Time
	clockTest   clockTest
	frame       frameSpread
	// unreached holds the peers that gossip has failed to reach in time.
	unreached bitset.BitSet
	// extensionCount counts the peers that got the latest release after its origins.
	extensionCount int
}

// getClockMargin bounds the error of a comparison between an echo and a later start.
func (r *releaser) getClockMargin() time.Duration {
	if margin, isTested := r.clockTest.getMargin(r.fleet.PathEpoch); isTested && margin <= maxTestedClockMargin {
		return margin
	}
	return 2 * r.fleet.GetEchoUncertainty()
}

// getReleaseLead returns the time in which a grant is saved and reaches every prober, and its release every origin.
func (s *releaseSchedule) getReleaseLead() time.Duration { return s.getLead(s.originDelay) }

func (s *releaseSchedule) getLead(originDelay time.Duration) time.Duration {
	controlDelay := s.fleet.MaxRoundTrip / 2
	return min(max(controlDelay, min(originDelay, controlDelay+maxOriginLeg))+2*timing.LeaderTick, timing.Lease/4)
}

func (r *releaser) releaseIfDue(b *batch, now time.Time) {
	if !b.isProbe() && !r.rules.isReady && !r.calibrator.CanBeaconShareWindow() {
		b.EnteredAt = now // the beacon has no staged version that could expire
		return
	}
	startAt := now.Add(r.getReleaseLead())
	earliest, isKnown := r.guard.GetBurstTime()
	earliest = earliest.Add(r.getJoinerWait(b))
	if !isKnown || startAt.Before(earliest) || now.Before(r.nextGuardAt) || b.channel != nil && r.pool.GetWait(b.channel, now) > 0 {
		return
	}
	startAt = clock.GetLater(earliest, startAt.Add(-timing.LeaderTick))
	if b.Kind.IsFrame() && !r.prepareFrame(b, startAt, now) {
		return
	}
	r.excludeLaggingPeers(b)
	load, guard := b.measureLoad(len(r.rules.bumps)), r.guard
	if b.Kind.IsFloodTest() && r.followsOnlyBeacons() && r.record.Tail.UnreachedCount == 0 { // otherwise hidden peers get the beacon late too
		guard.PathReserve = 0
	}
	switch {
	case b.isProbe() && r.calibrator.CountMissingFrames() > 0: // the frame before it was abandoned
		r.abandonBatch(b, now)
	case !b.Kind.IsFloodTest() && b.Kind != source.KindSeed && r.calibrator.NeedsMinLimitTest(): // the budget fell while b was queued
		r.abandonBatch(b, now)
	case b.channel != nil && b.channel.Owner != nil && !b.channel.Owner.CanRelease():
		r.abandonBatch(b, now)
	case guard.CanRelease(&load, startAt):
		if r.canTestClocks(b) && r.clockTest.addRelease(b.Batch.ID, r.fleet.PathEpoch) { // a grant that arrives late hides an error
			startAt = clock.GetLater(startAt, now.Add(r.getLead(maxOriginLeg+r.fleet.MaxRoundTrip/2)))
		}
		r.releaseBatch(b, &budget.Release{Load: load, StartAt: startAt, LastEchoAt: startAt}, now)
	case (&budget.Guard{Limit: r.guard.Limit}).CanRelease(&load, startAt):
		r.nextGuardAt = now.Add(backlogInterval)
	default:
		r.abandonBatch(b, now)
	}
}

// excludeLaggingPeers unstages the peers that lack the previous release on the channel of b.
// If they got this release first, they would relay both at once.
func (r *releaser) excludeLaggingPeers(b *batch) {
	previous := r.findPreviousOnChannel(b)
	if previous == nil {
		return
	}
	for peer := range measurement.PeerIndex(len(b.peers)) {
		b.peers[peer].isStaged = b.peers[peer].isStaged && previous.hasPeer(peer) && previous.peers[peer].isReleased &&
			(previous.peers[peer].isStaged || b.Batch.Members != nil) // a joiner can hold a release behind a gap
	}
}

func (r *releaser) releaseBatch(b *batch, release *budget.Release, now time.Time) {
	b.forgetGapSinks()
	for index, progress := range b.peers {
		if !progress.isStaged {
			b.Unstaged = append(b.Unstaged, measurement.PeerIndex(index))
		}
	}
	r.recordChannelRelease(b, now)
	origins, previous := b.Batch.Origins, r.findLatestReleased()
	b.Batch.Origins, b.Batch.PeerCount, b.Batch.ReleasedAt = nil, len(b.peers), r.anchor.Convert(now)
	r.startSpreading(b, release, now)
	r.scheduleMarkers(b)
	origins = r.chooseOrigins(b, origins, now)
	group := r.newReleaseGroup(b, now)
	group.NotBefore = b.release.StartAt
	var originDelay time.Duration
	for _, origin := range r.filterOrigins(b, previous, origins) {
		if r.injectRelease(b, group, origin) {
			originDelay = max(originDelay, r.estimateDelay(b.peers[origin].pending, origin))
		}
	}
	if b.hasFewOrigins() {
		r.frame = frameSpread{region: r.frame.region}
		r.startFrame(b, now)
	}
	if b.Kind.IsFrame() {
		b.source.RecordRelease(&b.Entry, now)
	} else if b.isProbe() {
		r.recordRoles(b)
		r.originDelay = originDelay
	}
	r.saveBatch(b)
}

// estimateDelay returns the time from the leader to peer, through the prober of granted.
func (r *releaser) estimateDelay(granted *grant.Grant, peer measurement.PeerIndex) time.Duration {
	sender := r.fleet.FindProber(granted.Prober, granted.Incarnation)
	return sender.EstimateTime(0).Sub(sender.GetEarliestTime(0)) + time.Duration(1+sender.SlowPeers[peer])*control.RoundTripUnit/2
}

// filterOrigins returns the staged origins that can spare a credit beside staging. It prefers
// those that can spare one for a renewal too, unless b tests the clocks.
func (r *releaser) filterOrigins(b, previous *batch, origins []measurement.PeerIndex) []measurement.PeerIndex {
	if previous != nil { // a copier may still get that release over a slow link
		origins = slices.DeleteFunc(slices.Clone(origins), func(origin measurement.PeerIndex) bool {
			return previous.Batch.Members.Contains(origin) && (!previous.hasPeer(origin) || !previous.peers[origin].isReleased)
		})
	}
	selectOrigins := func(spareCount int) []measurement.PeerIndex {
		return slices.DeleteFunc(slices.Clone(origins), func(origin measurement.PeerIndex) bool {
			return !b.peers[origin].isStaged || r.issuer.GetCapacity(origin) < min(b.roles.layerCount+spareCount, r.guard.Limit)
		})
	}
	if preferred := selectOrigins(2); 2*len(preferred) > len(origins) && b.Batch.ID != r.clockTest.batch {
		return preferred
	}
	return selectOrigins(1)
}

func (r *releaser) recordRoles(b *batch) {
	r.calibrator.RecordLayers(r.anchor.Convert(b.release.GetReserveStart()))
	if !b.Batch.IsTiming() { // its markers come from probers, so it shows few slow links
		r.record.Tail.Rates.RecordBatch(len(b.roles.sinkCounts) - bytes.Count(b.roles.sinkCounts, []byte{0}))
	}
}

func (r *releaser) startSpreading(b *batch, release *budget.Release, now time.Time) {
	b.enterState(source.Spreading, now)
	if previous := r.findPreviousOnChannel(b); previous != nil {
		previous.hasSuccessor = true
	}
	b.isSilent, release.IsTiming = r.pool.IsSilent, b.Batch.IsTiming()
	b.release, b.progressAt, b.waiting, b.echoDelays = release, now, nil, make([]time.Duration, len(b.peers))
	for peer := range measurement.PeerIndex(len(b.peers)) {
		if b.peers[peer].isQueried = false; b.peers[peer].isStaged {
			b.waiting = append(b.waiting, peer)
		}
	}
	r.guard.Releases, r.extensionCount = append(r.guard.Releases, release), 0
}

func (r *releaser) chooseOrigins(b *batch, planned []measurement.PeerIndex, now time.Time) []measurement.PeerIndex {
	switch {
	case b.hasFewOrigins():
		return nil
	case b.Batch.ID == r.clockTest.batch:
		return b.waiting
	case b.Kind.IsAtomic():
		return r.chooseAtomicOrigins(b, now)
	case b.Batch.MapsHiddenPeers:
		return planned
	}
	return r.origins.Select(&b.Batch, false, b.waiting)
}

// injectRelease prefers the witness, unless its connection is slow.
// The peer echoes nothing to the prober that has sent it
// everything, and the owner's credits are taken by the next staging.
func (r *releaser) injectRelease(b *batch, group *grant.Group, peer measurement.PeerIndex) bool {
	if r.awaitsCalibration(b, peer) {
		return false
	}
	if b.Kind.IsFrame() {
		return r.injectFrame(b, group, peer)
	}
	senders := r.placement.ListSenders(peer)
	write := control.Write{Peer: peer, Release: true, Allowance: 1}
	isGranted := r.placement.CountWitnessCredits(peer) > 0 && !r.clockTest.needsOwner(b, peer) && b.grantWrite(group, senders[1:], write)
	if write.Allowance = r.guard.Limit; !isGranted && !b.grantWrite(group, senders, write) {
		return false
	}
	if b.State < source.Checking {
		b.Batch.Origins = append(b.Batch.Origins, peer)
	}
	return true
}

func (r *releaser) recordHits(b *batch, prober *fleet.Prober, update fleet.Update, now time.Time) {
	at, ordinaryCount, deferredCount := prober.EstimateTime(update.At), 0, 0
	ordinaryLayerCount := b.Batch.CountOrdinaryLayers()
	for _, hit := range update.Hits {
		sink := hit.Probe.Sink
		if !b.hasPeer(sink) || !b.hasPeer(hit.Probe.Source) || b.peers[sink].hit.Contains(int(hit.Layer)) {
			continue
		}
		if b.peers[sink].hit |= 1 << hit.Layer; b.peers[sink].hit.Count() <= int(b.release.Replacements[sink]) {
			b.release.AddHit(budget.Hit{Peer: sink, At: at})
		}
		switch {
		case hit.WasStalled || !b.peers[sink].isReleased || !b.peers[hit.Probe.Source].isReleased:
		case int(hit.Layer) < ordinaryLayerCount:
			ordinaryCount++
		default:
			deferredCount++
		}
		if b.State < source.Saving && sink != hit.Probe.Source {
			b.earlyHits = append(b.earlyHits, hit.Probe)
		}
	}
	r.recordLateness(b, prober, ordinaryCount, at.Sub(b.release.LastEchoAt), now)
	r.recordLateness(b, prober, deferredCount, at.Sub(b.release.GetReserveStart()), now)
}

func (r *releaser) recordLateness(b *batch, prober *fleet.Prober, timelyCount int, lateness time.Duration, now time.Time) {
	if timelyCount == 0 || lateness >= r.sweep.Settings.AbsenceHorizon*3/2 || !prober.OutageEndAt.Before(b.release.StartAt) {
		return
	}
	if !b.IsRestored || b.State > source.Spreading { // otherwise later echoes can still be reported
		r.record.Tail.Rates.RecordHits(timelyCount, lateness)
	}
	if b.State > source.Spreading && r.record.Tail.RecordHit(b.Batch.ID, lateness, now) {
		r.changes[state.SweepKey] = &r.record
		r.logger.Debug("late hit", "batch", b.Batch.ID, "lateness", lateness)
	}
}
