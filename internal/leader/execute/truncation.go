package execute

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"gossipmap/internal/control"
	"gossipmap/internal/leader/budget"
	"gossipmap/internal/leader/fleet"
	"gossipmap/internal/leader/grant"
	"gossipmap/internal/measurement"
	"gossipmap/internal/timing"
)

const (
	// A frame of several releases starts at one peer, plus one for each frameOriginInverse. A hidden
	// peer shows only if it is the first to deliver the frame to some peer.
	frameOriginInverse = 300
	// maxFrameStartCount limits the sets of origins that get a frame while it reaches few peers.
	maxFrameStartCount = 4
)

// frameSpread follows the latest released frame of several releases.
type frameSpread struct {
	payload      *control.Payload
	payloadBatch measurement.BatchID
	// region is that of the latest origins, which got the frame at startedAt.
	region     string
	startedAt  time.Time
	startCount int
	echoed     bitset.BitSet
}

// needsTruncationTest reports whether the test must continue before the next batch is planned.
func (e *Executor) needsTruncationTest() bool {
	return e.calibrator.NeedsMinLimitTest() || e.needsTestFrame()
}

// needsTestFrame reports whether a frame of the test must be queued or released.
func (e *Executor) needsTestFrame() bool {
	queued := slices.DeleteFunc(e.listUnreleased(), func(b *batch) bool { return !b.IsTruncationTest })
	return e.calibrator.CountMissingFrames() > len(queued) || e.calibrator.HasInheritedFrames() || e.needsGapFrame()
}

func (e *Executor) queueTruncationTest(now time.Time) {
	if e.releaser.isTestExtended() && !e.needsTestFrame() {
		e.finishExtendedTest()
	}
	if !e.calibrator.CanReleaseFrame() || e.needsSeed() || !e.needsTestFrame() || len(e.listUnreleased()) > 0 {
		return
	}
	_, haveReleasesSpread := e.guard.GetBurstTime()
	switch isExtended, startAt := e.releaser.isTestExtended(), e.predictRelease(now); {
	case e.needsClockSeed():
		if haveReleasesSpread {
			e.releaser.clockTest.seedCount++
			e.queueLoneSeed(now)
		}
	case e.calibrator.CountMissingFrames() == 0, (isExtended || e.calibrator.HasTruncatedFrame()) && e.needsGapFrame():
		e.queueGapFrame(now)
	case isExtended && !haveReleasesSpread: // the echoes of the previous frame determine the next
	case isExtended && e.calibrator.HasRecentFrame():
	case e.needsGapChannel():
		b := e.queueFrame(e.rules.budget-1, now)
		b.IsTruncationTest, b.IsContinued, b.GapChannel = true, true, e.allocateChannel()
	case e.needsGapFrame(): // gap frames need not wait for the path reserve of this one
		e.queueFrame(e.rules.budget-gapFrameLength, now).IsTruncationTest = true
	default:
		b := e.queueFrame(e.rules.budget, now)
		b.IsTruncationTest, b.IsContinued = true, true
		e.chains.startChain(b, startAt)
	}
}

// queueSeed queues a batch without layers that releases up to seedCount new channels in one frame.
func (e *Executor) queueSeed(seedCount int, now time.Time) {
	if e.guard.PathReserve > 0 { // the next one then need not wait
		seedCount = min(seedCount, e.rules.budget/2)
	}
	e.queueFrame(seedCount, now)
}

func (e *Executor) queueFrame(seedCount int, now time.Time) *batch {
	e.counters.LastBatch++
	b := &batch{enteredAt: now}
	b.Batch, b.Slot.Channel, b.SeedCount = measurement.Batch{ID: e.counters.LastBatch, Sweep: e.sweep.ID}, e.allocateChannel(), seedCount
	e.counters.LastChannel += uint32(seedCount - 1)
	e.batches = append(e.batches, b)
	e.saveBatch(b)
	return b
}

// followsOnlyBeacons reports whether each unsettled release is a beacon that all tested peers have
// confirmed. A beacon has many origins, so hardly any other peer gets it late.
func (r *releaser) followsOnlyBeacons() bool {
	return !slices.ContainsFunc(r.batches, func(b *batch) bool {
		if b.release == nil {
			return false
		}
		for peer := range r.rules.tested.EachSet() {
			if index := measurement.PeerIndex(peer); !b.hasPeer(index) || !b.peers[index].isStaged {
				return true
			}
		}
		return b.release.CopiedCount > 1
	})
}

