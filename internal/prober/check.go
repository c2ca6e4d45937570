package prober

import (
	"slices"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/control"
	"gossipmap/internal/measurement"
)

// checkRotationCount is the number of batches after which the order of the queries repeats.
const checkRotationCount = 16

// checkQuery is the check of one peer. It implements request.
type checkQuery struct {
	batch *batchRecorder
	// decoys describes the versions that follow those of batch in the query.
	decoys []horizonDecoy
}

type horizonDecoy struct{ recordIndex, layerIndex int }

func (p *Prober) applyCheck(check control.Check) {
	batch := p.findBatch(check.Batch)
	if batch == nil || batch.state != recorderWatching {
		return
	}
	batch.state, batch.check, batch.checkedAt = recorderChecking, check, p.Runtime.ReadClock()
	for _, id := range check.HorizonBatches {
		if found := p.findBatch(id); found != nil {
			batch.horizonBatches = append(batch.horizonBatches, found)
			batch.horizons = append(batch.horizons, measurement.HorizonRecord{Batch: id})
		}
	}
	// Later queries wait behind earlier ones, so each connection gets an early position in some check.
	start := int(check.Batch%checkRotationCount) * len(p.peers) / checkRotationCount
	batch.checkPeers = slices.Concat(p.peers[start:], p.peers[:start])
	p.advanceCheck(batch, batch.checkedAt)
	if batch.receipts != nil {
		p.queryReceipts(batch)
	}
}

// advanceCheck sends the queries of batch that are due.
func (p *Prober) advanceCheck(batch *batchRecorder, now time.Duration) {
	dueCount := len(batch.checkPeers)
	if elapsed := now - batch.checkedAt; elapsed < batch.check.Spread {
		dueCount = int(time.Duration(dueCount) * elapsed / batch.check.Spread)
	}
	for ; batch.checkedCount < dueCount; batch.checkedCount++ {
		if peer := batch.checkPeers[batch.checkedCount]; peer.isUsable() && batch.hasPeer(peer.index) && peer.stream.canQuery(now) {
			p.sendCheck(batch, peer)
		}
	}
}

func (p *Prober) sendCheck(batch *batchRecorder, peer *peerConnection) {
	query := &checkQuery{batch: batch}
	p.queryBuffer = batch.appendVersions(p.queryBuffer[:0], peer.index)
	for recordIndex, other := range batch.horizonBatches {
		for layerIndex, rank := range other.ranks[peer.index] {
			if rank < measurement.BlockerRank && len(p.queryBuffer) < gossip.MaxVersionsPerQuery {
				p.queryBuffer = append(p.queryBuffer, other.NewRankedVersion(layerIndex, peer.index, rank))
				query.decoys = append(query.decoys, horizonDecoy{recordIndex, layerIndex})
			}
		}
	}
	batch.unansweredCount++
	peer.stream.sendRequest(query, nil, p.queryBuffer)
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
	for index, decoy := range q.decoys {
		if !held[1+b.layerCount+index] {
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

// queryReceipts asks only the peers that this prober has staged. The query of a second
// prober would look like a receipt.
func (p *Prober) queryReceipts(batch *batchRecorder) {
	partnersByPeer := batch.receipts.GroupPartners()
	newBlocker := func(peer measurement.PeerIndex) gossip.Message {
		return batch.NewRankedVersion(batch.receipts.Layer, peer, measurement.BlockerRank)
	}
	slices.Sort(batch.receiptPeers)
	for _, index := range slices.Compact(batch.receiptPeers) {
		peer, partners := p.peersByIndex[index], partnersByPeer[index]
		if peer == nil || !peer.isUsable() || len(partners) == 0 {
			continue
		}
		var others []gossip.Message
		for _, partner := range partners {
			others = append(others, newBlocker(partner))
		}
		batch.unansweredCount++
		p.Runtime.QueryReceipts(peer.stream.connection, newBlocker(index), others, func(isReceived []bool) {
			if batch.unansweredCount--; len(isReceived) == len(partners) {
				batch.receiptRecords = append(batch.receiptRecords, measurement.NewReceiptRecord(index, partners, isReceived))
			}
		})
	}
}
