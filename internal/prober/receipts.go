package prober

import (
	"gossipmap/gossip"
	"gossipmap/protocol"
)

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
