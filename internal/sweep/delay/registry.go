package delay

import (
	"math"
	"slices"
	"time"

	"gossipmap/internal/measurement"
)

// registry assigns indexes to clocks and connections in order of first use.
type registry struct {
	// clusterOrigin is the first Observation.EpochTime.
	clusterOrigin time.Time
	clockIndexes  map[clockKey]int32
	clocks        []clock
	connections   []connection
	// connectionClocks holds the clock index of each connection, compactly, because the fit reads it most.
	connectionClocks []int32
	// peerConnections holds the connection indexes of each peer, oldest first.
	peerConnections [][]int32
	// addresses holds the directory address of each peer.
	addresses []string
}

type clockKey struct {
	prober      string
	incarnation uint64
}

// clock is the monotonic clock of one prober process.
type clock struct {
	// origin is the first Observation.Epoch. Times on this clock are relative to it.
	origin    time.Duration
	lastEpoch float64
	// clusterOffsets holds clock time minus cluster time, for each observation.
	clusterOffsets []float64
}

// connection is one TCP connection from a prober to a peer.
type connection struct {
	number                      uint32
	roundTripCount              int
	minRoundTrip, lastRoundTrip float64
}

// registerEpoch returns the index of the observation's clock and its epoch on that clock.
func (r *registry) registerEpoch(observation *measurement.Observation) (clockIndex int32, epoch float64) {
	if len(r.clocks) == 0 {
		r.clusterOrigin = observation.EpochTime
	}
	key := clockKey{observation.Prober, observation.Incarnation}
	clockIndex, exists := r.clockIndexes[key]
	if !exists {
		clockIndex = int32(len(r.clocks))
		r.clockIndexes[key] = clockIndex
		r.clocks = append(r.clocks, clock{origin: observation.Epoch})
	}
	entry := &r.clocks[clockIndex]
	epoch = toMilliseconds(observation.Epoch - entry.origin)
	entry.lastEpoch = max(entry.lastEpoch, epoch)
	clusterTime := float64(observation.EpochTime.UnixMilli() - r.clusterOrigin.UnixMilli())
	entry.clusterOffsets = append(entry.clusterOffsets, epoch-clusterTime)
	return clockIndex, epoch
}

// registerConnection returns the index of the record's connection.
func (r *registry) registerConnection(clockIndex int32, record measurement.PeerRecord) int32 {
	index, exists := r.findLatestConnection(clockIndex, record.Peer)
	if exists && r.connections[index].number == record.Connection {
		return index
	}
	index = int32(len(r.connections))
	r.connections = append(r.connections, connection{number: record.Connection})
	r.connectionClocks = append(r.connectionClocks, clockIndex)
	r.peerConnections = extendSlice(r.peerConnections, int(record.Peer)+1)
	r.peerConnections[record.Peer] = append(r.peerConnections[record.Peer], index)
	return index
}

func (r *registry) findLatestConnection(clockIndex int32, peer measurement.PeerIndex) (int32, bool) {
	if isInRange(peer, len(r.peerConnections)) {
		for _, index := range slices.Backward(r.peerConnections[peer]) {
			if r.connectionClocks[index] == clockIndex {
				return index, true
			}
		}
	}
	return 0, false
}

// addRoundTrip returns the absolute difference from the previous round trip, if there is one.
func (c *connection) addRoundTrip(roundTrip float64) (change float64, ok bool) {
	change, ok = math.Abs(roundTrip-c.lastRoundTrip), c.roundTripCount > 0
	if !ok || roundTrip < c.minRoundTrip {
		c.minRoundTrip = roundTrip
	}
	c.lastRoundTrip = roundTrip
	c.roundTripCount++
	return change, ok
}

// compareRoundTrips returns the smallest round trip of reading 1 minus that of reading 0, if both are exact.
func (r *registry) compareRoundTrips(readings echo) (difference float64, isKnown bool) {
	first, second := &r.connections[readings[0].getConnection()], &r.connections[readings[1].getConnection()]
	return second.minRoundTrip - first.minRoundTrip, readings[1].isExact() && first.roundTripCount > 0 && second.roundTripCount > 0
}
