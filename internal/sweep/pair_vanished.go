package sweep

import (
	"cmp"
	"slices"
	"time"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/carrier"
	"gossipmap/internal/sweep/pairs"
)

// A member that has vanished may still relay, and so voids the probes between its neighbors until the channel has expired there.
// Those links wait for that, because each attempt would use up a pair.

const (
	// offerRetryInterval is the time after which a control channel is offered again for such links.
	offerRetryInterval = 3 * time.Second
	// The instant waits for them if they are over maxVoidedShare of the links.
	maxVoidedShare = 0.05
)

// vanishedMembers describes the latest offer of a control channel.
type vanishedMembers struct {
	peers []measurement.PeerIndex
	// graph is nil if peers is empty, and once the links have waited in vain for maxPairDelay.
	graph     *carrier.Graph
	offeredAt time.Time
	// waitingSince is the first offer since the latest result on a pair, or zero.
	waitingSince time.Time
	hasTimedOut  bool
}

// recordOffer reports whether other members have vanished than at the previous offer.
func (v *vanishedMembers) recordOffer(e *Engine, constraints *measurement.Constraints) (hasChanged bool) {
	peers := constraints.VanishedMembers
	v.offeredAt, v.waitingSince = constraints.Supply.At, cmp.Or(v.waitingSince, constraints.Supply.At)
	if v.hasTimedOut = v.hasTimedOut || v.offeredAt.Sub(v.waitingSince) > maxPairDelay; v.hasTimedOut {
		peers = nil
	}
	hasChanged, v.peers, v.graph = !slices.Equal(v.peers, peers), peers, nil
	if len(v.peers) > 0 {
		v.graph = e.state.BuildCarrierGraph(pairs.NewSet(e.state.GetPeerCount(), v.peers...))
	}
	return hasChanged
}

func (v *vanishedMembers) canCarry(probe measurement.Probe) bool {
	return v.graph != nil && v.graph.HasPath(probe, nil)
}

// awaitsVanishedMembers reports whether too many links wait for them to leave the stage.
func awaitsVanishedMembers(s *sequencer) bool {
	allowedCount := leftoverShare * float64(s.work.linkCount)
	switch {
	case !s.hasInstant():
		allowedCount = maxVoidedShare * float64(s.work.linkCount)
	case s.work.isSmallNetwork:
		allowedCount = 0
	}
	return float64(s.work.voidedCount) > allowedCount && canUsePair(s)
}

// needsFurtherOffer reports whether the next offer of a control channel may show that they have expired.
func needsFurtherOffer(s *sequencer) bool {
	supply := s.pairs.GetSupply()
	return supply != nil && awaitsVanishedMembers(s) && supply.At.Sub(s.pairs.vanished.offeredAt) > offerRetryInterval
}
