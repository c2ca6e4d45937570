package network

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/lab/truth"
)

// DirectoryLag is the time by which the directory follows joins and departures.
const DirectoryLag = 5 * time.Second

// Failure is what happens to a connection to an ID at which no peer is reachable.
type Failure uint8

// The failures. An ID that is not a DeadEntry has the zero value.
const (
	FailureRefuse Failure = iota
	// FailureMute leaves the connection open and never completes the handshake.
	FailureMute
	FailureReset
	failureCount
)

// DeadEntry is a directory entry at which no peer exists.
type DeadEntry struct {
	ID      string
	Region  scenario.Region
	Failure Failure
}

// ListIDs returns the peer's ID, and its alias if it has one.
func (p *Peer) ListIDs() []string {
	if p.Alias == "" {
		return []string{p.ID}
	}
	return []string{p.ID, p.Alias}
}

// IsReachable reports whether the peer is listed at the offset at, and accepts probers except in an Outage.
func (p *Peer) IsReachable(at time.Duration) bool {
	return p.Kind != truth.KindUnreachable && p.Joined <= at && at < min(p.Left, p.Delisted)
}

func (n *Network) listReachablePeers(at time.Duration) []int32 {
	return slices.DeleteFunc(slices.Clone(n.occupants), func(index int32) bool { return !n.Peers[index].IsReachable(at) })
}

// drawDirectory draws the aliases of the initial peers and the dead entries.
func (n *Network) drawDirectory(random *rand.Rand) {
	config, reachable := n.config.Directory, n.listReachablePeers(0)
	aliasCount := int(math.Round(config.AliasFraction * float64(len(reachable))))
	for _, position := range random.Perm(len(reachable))[:aliasCount] {
		n.Peers[reachable[position]].Alias = n.drawID()
	}
	deadCount := int(math.Round(float64(len(reachable)+aliasCount) * config.DeadFraction / (1 - config.DeadFraction)))
	regions := n.config.AssignRegions(deadCount)
	for index, position := range random.Perm(deadCount) {
		n.DeadEntries = append(n.DeadEntries, DeadEntry{ID: n.drawID(), Region: regions[position], Failure: Failure(index % int(failureCount))})
	}
}

// BuildDirectory returns the entries of the peers that are reachable at the offset
// at, and the dead entries, ordered by ID. getAddress receives an index into Peers
// or DeadEntries, and returns "" to omit the entry.
func (n *Network) BuildDirectory(at time.Duration, getAddress func(index int32, id string) string) gossip.Directory {
	entries := make([]gossip.DirectoryEntry, 0, n.config.Peers+len(n.DeadEntries))
	addEntry := func(index int, id string, region scenario.Region) {
		if address := getAddress(int32(index), id); address != "" {
			entries = append(entries, gossip.DirectoryEntry{ID: id, Address: address, Region: region.String()})
		}
	}
	for index := range n.Peers {
		if peer := &n.Peers[index]; peer.IsReachable(at) {
			for _, id := range peer.ListIDs() {
				addEntry(index, id, peer.Region)
			}
		}
	}
	for index, dead := range n.DeadEntries {
		addEntry(index, dead.ID, dead.Region)
	}
	slices.SortFunc(entries, func(a, b gossip.DirectoryEntry) int { return cmp.Compare(a.ID, b.ID) })
	return gossip.Directory{Peers: entries}
}
