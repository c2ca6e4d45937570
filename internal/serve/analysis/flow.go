package analysis

import "context"

// The terminals of a flowNetwork.
const (
	sourceVertex = iota
	sinkVertex
	terminalCount
)

type flowArc struct{ head, residualCapacity int32 }

// flowNetwork computes a maximum flow by Dinic's algorithm, one unit for each path.
type flowNetwork struct {
	// The reverse of arcs[i] is arcs[i^1].
	arcs     []flowArc
	outgoing [][]int32
	// levels is 0 for a vertex that the source does not reach in the residual network.
	levels []int32
	// cursors counts the outgoing arcs of each vertex that the current phase has exhausted.
	cursors []int
}

func newFlowNetwork(vertexCount int) *flowNetwork {
	return &flowNetwork{outgoing: make([][]int32, vertexCount), levels: make([]int32, vertexCount), cursors: make([]int, vertexCount)}
}

func (n *flowNetwork) addArcPair(tail, head, capacity, reverseCapacity int32) {
	n.outgoing[tail] = append(n.outgoing[tail], int32(len(n.arcs)))
	n.outgoing[head] = append(n.outgoing[head], int32(len(n.arcs)+1))
	n.arcs = append(n.arcs, flowArc{head, capacity}, flowArc{tail, reverseCapacity})
}

// maximizeFlow stops early if ctx ends.
func (n *flowNetwork) maximizeFlow(ctx context.Context) {
	for n.assignLevels(); n.isReached(sinkVertex) && ctx.Err() == nil; {
		if !n.augmentPath(sourceVertex) {
			n.assignLevels()
		}
	}
}

// isReached reports, after maximizeFlow, whether vertex is on the source's side of the minimum cut.
func (n *flowNetwork) isReached(vertex int32) bool { return n.levels[vertex] > 0 }

// assignLevels starts a phase.
func (n *flowNetwork) assignLevels() {
	clear(n.levels)
	clear(n.cursors)
	n.levels[sourceVertex] = 1
	for queue := []int32{sourceVertex}; len(queue) > 0; queue = queue[1:] {
		for _, index := range n.outgoing[queue[0]] {
			if arc := n.arcs[index]; arc.residualCapacity > 0 && !n.isReached(arc.head) {
				n.levels[arc.head], queue = n.levels[queue[0]]+1, append(queue, arc.head)
			}
		}
	}
}

func (n *flowNetwork) augmentPath(vertex int32) bool {
	if vertex == sinkVertex {
		return true
	}
	for ; n.cursors[vertex] < len(n.outgoing[vertex]); n.cursors[vertex]++ {
		index := n.outgoing[vertex][n.cursors[vertex]]
		if arc := &n.arcs[index]; arc.residualCapacity > 0 && n.levels[arc.head] == n.levels[vertex]+1 && n.augmentPath(arc.head) {
			arc.residualCapacity--
			n.arcs[index^1].residualCapacity++
			return true
		}
	}
	return false
}
