// Package mesh carries ordered, exactly-once byte streams between all pairs of
// emulator hosts over a grid of TCP connections.
//
// A host connects only to the hosts of its row and its column: 62 at most among
// 1,000. Any other host is two hops away. Acknowledgements are end to end, so a
// source whose relay fails retransmits along another route, without a failure detector.
package mesh

import "math"

// MaxHostCount is the largest number of hosts that a record can address.
const MaxHostCount = math.MaxUint16

// maxFullMeshSize is the largest number of hosts that all connect to each other.
const maxFullMeshSize = 16

// Grid arranges host indexes in rows. The last row may be incomplete.
type Grid struct {
	HostCount, ColumnCount int
}

// NewGrid returns a single row for a few hosts, and otherwise a square.
func NewGrid(hostCount int) Grid {
	if hostCount <= maxFullMeshSize {
		return Grid{HostCount: hostCount, ColumnCount: hostCount}
	}
	return Grid{HostCount: hostCount, ColumnCount: int(math.Ceil(math.Sqrt(float64(hostCount))))}
}

// ListNeighbors returns the other hosts of the row and the column of host.
func (g Grid) ListNeighbors(host int) []int {
	var neighbors []int
	for other := range g.HostCount {
		if g.areNeighbors(host, other) {
			neighbors = append(neighbors, other)
		}
	}
	return neighbors
}

func (g Grid) areInSameRow(a, b int) bool { return a/g.ColumnCount == b/g.ColumnCount }

func (g Grid) areNeighbors(a, b int) bool {
	return a != b && (g.areInSameRow(a, b) || a%g.ColumnCount == b%g.ColumnCount)
}

// getIntersection returns the index in the row of rowHost and the column of
// columnHost. In an incomplete row it can be HostCount or more.
func (g Grid) getIntersection(rowHost, columnHost int) int {
	return rowHost - rowHost%g.ColumnCount + columnHost%g.ColumnCount
}

// getNextHop returns the host to which relay forwards a record. A relay that is
// not a neighbor of destination changes between row and column, so that the
// resulting three-hop route avoids the relays of both two-hop routes.
func (g Grid) getNextHop(source, relay, destination int) int {
	switch {
	case g.areNeighbors(relay, destination):
		return destination
	case g.areInSameRow(source, relay):
		return g.getIntersection(destination, relay)
	default:
		return g.getIntersection(relay, destination)
	}
}
