package devp2p

import (
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common"

	"gossipmap/geth/chain"
	"gossipmap/gossip"
	"gossipmap/internal/measurement"
)

// decoyGuard shows a decoy only if the node cannot have refused a marker for it.
//
// A full pool refuses a marker that precedes its release, unless the cheapest transaction is staged
// too. That evicts nothing, so overflowDetector cannot see it. A version of protocol.SentinelRank is
// such a transaction: the pool evicts it and accepts the marker. A decoy therefore counts only while the
// node holds the sentinel that it held at the staging. The zero value is ready for concurrent use.
type decoyGuard struct {
	mutex sync.Mutex
	// latest is the sentinel of the latest query for one, or zero.
	latest common.Hash
	// stagedSentinels maps each channel that this connection has staged to the sentinel of that time, or to zero.
	stagedSentinels map[uint64]common.Hash
}

func isDecoy(version gossip.Message) bool {
	return !isRelease(version) && !chain.IsFar(version) && version.Rank < measurement.BlockerRank
}

// extendQuery appends the sentinels that filterHeld needs to query.hashes.
func (g *decoyGuard) extendQuery(query *pendingQuery) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for index, version := range query.versions {
		if chain.IsSentinel(version) {
			g.latest = query.hashes[index]
		}
		if !isDecoy(version) {
			continue
		}
		sentinel, isStaged := g.stagedSentinels[version.Channel]
		if !isStaged {
			sentinel = g.latest
		}
		if sentinel != (common.Hash{}) && !slices.Contains(query.hashes, sentinel) {
			query.hashes = append(query.hashes, sentinel)
		}
	}
}

// filterHeld clears the elements of held, which is parallel to query.versions, for unguarded decoys.
// It leaves those of a batch whose release the node lacks, because they only confirm the staging.
func (g *decoyGuard) filterHeld(query *pendingQuery, returned []common.Hash, held []bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	releaseIndex := slices.IndexFunc(query.versions, isRelease)
	for index, version := range query.versions {
		if !isDecoy(version) {
			continue
		}
		sentinel, isStaged := g.stagedSentinels[version.Channel]
		if releaseIndex < 0 || held[releaseIndex] || query.versions[releaseIndex].Channel != version.Channel {
			held[index] = held[index] && slices.Contains(returned, sentinel)
		} else if !isStaged && query.isWrite {
			g.recordStaging(version.Channel, returned)
		}
	}
}

func (g *decoyGuard) recordStaging(channel uint64, returned []common.Hash) {
	if g.stagedSentinels == nil {
		g.stagedSentinels = map[uint64]common.Hash{}
	}
	if g.stagedSentinels[channel] = (common.Hash{}); slices.Contains(returned, g.latest) {
		g.stagedSentinels[channel] = g.latest
	}
}
