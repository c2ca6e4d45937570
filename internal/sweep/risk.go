package sweep

import "gossipmap/internal/measurement"

// falseLinksPerRelay is the number of false links that one hidden relay is expected to
// leave if the defense is waived. journal/hidden-relays.md has the measured rates.
const falseLinksPerRelay = 4.0

func (e *Engine) isDefenseWaived() bool { return !e.record.Settings.ExclusiveChannels }

// estimateRelayRisk returns the number of hidden relays, and of the false links that they leave.
func (e *Engine) estimateRelayRisk() (relayCount, falseLinkCount float64) {
	relayCount = e.state.EstimateRelayCount(e.state.SelectPeers(func(peer measurement.PeerIndex) bool {
		return e.state.IsMeasurable(peer) && e.state.HasEchoed(peer)
	}))
	if e.isDefenseWaived() {
		return relayCount, relayCount * falseLinksPerRelay
	}
	return relayCount, 0
}
