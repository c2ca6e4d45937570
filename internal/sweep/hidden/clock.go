package hidden

import (
	"math"
	"slices"
	"time"

	"gossipmap/internal/measurement"
)

const (
	never = float32(math.MaxFloat32)
	// A clock's offset is the mean of about offsetSampleCount batches, which follows a drift of 200 ppm within 3 ms.
	offsetSampleCount = 10
	// maxOffsetInnovation limits the effect of one batch in which a prober or its peers lagged.
	maxOffsetInnovation = 10
	// startQuantile selects the echoes of origins that precede the queues of a wave.
	startQuantile = 0.1
)

// clockSet converts the probers' readings to times from the start of a release. Observation.EpochTime
// can be wrong by 100 ms, so the echoes of the origins, which all get the release at its start, align the clocks.
type clockSet struct {
	clocks map[clockKey]*proberClock
	// fit corrects that alignment.
	fit correctionFit
	// connections holds the least round trip of each of a peer's connections.
	connections [][]connection
}

type clockKey struct {
	prober      string
	incarnation uint64
}

type proberClock struct {
	// index is the number of earlier clocks.
	index int
	// offset is the clock's reading less the time on a scale that all clocks share.
	offset      float64
	sampleCount int
}

type connection struct {
	clock        *proberClock
	number       uint32
	minRoundTrip measurement.Microseconds
}

// reading is what the probers saw of one peer in one batch. Noise only delays an echo, so its earliest time counts.
type reading struct {
	// relayedAt is when the peer relayed the release. Either time is never without an echo.
	relayedAt, hitAt float32
	// hitSource and hitLayer are valid if hitAt is not never.
	hitSource peerIndex
	hitLayer  uint8
	// sightings holds the first two records of the hit that precede the check.
	sightings     [2]sighting
	sightingCount int
}

// sighting is one prober's record of a hit.
type sighting struct {
	observationIndex int32
	at               measurement.Microseconds
}

func toMilliseconds(duration time.Duration) float64 { return duration.Seconds() * 1000 }

// readBatch returns the reading of each peer.
func (c *clockSet) readBatch(result *measurement.Result, view View) []reading {
	peerCount := result.Batch.PeerCount
	c.connections = extendSlice(c.connections, peerCount)
	legs := make([][]float64, len(result.Observations))
	for index, observation := range result.Observations {
		legs[index] = c.measureLegs(observation)
	}
	starts := c.alignClocks(result, legs)
	c.fit.addBatch(c.compareClocks(result, starts, legs, view), len(c.clocks))
	for index, observation := range result.Observations {
		starts[index] += c.fit.corrections[c.getClock(observation).index]
	}
	readings := slices.Repeat([]reading{{relayedAt: never, hitAt: never}}, peerCount)
	visitTimes(result, starts, legs, func(_ int, peer peerIndex, at float64) {
		readings[peer].relayedAt = min(readings[peer].relayedAt, float32(at))
	}, func(observationIndex int, hit measurement.Hit, at float64) {
		readings[hit.Peer].addHit(hit, float32(at), observationIndex)
	})
	return readings
}

// visitTimes passes on each echo of the release and each hit, with the time at which its peer relayed it.
func visitTimes(result *measurement.Result, starts []float64, legs [][]float64,
	visitEcho func(observationIndex int, peer peerIndex, at float64), visitHit func(observationIndex int, hit measurement.Hit, at float64),
) {
	offsets := make([]float64, result.Batch.PeerCount)
	for index, observation := range result.Observations {
		for recordIndex, record := range observation.Peers {
			if offsets[record.Peer] = starts[index] + legs[index][recordIndex]; record.EchoAt != 0 {
				visitEcho(index, record.Peer, toMilliseconds(record.EchoAt.Duration())-offsets[record.Peer])
			}
		}
		for _, hit := range observation.Hits {
			visitHit(index, hit, toMilliseconds(hit.At.Duration())-offsets[hit.Peer])
		}
	}
}

// compareClocks returns what the hits that two probers saw, and those over known links, show of the errors of starts.
func (c *clockSet) compareClocks(result *measurement.Result, starts []float64, legs [][]float64, view View) []comparison {
	peerCount, clockIndexes := result.Batch.PeerCount, make([]int, len(result.Observations))
	for index, observation := range result.Observations {
		clockIndexes[index] = c.getClock(observation).index
	}
	echoes, hits, sources := make([]relayTimes, peerCount), make([]relayTimes, peerCount), make([]peerIndex, peerCount)
	visitTimes(result, starts, legs, func(index int, peer peerIndex, at float64) {
		echoes[peer].addTime(clockTime{clockIndexes[index], at})
	}, func(index int, hit measurement.Hit, at float64) {
		if hits[hit.Peer].count == 0 || sources[hit.Peer] == hit.Source {
			hits[hit.Peer].addTime(clockTime{clockIndexes[index], at})
			sources[hit.Peer] = hit.Source
		}
	})
	comparisons := compareSharedHits(hits)
	for _, layer := range result.Batch.Layers {
		for _, link := range layer.Targets {
			start, delay := echoes[link.Source], view.EstimateDelay(link)
			if layer.IsDeferred {
				start = hits[link.Source]
			}
			if delay > 0 && sources[link.Sink] == link.Source {
				comparisons = append(comparisons, compareTransit(start, hits[link.Sink], float64(delay))...)
			}
		}
	}
	return comparisons
}

