package prober

import (
	"maps"
	"slices"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/control"
	"gossipmap/internal/leader/budget"
	"gossipmap/internal/measurement"
	"gossipmap/internal/timing"
)

// batchRecorder collects the observation of one batch.
type batchRecorder struct {
	*control.Watch
	rules      gossip.Rules
	epoch      time.Duration
	usedGrants []budget.GrantID
	traces     map[measurement.PeerIndex]*peerTrace
	// checkedAt is when the check started, or 0.
	checkedAt time.Duration
	Check     control.Check
	// unansweredCount is the number of the check's queries that await an answer.
	unansweredCount int
	submitted       bool
}

// peerTrace is what one connection has shown.
type peerTrace struct {
	measurement.PeerRecord
	hits      []measurement.Hit
	hitLayers measurement.LayerMask
}

// newBatchRecorder starts to record the batch of watch at the clock reading now.
func newBatchRecorder(watch *control.Watch, rules gossip.Rules, now time.Duration) *batchRecorder {
	return &batchRecorder{Watch: watch, rules: rules, epoch: now, traces: map[measurement.PeerIndex]*peerTrace{}}
}

// listVersions returns the release and then the version of peer in each layer.
func (b *batchRecorder) listVersions(peer measurement.PeerIndex) []gossip.Message {
	versions := append(make([]gossip.Message, 0, 1+len(b.Layers)), b.NewRelease())
	for layerIndex := range b.Layers {
		role, level := b.GetRole(layerIndex, peer), b.GetLevel(layerIndex, peer)
		versions = append(versions, b.NewVersion(b.rules, layerIndex, peer, role, level))
	}
	return versions
}

// buildRequest returns the messages of write and the query that confirms them.
func (b *batchRecorder) buildRequest(write control.Write) (messages, query []gossip.Message) {
	messages, query = make([]gossip.Message, 0, write.CountMessages()), b.listVersions(write.Peer)
	for layerIndex, version := range query[1:] {
		if write.Layers.Contains(layerIndex) {
			messages = append(messages, version)
		}
	}
	if write.Release {
		messages = append(messages, query[0])
	}
	return messages, query
}

// getTrace returns the trace of peer. An observation has the times of one
// connection per peer, so a later connection gets a trace that is discarded.
func (b *batchRecorder) getTrace(peer measurement.PeerIndex, connection uint32) *peerTrace {
	trace := b.traces[peer]
	if trace == nil {
		trace = &peerTrace{PeerRecord: measurement.PeerRecord{Peer: peer, Connection: connection}}
		b.traces[peer] = trace
	}
	if trace.Connection != connection {
		return &peerTrace{}
	}
	return trace
}

// recordEcho reports whether messages contain the peer's first relay of the
// release, and returns their new hits. It ignores unplanned versions.
func (b *batchRecorder) recordEcho(peer measurement.PeerIndex, connection uint32, messages []gossip.Message, at time.Duration) (released bool, hits []measurement.Probe) {
	offset := max(1, measurement.Microseconds((at - b.epoch).Microseconds()))
	for index := range messages {
		message := &messages[index]
		layerIndex := int(message.Sequence) - int(b.ReleaseSequence) - 1 // -1 is the release
		if message.Channel != b.Channel || layerIndex < -1 || layerIndex >= len(b.Layers) {
			continue
		}
		trace := b.getTrace(peer, connection)
		if layerIndex >= 0 {
			owner, ok := measurement.ParseVersionOwner(message)
			if !ok {
				continue
			}
			if owner != peer {
				if b.GetRole(layerIndex, owner) == measurement.RoleSource && !trace.hitLayers.Contains(layerIndex) {
					trace.hits = append(trace.hits, measurement.Hit{Peer: peer, Source: owner, Layer: uint8(layerIndex), At: offset})
					trace.hitLayers |= 1 << layerIndex
					hits = append(hits, measurement.Probe{Source: owner, Sink: peer})
				}
				continue
			}
			trace.Echoed |= 1 << layerIndex
		}
		if trace.EchoAt == 0 {
			trace.EchoAt, released = offset, true
		}
	}
	return released, hits
}

// recordCheckAnswer records the answer to a query for listVersions. A version
// counts only if the peer holds the release too, because a proof needs it to be
// shown after the release.
func (b *batchRecorder) recordCheckAnswer(peer measurement.PeerIndex, connection uint32, held []bool, roundTrip time.Duration) {
	b.unansweredCount--
	trace := b.getTrace(peer, connection)
	trace.RoundTrip = max(1, measurement.Microseconds(roundTrip.Microseconds()))
	for layerIndex, isHeld := range held[1:] {
		if isHeld && held[0] {
			trace.Held |= 1 << layerIndex
		}
	}
}

// isComplete reports whether the observation is due.
func (b *batchRecorder) isComplete(now time.Duration) bool {
	return b.checkedAt != 0 && !b.submitted && (b.unansweredCount == 0 || now-b.checkedAt > timing.AnswerTimeout)
}

// buildObservation returns what was recorded, and marks the batch as submitted.
func (b *batchRecorder) buildObservation(hello control.Hello, scope control.Scope) *measurement.Observation {
	b.submitted = true
	observation := &measurement.Observation{
		Sweep: scope.Sweep, Batch: b.Batch, Prober: hello.Name, Incarnation: hello.Incarnation,
		Epoch: b.epoch, EpochTime: scope.ClockOrigin.Add(b.epoch),
	}
	for _, peer := range slices.Sorted(maps.Keys(b.traces)) {
		if int(peer) >= b.Check.PeerCount {
			break
		}
		trace := b.traces[peer]
		observation.Peers = append(observation.Peers, trace.PeerRecord)
		for _, hit := range trace.hits {
			hit.BeforeCheck = b.epoch+(hit.At+1).Duration() <= b.Check.Cutoff // At is rounded down
			observation.Hits = append(observation.Hits, hit)
		}
	}
	return observation
}
