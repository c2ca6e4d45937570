package deferred

import (
	"time"

	"gossipmap/internal/measurement"
)

const (
	// maxSampleCount samples of a link are enough.
	maxSampleCount = 3
	// After maxFailureCount failed probes a link gets no further one.
	maxFailureCount = 3
)

type peerIndex = measurement.PeerIndex

type linkKey [2]peerIndex

func newLinkKey(a, b peerIndex) linkKey { return linkKey{min(a, b), max(a, b)} }

type linkTally struct {
	sampleCount, failureCount uint8
	// delay is that of the latest sample, in ms. Its clocks are not fitted, but it is free of the wave's lag.
	delay uint16
}

// Tally counts the deferred probes of each link. The zero value is empty.
type Tally struct {
	links map[linkKey]linkTally
	// SampleCount is the sum over all links.
	SampleCount int
}

// AddResult counts the targets of a valid timing batch. If it hasLagged, its hits are no samples.
func (t *Tally) AddResult(result *measurement.Result, hasLagged bool) {
	if t.links == nil {
		t.links = map[linkKey]linkTally{}
	}
	relays := listRelays(result)
	for layerIndex, layer := range result.Batch.Layers {
		for _, target := range layer.Targets {
			key, source, sink := newLinkKey(target.Source, target.Sink), relays[relayKey{target.Source, uint8(layerIndex)}], relays[relayKey{target.Sink, uint8(layerIndex)}]
			link := t.links[key]
			switch {
			case !source.hasMarker(target.Source) || !sink.hasMarker(target.Source):
				link.failureCount = min(link.failureCount+1, maxFailureCount)
			case !hasLagged && link.sampleCount < maxSampleCount:
				link.sampleCount, link.delay = link.sampleCount+1, uint16(max(0, (sink.at-source.at).Milliseconds()))
				t.SampleCount++
			}
			t.links[key] = link
		}
	}
}

type relayKey struct {
	peer  peerIndex
	layer uint8
}

// relay is the marker that a peer has relayed. The zero value is none.
type relay struct {
	// at is relative to the release.
	at     time.Duration
	source peerIndex
	exists bool
}

func (r relay) hasMarker(source peerIndex) bool { return r.exists && r.source == source }

func listRelays(result *measurement.Result) map[relayKey]relay {
	relays := map[relayKey]relay{}
	for _, observation := range result.Observations {
		epoch, legs := observation.EpochTime.Sub(result.Batch.ReleasedAt), make(map[peerIndex]time.Duration, len(observation.Peers))
		for _, record := range observation.Peers {
			legs[record.Peer] = record.RoundTrip.Duration() / 2
		}
		for _, hit := range observation.Hits {
			key, at := relayKey{hit.Peer, hit.Layer}, epoch+hit.At.Duration()-legs[hit.Peer]
			if earlier := relays[key]; !earlier.exists || at < earlier.at {
				relays[key] = relay{at, hit.Source, true}
			}
		}
	}
	return relays
}