func (r *reading) isHitBy(source peerIndex) bool { return r.hitAt != never && r.hitSource == source }

func (r *reading) addHit(hit measurement.Hit, at float32, observationIndex int) {
	if r.hitAt != never && (hit.Source != r.hitSource || hit.Layer != r.hitLayer) {
		return
	}
	r.hitAt, r.hitSource, r.hitLayer = min(r.hitAt, at), hit.Source, hit.Layer
	if hit.BeforeCheck && r.sightingCount < len(r.sightings) {
		r.sightings[r.sightingCount] = sighting{int32(observationIndex), hit.At}
		r.sightingCount++
	}
}

func (c *clockSet) getClock(observation *measurement.Observation) *proberClock {
	key := clockKey{observation.Prober, observation.Incarnation}
	if c.clocks == nil {
		c.clocks = map[clockKey]*proberClock{}
	}
	if c.clocks[key] == nil {
		c.clocks[key] = &proberClock{index: len(c.clocks)}
	}
	return c.clocks[key]
}

// measureLegs returns half of the least round trip of the connection of each of observation.Peers.
// Without a round trip that is 0, which makes the connection's times too late, as lag does.
func (c *clockSet) measureLegs(observation *measurement.Observation) []float64 {
	clock, legs := c.getClock(observation), make([]float64, len(observation.Peers))
	for recordIndex, record := range observation.Peers {
		connections := &c.connections[record.Peer]
		index := slices.IndexFunc(*connections, func(other connection) bool { return other.clock == clock })
		if index < 0 {
			index, *connections = len(*connections), append(*connections, connection{clock: clock})
		}
		known := &(*connections)[index]
		if known.number != record.Connection || known.minRoundTrip == 0 || record.RoundTrip > 0 && record.RoundTrip < known.minRoundTrip {
			known.number, known.minRoundTrip = record.Connection, record.RoundTrip
		}
		legs[recordIndex] = toMilliseconds(known.minRoundTrip.Duration()) / 2
	}
	return legs
}

// alignClocks returns the start of the release, relative to the Epoch of each observation.
func (c *clockSet) alignClocks(result *measurement.Result, legs [][]float64) []float64 {
	isOrigin := make([]bool, result.Batch.PeerCount)
	for _, origin := range result.Batch.Origins {
		isOrigin[origin] = true
	}
	// measured holds the start on the clock of each observation that has an origin's echo.
	measured := make([]float64, len(result.Observations))
	var sharedStarts, clusterStarts []float64
	for index, observation := range result.Observations {
		start := measureStart(observation, legs[index], isOrigin)
		measured[index] = toMilliseconds(observation.Epoch) + start
		if math.IsNaN(start) {
			continue
		}
		clusterStarts = append(clusterStarts, toMilliseconds(observation.EpochTime.Sub(result.Batch.ReleasedAt))+start)
		if clock := c.getClock(observation); clock.sampleCount > 0 {
			sharedStarts = append(sharedStarts, measured[index]-clock.offset)
		}
	}
	sharedStart, clusterStart, starts := computeQuantile(sharedStarts, 0.5), computeQuantile(clusterStarts, 0.5), make([]float64, len(measured))
	for index, observation := range result.Observations {
		clock := c.getClock(observation)
		if !math.IsNaN(measured[index]) {
			clock.addSample(measured[index] - sharedStart)
		}
		starts[index] = sharedStart + clock.offset - toMilliseconds(observation.Epoch)
		if clock.sampleCount == 0 || len(clusterStarts) == 0 {
			starts[index] = clusterStart - toMilliseconds(observation.EpochTime.Sub(result.Batch.ReleasedAt))
		}
	}
	return starts
}

// measureStart returns an early one of the origins' relay times, or NaN if observation has none.
func measureStart(observation *measurement.Observation, legs []float64, isOrigin []bool) float64 {
	var times []float64
	for index, record := range observation.Peers {
		if isOrigin[record.Peer] && record.EchoAt != 0 && legs[index] > 0 {
			times = append(times, toMilliseconds(record.EchoAt.Duration())-legs[index])
		}
	}
	if len(times) == 0 {
		return math.NaN()
	}
	return computeQuantile(times, startQuantile)
}

func (c *proberClock) addSample(offset float64) {
	innovation := offset - c.offset
	if c.sampleCount >= offsetSampleCount {
		innovation = min(max(innovation, -maxOffsetInnovation), maxOffsetInnovation)
	}
	c.sampleCount++
	c.offset += innovation / float64(min(c.sampleCount, offsetSampleCount))
}

// computeQuantile sorts values. It returns 0 if there are none.
func computeQuantile[T float32 | float64](values []T, share float64) T {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[min(len(values)-1, int(share*float64(len(values))))]
}

// extendSlice appends zero values until values has at least the given length.
func extendSlice[T any](values []T, length int) []T {
	return append(values, make([]T, max(0, length-len(values)))...)
}

func getDistance(a, b float32) float32 { return float32(math.Abs(float64(a - b))) }
