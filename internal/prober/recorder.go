package prober

import (
	"cmp"
	"slices"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/control"
	"gossipmap/internal/measurement"
)

type recorderState uint8

const (
	recorderWatching recorderState = iota
	recorderChecking
	// recorderSubmitted still reports late hits to the leader.
	recorderSubmitted
)

// batchRecorder collects the observation of one batch.
type batchRecorder struct {
	measurement.Slot
	id         measurement.BatchID
	layerCount int
	// observedLayers omits control.Watch.PaddingCount.
	observedLayers measurement.LayerMask
	firstKey       *measurement.Key
	state          recorderState
	epoch          time.Duration
	// peers is indexed by slotIndex.
	peers []batchPeer
	// These hold the excess of each injection's round trip over the least of its connection.
	releaseLags, markerLags []time.Duration

	check control.Check
	// unansweredCount is the number of the check's queries that await an answer.
	unansweredCount int
	stagedHits      []measurement.Hit
	// horizonBatches is parallel to horizons.
	horizonBatches []*batchRecorder
	horizons       []measurement.HorizonRecord
}

type batchPeer struct {
	ranks []uint32
	trace peerTrace
	// needsQuery is true if the check must not omit this peer.
	needsQuery bool
}

// peerTrace is what one connection has shown. Connection is 0 if none has shown anything.
type peerTrace struct {
	measurement.PeerRecord
	hits                              []measurement.Hit
	hitLayers, inexactHitLayers       measurement.LayerMask
	isEchoInexact, isRoundTripInexact bool
}

func newBatchRecorder(watch *control.Watch, slotCount int, now time.Duration) *batchRecorder {
	return &batchRecorder{
		Slot: watch.Slot, id: watch.Batch, layerCount: watch.LayerCount, firstKey: watch.FirstKey, epoch: now,
		peers: make([]batchPeer, slotCount), observedLayers: measurement.LayerMask(uint64(1)<<(watch.LayerCount-watch.PaddingCount) - 1),
	}
}

// getPeer returns a pointer that is valid until a call with another slot.
func (b *batchRecorder) getPeer(slot slotIndex) *batchPeer {
	for int(slot) >= len(b.peers) {
		b.peers = append(b.peers, batchPeer{})
	}
	return &b.peers[slot]
}

func (b *batchRecorder) hasPeer(slot slotIndex) bool {
	return len(b.getPeer(slot).ranks) == b.layerCount
}

// appendVersions appends the release and then the version of peer in each layer.
func (b *batchRecorder) appendVersions(versions []gossip.Message, peer measurement.PeerIndex, slot slotIndex) []gossip.Message {
	versions = append(versions, b.NewRelease())
	for layerIndex, rank := range b.getPeer(slot).ranks {
		versions = append(versions, b.NewRankedVersion(layerIndex, peer, rank))
	}
	return versions
}

// appendMessages appends the messages of write, its decoys after the other versions. A partly
// staged peer copies decoys from a neighbor, and must not hold its own too.
func (b *batchRecorder) appendMessages(messages []gossip.Message, write *write) []gossip.Message {
	for _, isDecoy := range []bool{false, true} {
		for layerIndex, rank := range write.ranks {
			if write.Layers.Contains(layerIndex) && (rank < measurement.BlockerRank) == isDecoy {
				messages = append(messages, b.NewRankedVersion(layerIndex, write.Peer, rank))
			}
		}
	}
	if write.Release {
		messages = append(messages, b.NewRelease())
	}
	return messages
}

// getTrace returns the trace of stream's peer. An observation has the times of one
// connection per peer, so a later connection gets a trace that is discarded.
func (b *batchRecorder) getTrace(stream *Stream) *peerTrace {
	trace := &b.getPeer(stream.peer.slot).trace
	if trace.Connection == 0 {
		trace.Peer, trace.Connection = stream.peer.index, stream.number
	}
	if trace.Connection != stream.number {
		return &peerTrace{}
	}
	return trace
}

// recordEcho records one relayed message of the batch's channel, and reports what is new in it.
func (b *batchRecorder) recordEcho(stream *Stream, message *gossip.Message, received Timestamp) {
	layerIndex := int(message.Sequence) - int(b.ReleaseSequence) - 1 // -1 is the release
	if layerIndex < -1 || layerIndex >= b.layerCount {
		return
	}
	peer, trace := stream.peer.index, b.getTrace(stream)
	switch owner, hasOwner := measurement.ParseVersionOwner(message); {
	case layerIndex < 0:
	case hasOwner && message.Rank >= measurement.MarkerRank && (owner != peer || b.hasDecoy(stream.peer.slot, layerIndex)):
		if b.recordHit(stream, owner, layerIndex, received); owner == peer {
			trace.Echoed |= 1 << layerIndex
		}
		return
	case hasOwner && owner == peer:
		if message.Rank >= measurement.BlockerRank {
			trace.Echoed |= 1 << layerIndex
		}
	default:
		return
	}
	if trace.EchoAt == 0 {
		trace.EchoAt, trace.isEchoInexact = b.getOffset(received), received.IsUpperBound
		stream.peer.prober.updates.addEvent(control.UpdateReleased, b.id, 0, received.At-stream.getLeg(), peer)
	}
}

