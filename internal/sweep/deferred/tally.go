package deferred

import (
	"cmp"
	"sync/atomic"
	"time"

	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/parallel"
	"gossipmap/internal/sweep/pairs"
)

const (
	// maxSampleCount samples of a link are enough.
	maxSampleCount = 3
	// After maxFailureCount failed probes in a row, a link gets no further one.
	maxFailureCount = 3
)

type peerIndex = measurement.PeerIndex

type linkTally struct {
	// failureCount counts the probes since the latest hit.
	sampleCount, failureCount uint8
	// isDoubtful is true if no marker at all reached the sink in one of those probes, so the pair may be no link.
	isDoubtful bool
	// delay is that of the latest sample, in ms. Its clocks are not fitted, but it is free of the wave's lag.
	delay uint16
	// balance is the number of samples from the lower end, less those from the higher.
	balance int8
}

// Tally counts the deferred probes of each link. The zero value is empty.
type Tally struct {
	// links is indexed by the lower end of a link, and then by the higher.
	links []map[peerIndex]linkTally
}

func (t *Tally) getLink(a, b peerIndex) linkTally {
	if int(min(a, b)) >= len(t.links) {
		return linkTally{}
	}
	return t.links[min(a, b)][max(a, b)]
}

// AddResult counts the deferred targets of a valid result. If it hasLagged, its hits are no samples.
func (t *Tally) AddResult(result *measurement.Result, hasLagged bool) {
	relays := listRelays(result)
	for layerIndex := result.Batch.CountOrdinaryLayers(); layerIndex < len(result.Batch.Layers); layerIndex++ {
		var otherHolderCounts map[peerIndex]int
		if result.Batch.Members == nil { // a hidden relay can have carried such a marker, so the estimator discards its hits
			otherHolderCounts = countOtherHolders(relays, result.Batch.Layers[layerIndex].Targets, uint8(layerIndex))
		}
		for _, target := range result.Batch.Layers[layerIndex].Targets {
			link, source, sink := t.getLink(target.Source, target.Sink), relays[relayKey{target.Source, uint8(layerIndex)}], relays[relayKey{target.Sink, uint8(layerIndex)}]
			switch {
			case source.exists && !source.hasMarker(target.Source): // another star has overtaken the source
			case !source.exists || !sink.hasMarker(target.Source):
				link.failureCount = min(link.failureCount+1, maxFailureCount)
				link.isDoubtful = link.isDoubtful || !sink.exists
			case !hasLagged && otherHolderCounts[target.Source] == 0:
				link = linkTally{
					sampleCount: min(link.sampleCount+1, maxSampleCount), delay: uint16(max(0, (sink.at - source.at).Milliseconds())),
					balance: link.balance + int8(cmp.Compare(target.Sink, target.Source)),
				}
			}
			for int(min(target.Source, target.Sink)) >= len(t.links) {
				t.links = append(t.links, map[peerIndex]linkTally{})
			}
			t.links[min(target.Source, target.Sink)][max(target.Source, target.Sink)] = link
		}
	}
}

// CountSamples returns the useful samples of the candidate links of table, and takes time for every link. The median
// width depends on the links that lack a second sample, so third samples count only beyond the number that those lack.
func (t *Tally) CountSamples(table *pairs.Table) int {
	var allCount, thirdCount atomic.Int64
	parallel.ProcessRanges(len(t.links), peersPerTask, func(start, end int) {
		var linkCounts [maxSampleCount + 1]int64
		for peer := peerIndex(start); int(peer) < end; peer++ {
			for _, neighbor := range table.GetNeighbors(peer) {
				if neighbor > peer {
					linkCounts[t.links[peer][neighbor].sampleCount]++
				}
			}
		}
		allCount.Add(linkCounts[1] + 2*linkCounts[2] + 3*linkCounts[3])
		thirdCount.Add(linkCounts[3])
	})
	missingCount := 2*int64(table.GetCandidateCount()) - (allCount.Load() - thirdCount.Load())
	return int(allCount.Load() - min(thirdCount.Load(), missingCount))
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

// countOtherHolders returns, for each source of a layer, the peers outside its star that relayed its marker.
func countOtherHolders(relays map[relayKey]relay, targets []measurement.Probe, layer uint8) map[peerIndex]int {
	counts := map[peerIndex]int{}
	for key, relayed := range relays {
		if key.layer == layer && key.peer != relayed.source {
			counts[relayed.source]++
		}
	}
	for _, target := range targets {
		if relays[relayKey{target.Sink, layer}].hasMarker(target.Source) {
			counts[target.Source]--
		}
	}
	return counts
}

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
