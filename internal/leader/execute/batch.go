package execute

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"gossipmap/internal/control"
	"gossipmap/internal/leader/budget"
	"gossipmap/internal/leader/channel"
	"gossipmap/internal/leader/fleet"
	"gossipmap/internal/leader/grant"
	"gossipmap/internal/leader/source"
	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/clock"
)

// batchRecord is the saved part of a batch. The plan is saved apart, because it never changes.
type batchRecord struct {
	source.Record
	progressRecord
}

// progressRecord is the saved part of a batch that only the pipeline sees.
type progressRecord struct {
	// PaddingCount layers of blockers follow those of the plan, up to the end of a filled channel. A relay that has only
	// the body of the fill would otherwise start a second wave with those sequences.
	PaddingCount int `cbor:",omitempty"`
	// Unstaged lists the peers that had not confirmed staging at the release, or the
	// previous release on the channel. The release is never injected at them.
	Unstaged []measurement.PeerIndex
	// Checks holds the check that each prober was sent, by prober name.
	Checks map[string]checkRecord
}

type checkRecord struct {
	Incarnation uint64
	Cutoff      time.Duration
	// An observation with an Epoch before MinEpoch is of a lost sweep with the same sweep and batch IDs.
	MinEpoch time.Duration `cbor:",omitempty"`
}

// batch is a batch in execution.
type batch struct {
	source.Entry
	progressRecord
	// source and payload are nil unless the batch is a frame.
	source  source.Source
	payload *control.Payload
	roles   roleTable
	// expectedLoad is the load if every peer that the plan counts on gets staged.
	expectedLoad budget.Load
	// hadSpread is true if an earlier leader saved HasSpread.
	hadSpread bool
	// progressAt is when a peer last confirmed a write or the release.
	stagingStartAt, progressAt time.Time
	// channel is that of an exclusive batch, until its release.
	channel *channel.Channel
	// providesChannel is true until the pool has the channel of this open batch.
	providesChannel bool

	// hasSuccessor is true once a later batch on the channel is released.
	hasSuccessor bool
	// echoed is channel.Relay.Echoed.
	echoed bitset.BitSet
	// gapSinks holds the peers that are staged although they are no members.
	gapSinks bitset.BitSet

	peers []peerProgress
	// waiting holds the peers that may still lack their versions or, later, the release.
	waiting        []measurement.PeerIndex
	openWriteCount int
	// lastWriteEndAt is the latest time at which an ended write can have arrived.
	lastWriteEndAt time.Time

	// release is nil before the release. echoDelays is indexed by peer.
	release    *budget.Release
	echoDelays []time.Duration
	// spreadEndAt is the last echo when the release had first spread, and zero before.
	firstEchoAt, spreadEndAt time.Time
	isSilent                 func(measurement.PeerIndex) bool
	// earlyHits holds those that the planner has not got.
	earlyHits    []measurement.Probe
	observations []*measurement.Observation

	markers markerQueue
}

// peerProgress is the state of one peer in one batch.
type peerProgress struct {
	// pending is the latest grant with an open write to the peer, and firstStaging the first that had versions.
	pending, firstStaging *grant.Grant
	// delivered holds the layers whose versions the peer has processed, and hit those whose marker it has relayed.
	delivered, hit               measurement.LayerMask
	openWriteCount, stagingCount int16
	isStaged, isReleased         bool
	// isQueried is true once the peer has answered a write without messages in the current state.
	isQueried bool
}

// enterState is the only transition function of source.State.
func (b *batch) enterState(next source.State, now time.Time) {
	if next != b.State+1 && next != source.Finished {
		panic(fmt.Sprintf("batch %d cannot go from state %d to state %d", b.Batch.ID, b.State, next))
	}
	b.State, b.EnteredAt = next, now
}

func (b *batch) isProbe() bool { return b.Kind == source.KindProbe }

func (b *batch) getAllLayers() measurement.LayerMask {
	return measurement.LayerMask(uint64(1)<<b.roles.layerCount - 1)
}

func (b *batch) hasPeer(peer measurement.PeerIndex) bool {
	return peer >= 0 && int(peer) < len(b.peers)
}

// hasConfirmed reports whether peer has confirmed its versions and the release, to this leader or to an earlier one.
func (b *batch) hasConfirmed(peer measurement.PeerIndex) bool {
	if progress := &b.peers[peer]; progress.isReleased || b.Batch.CheckedAt.IsZero() {
		return progress.isStaged && progress.isReleased
	}
	_, isUnconfirmed := slices.BinarySearch(b.Batch.Unconfirmed, peer)
	return b.peers[peer].isStaged && !isUnconfirmed
}