func (b *batchRecorder) hasDecoy(slot slotIndex, layerIndex int) bool {
	ranks := b.getPeer(slot).ranks
	return layerIndex < len(ranks) && ranks[layerIndex] < measurement.BlockerRank
}

func (b *batchRecorder) getOffset(received Timestamp) measurement.Microseconds {
	return max(1, measurement.Microseconds((received.At - b.epoch).Microseconds()))
}

// recordHit records and reports the first marker that stream's peer has relayed in a layer.
func (b *batchRecorder) recordHit(stream *Stream, source measurement.PeerIndex, layerIndex int, received Timestamp) {
	peer, trace := stream.peer.index, b.getTrace(stream)
	if trace.hitLayers.Contains(layerIndex) {
		return
	}
	trace.hits = append(trace.hits, measurement.Hit{Peer: peer, Source: source, Layer: uint8(layerIndex), At: b.getOffset(received)})
	if trace.hitLayers |= 1 << layerIndex; received.IsUpperBound {
		trace.inexactHitLayers |= 1 << layerIndex
	}
	update := stream.peer.prober.updates.addEvent(control.UpdateHit, b.id, 0, received.At-stream.getLeg())
	update.Hits = append(update.Hits, control.Hit{
		Probe: measurement.Probe{Source: source, Sink: peer}, Layer: uint8(layerIndex), WasStalled: stream.wasStalled(received.At),
	})
}

// buildObservation returns what was recorded, and marks the batch as submitted.
func (b *batchRecorder) buildObservation(hello control.Hello, scope control.Scope) *measurement.Observation {
	b.state = recorderSubmitted
	o := &measurement.Observation{
		Sweep: scope.Sweep, Batch: b.id, Prober: hello.Name, Incarnation: hello.Incarnation,
		ReleaseLag: summarizeLags(b.releaseLags), MarkerLag: summarizeLags(b.markerLags),
		Epoch: b.epoch, EpochTime: scope.ClockOrigin.Add(b.epoch), StagedHits: b.stagedHits,
		Horizons: b.horizons,
	}
	traces := make([]*peerTrace, 0, len(b.peers))
	for index := range b.peers {
		if trace := &b.peers[index].trace; trace.Connection != 0 && int(trace.Peer) < b.check.PeerCount {
			traces = append(traces, trace)
		}
	}
	slices.SortFunc(traces, func(a, b *peerTrace) int { return cmp.Compare(a.Peer, b.Peer) })
	o.Peers = slices.Grow(o.Peers, len(traces))
	for _, trace := range traces {
		b.appendTrace(o, trace)
	}
	return o
}

func (b *batchRecorder) appendTrace(o *measurement.Observation, trace *peerTrace) {
	if trace.isEchoInexact {
		o.InexactEchoes = append(o.InexactEchoes, int32(len(o.Peers)))
	}
	if trace.isRoundTripInexact {
		o.InexactRoundTrips = append(o.InexactRoundTrips, int32(len(o.Peers)))
	}
	record := trace.PeerRecord
	record.Held, record.Echoed = record.Held&b.observedLayers, record.Echoed&b.observedLayers
	o.Peers = append(o.Peers, record)
	for _, hit := range trace.hits {
		if int(hit.Source) >= b.check.PeerCount || !b.observedLayers.Contains(int(hit.Layer)) { // peers choose what they echo
			continue
		}
		if trace.inexactHitLayers.Contains(int(hit.Layer)) {
			o.InexactHits = append(o.InexactHits, int32(len(o.Hits)))
		}
		hit.BeforeCheck = b.epoch+(hit.At+1).Duration() <= b.check.Cutoff // At is rounded down
		o.Hits = append(o.Hits, hit)
	}
}

// summarizeLags returns the upper quartile of lags, which it sorts, or 0 if there is none.
func summarizeLags(lags []time.Duration) measurement.Microseconds {
	if len(lags) == 0 {
		return 0
	}
	slices.Sort(lags)
	return max(1, measurement.Microseconds(lags[len(lags)*3/4].Microseconds()))
}
