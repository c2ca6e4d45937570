package devp2p

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"gossipmap/gossip"
)

// maxAnnouncedCount is half the number of hashes that a node tracks for one peer. It ignores further ones.
const maxAnnouncedCount = 2048

var errOwnVersionLost = errors.New("the node no longer holds its own version")

// QueryReceipts implements protocol.CutConnection. A node fetches every announced hash but those that it has
// rejected as underpriced in the last 5 minutes.
func (c *connection) QueryReceipts(ctx context.Context, own gossip.Message, others []gossip.Message) ([]bool, error) {
	transactions, err := c.index.Load().listTransactions(slices.Concat(others, []gossip.Message{own}))
	if err != nil {
		return nil, err
	}
	var isReceived []bool
	err = c.runFetchSession(ctx, func(ctx context.Context, requests <-chan fetchRequest) error {
		for chunk := range slices.Chunk(transactions[:len(others)], maxAnnouncedCount) {
			isFetched, err := c.collectFetches(ctx, requests, chunk)
			if err != nil {
				return err
			}
			for _, transaction := range chunk {
				isReceived = append(isReceived, !isFetched[transaction.Hash()])
			}
		}
		// A node does not fetch a version that it holds or that was mined either, but has then dropped its own.
		ownHash := transactions[len(others)].Hash()
		answer, err := c.queryPool(ctx, ownHash)
		if err == nil && !slices.Contains(answer.returned, ownHash) {
			return errOwnVersionLost
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("query %d receipts: %w", len(others), err)
	}
	return isReceived, nil
}

// collectFetches announces transactions, and returns the hashes that the node requests. It requests them in
// order, so the control hash ends the result.
func (c *connection) collectFetches(ctx context.Context, requests <-chan fetchRequest, transactions []*types.Transaction) (map[common.Hash]bool, error) {
	announcement, isFetched := c.newAnnouncement(transactions), map[common.Hash]bool{}
	control := announcement.appendControlHash()
	err := c.writePacket(codeAnnouncement, announcement)
	for err == nil && !isFetched[control] {
		var request fetchRequest
		request, err = receiveBefore(ctx, requests)
		if err != nil {
			break
		}
		for _, hash := range request.GetPooledTransactionsRequest {
			isFetched[hash] = true
		}
		err = c.answerFetch(request)
	}
	return isFetched, err
}