// chooseFrameOrigins returns a few tested peers that lack the frame of b and have the credits
// for it. They are in one region and, if possible, in another than the previous origins.
func (r *releaser) chooseFrameOrigins(b *batch, now time.Time) []measurement.PeerIndex {
	regions, candidateCount := map[string][]measurement.PeerIndex{}, 0
	for index := range r.placement.Available.Intersection(&r.rules.tested).EachSet() {
		peer := measurement.PeerIndex(index)
		if b.hasPeer(peer) && b.peers[peer].isStaged && !b.peers[peer].isReleased && r.issuer.Ledger.GetAllowance(peer, 0, now) >= r.getFrameLength(b) {
			region := r.placement.Roster.Peers[peer].Region
			regions[region], candidateCount = append(regions[region], peer), candidateCount+1
		}
	}
	candidates := slices.Concat(slices.Collect(maps.Values(regions))...)
	switch origin := r.findRequiredOrigin(b); {
	case origin != nil && r.placement.IsAvailable(*origin) && b.hasPeer(*origin) && b.peers[*origin].isStaged:
		return slices.DeleteFunc(candidates, func(peer measurement.PeerIndex) bool { return peer != *origin })
	case b.isGapFrame() && r.isTestExtended():
		return chooseGapOrigin(b, candidates)
	}
	if len(regions[r.frame.region]) < candidateCount {
		delete(regions, r.frame.region)
	}
	var origins []measurement.PeerIndex
	for _, peers := range regions {
		if cmp.Or(len(peers)-len(origins), slices.Compare(peers, origins)) > 0 {
			origins = peers
		}
	}
	rand.New(rand.NewPCG(b.Slot.Channel+uint64(b.Slot.ReleaseSequence), uint64(r.frame.startCount))).Shuffle(len(origins), func(i, j int) { origins[i], origins[j] = origins[j], origins[i] })
	return origins[:min(len(origins), r.countFrameOrigins())]
}

func (r *releaser) countFrameOrigins() int { return 1 + int(r.rules.tested.Count())/frameOriginInverse }

// countReleases returns the number of messages in the frame of b, or 0 if b is no such frame.
func (b *batch) countReleases() int {
	if b.Frame != nil {
		return len(b.Frame.Keys)
	}
	if b.GapChannel != 0 {
		return b.SeedCount + 1
	}
	return b.SeedCount
}

func (b *batch) isFrame() bool { return b.countReleases() > 0 }

// getFrameLength is below b.countReleases if the budget has fallen since the release.
func (r *releaser) getFrameLength(b *batch) int { return min(b.countReleases(), r.rules.budget) }

// fitFrame shortens the unreleased frame of b to the budget. The parts of a truncated frame can cause two seconds with
// drops on one link. A second frame that does not wait for the penalty period therefore gets a length that causes none.
func (r *releaser) fitFrame(b *batch) {
	length := r.rules.budget
	if b.IsTruncationTest && !r.isTestExtended() && r.calibrator.HasTruncatedFrame() {
		length = min(length, budget.MinLimit)
	}
	switch {
	case b.countReleases() <= length, b.Frame != nil:
	case b.GapChannel != 0 && length >= budget.MinLimit:
		b.SeedCount, b.GapChannel = length-1, b.Slot.Channel+uint64(length-1)
	default:
		b.SeedCount, b.GapChannel = length, 0
	}
}

// newReleaseGroup returns a group for injectRelease.
func (r *releaser) newReleaseGroup(b *batch, now time.Time) *grant.Group {
	if !b.isFrame() {
		return r.issuer.NewGroup(b.Batch.ID, b.applyWriteResult, now)
	}
	if b.IsTruncationTest { // the rounding spares most steps a save
		frameID := b.Batch.ID
		if b.isGapFrame() && r.isTestExtended() { // otherwise it can replace the second frame
			frameID = 0
		}
		r.calibrator.RecordFrame(frameID, r.anchor.Convert(now).Truncate(time.Second).Add(time.Second))
	}
	return r.issuer.NewGroup(0, b.applyWriteResult, now)
}

