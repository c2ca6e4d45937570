package sweep

import (
	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/calibrate"
	"gossipmap/internal/sweep/carrier"
)

// The codes of the engine's refusals, besides measurement.RefusalEvidence.
const (
	RefusalMalformedEvent measurement.RefusalCode = "malformed_event"
	RefusalExclusion      measurement.RefusalCode = "exclusion_failed"
	RefusalFalseLinks     measurement.RefusalCode = "too_many_false_links"
	RefusalDelays         measurement.RefusalCode = "delay_estimation_failed"
)

// checkAssumptions returns an error if the events contradict what the proofs rest on.
func (e *Engine) checkAssumptions() error {
	if e.eventError != nil {
		return measurement.NewRefusal(RefusalMalformedEvent, "the sweep has a malformed event: %v", e.eventError)
	}
	if err := e.state.CheckExclusion(); err != nil {
		return measurement.NewRefusal(RefusalExclusion, "%v", err)
	}
	if err := e.state.CheckClosures(); err != nil {
		return measurement.NewRefusal(calibrate.RefusalCircuitBreaker, "%v, so the sweep may be harming the network", err)
	}
	if limit := e.record.Settings.MaxFalseLinks; e.isDefenseWaived() && e.state.IsRelayDetected() && limit < minFalseLinksPerRelay {
		return measurement.NewRefusal(RefusalFalseLinks,
			"a hidden relay was detected, and without exclusive channels it is expected to leave a false link, which exceeds max_false_links (%g)", limit)
	}
	return nil
}

// checkMeasurements returns an error if the sweep measured too little to be a map.
func (e *Engine) checkMeasurements() error {
	if !e.state.HasInstant() {
		return measurement.NewRefusal(measurement.RefusalEvidence, "the sweep has no instant")
	}
	if e.countPeers(e.state.HasEchoed) == 0 {
		return measurement.NewRefusal(measurement.RefusalEvidence, "none of the %d listed peers echoed a marked message", e.state.GetRoster().CountListed())
	}
	listedCount := e.countPeers(e.isListedPeer)
	for condition, description := range map[carrier.Condition]string{ // at most one has a majority
		carrier.Unreachable: "answer no prober", carrier.Silent: "have stopped relaying", carrier.Excluded: "have shown no replacement",
	} {
		count := e.countPeers(func(peer measurement.PeerIndex) bool {
			return e.isListedPeer(peer) && e.state.GetCondition(peer) == condition && (condition != carrier.Silent || e.state.HasEchoed(peer))
		})
		if 2*count > listedCount {
			return measurement.NewRefusal(measurement.RefusalEvidence, "%d of the %d listed peers %s", count, listedCount, description)
		}
	}
	return nil
}

func (e *Engine) isListedPeer(peer measurement.PeerIndex) bool {
	return e.state.GetRoster().Listed[peer] && e.state.IsPeer(peer)
}

func (e *Engine) countPeers(predicate func(measurement.PeerIndex) bool) int {
	return e.state.SelectPeers(predicate).Count()
}
