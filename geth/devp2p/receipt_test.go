package devp2p

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/geth/testnet"
	"gossipmap/gossip"
	"gossipmap/protocol"
)

// listVersions returns conflicting versions of equal rank.
func listVersions(t *testing.T, count int) []gossip.Message {
	t.Helper()
	versions := make([]gossip.Message, count)
	for index := range versions {
		tag, err := gossip.NewTag([]byte{byte(index), byte(index >> 8)})
		require.NoError(t, err)
		versions[index] = gossip.Message{Channel: 1, Sequence: 1, Rank: 1000, Tag: tag}
	}
	return versions
}

func (c *client) queryReceipts(ctx context.Context, versions []gossip.Message) ([]bool, error) {
	return c.Connection.(protocol.ReceiptQuerier).QueryReceipts(ctx, versions[0], versions[1:])
}

func TestReceiptsAreTheRejectedVersions(t *testing.T) {
	// A node fetches at most 256 hashes in one request.
	node, versions := startNode(t), listVersions(t, 301)
	neighbor, prober := connectClient(t, node, newDialer(t, "a")), connectClient(t, node, newDialer(t, "a"))
	prober.sendRequest(t, versions[:1])
	expected := make([]bool, len(versions)-1)
	for _, index := range []int{3, len(expected) - 1} {
		neighbor.sendRequest(t, versions[1+index:][:1])
		expected[index] = true
		actual, err := prober.queryReceipts(t.Context(), versions)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func TestReceiptQueryFailsWithoutOwnVersion(t *testing.T) {
	c, versions := connectClient(t, startNode(t), newDialer(t, "a")), listVersions(t, 2)
	c.sendRequest(t, versions[1:])
	_, err := c.queryReceipts(t.Context(), versions)
	require.ErrorIs(t, err, errOwnVersionLost)
}

func TestNodeWithoutCacheShowsNoReceipt(t *testing.T) {
	c, versions := connectClient(t, startMockNode(t, testnet.MockConfig{}), newDialer(t, "a")), listVersions(t, 2)
	c.sendRequest(t, versions)
	isReceived, err := c.queryReceipts(t.Context(), versions)
	require.NoError(t, err)
	require.Equal(t, []bool{false}, isReceived)
}

func TestReceiptQueryFailsIfNodeFetchesNothing(t *testing.T) {
	c, versions := connectClient(t, startMockNode(t, testnet.MockConfig{NeverFetches: true}), newDialer(t, "a")), listVersions(t, 2)
	c.sendRequest(t, versions[:1])
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err := c.queryReceipts(ctx, versions)
	require.ErrorIs(t, err, context.DeadlineExceeded)
}
