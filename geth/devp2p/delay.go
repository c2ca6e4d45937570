package devp2p

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"gossipmap/gossip"
	"gossipmap/protocol"
)

// The times of a delay layer, from its start.
const (
	// At versionOffset every node has asked its prober for the versions of its neighbors.
	versionOffset = 1100 * time.Millisecond
	// At replacementOffset every node has announced its own version.
	replacementOffset = 2100 * time.Millisecond
	// The answers of all nodes are spread evenly from answerOffset over answerSpread, and precede the timeout of their requests.
	answerOffset, answerSpread = 3100 * time.Millisecond, 1800 * time.Millisecond
)

const (
	// A node names at most maxFetchCount hashes in one request, and ends it once their announced sizes reach maxFetchSize.
	maxFetchCount, maxFetchSize = 256, 128 << 10
	// smallTransactionSize is an announced size at which one request names maxFetchCount hashes.
	smallTransactionSize = 100
)

// MeasureDelays implements protocol.CutConnection. When a peer answers a request with nothing, a node at once asks
// another peer that has announced the hash. So the prober makes it ask each neighbor for a version that the neighbor
// has announced and replaced, and times the request that follows the neighbor's empty answer.
func (c *connection) MeasureDelays(ctx context.Context, own, replacement gossip.Message, neighbors []gossip.Message) ([]protocol.DelayRange, error) {
	startedAt := time.Now()
	transactions, err := c.index.Load().listTransactions(slices.Concat([]gossip.Message{own, replacement}, neighbors))
	if err != nil {
		return nil, err
	}
	sampled := slices.Clone(transactions[2:])
	rand.Shuffle(len(sampled), func(a, b int) { sampled[a], sampled[b] = sampled[b], sampled[a] })
	var ranges map[common.Hash]protocol.DelayRange
	err = c.runFetchSession(ctx, func(ctx context.Context, requests <-chan fetchRequest) error {
		announcement := c.newAnnouncement(sampled[:min(len(sampled), maxFetchCount)])
		fitOneRequest(announcement.Sizes)
		err := c.writeDelayLayer(ctx, startedAt, announcement, transactions[0], transactions[1])
		if err != nil || len(sampled) == 0 {
			return err
		}
		trace, err := c.traceFallback(ctx, requests, announcement)
		if err == nil {
			ranges = trace.computeRanges(c.roundTrips.getShortest())
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("measure the delays of %d links: %w", len(neighbors), err)
	}
	samples := make([]protocol.DelayRange, len(neighbors))
	for index, transaction := range transactions[2:] {
		samples[index] = ranges[transaction.Hash()]
	}
	return samples, nil
}

// fitOneRequest understates as few sizes as it must. A node that gets such a transaction from a neighbor disconnects the prober.
func fitOneRequest(sizes []uint32) {
	freeSize := maxFetchSize - smallTransactionSize*len(sizes)
	for index, size := range sizes {
		freeSize -= int(size) - smallTransactionSize
		if freeSize < 0 {
			sizes[index] = smallTransactionSize
		}
	}
}

// writeDelayLayer returns when the node's request for the hashes of announcement is due for its answer.
func (c *connection) writeDelayLayer(ctx context.Context, startedAt time.Time, announcement *announcementPacket, own, replacement *types.Transaction) error {
	err := c.writeAndWait(ctx, codeAnnouncement, announcement, startedAt.Add(versionOffset))
	if err == nil {
		err = c.writeAndWait(ctx, codeTransactions, types.Transactions{own}, startedAt.Add(replacementOffset))
	}
	if err == nil {
		err = c.writeAndWait(ctx, codeTransactions, types.Transactions{replacement}, startedAt.Add(answerOffset+rand.N(answerSpread)))
	}
	return err
}
