package receipt

import (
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
