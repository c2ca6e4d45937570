// Package sweeptest runs a sweep engine on a network whose every link a test chooses. It
// computes the outcome of a batch from shortest paths and models no flood limit. The lab's
// simulator runs the full peer rules on generated networks instead.
package sweeptest

import (
	"math/rand/v2"
	"strconv"
	"time"
)

// Interval is the period [Start, End) of a sweep's elapsed time. The zero value is empty.
type Interval struct {
	Start, End time.Duration
}

// Forever is an Interval.End that no sweep reaches.
const Forever = 1000 * time.Hour

func (i Interval) contains(elapsed time.Duration) bool { return i.Start <= elapsed && elapsed < i.End }

// Peer describes one peer. Its ID is its position in Network.Peers, in decimal.
type Peer struct {
	Region     string
	Attributes map[string]string
	// Hidden peers relay and are never listed. Silent peers relay nothing.
	Hidden, Silent bool
	// KeepsChannels makes a hidden peer relay exclusive batches.
	KeepsChannels bool
	// LacksFills makes it relay the filled channels of pairs, and not their control channels.
	LacksFills bool
	// Offline is when the peer does not exist, and Disconnected when it relays without
	// any prober connection. During Delisted it is disconnected and not listed either.
	Offline, Disconnected, Delisted Interval
}

func (p Peer) isUnavailable(elapsed time.Duration) bool {
	return p.Offline.contains(elapsed) || p.Disconnected.contains(elapsed) || p.Delisted.contains(elapsed)
}

// Link joins the peers at positions A and B of Network.Peers, except during Closed.
type Link struct {
	A, B   int
	Delay  time.Duration
	Closed Interval
}

// Network is the truth of a test.
type Network struct {
	Peers []Peer
	Links []Link
	// KeepsChannels makes every peer relay exclusive batches.
	KeepsChannels bool
}

// NewRandomNetwork returns a ring of peerCount peers in three regions, with random chords
// up to a total of linkCount links.
func NewRandomNetwork(peerCount, linkCount int, seed uint64) *Network {
	random, network := rand.New(rand.NewPCG(seed, 1)), &Network{}
	for range peerCount {
		network.Peers = append(network.Peers, Peer{Region: "region-" + strconv.Itoa(random.IntN(3))})
	}
	isLinked := make(map[[2]int]bool)
	for len(network.Links) < linkCount {
		a, b := random.IntN(peerCount), random.IntN(peerCount)
		if count := len(network.Links); count < peerCount {
			a, b = count, (count+1)%peerCount
		}
		if a == b || isLinked[[2]int{a, b}] {
			continue
		}
		isLinked[[2]int{a, b}], isLinked[[2]int{b, a}] = true, true
		delay := time.Duration(10+random.IntN(20)) * time.Millisecond
		if network.Peers[a].Region != network.Peers[b].Region {
			delay *= 4
		}
		network.Links = append(network.Links, Link{A: a, B: b, Delay: delay})
	}
	return network
}

// AddPeer appends peer with a link of the given delay to each neighbor, and returns its position.
func (n *Network) AddPeer(peer Peer, delay time.Duration, neighbors ...int) int {
	n.Peers = append(n.Peers, peer)
	for _, neighbor := range neighbors {
		n.Links = append(n.Links, Link{A: neighbor, B: len(n.Peers) - 1, Delay: delay})
	}
	return len(n.Peers) - 1
}
