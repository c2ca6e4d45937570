package prober

import (
	"cmp"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"gossipmap/gossip"
	"gossipmap/internal/control"
	"gossipmap/internal/measurement"
	"gossipmap/internal/timing"
)

// runningCheck holds the queries of one check.
type runningCheck struct {
	batch *batchRecorder
	sendWindow
	// unsent holds the peers that have had no query, in the order of their due times.
	unsent    []scheduledQuery
	isQueried bitset.BitSet
}

type scheduledQuery struct {
	peer  *peerConnection
	dueAt time.Duration
}

// checkQuery is the check of one peer. It implements request.
type checkQuery struct {
	batch *batchRecorder
	// markers and then decoys describe the versions that follow those of batch in the query.
	markers []control.StagedMarker
	decoys  []horizonDecoy
}

type horizonDecoy struct{ recordIndex, layerIndex int }

// combinedRequest is a frame of a write, whose query ends with that of a check from checkIndex on.
type combinedRequest struct {
	write      *write
	check      *checkQuery
	checkIndex int
}

func (r *combinedRequest) handleAnswer(stream *Stream, held []bool, roundTrip time.Duration, received Timestamp) {
	r.check.handleAnswer(stream, held[r.checkIndex:], roundTrip, received)
	r.write.handleAnswer(stream, held[:r.checkIndex], roundTrip, received)
}

func (r *combinedRequest) handleLoss(isClosedByPeer bool) {
	r.check.handleLoss(isClosedByPeer)
	r.write.handleLoss(isClosedByPeer)
}

func (p *Prober) applyCheck(check control.Check, isFleetSteady bool) {
	batch, now := p.findBatch(check.Batch), p.Runtime.ReadClock()
	if batch == nil || batch.state != recorderWatching {
		return
	}
	batch.state, batch.check = recorderChecking, check
	for _, id := range check.HorizonBatches {
		if found := p.findBatch(id); found != nil {
			batch.horizonBatches = append(batch.horizonBatches, found)
			batch.horizons = append(batch.horizons, measurement.HorizonRecord{Batch: id})
		}
	}
	running := &runningCheck{batch: batch, sendWindow: sendWindow{max(now, check.NotBefore), check.AnswerBy}, unsent: make([]scheduledQuery, 0, len(p.peers))}
	for _, peer := range p.peers {
		if isFleetSteady && batch.omitQuery(peer) {
			running.isQueried.Set(uint(peer.index))
		} else {
			running.unsent = append(running.unsent, scheduledQuery{peer, running.getDueTime(peer)})
		}
	}
	slices.SortFunc(running.unsent, func(a, b scheduledQuery) int { return cmp.Compare(a.dueAt, b.dueAt) })
	p.checks = append(p.checks, running)
	p.sendDueQueries(running, now)
}

// advanceChecks sends the queries that are due, and spools the observations that are complete.
func (p *Prober) advanceChecks(now time.Duration) {
	p.checks = slices.DeleteFunc(p.checks, func(c *runningCheck) bool {
		if !slices.Contains(p.batches, c.batch) {
			return true
		}
		p.sendDueQueries(c, now)
		isComplete := len(c.unsent)+c.batch.unansweredCount == 0 || now > max(c.startAt, c.answerBy)+timing.AnswerTimeout
		if isComplete {
			p.Runtime.SpoolObservation(c.batch.buildObservation(p.Hello, p.scope))
		}
		return isComplete
	})
}

func (p *Prober) sendDueQueries(c *runningCheck, now time.Duration) {
	for ; len(c.unsent) > 0; c.unsent = c.unsent[1:] {
		peer := c.unsent[0].peer
		if !c.needsQuery(peer) {
			continue
		}
		if now < c.unsent[0].dueAt || !p.takeQuota() {
			return
		}
		if peer.isUsable() && peer.stream.canQuery(now) {
			query := p.buildCheckQuery(c.batch, peer, nil)
			c.isQueried.Set(uint(peer.index))
			c.batch.unansweredCount++
			peer.stream.sendRequest(query, nil, p.queryBuffer)
		}
	}
}

