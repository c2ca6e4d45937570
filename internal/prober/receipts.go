package prober

import (
	"slices"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/measurement"
	"gossipmap/protocol"
)

const (
	// The poll of an origin starts receiptPollDelay plus a phase after its echo. A query takes about receiptPollPeriod,
	// so the answers range from the delayed release to the longest direct transit.
	receiptPollPeriod   = 500 * time.Millisecond
	receiptPollDelay    = protocol.ReleaseDelay - protocol.ReleaseDelaySetupTime - receiptPollPeriod
	receiptPollDuration = 4 * receiptPollPeriod
	// receiptPhaseStep is the golden section of receiptPollPeriod, which spreads the phases of consecutive batches evenly.
	receiptPhaseStep = 309 * time.Millisecond
)

// receiptPoll is a series of timed receipt queries at one origin.
type receiptPoll struct {
	peer measurement.PeerIndex
	// partners is nil before the first query.
	partners   []measurement.PeerIndex
	startAt    time.Duration
	isQuerying bool
}

// NewRelease overrides Slot.NewRelease, because a receipt test needs a release that can be delayed.
func (b *batchRecorder) NewRelease() gossip.Message {
	release := b.Slot.NewRelease()
	if b.receipts != nil {
		release.Rank = protocol.DelayableRank
	}
	return release
}

// delayRelease only logs a failure, because the peer's echo shows whether the delay has worked.
func (s *Stream) delayRelease(batch *batchRecorder) {
	if querier, isQuerier := s.connection.(protocol.ReceiptQuerier); isQuerier && batch != nil {
		if err := querier.DelayRelease(batch.NewRelease()); err != nil {
			s.peer.prober.Logger.Warn("release was not delayed", "peer", s.peer.entry.ID, "error", err)
		}
	}
}

// scheduleReceiptPoll does nothing unless peer is an origin that this prober has staged, and has no poll yet.
func (b *batchRecorder) scheduleReceiptPoll(peer measurement.PeerIndex, releasedAt time.Duration) {
	if b.receipts == nil || !slices.Contains(b.receiptPeers, peer) || !b.isOrigin(peer) ||
		slices.ContainsFunc(b.receiptPolls, func(poll *receiptPoll) bool { return poll.peer == peer }) {
		return
	}
	phase := time.Duration(uint32(b.id)) * receiptPhaseStep % receiptPollPeriod
	b.receiptPolls = append(b.receiptPolls, &receiptPoll{peer: peer, startAt: releasedAt + receiptPollDelay + phase})
}

func (b *batchRecorder) isOrigin(peer measurement.PeerIndex) bool {
	_, found := slices.BinarySearch(b.receipts.Origins, peer)
	return found
}

// advanceReceiptPolls starts the next query of each poll that is due.
func (p *Prober) advanceReceiptPolls(now time.Duration) {
	for _, batch := range p.batches {
		for _, poll := range batch.receiptPolls {
			if batch.state == recorderWatching && !poll.isQuerying && now >= poll.startAt && now < poll.startAt+receiptPollDuration {
				p.startTimedQuery(batch, poll)
			}
		}
	}
}

func (p *Prober) startTimedQuery(batch *batchRecorder, poll *receiptPoll) {
	if poll.partners == nil {
		poll.partners = slices.DeleteFunc(append([]measurement.PeerIndex{}, batch.receipts.GroupPartners()[poll.peer]...), batch.isOrigin)
	}
	peer := p.peersByIndex[poll.peer]
	if peer == nil || !peer.isUsable() || len(poll.partners) == 0 {
		return
	}
	poll.isQuerying = true
	answerAge := 3 * peer.stream.getLeg() // the answer's leg, and the round trip that tests the peer's own version
	p.startReceiptQuery(batch, peer, poll.partners, func(isReceived []bool) {
		if poll.isQuerying = false; len(isReceived) == len(poll.partners) && batch.state != recorderSubmitted {
			batch.timedReceipts = append(batch.timedReceipts, measurement.TimedReceipt{
				Answer: measurement.NewReceiptRecord(poll.peer, poll.partners, isReceived), At: batch.getOffset(Timestamp{At: p.Runtime.ReadClock() - answerAge}),
			})
		}
	})
}

// startReceiptQuery asks peer about the versions of partners in the receipt layer of batch.
func (p *Prober) startReceiptQuery(batch *batchRecorder, peer *peerConnection, partners []measurement.PeerIndex, handleResult func(isReceived []bool)) {
	newBlocker := func(owner measurement.PeerIndex) gossip.Message {
		return batch.NewRankedVersion(batch.receipts.Layer, owner, measurement.BlockerRank)
	}
	var others []gossip.Message
	for _, partner := range partners {
		others = append(others, newBlocker(partner))
	}
	p.Runtime.QueryReceipts(peer.stream.connection, newBlocker(peer.index), others, handleResult)
}
