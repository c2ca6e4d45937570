package plan

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/pairs"
)

// milliseconds is a duration, or a time relative to the mean relay of a release.
type milliseconds = float32

const (
	never = milliseconds(math.MaxFloat32)
	// A relay time is the mean of about relaySampleCount samples, and is used from minRelaySampleCount on.
	relaySampleCount    = 6
	minRelaySampleCount = 3
	// One sample adds at most outlierFactor times delayError, plus minOutlier, to the mean
	// error. The earlier mean counts as priorSampleCount samples.
	outlierFactor    = 4
	minOutlier       = milliseconds(10)
	priorSampleCount = 100
)

// Timing predicts when a marker reaches a sink, from the results so far. A sink keeps the
// first marker, so a proof needs to exclude only the neighbors that could be earlier. The
// zero value predicts nothing.
type Timing struct {
	peers []peerTiming
	// delayError is the mean difference between two samples of one link's delay.
	delayError milliseconds
}

type peerTiming struct {
	// relayAt is the usual time at which the peer relays a release, and relayError the
	// mean deviation from it.
	relayAt, relayError milliseconds
	sampleCount         int
	// links is in ascending order of neighbor.
	links []timedLink
}

type timedLink struct {
	neighbor peerIndex
	delay    milliseconds
	// hasFailed is true if the latest planned probe of the link did not hit its sink.
	hasFailed bool
	// isOverdue is true if, since its latest hit, a marker could have crossed the link and a later one hit the sink.
	isOverdue bool
}

// AddResult learns from a valid result.
func (t *Timing) AddResult(result *measurement.Result) {
	if result.Batch.IsTiming() { // its markers do not start with the release
		return
	}
	t.peers = append(t.peers, make([]peerTiming, max(0, result.Batch.PeerCount-len(t.peers)))...)
	relayTimes, hits := readTimes(result)
	if result.Batch.OriginRule == measurement.OriginsFixed {
		t.addRelayTimes(relayTimes)
	}
	for _, layer := range result.Batch.Layers[:result.Batch.CountOrdinaryLayers()] {
		for _, target := range layer.Targets {
			if link, found := t.findLink(target); found {
				link.hasFailed = true
				t.setLink(target, link)
			}
		}
	}
	t.markOverdueLinks(result.Batch, relayTimes, hits)
	var errorSum, errorCount milliseconds
	for _, hit := range hits {
		if relayTimes[hit.Source] == never {
			continue
		}
		delay := max(0, hit.at-relayTimes[hit.Source])
		if link, found := t.findLink(hit.Probe); found {
			errorSum, errorCount = errorSum+min(getDistance(delay, link.delay), outlierFactor*t.delayError+minOutlier), errorCount+1
			delay = (delay + link.delay) / 2
		}
		t.setLink(hit.Probe, timedLink{delay: delay})
	}
	t.delayError = (priorSampleCount*t.delayError + errorSum) / (priorSampleCount + errorCount)
}

// markOverdueLinks compares each hit with the markers that should have reached its sink earlier.
func (t *Timing) markOverdueLinks(batch *measurement.Batch, relayTimes []milliseconds, hits []timedHit) {
	sources, levels := make([]pairs.Set, len(batch.Layers)), make([][]uint8, len(batch.Layers))
	for index, layer := range batch.Layers {
		sources[index], levels[index] = pairs.NewSet(batch.PeerCount, layer.Sources...), layer.GetLevels(batch.PeerCount)
	}
	for _, hit := range hits {
		for _, link := range t.getLinks(hit.Sink) {
			canHit := sources[hit.layer].Contains(link.neighbor) && levels[hit.layer][link.neighbor] >= levels[hit.layer][hit.Sink]
			if canHit && relayTimes[link.neighbor] < hit.at-link.delay-float32(overdueFactor)*t.delayError {
				link.isOverdue = true
				t.setLink(measurement.Probe{Source: link.neighbor, Sink: hit.Sink}, link)
			}
		}
	}
}

// IsOverdue reports whether a marker has failed to cross link within its measured delay, and none has crossed it since.
func (t *Timing) IsOverdue(link measurement.Probe) bool {
	timed, _ := t.findLink(link)
	return timed.isOverdue
}

type timedHit struct {
	measurement.Probe
	at    milliseconds
	layer uint8
}

// ReadTransits iterates over the hits of a valid result, with the milliseconds from the source's relay to the sink's.
func ReadTransits(result *measurement.Result) iter.Seq2[measurement.Probe, float32] {
	return func(yield func(measurement.Probe, float32) bool) {
		relayTimes, hits := readTimes(result)
		for _, hit := range hits {
			if relayTimes[hit.Source] != never && !yield(hit.Probe, hit.at-relayTimes[hit.Source]) {
				return
			}
		}
	}
}

