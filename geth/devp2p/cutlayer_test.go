package devp2p

import (
	"cmp"
	"math/big"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/eth/protocols/eth"
	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/require"

	"gossipmap/geth/chain"
	"gossipmap/geth/testnet"
)

// These experiments with cut layers support journal/go-ethereum-cut-layers.md.

// signTransaction defaults to a transfer at a price of 1 wei.
func signTransaction(privateChain *chain.Chain, account uint32, content types.DynamicFeeTx) *types.Transaction {
	content.ChainID, content.Gas, content.To = privateChain.Genesis.Config.ChainID, cmp.Or(content.Gas, chain.GasPerKey), cmp.Or(content.To, &common.MaxAddress)
	content.GasTipCap, content.GasFeeCap = cmp.Or(content.GasTipCap, common.Big1), cmp.Or(content.GasFeeCap, common.Big1)
	return types.MustSignNewTx(privateChain.Keyring.GetKey(account), types.NewLondonSigner(content.ChainID), &content)
}

// cutLayerRole holds the transactions of an origin or of a delayed node, by nonce: its class, its release and its version.
type cutLayerRole [3]*types.Transaction

// newCutLayer gives the class of a delayed node and the release of an origin 60% of the balance each.
func newCutLayer(privateChain *chain.Chain, account uint32) (origin, delayed cutLayerRole) {
	self, value := new(privateChain.Keyring.GetAddress(account)), big.NewInt(params.Ether*6/10)
	for nonce, content := range []types.DynamicFeeTx{{To: self}, {Nonce: 1, To: self, Value: value}, {Nonce: 2, To: &common.Address{1}}} {
		origin[nonce] = signTransaction(privateChain, account, content)
	}
	for nonce, content := range []types.DynamicFeeTx{{To: self, Value: value}, {Nonce: 1, To: self}, {Nonce: 2, To: &common.Address{2}}} {
		delayed[nonce] = signTransaction(privateChain, account, content)
	}
	return origin, delayed
}

// The relay stands between an origin and a delayed node without a link, and has the class of the latter. A proof is
// faked if it forwards the delayed node's version. The connection of the test stands for both neighbors.
func TestOnlyRelayThatLosesOriginVersionFakesProof(t *testing.T) {
	privateChain := generateChain(t, "a")
	origin, delayed := newCutLayer(privateChain, 1)
	for name, test := range map[string]struct {
		getURL     func() string
		fakesProof bool
	}{
		"go-ethereum":                {func() string { return startNode(t).GetURL() }, false},
		"relays behind a gap":        {func() string { return startMockNode(t, testnet.MockConfig{}).GetURL() }, false},
		"rejects a fee cap of 1 wei": {func() string { return startMockNode(t, testnet.MockConfig{MinFeeCap: 7}).GetURL() }, false},
		"rejects a gap":              {func() string { return startMockNode(t, testnet.MockConfig{RejectsGaps: true}).GetURL() }, true},
		"replaces at an equal price": {func() string { return startMockNode(t, testnet.MockConfig{ReplacesAtEqualPrice: true}).GetURL() }, true},
	} {
		stream, err := openTransport(t.Context(), test.getURL())
		require.NoError(t, err)
		require.NoError(t, stream.socket.SetReadDeadline(time.Now().Add(time.Minute)))
		require.NoError(t, stream.performHandshake(privateChain.Keyring.GetNodeKey("neighbor"), listEthVersions(), newStatus(privateChain.Genesis)))
		var answer answerPacket
		for _, frame := range []types.Transactions{delayed[:1], origin[:], delayed[1:]} {
			require.NoError(t, stream.writePacket(codeTransactions, frame))
			query := &eth.GetPooledTransactionsPacket{GetPooledTransactionsRequest: listHashes(delayed[2:])}
			require.NoError(t, stream.exchangePackets(codeQuery, query, codeAnswer, &answer))
		}
		require.Equal(t, test.fakesProof, len(answer.Transactions) > 0, name)
		require.NoError(t, stream.Close())
	}
}

// The transfer that funds the next account spends the whole balance, so a pool accepts it only after
// both transactions that hold 60% have been replaced. Gossip does not preserve that order.
func TestFundingTransferMustFollowOtherReplacements(t *testing.T) {
	privateChain, node := generateChain(t, "a"), startNode(t)
	_, delayed := newCutLayer(privateChain, 1)
	nextAccount := uint32(accountCount + 1)
	nextOrigin, _ := newCutLayer(privateChain, nextAccount)
	addTransaction := func(transaction *types.Transaction) error {
		return node.Pool.Add(types.Transactions{transaction}, true)[0]
	}
	for _, transaction := range delayed {
		require.NoError(t, addTransaction(transaction))
	}
	var transfers cutLayerRole
	for nonce := range transfers {
		content := types.DynamicFeeTx{Nonce: uint64(nonce), GasTipCap: big.NewInt(params.GWei), GasFeeCap: big.NewInt(3 * params.GWei)}
		if nonce == 2 {
			content.To, content.Value, content.Gas = new(privateChain.Keyring.GetAddress(nextAccount)), big.NewInt(params.Ether*99/100), 250_000
		}
		transfers[nonce] = signTransaction(privateChain, 1, content)
	}
	require.ErrorContains(t, addTransaction(transfers[2]), "insufficient funds")
	for _, transfer := range transfers {
		require.NoError(t, addTransaction(transfer))
	}
	require.ErrorContains(t, addTransaction(nextOrigin[2]), "insufficient funds", "the next layer before the block")

	require.NoError(t, node.ProduceBlock(t.Context()))
	require.False(t, node.Pool.Has(delayed[2].Hash()))
	require.NoError(t, addTransaction(nextOrigin[2]))
}