// countsWrite reports whether a write to peer prolongs the relay of b. After a confirmation it has only duplicates, unless the peer
// restarts. That matters for the seed of a pair, which no hidden peer may get once the control channel is probed.
func (b *batch) countsWrite(peer measurement.PeerIndex) bool {
	return b.Kind == source.KindPairSeed || !b.hasConfirmed(peer)
}

// grantWrite grants write to the first of senders that has the credits. It returns false if
// there is none, or if an earlier write is still expected to be answered.
func (b *batch) grantWrite(group *grant.Group, senders []*fleet.Prober, write control.Write) bool {
	progress := &b.peers[write.Peer]
	if progress.pending != nil && !progress.pending.IsStalled {
		return false
	}
	for _, sender := range senders {
		if progress.pending != nil && progress.pending.IsHeldBy(sender) {
			continue
		}
		if granted := group.AddWrite(sender, write); granted != nil {
			b.recordWrite(granted, write)
			return true
		}
	}
	return false
}

func (b *batch) recordWrite(granted *grant.Grant, write control.Write) {
	progress := &b.peers[write.Peer]
	b.openWriteCount++
	progress.openWriteCount++
	if progress.pending = granted; write.Layers != 0 {
		progress.firstStaging = cmp.Or(progress.firstStaging, granted)
		progress.stagingCount++
	}
}

func (b *batch) applyWriteResult(result grant.Result) {
	if result.Status == grant.Stalled {
		return
	}
	progress := &b.peers[result.Peer]
	b.openWriteCount--
	if progress.openWriteCount--; progress.pending == result.Grant {
		progress.pending = nil
	}
	if result.FrameSize > 0 && b.countsWrite(result.Peer) {
		b.lastWriteEndAt = clock.GetLater(b.lastWriteEndAt, result.LatestAt)
	}
	if result.Status != grant.Answered {
		return
	}
	progress.delivered |= result.Layers
	progress.isQueried, b.progressAt = progress.isQueried || result.FrameSize == 0, clock.GetLater(b.progressAt, result.LatestAt)
	if result.Release { // also if the peer ignored it: the channel has expired there
		b.recordRelease(result.Peer, result.EstimatedAt)
	}
}

func (b *batch) recordStaged(update fleet.Update) {
	for _, peer := range update.Peers {
		if !b.hasPeer(peer) {
			continue
		}
		progress := &b.peers[peer]
		if progress.isStaged = progress.isStaged || b.release == nil; progress.stagingCount == 1 {
			// Only that write had the versions, so it has arrived, even if its prober has failed.
			progress.firstStaging.EndWrite(peer, grant.Result{Status: grant.Answered, LatestAt: update.LatestAt})
		}
	}
}

func (b *batch) recordEchoes(prober *fleet.Prober, update fleet.Update, now time.Time) {
	if firstAt := prober.EstimateTime(update.FirstAt); b.firstEchoAt.IsZero() || firstAt.Before(b.firstEchoAt) {
		b.firstEchoAt = firstAt
	}
	for _, peer := range update.Peers {
		if b.hasPeer(peer) && b.recordRelease(peer, prober.EstimateTime(update.At)) {
			b.progressAt = now
		}
	}
}

// recordRelease notes that peer has relayed the release by at, and reports whether that is new.
// The earlier of the two probers' reports counts, because each is an upper bound.
func (b *batch) recordRelease(peer measurement.PeerIndex, at time.Time) bool {
	// An earlier leader has had the confirmation by its check, however late this one gets it.
	if checkAt := b.firstEchoAt.Add(b.Batch.CheckedAt.Sub(b.Batch.ReleasedAt)); !b.firstEchoAt.IsZero() && !b.peers[peer].isReleased && b.hasConfirmed(peer) && at.After(checkAt) {
		at = checkAt
	}
	isNew, delay := !b.peers[peer].isReleased, at.Sub(b.release.StartAt)
	if b.isSilent(peer) {
		b.peers[peer].isReleased = true
		return isNew
	}
	if isNew {
		b.peers[peer].isReleased, b.release.LastEchoAt = true, clock.GetLater(b.release.LastEchoAt, at)
	}
	if b.echoDelays != nil && (isNew || delay < b.echoDelays[peer]) {
		b.echoDelays[peer] = delay
	}
	return isNew
}