// readTimes returns when each peer relayed the release, and each distinct hit. Noise only
// delays an echo, so the earliest prober's reading counts.
func readTimes(result *measurement.Result) (relayTimes []milliseconds, hits []timedHit) {
	peerCount, layerCount := result.Batch.PeerCount, result.Batch.CountOrdinaryLayers()
	relayTimes, offsets := slices.Repeat([]milliseconds{never}, peerCount), make([]milliseconds, peerCount)
	isKnown := func(peer peerIndex) bool { return peer >= 0 && int(peer) < peerCount }
	for _, observation := range result.Observations {
		epoch := milliseconds(observation.EpochTime.Sub(result.Batch.ReleasedAt).Seconds() * 1000)
		for _, record := range observation.Peers {
			if !isKnown(record.Peer) {
				continue
			}
			if offsets[record.Peer] = epoch - milliseconds(record.RoundTrip)/2000; record.EchoAt != 0 {
				relayTimes[record.Peer] = min(relayTimes[record.Peer], offsets[record.Peer]+milliseconds(record.EchoAt)/1000)
			}
		}
		for _, hit := range observation.Hits {
			if isKnown(hit.Peer) && isKnown(hit.Source) && int(hit.Layer) < layerCount {
				hits = append(hits, timedHit{measurement.Probe{Source: hit.Source, Sink: hit.Peer}, offsets[hit.Peer] + milliseconds(hit.At)/1000, hit.Layer})
			}
		}
	}
	slices.SortFunc(hits, func(a, b timedHit) int {
		if a.Probe != b.Probe {
			return int(cmp.Or(a.Sink-b.Sink, a.Source-b.Source))
		}
		return cmp.Compare(a.at, b.at)
	})
	return relayTimes, slices.CompactFunc(hits, func(a, b timedHit) bool { return a.Probe == b.Probe })
}

func (t *Timing) addRelayTimes(relayTimes []milliseconds) {
	var sum, count float64
	for _, at := range relayTimes {
		if at != never {
			sum, count = sum+float64(at), count+1
		}
	}
	for index, at := range relayTimes {
		if at == never {
			continue
		}
		peer := &t.peers[index]
		at -= milliseconds(sum / count)
		if peer.sampleCount > 0 {
			peer.relayError += (getDistance(at, peer.relayAt) - peer.relayError) / milliseconds(min(peer.sampleCount, relaySampleCount))
		}
		peer.sampleCount++
		peer.relayAt += (at - peer.relayAt) / milliseconds(min(peer.sampleCount, relaySampleCount))
	}
}

func getDistance(a, b milliseconds) milliseconds { return max(a-b, b-a) }

func (t *Timing) getLinks(peer peerIndex) []timedLink {
	if t == nil || peer < 0 || int(peer) >= len(t.peers) {
		return nil
	}
	return t.peers[peer].links
}

func searchLinks(links []timedLink, neighbor peerIndex) (index int, found bool) {
	return slices.BinarySearchFunc(links, neighbor, func(link timedLink, target peerIndex) int { return int(link.neighbor - target) })
}

func (t *Timing) findLink(probe measurement.Probe) (timedLink, bool) {
	links := t.getLinks(probe.Sink)
	if index, found := searchLinks(links, probe.Source); found {
		return links[index], true
	}
	return timedLink{}, false
}

// setLink stores link at both ends of probe.
func (t *Timing) setLink(probe measurement.Probe, link timedLink) {
	for _, ends := range [...][2]peerIndex{{probe.Sink, probe.Source}, {probe.Source, probe.Sink}} {
		links := &t.peers[ends[0]].links
		link.neighbor = ends[1]
		if index, found := searchLinks(*links, link.neighbor); found {
			(*links)[index] = link
		} else {
			*links = slices.Insert(*links, index, link)
		}
	}
}

// interval bounds the time of an event.
type interval struct {
	earliest, latest milliseconds
}

// predictRelays returns when each of peerCount peers will relay the next release. The
// bounds include the error of one link's delay.
func (t *Timing) predictRelays(peerCount int) []interval {
	relays := slices.Repeat([]interval{{-never, never}}, peerCount)
	if t == nil {
		return relays
	}
	for index, peer := range t.peers[:min(peerCount, len(t.peers))] {
		if peer.sampleCount >= minRelaySampleCount {
			margin := milliseconds(minMargin + marginFactor*math.Hypot(float64(peer.relayError), float64(t.delayError)/2))
			relays[index] = interval{peer.relayAt - margin, peer.relayAt + margin}
		}
	}
	return relays
}
