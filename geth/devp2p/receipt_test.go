package devp2p

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/geth/testnet"
	"gossipmap/gossip"
)

// listVersions returns conflicting versions.
func listVersions(count int) []gossip.Message {
	versions := make([]gossip.Message, count)
	for index := range versions {
		versions[index] = encodeMessage(gossip.CutVersion, index)
	}
	return versions
}

func (c *client) queryReceipts(ctx context.Context, versions []gossip.Message) ([]bool, error) {
	return c.QueryReceipts(ctx, versions[0], versions[1:])
}

func TestReceiptsAreTheRejectedVersions(t *testing.T) {
	// A node fetches at most 256 hashes in one request, and tracks 4,096 of one peer.
	node, versions := startNode(t), listVersions(4200)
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
	c, versions := connectClient(t, startNode(t), newDialer(t, "a")), listVersions(2)
	c.sendRequest(t, versions[1:])
	_, err := c.queryReceipts(t.Context(), versions)
	require.ErrorIs(t, err, errOwnVersionLost)
}

func TestNodeWithoutCacheShowsNoReceipt(t *testing.T) {
	c, versions := connectClient(t, startMockNode(t, testnet.MockConfig{}), newDialer(t, "a")), listVersions(2)
	c.sendRequest(t, versions)
	isReceived, err := c.queryReceipts(t.Context(), versions)
	require.NoError(t, err)
	require.Equal(t, []bool{false}, isReceived)
}

func TestReceiptQueryFailsIfNodeFetchesNothing(t *testing.T) {
	c, versions := connectClient(t, startMockNode(t, testnet.MockConfig{NeverFetches: true}), newDialer(t, "a")), listVersions(2)
	c.sendRequest(t, versions[:1])
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err := c.queryReceipts(ctx, versions)
	require.ErrorIs(t, err, context.DeadlineExceeded)
}

func TestReceiptQueryEndsWithConnection(t *testing.T) {
	c := connectClient(t, startMockNode(t, testnet.MockConfig{NeverFetches: true}), newDialer(t, "a"))
	time.AfterFunc(100*time.Millisecond, func() { _ = c.Close() })
	_, err := c.queryReceipts(t.Context(), listVersions(2))
	require.ErrorIs(t, err, net.ErrClosed)
}

// A node makes no request until the previous one is answered.
func TestReceiptQueryWorksAfterWithheldClassAndTimeout(t *testing.T) {
	t.Parallel()
	c, versions := connectClient(t, startNode(t), newDialer(t, "a")), listVersions(3)
	c.sendRequest(t, versions[:2])
	require.NoError(t, c.WithholdMessages(listRole(true, 0)[:1]))
	for _, timeout := range []time.Duration{time.Second, fetchTimeout} {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		_, _ = c.queryReceipts(ctx, versions)
		cancel()
	}
	isReceived, err := c.queryReceipts(t.Context(), versions)
	require.NoError(t, err)
	require.Equal(t, []bool{true, false}, isReceived)
}
