package delay

import "gossipmap/internal/measurement"

const (
	// A hub has at least minHubLinkCount links, and is the source in over minHubSourceShare of their samples.
	minHubLinkCount, minHubSourceShare = 16, 0.75
	// releaseLagPerJitter is the Observation.ReleaseLag that jitter alone causes.
	releaseLagPerJitter = 3.4
	// Releases are injected before the queue of their wave is longest. journal/bug-map-11.md has the calibration.
	hubMarginPerWaveLag = 3
)

// hubSet holds the peers whose many links are timed almost only in one direction. An error in the
// time of such a peer's echo is then part of all those samples, and no residual shows it.
type hubSet struct {
	// isHub is indexed by peer.
	isHub []bool
	// linkCountRatio is the mean link count of a peer divided by the highest of a hub, and at most 1.
	linkCountRatio float64
}

func (f *offsetFit) findHubs() hubSet {
	type peerCounts struct{ linkCount, sampleCount, sourceCount int }
	counts := make([]peerCounts, len(f.model.registry.peerConnections))
	for _, link := range f.links {
		if len(link.samples) == 0 {
			continue
		}
		for _, peer := range link.peers {
			counts[peer].linkCount++
			counts[peer].sampleCount += len(link.samples)
		}
		for _, timing := range link.samples {
			counts[f.batches[timing.batch].getPeer(timing.source.echo)].sourceCount++
		}
	}
	hubs := hubSet{isHub: make([]bool, len(counts)), linkCountRatio: 1}
	for peer, count := range counts {
		if count.linkCount >= minHubLinkCount && float64(count.sourceCount) > minHubSourceShare*float64(count.sampleCount) {
			hubs.isHub[peer] = true
			hubs.linkCountRatio = min(hubs.linkCountRatio, float64(2*len(f.links))/float64(len(counts)*count.linkCount))
		}
	}
	return hubs
}

// computeReleaseLag returns the median Observation.ReleaseLag of a batch, or 0 if it has none.
func computeReleaseLag(observations []*measurement.Observation) float64 {
	var lags []float64
	for _, observation := range observations {
		if observation.ReleaseLag > 0 {
			lags = append(lags, toMilliseconds(observation.ReleaseLag.Duration()))
		}
	}
	return computeQuantile(lags, 0.5)
}

// computeHubMargin returns the margin for the error that the samples of a hub share in waves. A hub echoes at a similar
// point of each wave, so estimateBacklog misses the queue at that point. Only the lag of the releases gives its scale.
func (f *offsetFit) computeHubMargin() float64 {
	var lags []float64
	for index, batch := range f.batches {
		if batch.releaseLag > 0 && len(f.batchSamples[index]) > 0 {
			lags = append(lags, batch.releaseLag)
		}
	}
	return hubMarginPerWaveLag * max(0, computeQuantile(lags, 0.5)-releaseLagPerJitter*f.jitter)
}
