package network

import (
	"slices"
	"time"
)

// vertexPair is an unordered pair of vertices, the lower one first.
type vertexPair [2]int32

func newVertexPair(a, b int32) vertexPair { return vertexPair{min(a, b), max(a, b)} }

// suspended is the linkIndex of an edge that has an offline end.
const suspended = -1

// edge is a pair of neighbors. Each outage of an end starts a new Link with the same delay.
type edge struct {
	ends      vertexPair
	linkIndex int32
	isSlow    bool
	delay     time.Duration
}

// graph is the set of open and suspended edges. It supports uniform sampling through edges.
type graph struct {
	edges       []edge
	edgeIndexes map[vertexPair]int32
	neighbors   [][]int32
	isOffline   []bool
}

func newGraph(vertexCount, edgeCount int) *graph {
	return &graph{
		edgeIndexes: make(map[vertexPair]int32, edgeCount),
		neighbors:   make([][]int32, vertexCount), isOffline: make([]bool, vertexCount),
	}
}

// canLink reports whether a and b are distinct, not adjacent and below maxDegree.
func (g *graph) canLink(a, b int32, maxDegree int) bool {
	if a == b || len(g.neighbors[a]) >= maxDegree || len(g.neighbors[b]) >= maxDegree {
		return false
	}
	_, isAdjacent := g.edgeIndexes[newVertexPair(a, b)]
	return !isAdjacent
}

// getEdge returns an existing edge. The pointer is valid until the next change of the graph.
func (g *graph) getEdge(ends vertexPair) *edge { return &g.edges[g.edgeIndexes[ends]] }

func (g *graph) addEdge(added edge) {
	ends := added.ends
	g.edgeIndexes[ends] = int32(len(g.edges))
	g.edges = append(g.edges, added)
	for side, vertex := range ends {
		g.neighbors[vertex] = append(g.neighbors[vertex], ends[1-side])
	}
}

// removeEdge removes an existing edge.
func (g *graph) removeEdge(ends vertexPair) {
	index, last := g.edgeIndexes[ends], g.edges[len(g.edges)-1]
	g.edges[index], g.edgeIndexes[last.ends] = last, index
	g.edges = g.edges[:len(g.edges)-1]
	delete(g.edgeIndexes, ends)
	for side, vertex := range ends {
		g.neighbors[vertex] = slices.DeleteFunc(g.neighbors[vertex], func(other int32) bool { return other == ends[1-side] })
	}
}
