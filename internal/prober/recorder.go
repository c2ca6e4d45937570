package prober

import (
	"maps"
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
	ranks      map[measurement.PeerIndex][]uint32
	state      recorderState
	epoch      time.Duration
	traces     map[measurement.PeerIndex]*peerTrace
	// These hold the excess of each injection's round trip over the least of its connection.
	releaseLags, markerLags []time.Duration

	check control.Check
	// unansweredCount is the number of the check's queries that await an answer.
	unansweredCount int
	// horizonBatches is parallel to horizons.
	horizonBatches []*batchRecorder
	horizons       []measurement.HorizonRecord

	receipts       *measurement.ReceiptPlan
	receiptPeers   []measurement.PeerIndex
	receiptRecords []measurement.ReceiptRecord
}

// peerTrace is what one connection has shown.
type peerTrace struct {
	measurement.PeerRecord
	hits                              []measurement.Hit
	hitLayers, inexactHitLayers       measurement.LayerMask
	isEchoInexact, isRoundTripInexact bool
}

func newBatchRecorder(watch *control.Watch, now time.Duration) *batchRecorder {
	return &batchRecorder{
		Slot: watch.Slot, id: watch.Batch, layerCount: watch.LayerCount, receipts: watch.Receipts, epoch: now,
		ranks:  make(map[measurement.PeerIndex][]uint32, len(watch.Peers)),
		traces: make(map[measurement.PeerIndex]*peerTrace, len(watch.Peers)),
	}
}

func (b *batchRecorder) hasPeer(peer measurement.PeerIndex) bool {
	return len(b.ranks[peer]) == b.layerCount
}

// appendVersions appends the release and then the version of peer in each layer.
func (b *batchRecorder) appendVersions(versions []gossip.Message, peer measurement.PeerIndex) []gossip.Message {
	versions = append(versions, b.NewRelease())
	for layerIndex, rank := range b.ranks[peer] {
		versions = append(versions, b.NewRankedVersion(layerIndex, peer, rank))
	}
	return versions
}

// listMessages returns the messages of write, its decoys after the other versions. A partly
// staged peer copies decoys from a neighbor, and must not hold its own too.
func (b *batchRecorder) listMessages(write control.Write) []gossip.Message {
	messages := make([]gossip.Message, 0, write.Layers.Count())
	for _, isDecoy := range []bool{false, true} {
		for layerIndex, rank := range b.ranks[write.Peer] {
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
	trace := b.traces[stream.peer.index]
	if trace == nil {
		trace = &peerTrace{PeerRecord: measurement.PeerRecord{Peer: stream.peer.index, Connection: stream.number}}
		b.traces[trace.Peer] = trace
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
	case hasOwner && message.Rank >= measurement.MarkerRank && (owner != peer || b.hasDecoy(peer, layerIndex)):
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

func (b *batchRecorder) hasDecoy(peer measurement.PeerIndex, layerIndex int) bool {
	ranks := b.ranks[peer]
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
		Epoch: b.epoch, EpochTime: scope.ClockOrigin.Add(b.epoch), Horizons: b.horizons, Receipts: b.receiptRecords,
	}
	for _, peer := range slices.Sorted(maps.Keys(b.traces)) {
		if int(peer) < b.check.PeerCount {
			b.appendTrace(o, b.traces[peer])
		}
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
	o.Peers = append(o.Peers, trace.PeerRecord)
	for _, hit := range trace.hits {
		if int(hit.Source) >= b.check.PeerCount { // peers choose what they echo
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
