package deferred

import "gossipmap/internal/measurement"

const (
	// maxSampleCount samples of a link are enough.
	maxSampleCount = 3
	// After maxFailureCount failed probes a link gets no further one.
	maxFailureCount = 2
)

type peerIndex = measurement.PeerIndex

type linkKey [2]peerIndex

func newLinkKey(a, b peerIndex) linkKey { return linkKey{min(a, b), max(a, b)} }

type linkTally struct{ sampleCount, failureCount uint8 }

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
	hitLayers := map[measurement.Probe]measurement.LayerMask{}
	for _, observation := range result.Observations {
		for _, hit := range observation.Hits {
			hitLayers[measurement.Probe{Source: hit.Source, Sink: hit.Peer}] |= 1 << hit.Layer
		}
	}
	for layerIndex, layer := range result.Batch.Layers {
		for _, target := range layer.Targets {
			if isHit := hitLayers[target].Contains(layerIndex); !isHit || !hasLagged {
				t.addProbe(newLinkKey(target.Source, target.Sink), isHit)
			}
		}
	}
}

func (t *Tally) addProbe(key linkKey, isHit bool) {
	link := t.links[key]
	switch {
	case !isHit:
		link.failureCount = min(link.failureCount+1, maxFailureCount)
	case link.sampleCount < maxSampleCount:
		link.sampleCount++
		t.SampleCount++
	}
	t.links[key] = link
}
