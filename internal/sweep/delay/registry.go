package delay

import (
	"math"
	"slices"
	"time"

	"gossipmap/internal/measurement"
)

// minBiasRoundTripCount keeps a single pause from counting as the usual lag of a connection.
const minBiasRoundTripCount = 5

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
	number         uint32
	roundTripCount int
	lastRoundTrip  float64
	// minRoundTrip and secondRoundTrip are the two smallest.
	minRoundTrip, secondRoundTrip float64
	plateau                       plateauTracker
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
	if !ok {
		c.minRoundTrip, c.secondRoundTrip = math.Inf(1), math.Inf(1)
	}
	c.minRoundTrip, c.secondRoundTrip = min(c.minRoundTrip, roundTrip), min(c.secondRoundTrip, max(c.minRoundTrip, roundTrip))
	c.lastRoundTrip = roundTrip
	c.plateau.addRoundTrip(roundTrip)
	c.roundTripCount++
	return change, ok
}

// getLegBias estimates the lag in half of the smallest round trip. If lag has a constant
// density near 0, the smallest value is as far from 0 as from the second smallest.
func (c *connection) getLegBias() float64 {
	if c.roundTripCount < minBiasRoundTripCount {
		return 0
	}
	return min(c.secondRoundTrip-c.minRoundTrip, c.minRoundTrip) / 2
}

// getPriorLeg returns the leg according to the round trips.
func (c *connection) getPriorLeg() float64 { return c.minRoundTrip/2 - c.getLegBias() }
