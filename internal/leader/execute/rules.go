package execute

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"gossipmap/gossip"
	"gossipmap/internal/leader/channel"
	"gossipmap/internal/measurement"
)

// peerRules holds the measured rules of the network.
type peerRules struct {
	// isReady is true once batches may run.
	isReady bool
	budget  int
	jitter  time.Duration
	expiry  channel.Expiry
	// tested holds the peers that are staged. bumps is 0 for a peer that has shown no
	// replacement. Each change replaces the slice, because planning jobs read it.
	tested bitset.BitSet
	bumps  []int
	// bumpCounts holds the number of peers with each bump above 0.
	bumpCounts map[int]int
}

func newPeerRules(budget, peerCount int) peerRules {
	return peerRules{budget: budget, expiry: channel.Expiry{Shortest: gossip.ChannelExpiry}, bumps: make([]int, peerCount), bumpCounts: map[int]int{}}
}

func (r *peerRules) setBump(peer measurement.PeerIndex, bump int) {
	r.tested.Set(uint(peer))
	r.bumpCounts[r.bumps[peer]]--
	r.bumpCounts[bump]++
	r.bumps[peer] = bump
}

// ApplyCalibration takes measured rules. The event must be saved already.
func (e *Executor) ApplyCalibration(calibration *measurement.Calibration) {
	r := &e.rules
	r.isReady, r.budget, r.jitter, r.bumps = calibration.Ready, min(r.budget, calibration.Budget), calibration.Jitter, slices.Clone(r.bumps)
	r.expiry = channel.Expiry{Shortest: calibration.ShortestExpiry, Longest: calibration.LongestExpiry}
	for _, tested := range calibration.Peers {
		if tested.AliasOf == nil {
			r.setBump(tested.Peer, tested.GetUsableBump())
			e.pool.NonExpiring.SetTo(uint(tested.Peer), tested.KeepsChannels)
			continue
		}
		r.setBump(tested.Peer, 0)
		r.tested.Clear(uint(tested.Peer))
		e.issuer.Ledger.AddAlias(tested.Peer, *tested.AliasOf)
		e.placement.AddAlias(tested.Peer, *tested.AliasOf)
	}
}

// HasAnswered reports whether peer has been available to this leader, or has a saved calibration.
func (e *Executor) HasAnswered(peer measurement.PeerIndex) bool {
	return e.placement.IsLive(peer) || e.rules.tested.Test(uint(peer))
}

func (r *peerRules) getLongestExpiry() time.Duration {
	return max(r.expiry.Longest, gossip.ChannelExpiry)
}

// listBumps returns the bumps that peers have, in ascending order.
func (r *peerRules) listBumps() []int {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(r.bumpCounts)), func(bump int) bool { return bump == 0 || r.bumpCounts[bump] == 0 })
}

func (r *peerRules) getLowestBump() int { return append(r.listBumps(), 1)[0] }

// countChain returns how often a peer with lowestBump can replace a decoy that it has
// copied, in a layer whose sinks have the ascending sinkBumps. A higher bump has a lower decoy.
func countChain(sinkBumps []int, lowestBump int) int {
	count, heldRank := 0, uint32(0)
	for _, bump := range slices.Backward(sinkBumps) {
		rules := gossip.Rules{ReplaceBumpPercent: bump}
		if (gossip.Rules{ReplaceBumpPercent: lowestBump}).CanReplace(measurement.RoleSink.Rank(rules, math.MaxUint8), heldRank) {
			count, heldRank = count+1, measurement.RoleSink.Rank(rules, 0)
		}
	}
	return max(1, count)
}