func (c *runningCheck) needsQuery(peer *peerConnection) bool {
	return !c.isQueried.Test(uint(peer.index)) && c.batch.hasPeer(peer.slot)
}

// sendFrame sends a frame of w, together with a check that peer still needs. With an Indexer,
// peers verify signed messages, which would lengthen the round trip that the check measures.
func (p *Prober) sendFrame(w *write, peer *peerConnection, messages, query []gossip.Message, now time.Duration) {
	index := slices.IndexFunc(p.checks, func(c *runningCheck) bool { return now >= c.startAt && c.needsQuery(peer) })
	if index >= 0 && p.Indexer == nil {
		c := p.checks[index]
		if check := p.buildCheckQuery(c.batch, peer, query); len(p.queryBuffer) <= gossip.MaxVersionsPerQuery {
			c.isQueried.Set(uint(peer.index))
			c.batch.unansweredCount++
			peer.stream.sendRequest(&combinedRequest{w, check, len(query)}, messages, p.queryBuffer)
			return
		}
	}
	peer.stream.sendRequest(w, messages, query)
}

// buildCheckQuery fills queryBuffer with prefix and then the versions of the check.
func (p *Prober) buildCheckQuery(batch *batchRecorder, peer *peerConnection, prefix []gossip.Message) *checkQuery {
	query := &checkQuery{batch: batch}
	p.queryBuffer = batch.appendVersions(append(p.queryBuffer[:0], prefix...), peer.index, peer.slot)
	for _, marker := range batch.check.StagedMarkers {
		if marker.Probe.Sink == peer.index && len(query.markers) < batch.layerCount {
			p.queryBuffer = append(p.queryBuffer, batch.NewRankedVersion(int(marker.Layer), marker.Probe.Source, marker.Rank))
			query.markers = append(query.markers, marker)
		}
	}
	for recordIndex, other := range batch.horizonBatches {
		for layerIndex, rank := range other.getPeer(peer.slot).ranks {
			if rank < measurement.BlockerRank && len(p.queryBuffer)-len(prefix) < gossip.MaxVersionsPerQuery {
				p.queryBuffer = append(p.queryBuffer, other.NewRankedVersion(layerIndex, peer.index, rank))
				query.decoys = append(query.decoys, horizonDecoy{recordIndex, layerIndex})
			}
		}
	}
	return query
}

func (q *checkQuery) handleAnswer(stream *Stream, held []bool, roundTrip time.Duration, received Timestamp) {
	b, peer := q.batch, stream.peer.index
	if b.unansweredCount--; b.state != recorderChecking {
		return
	}
	trace := b.getTrace(stream)
	trace.RoundTrip, trace.isRoundTripInexact = max(1, measurement.Microseconds(roundTrip.Microseconds())), received.IsUpperBound
	if held[0] { // a proof needs each version to be shown after the release
		trace.Held = measurement.LayerMask(packBits(held[1 : 1+b.layerCount]))
	}
	for index, marker := range q.markers {
		if held[1+b.layerCount+index] {
			b.stagedHits = append(b.stagedHits, measurement.Hit{Peer: peer, Source: marker.Probe.Source, Layer: marker.Layer, At: b.getOffset(received)})
		}
	}
	for index, decoy := range q.decoys {
		if !held[1+b.layerCount+len(q.markers)+index] {
			continue
		}
		record := &b.horizons[decoy.recordIndex]
		if count := len(record.Peers); count == 0 || record.Peers[count-1] != peer {
			record.Peers, record.Held = append(record.Peers, peer), append(record.Held, 0)
		}
		record.Held[len(record.Held)-1] |= 1 << decoy.layerIndex
	}
}

func (q *checkQuery) handleLoss(bool) { q.batch.unansweredCount-- }
