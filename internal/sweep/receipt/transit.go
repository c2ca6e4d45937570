package receipt

import (
	"slices"
	"time"

	"gossipmap/internal/measurement"
)

const (
	// An announced version crosses its path three times after a wait of 0.5 s. On a path slower
	// than maxFastTransit, that can exceed the usual lead.
	maxFastTransit = 1150 * time.Millisecond
	// slowLayerCount replaces minLayerCount until a marker has shown that the pair's path is fast.
	// Slower hidden paths fail a layer only if the leading end pushes its version.
	slowLayerCount = 64
	// DefaultLayerCount is the default of Settings.MinReceiptLayers. It treats every pair as slow,
	// because a fast marker can have taken a third hidden path.
	DefaultLayerCount = slowLayerCount
)

// recordFastPairs adds to t.fastPairs the pairs that a marker of result crossed within maxFastTransit.
func (t *Tracker) recordFastPairs(result *measurement.Result, echoTimes measurement.EchoTimes) {
	for _, observation := range result.Observations {
		for _, hit := range observation.Hits {
			sentAt, hasEchoed := echoTimes[hit.Source]
			if hasEchoed && observation.EpochTime.Add(hit.At.Duration()).Sub(sentAt) <= maxFastTransit {
				t.fastPairs[newPair(hit.Source, hit.Peer)] = true
			}
		}
	}
}

// MayBeSlow reports whether a fast marker would lower the number of layers that the pair needs.
func (t *Tracker) MayBeSlow(a, b measurement.PeerIndex) bool {
	return t != nil && t.configuredLayerCount < slowLayerCount && !t.fastPairs[newPair(a, b)]
}

// addTimedReceipts counts the timed leads and direct transits of result, and the leading origins without a timed query.
func (t *Tracker) addTimedReceipts(result *measurement.Result, echoTimes measurement.EchoTimes) {
	plan, transits := result.Batch.Receipts, result.CollectDirectTransits()
	isTimed, hasLed := map[measurement.PeerIndex]bool{}, map[measurement.PeerIndex]bool{}
	for _, observation := range result.Observations {
		for _, record := range observation.TimedReceipts {
			isTimed[record.Answer.Peer] = true
		}
	}
	for _, listed := range plan.Pairs {
		pair := newPair(listed[0], listed[1])
		h, isTested := t.histories[pair]
		if !isTested {
			continue
		}
		for end, peer := range pair {
			if echoTimes.HasLed(peer, pair[1-end]) {
				if hasLed[peer] = true; isTimed[peer] {
					h.timedLeadCount++
				}
			}
		}
		if _, isDirect := transits[pair]; isDirect {
			h.directCount++
		}
		t.histories[pair] = h
	}
	for _, peer := range plan.Origins {
		if state, found := t.peers[peer]; found && hasLed[peer] && !slices.Contains(result.Batch.Unconfirmed, peer) {
			if state.untimedCount++; isTimed[peer] {
				state.untimedCount = 0
			}
			t.peers[peer] = state
		}
	}
}
