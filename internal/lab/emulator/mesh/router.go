package mesh

import (
	"slices"
	"time"
)

const (
	// acknowledgementInterval is the period of acknowledgements and timeout checks.
	acknowledgementInterval = 100 * time.Millisecond
	// relayedTimeout is the first retransmission timeout of a route with a relay.
	relayedTimeout = 500 * time.Millisecond
	// maxTimeout caps the backoff. It also applies to a direct route, where silence
	// usually means that the destination is overloaded and a copy would add to its load.
	maxTimeout = 2 * time.Second
	// routeResetInterval is the time after which a stream tries its shortest route again.
	routeResetInterval = 20 * time.Second
)

// transport is the set of connections to neighbors.
type transport interface {
	isConnected(neighbor int) bool
	// writeRecord drops the record if neighbor is not connected.
	writeRecord(neighbor int, r record)
}

// stream is the state of both directions between this host and one other.
type stream struct {
	removed bool

	// records are not yet acknowledged. The first sentCount have been written to firstHop.
	records    []record
	sentCount  int
	sendOffset uint64
	// routeIndex is the argument of getFirstHop that yields firstHop.
	routeIndex, firstHop int
	timeoutCount         int
	// waitStart is the time of the last acknowledgement or of the oldest transmission, whichever is later.
	waitStart, reroutedAt time.Duration

	receiveOffset uint64
	// needsAcknowledgement is true if data has arrived, last from lastHop, since the last acknowledgement.
	needsAcknowledgement bool
	lastHop              int
}

// router implements go-back-N retransmission and forwarding. It performs no I/O.
type router struct {
	grid      Grid
	index     int
	neighbors []int
	transport transport
	deliver   func(source int, payload []byte) error
	streams   []stream
	// unsent lists the destinations that have records after sentCount.
	unsent              []int
	lastTimerRun        time.Duration
	retransmissionCount int
}

func newRouter(grid Grid, index int, transport transport, deliver func(int, []byte) error) *router {
	return &router{
		grid: grid, index: index, neighbors: grid.ListNeighbors(index),
		transport: transport, deliver: deliver, streams: make([]stream, grid.HostCount),
	}
}

func (r *router) sendPayload(destination int, payload []byte) {
	s := &r.streams[destination]
	if s.removed {
		return
	}
	allSent := s.sentCount == len(s.records)
	if allSent {
		r.unsent = append(r.unsent, destination)
	}
	if allSent || len(s.records[len(s.records)-1].payload)+len(payload) > MaxPayloadSize {
		added := record{recordType: recordData, source: r.index, destination: destination, offset: s.sendOffset}
		if len(s.records) > 0 { // consecutive records have similar sizes
			added.payload = make([]byte, 0, len(s.records[len(s.records)-1].payload)*5/4)
		}
		s.records = append(s.records, added)
	}
	last := &s.records[len(s.records)-1]
	last.payload = append(last.payload, payload...)
	s.sendOffset += uint64(len(payload))
}

// flushRecords transmits new records and, periodically, acknowledgements and retransmissions.
func (r *router) flushRecords(now time.Duration) {
	for _, destination := range r.unsent {
		r.transmitRecords(destination, now)
	}
	r.unsent = r.unsent[:0]
	if now-r.lastTimerRun < acknowledgementInterval {
		return
	}
	r.lastTimerRun = now
	for host := range r.streams {
		s := &r.streams[host]
		if s.needsAcknowledgement {
			s.needsAcknowledgement = false
			r.transport.writeRecord(s.lastHop, record{recordType: recordAcknowledgement, source: r.index, destination: host, offset: s.receiveOffset})
		}
		if s.sentCount > 0 && (now-s.waitStart >= s.getTimeout(host) || !r.transport.isConnected(s.firstHop)) {
			r.retransmissionCount++
			s.sentCount, s.reroutedAt = 0, now
			s.routeIndex++
			s.timeoutCount++
			r.transmitRecords(host, now)
		}
	}
}

func (s *stream) getTimeout(destination int) time.Duration {
	if s.firstHop == destination {
		return maxTimeout
	}
	return min(relayedTimeout*time.Duration(1+s.timeoutCount), maxTimeout)
}

// transmitRecords writes the records after sentCount. The route changes only
// while sentCount is 0, so each route carries a contiguous range of the stream.
func (r *router) transmitRecords(destination int, now time.Duration) {
	s := &r.streams[destination]
	if s.sentCount == 0 {
		if now-s.reroutedAt >= routeResetInterval {
			s.routeIndex = 0
		}
		r.selectRoute(destination)
		s.waitStart = now
	}
	for _, pending := range s.records[s.sentCount:] {
		r.transport.writeRecord(s.firstHop, pending)
	}
	s.sentCount = len(s.records)
}

// selectRoute advances routeIndex to the next route that is not known to be broken, if there is one.
func (r *router) selectRoute(destination int) {
	s := &r.streams[destination]
	for range len(r.neighbors) + 2 {
		s.firstHop = r.getFirstHop(destination, s.routeIndex)
		secondHop := r.grid.getNextHop(r.index, s.firstHop, destination)
		if r.transport.isConnected(s.firstHop) && secondHop < len(r.streams) && !r.streams[secondHop].removed {
			return
		}
		s.routeIndex++
	}
}

// getFirstHop enumerates routes cyclically: the two shortest, then one through
// each other neighbor. It returns r.index for a routeIndex without a route.
func (r *router) getFirstHop(destination, routeIndex int) int {
	shortest := []int{r.grid.getIntersection(r.index, destination), r.grid.getIntersection(destination, r.index)}
	if routeIndex %= len(r.neighbors) + len(shortest); routeIndex < len(shortest) {
		return shortest[routeIndex]
	}
	if neighbor := r.neighbors[(destination+routeIndex)%len(r.neighbors)]; !slices.Contains(shortest, neighbor) {
		return neighbor
	}
	return r.index
}

func (r *router) handleRecord(neighbor int, received record, now time.Duration) error {
	if received.destination != r.index {
		r.transport.writeRecord(r.grid.getNextHop(received.source, r.index, received.destination), received)
		return nil
	}
	s := &r.streams[received.source]
	switch {
	case s.removed:
	case received.recordType == recordAcknowledgement:
		s.acknowledgeRecords(received.offset, now)
	case received.recordType == recordData:
		s.needsAcknowledgement, s.lastHop = true, neighbor
		if received.offset == s.receiveOffset {
			s.receiveOffset += uint64(len(received.payload))
			return r.deliver(received.source, received.payload)
		}
	}
	return nil
}

func (s *stream) acknowledgeRecords(offset uint64, now time.Duration) {
	count := 0
	for count < s.sentCount && s.records[count].offset < offset {
		count++
	}
	if count > 0 {
		s.records, s.sentCount = slices.Delete(s.records, 0, count), s.sentCount-count
		s.waitStart, s.timeoutCount = now, 0
	}
}

func (r *router) removeHost(host int) { r.streams[host] = stream{removed: true} }
