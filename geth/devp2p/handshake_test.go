package devp2p

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/eth/protocols/eth"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/stretchr/testify/require"

	"gossipmap/geth/testnet"
	"gossipmap/gossip"
)

func TestDialAcceptsEachVersionAndSendsStatusFirst(t *testing.T) {
	for version := uint(68); version <= eth.ProtocolVersions[0]; version++ {
		node := startMockNode(t, testnet.MockConfig{Version: version, WaitsForStatus: true})
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		opened, err := newDialer(t, "a").Dial(ctx, gossip.DirectoryEntry{Address: node.GetURL()}, &client{closed: make(chan error, 1)})
		cancel()
		require.NoError(t, err, "eth/%d", version)
		require.NoError(t, opened.Close())
	}
}

func TestDialFailsWithoutCommonVersion(t *testing.T) {
	_, err := newDialer(t, "a").Dial(t.Context(), gossip.DirectoryEntry{Address: startMockNode(t, testnet.MockConfig{Version: 67}).GetURL()}, nil)
	require.ErrorContains(t, err, `capabilities ["eth/67"]`)
}

// A node announces a class to all peers, and a receipt query is an announcement to the node.
func TestAnnouncementsWorkInEachVersionOfGoEthereum(t *testing.T) {
	for _, version := range eth.ProtocolVersions {
		t.Run(fmt.Sprint(version), func(t *testing.T) {
			class, versions := listRole(true, 0)[:1], listVersions(3)
			node, dialer := startNode(t), newDialer(t, "a", class...)
			dialer.versions = []uint{version}
			owner, witness := connectClient(t, node, dialer), connectClient(t, node, dialer)
			owner.sendRequest(t, class)
			require.Equal(t, class, receiveValue(t, witness.echoes))

			owner.sendRequest(t, versions[:2])
			isReceived, err := owner.queryReceipts(t.Context(), versions)
			require.NoError(t, err)
			require.Equal(t, []bool{true, false}, isReceived)
		})
	}
}

func TestRequestsForBlocksGetEmptyResponses(t *testing.T) {
	const requestID = 7
	for _, test := range []struct {
		version           uint
		code              uint64
		request, expected any
	}{
		{68, eth.GetReceiptsMsg, &eth.GetReceiptsPacket69{RequestId: requestID}, &eth.ReceiptsPacket69{RequestId: requestID}},
		{70, eth.GetReceiptsMsg, &eth.GetReceiptsPacket70{RequestId: requestID}, &eth.ReceiptsPacket70{RequestId: requestID}},
		{71, eth.GetBlockAccessListsMsg, &eth.GetBlockAccessListsPacket{RequestId: requestID}, &eth.BlockAccessListPacket{RequestId: requestID}},
		{72, eth.GetBlockBodiesMsg, &eth.GetBlockBodiesPacket{RequestId: requestID}, &eth.BlockBodiesPacket{RequestId: requestID}},
	} {
		node := startMockNode(t, testnet.MockConfig{Version: test.version})
		connectClient(t, node, newDialer(t, "a"))
		require.NoError(t, node.SendMessage(test.code, test.request))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		actual, err := node.ReceiveResponse(ctx)
		cancel()
		require.NoError(t, err)
		expected, err := rlp.EncodeToBytes(test.expected)
		require.NoError(t, err)
		require.Equal(t, expected, actual, "eth/%d, code %#x", test.version, test.code)
	}
}

func TestPushedTransactionOfUnknownTypeKeepsConnection(t *testing.T) {
	node, versions := startMockNode(t, testnet.MockConfig{}), listVersions(1)
	c := connectClient(t, node, newDialer(t, "a", versions...))
	release, err := c.dialer.index.Load().getTransaction(versions[0])
	require.NoError(t, err)
	legacy, unknown := types.NewTx(&types.LegacyTx{To: &common.Address{1}}), []byte{0x7e, 0xc1, 0x01}
	require.NoError(t, node.SendMessage(eth.TransactionsMsg, []any{legacy, unknown, release}))
	select {
	case err := <-c.closed:
		t.Fatalf("the connection has closed: %v", err)
	case echo := <-c.echoes:
		require.Equal(t, versions, echo)
	}
}