// startFrame injects the frame of b at new origins.
func (r *releaser) startFrame(b *batch, now time.Time) {
	group := r.newReleaseGroup(b, now)
	group.NotBefore = b.release.StartAt
	for _, origin := range r.chooseFrameOrigins(b, now) {
		if r.injectRelease(b, group, origin) {
			r.frame.region = r.placement.Roster.Peers[origin].Region
		}
	}
	r.frame.startedAt, r.frame.startCount = now, r.frame.startCount+1
}

// restartFrame reports whether the frame of b must still spread by gossip, because most peers
// lack it. Its origins may be silent or isolated, or a fault may have lost their writes.
func (r *releaser) restartFrame(b *batch, now time.Time) bool {
	lackingCount := len(slices.DeleteFunc(slices.Clone(b.waiting), func(peer measurement.PeerIndex) bool { return !r.placement.IsAvailable(peer) }))
	switch {
	case b.SeedCount == 0 || !b.spreadEndAt.IsZero() || 2*lackingCount <= int(r.placement.Available.Count()):
		return false
	case now.Sub(r.frame.startedAt) < 2*timing.MinSpreadTime:
		return true
	case r.frame.startCount >= maxFrameStartCount:
		return false
	}
	r.startFrame(b, now)
	return true
}

// injectFrame grants the frame of b as an exchange. The owner sends it, and the witness receives its echo.
func (r *releaser) injectFrame(b *batch, group *grant.Group, peer measurement.PeerIndex) bool {
	senders, pending, length := r.placement.ListSenders(peer), b.peers[peer].pending, r.getFrameLength(b)
	if len(senders) == 0 || pending != nil && !pending.IsStalled {
		return false
	}
	if r.frame.payload == nil || r.frame.payloadBatch != b.Batch.ID || len(r.frame.payload.Messages) != length {
		r.frame.payload, r.frame.payloadBatch = &control.Payload{}, b.Batch.ID
		for _, key := range b.listKeys()[:length] {
			r.frame.payload.Messages = append(r.frame.payload.Messages, measurement.Slot{Channel: key.Channel, ReleaseSequence: key.Sequence}.NewRelease())
		}
	}
	write := control.Write{Peer: peer, Release: true, FrameSize: length, Allowance: r.guard.Limit}
	if b.Frame != nil {
		write.Allowance = max(length, r.issuer.GetOwnerAllowance(peer, r.placement))
	}
	granted := group.AddExchange(senders[0], write, r.frame.payload)
	if granted != nil {
		if b.Frame != nil {
			granted.FrameBatch = b.Batch.ID
		}
		b.recordWrite(granted, write)
		b.Batch.Origins = append(b.Batch.Origins, peer)
	}
	return granted != nil
}

func (b *batch) listKeys() (keys []measurement.Key) {
	if b.Frame != nil {
		return b.Frame.Keys
	}
	for offset := range uint64(b.SeedCount) {
		keys = append(keys, measurement.Key{Channel: b.Slot.Channel + offset, Sequence: b.Slot.ReleaseSequence})
	}
	return append(keys, measurement.Key{Channel: b.GapChannel, Sequence: b.Slot.ReleaseSequence})
}

func (r *releaser) recordSeedEchoes(b *batch, update fleet.Update, now time.Time) {
	if b.Frame != nil && b.Frame.IsFill() {
		r.recordShortFillEcho(b, update, now)
	}
	if !b.IsTruncationTest {
		return
	}
	for _, peer := range update.Peers {
		if b.hasPeer(peer) {
			r.frame.echoed.Set(uint(peer))
		}
	}
	if update.EchoLength == 0 || update.EchoLength >= r.getFrameLength(b) {
		return
	}
	for _, origin := range b.Batch.Origins[:min(len(b.Batch.Origins), r.countFrameOrigins())] {
		r.calibrator.RecordShortEchoOrigin(origin)
	}
	if b.isGapFrame() {
		r.recordShortGapEcho(b)
	} else {
		r.lowerBudget(update.EchoLength)
		r.moveGapChannel(b, now)
	}
}

func (r *releaser) lowerBudget(limit int) {
	if limit < r.rules.budget {
		r.logger.Warn("a hidden peer has a lower flood limit; lowering the budget", "sweep", r.sweep.ID, "budget", limit)
		r.calibrator.RecordTruncation(limit)
		r.applyBudget()
	}
}

func (r *releaser) applyBudget() {
	r.rules.budget = r.calibrator.GetBudget()
	r.guard.Limit = r.rules.budget // a release can follow in this step
}
