package relaytest

import (
	"math/rand/v2"
	"time"

	"gossipmap/internal/lab/truth"
)

// The probabilities that a relay has a fault after a release that has a message of a pair, and after any other.
const (
	pairFaultProbability  = 0.06
	otherFaultProbability = 0.004
)

// maxFaultDelay exceeds the time between two releases, so that a fault can also start just before one.
const maxFaultDelay = 1500 * time.Millisecond

// outageDurations span a part of a frame, single frames, the fills and the wait.
var outageDurations = []time.Duration{300 * time.Millisecond, 1200 * time.Millisecond, 3 * time.Second, 30 * time.Second, 90 * time.Second}

// adversary restarts hidden relays and interrupts their links.
type adversary struct {
	*recording
	random *rand.Rand
}

func (a *adversary) handleRelease(released *release) {
	probability := otherFaultProbability
	if a.hasPairMessage(released) {
		probability = pairFaultProbability
	}
	for _, id := range a.hiddenIDs {
		if a.random.Float64() < probability {
			a.network.ScheduleAfter(time.Duration(a.random.Int64N(int64(maxFaultDelay))), func() { a.applyFault(id) })
		}
	}
}

func (a *adversary) applyFault(id string) {
	if a.random.IntN(4) == 0 {
		a.network.RestartPeer(id)
		return
	}
	duration, isWholeOutage := outageDurations[a.random.IntN(len(outageDurations))], a.random.IntN(2) == 0
	for index, link := range a.network.BuildTruth().Links {
		if link.Down.IsZero() && (link.A == id || link.B == id) && (isWholeOutage || a.random.IntN(2) == 0) {
			a.network.InterruptLink(index, duration)
		}
	}
}

// graph holds every link that has ever existed.
type graph struct {
	neighbors map[string]map[string]bool
	isHidden  map[string]bool
}

func newGraph(actual *truth.Truth) *graph {
	g := &graph{neighbors: map[string]map[string]bool{}, isHidden: map[string]bool{}}
	for _, peer := range actual.Peers {
		g.neighbors[peer.ID], g.isHidden[peer.ID] = map[string]bool{}, peer.Kind == truth.KindUnreachable
	}
	for _, link := range actual.Links {
		g.neighbors[link.A][link.B], g.neighbors[link.B][link.A] = true, true
	}
	return g
}

// hasHiddenPath reports whether a path of hidden peers other than excluded connects a and b.
func (g *graph) hasHiddenPath(a, b, excluded string) bool {
	isVisited := map[string]bool{excluded: true}
	for queue := []string{a}; len(queue) > 0; queue = queue[1:] {
		for neighbor := range g.neighbors[queue[0]] {
			if neighbor == b {
				return true
			}
			if g.isHidden[neighbor] && !isVisited[neighbor] {
				isVisited[neighbor], queue = true, append(queue, neighbor)
			}
		}
	}
	return false
}

// hasDisjointPaths reports whether a and b are linked, or no single hidden peer is on all hidden paths between them.
func (g *graph) hasDisjointPaths(a, b string) bool {
	for id, isHidden := range g.isHidden {
		if isHidden && !g.hasHiddenPath(a, b, id) {
			return false
		}
	}
	return true
}
