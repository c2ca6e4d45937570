package testnet

import (
	"context"
	"crypto/ecdsa"
	"errors"
	"fmt"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/beacon/engine"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/miner"
	"github.com/ethereum/go-ethereum/params"
)

const (
	// slotSeconds is the time between consecutive blocks.
	slotSeconds = 12
	// transferGasLimit covers the creation of the recipient.
	transferGasLimit = 250_000
)

// ProduceBlock builds a block from the node's pool with go-ethereum's miner, and imports it at
// the node and at followers, as their consensus clients would.
func (n *Node) ProduceBlock(ctx context.Context, followers ...*Node) error {
	head := n.service.BlockChain().CurrentBlock()
	arguments := &miner.BuildPayloadArgs{
		Parent: head.Hash(), Timestamp: head.Time + slotSeconds, Withdrawals: types.Withdrawals{}, BeaconRoot: new(common.Hash), Version: engine.PayloadV3,
	}
	if n.service.BlockChain().Config().IsAmsterdam(head.Number, arguments.Timestamp) {
		arguments.SlotNum, arguments.Version = new(arguments.Timestamp/slotSeconds), engine.PayloadV4
	}
	payload, err := n.service.Miner().BuildPayload(ctx, arguments, false)
	if err != nil {
		return fmt.Errorf("build the child of block %s: %w", head.Number, err)
	}
	payload.ResolveFull()
	block, _, _, _ := payload.FullBlockAndReceipts()
	err = n.importBlocks(types.Blocks{block})
	if err != nil {
		return err
	}
	return errors.Join(runForEach(len(followers), func(index int) error { return followers[index].importBlocks(types.Blocks{block}) }), n.Pool.Sync())
}

func (n *Node) importBlocks(blocks types.Blocks) error {
	index, err := n.service.BlockChain().InsertChain(blocks)
	if err != nil {
		return fmt.Errorf("import block %s: %w", blocks[index].Number(), err)
	}
	return nil
}

// listBlocks returns the node's chain without the genesis.
func (n *Node) listBlocks() (blocks types.Blocks) {
	for number := range n.service.BlockChain().CurrentBlock().Number.Uint64() {
		blocks = append(blocks, n.service.BlockChain().GetBlockByNumber(number+1))
	}
	return blocks
}

// Transfer adds an ordinary transaction to the node's pool, with the next nonce that it knows.
func (n *Node) Transfer(sender *ecdsa.PrivateKey, recipient common.Address, wei int64) error {
	chainID := n.service.BlockChain().Config().ChainID
	transaction := types.MustSignNewTx(sender, types.NewLondonSigner(chainID), &types.DynamicFeeTx{
		ChainID: chainID, Nonce: n.Pool.PoolNonce(crypto.PubkeyToAddress(sender.PublicKey)), To: &recipient, Value: big.NewInt(wei),
		GasTipCap: big.NewInt(max(params.GWei, n.minerTip)), GasFeeCap: big.NewInt(10 * params.GWei), Gas: transferGasLimit,
	})
	return errors.Join(n.Pool.Add(types.Transactions{transaction}, true)...)
}

// SumGas returns the gas that the transactions of senders have used in the node's chain.
func (n *Node) SumGas(senders []common.Address) (gas uint64) {
	blocks := n.service.BlockChain()
	for _, block := range n.listBlocks() {
		for index, receipt := range blocks.GetReceiptsByHash(block.Hash()) {
			if sender, _ := types.Sender(types.LatestSigner(blocks.Config()), block.Transactions()[index]); slices.Contains(senders, sender) {
				gas += receipt.GasUsed
			}
		}
	}
	return gas
}

// HasMined reports whether the node's chain contains the transaction with hash.
func (n *Node) HasMined(hash common.Hash) bool {
	return slices.ContainsFunc(n.listBlocks(), func(block *types.Block) bool { return block.Transaction(hash) != nil })
}
