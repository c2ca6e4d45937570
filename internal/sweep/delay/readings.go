package delay

import (
	"cmp"
	"slices"
	"time"

	"gossipmap/internal/measurement"
)

// reading is one arrival of an echo. The zero value is no reading.
type reading struct {
	// code is twice the connection index, plus 1 if at is only an upper bound.
	code uint32
	at   measurement.Microseconds
}

func newReading(connection int32, at measurement.Microseconds, isUpperBound bool) reading {
	if isUpperBound {
		return reading{uint32(connection)<<1 | 1, at}
	}
	return reading{uint32(connection) << 1, at}
}

func (r reading) getConnection() int32 { return int32(r.code >> 1) }
func (r reading) exists() bool         { return r.at != 0 }
func (r reading) isExact() bool        { return r.exists() && r.code&1 == 0 }

// echo is one relay by a peer. It holds the first two exact readings or, if there is none,
// the first two upper bounds.
type echo [2]reading

func (e *echo) addReading(added reading) {
	switch {
	case !e[0].exists() || added.isExact() && !e[0].isExact():
		*e = echo{added}
	case !e[1].exists() && added.isExact() == e[0].isExact():
		e[1] = added
		if e[1].code < e[0].code {
			slices.Reverse(e[:])
		}
	}
}

// hitKey packs the sink (28 bits), the source (28 bits) and the layer (8 bits).
type hitKey uint64

func newHitKey(sink, source measurement.PeerIndex, layer int) hitKey {
	return hitKey(sink)<<36 | hitKey(source)<<8 | hitKey(layer)
}

func (k hitKey) getSink() int32    { return int32(k >> 36) }
func (k hitKey) getLayer() int     { return int(uint8(k)) }
func (k hitKey) getMarker() hitKey { return k & (1<<36 - 1) }
func (k hitKey) getSource() int32  { return int32(k >> 8 & (1<<28 - 1)) }

// batchReadings holds the echoes of one batch.
type batchReadings struct {
	releasedAt                     time.Time
	ordinaryLayerCount             int
	isExclusive, hasDeferredLayers bool
	// releaseLag is the result of computeReleaseLag.
	releaseLag float64
	// epochs holds Observation.Epoch, relative to clock.origin, by clock index.
	epochs []float64
	// echoes holds the relay of the release by each of peerCount peers, and then one echo
	// for each element of hitKeys, which is sorted.
	echoes      []echo
	peerCount   int32
	hitKeys     []hitKey
	unconfirmed []measurement.PeerIndex
}

// getPeer returns the peer that sent an element of echoes.
func (b *batchReadings) getPeer(echoIndex int32) int32 {
	if echoIndex < b.peerCount {
		return echoIndex
	}
	return b.hitKeys[echoIndex-b.peerCount].getSink()
}

// findPairedEcho returns an echo of peer with two exact readings. It prefers a deferred hit, and then the
// release. An origin echoes that to only one prober, so the last choice is a hit in the wave.
func (b *batchReadings) findPairedEcho(peer int32) (found int32, class sampleClass, isFound bool) {
	if found, isFound = peer, peer < b.peerCount && b.echoes[peer][1].isExact(); isFound && !b.hasDeferredLayers {
		return found, waveClass, true
	}
	hitIndex, _ := slices.BinarySearch(b.hitKeys, newHitKey(measurement.PeerIndex(peer), 0, 0))
	for echoIndex := b.peerCount + int32(hitIndex); int(echoIndex) < len(b.echoes) && b.getPeer(echoIndex) == peer; echoIndex++ {
		switch key := b.hitKeys[echoIndex-b.peerCount]; {
		case !b.echoes[echoIndex][1].isExact() || key.getSource() == peer:
		case b.getClass(key.getLayer()) == deferredClass:
			return echoIndex, deferredClass, true
		case !isFound:
			found, isFound = echoIndex, true
		}
	}
	return found, waveClass, isFound
}

// isDeferred reports whether a prober injected the marker of a sample of the batch, whatever its class.
func (b *batchReadings) isDeferred(timing *sample) bool { return timing.source.echo >= b.peerCount }

// findHit returns the index in echoes of sink's relay of the marker of source.
func (b *batchReadings) findHit(sink, source measurement.PeerIndex, layer int) (echoIndex int32, isFound bool) {
	hitIndex, isFound := slices.BinarySearch(b.hitKeys, newHitKey(sink, source, layer))
	return b.peerCount + int32(hitIndex), isFound
}

// batchBuilder converts the observations of one batch.
type batchBuilder struct {
	registry *registry
	batch    *batchReadings
	hits     []hitReading
	// roundTripChanges holds the absolute change of each connection's round trip.
	roundTripChanges []float64
}

type hitReading struct {
	key hitKey
	reading
}

func (b *batchBuilder) reserveCapacity(observations []*measurement.Observation) {
	recordCount, hitCount := 0, 0
	for _, observation := range observations {
		recordCount, hitCount = recordCount+len(observation.Peers), hitCount+len(observation.Hits)
	}
	b.roundTripChanges, b.hits = make([]float64, 0, recordCount), make([]hitReading, 0, hitCount)
}

// addObservation ignores peers that were not staged.
func (b *batchBuilder) addObservation(observation *measurement.Observation) {
	isListed := func(indexes []int32, index int) bool {
		_, found := slices.BinarySearch(indexes, int32(index))
		return found
	}
	clockIndex, epoch := b.registry.registerEpoch(observation)
	b.batch.epochs = extendSlice(b.batch.epochs, int(clockIndex)+1)
	b.batch.epochs[clockIndex] = epoch
	peerCount := int(b.batch.peerCount)
	for index, record := range observation.Peers {
		if !isInRange(record.Peer, peerCount) {
			continue
		}
		connection := b.registry.registerConnection(clockIndex, record)
		if record.RoundTrip > 0 && !isListed(observation.InexactRoundTrips, index) {
			if change, ok := b.registry.connections[connection].addRoundTrip(toMilliseconds(record.RoundTrip.Duration())); ok {
				b.roundTripChanges = append(b.roundTripChanges, change)
			}
		}
		if record.EchoAt != 0 {
			b.batch.echoes[record.Peer].addReading(newReading(connection, record.EchoAt, isListed(observation.InexactEchoes, index)))
		}
	}
	for index, hit := range observation.Hits {
		if connection, ok := b.registry.findLatestConnection(clockIndex, hit.Peer); ok && isInRange(hit.Source, peerCount) && hit.At != 0 {
			key := newHitKey(hit.Peer, hit.Source, int(hit.Layer))
			b.hits = append(b.hits, hitReading{key, newReading(connection, hit.At, isListed(observation.InexactHits, index))})
		}
	}
}

// appendHits follows the last call of addObservation.
func (b *batchBuilder) appendHits() {
	slices.SortFunc(b.hits, func(x, y hitReading) int { return cmp.Or(cmp.Compare(x.key, y.key), cmp.Compare(x.code, y.code)) })
	keys, echoes := make([]hitKey, 0, len(b.hits)), slices.Grow(b.batch.echoes, len(b.hits))
	for _, hit := range b.hits {
		if len(keys) == 0 || keys[len(keys)-1] != hit.key {
			keys, echoes = append(keys, hit.key), append(echoes, echo{})
		}
		echoes[len(echoes)-1].addReading(hit.reading)
	}
	b.batch.hitKeys, b.batch.echoes = slices.Clone(keys), slices.Clone(echoes) // releases the spare capacity
}
