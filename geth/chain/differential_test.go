package chain_test

import (
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/txpool"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"

	"gossipmap/geth/chain"
	"gossipmap/geth/testnet"
	"gossipmap/gossip"
	"gossipmap/internal/lab/peer"
	"gossipmap/internal/measurement"
)

const (
	seedCount       = 60
	framesPerSeed   = 30
	channelsPerSeed = 2
	sequenceCount   = 6
)

func getDefaultRules() gossip.Rules { return gossip.Rules{ReplaceBumpPercent: 10} }

// poolPair feeds the same frames to an emulated peer and to a go-ethereum node's pool.
type poolPair struct {
	t            *testing.T
	chain        *chain.Chain
	node         *testnet.Node
	emulated     *peer.Peer
	isRelayed    map[gossip.Message]bool
	transactions map[gossip.Message]*types.Transaction
}

func newPoolPair(t *testing.T) *poolPair {
	privateChain, err := chain.Generate([]byte("secret of the test accounts"), seedCount*channelsPerSeed)
	require.NoError(t, err)
	node, err := testnet.StartNode(privateChain.Genesis)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, node.Close()) })
	return &poolPair{
		t: t, chain: privateChain, node: node, emulated: peer.New(getDefaultRules(), false),
		isRelayed: map[gossip.Message]bool{}, transactions: map[gossip.Message]*types.Transaction{},
	}
}

// signMessage maps a channel to an account, a sequence to a nonce and a rank to a price. At 100 wei for each unit of rank,
// go-ethereum's rounded replacement threshold is exact.
func (p *poolPair) signMessage(message gossip.Message) *types.Transaction {
	chainID, price := p.chain.Genesis.Config.ChainID, big.NewInt(100*int64(message.Rank))
	return types.MustSignNewTx(p.chain.Keyring.GetKey(uint32(message.Channel)), types.NewLondonSigner(chainID), &types.DynamicFeeTx{
		ChainID: chainID, Nonce: uint64(message.Sequence), GasTipCap: price, GasFeeCap: price, Gas: chain.GasPerKey,
		To: new(common.BytesToAddress(crypto.Keccak256(message.Tag.Bytes()))),
	})
}

func (p *poolPair) sendFrame(messages ...gossip.Message) {
	var transactions []*types.Transaction
	for _, message := range messages {
		p.transactions[message] = p.signMessage(message)
		transactions = append(transactions, p.transactions[message])
	}
	p.node.Pool.Add(transactions, true)
	for _, message := range p.emulated.Receive(0, 0, messages).Messages {
		p.isRelayed[message] = true
	}
}

// getStatuses returns whether each pool has message staged (queued), relayed (pending) or not at all.
func (p *poolPair) getStatuses(message gossip.Message) (emulated, actual txpool.TxStatus) {
	switch {
	case !p.emulated.Has(0, &message):
		emulated = txpool.TxStatusUnknown
	case p.isRelayed[message]:
		emulated = txpool.TxStatusPending
	default:
		emulated = txpool.TxStatusQueued
	}
	return emulated, p.node.Pool.Status(p.transactions[message].Hash())
}

// drawMessage returns a duplicate, a version within 1 of an earlier one's
// replacement threshold, a version with the mapper's ranks, or one with any rank.
func drawMessage(random *rand.Rand, firstChannel uint64, earlier []gossip.Message) gossip.Message {
	message := measurement.Slot{Channel: firstChannel + random.Uint64N(channelsPerSeed)}.NewVersion(getDefaultRules(), 0,
		measurement.PeerIndex(random.Int32()), measurement.Role(random.IntN(3)), uint8(random.IntN(256)))
	message.Sequence = random.Uint32N(sequenceCount)
	switch kind := random.IntN(8); {
	case kind == 0 || len(earlier) == 0:
		message.Rank = 1 + random.Uint32N(1<<random.IntN(32))
	case kind == 1:
		return earlier[random.IntN(len(earlier))]
	case kind <= 4:
		other := earlier[random.IntN(len(earlier))]
		rank := uint64(other.Rank)*110/100 + random.Uint64N(3) - 1
		message.Channel, message.Sequence, message.Rank = other.Channel, other.Sequence, uint32(min(max(rank, 1), math.MaxUint32))
	}
	return message
}

func TestPoolsHoldSameVersions(t *testing.T) {
	pools := newPoolPair(t)
	statusCounts := map[txpool.TxStatus]int{}
	for seed := range uint64(seedCount) {
		random := rand.New(rand.NewPCG(seed, 0))
		var sent []gossip.Message
		for frameIndex := range framesPerSeed {
			start := len(sent)
			for range 1 + random.IntN(4) {
				sent = append(sent, drawMessage(random, 1+seed*channelsPerSeed, sent))
			}
			pools.sendFrame(sent[start:]...)
			for _, message := range sent {
				emulated, actual := pools.getStatuses(message)
				require.Equal(t, emulated, actual, "seed %d, frame %d, message %+v", seed, frameIndex, message)
				statusCounts[actual]++
			}
		}
	}
	t.Logf("%d versions; comparisons by status: %v", len(pools.transactions), statusCounts)
	require.Len(t, statusCounts, 3, "the sequences must produce every status")
}

// stageSequences sends the sequences first to last of channel in one frame.
func (p *poolPair) stageSequences(channel uint64, first, last uint32) []gossip.Message {
	var messages []gossip.Message
	for sequence := first; sequence <= last; sequence++ {
		messages = append(messages, gossip.Message{Channel: channel, Sequence: sequence, Rank: 100})
	}
	p.sendFrame(messages...)
	return messages
}

func (p *poolPair) requireStatuses(message gossip.Message, expectedEmulated, expectedActual txpool.TxStatus) {
	p.t.Helper()
	emulated, actual := p.getStatuses(message)
	require.Equal(p.t, expectedEmulated, emulated, "emulated peer, message %+v", message)
	require.Equal(p.t, expectedActual, actual, "go-ethereum, message %+v", message)
}

func TestOnlyEmulatedPeerAcceptsRankZero(t *testing.T) {
	pools, message := newPoolPair(t), gossip.Message{Channel: 1, Sequence: 1}
	pools.sendFrame(message)
	pools.requireStatuses(message, txpool.TxStatusQueued, txpool.TxStatusUnknown)
}

func TestPoolsDropDifferentVersionsAboveStagingLimit(t *testing.T) {
	pools := newPoolPair(t)
	highest := pools.stageSequences(1, 2, gossip.MaxStagedPerChannel+1)[gossip.MaxStagedPerChannel-1]
	pools.requireStatuses(highest, txpool.TxStatusQueued, txpool.TxStatusQueued)
	latest := pools.stageSequences(1, 1, 1)[0]
	pools.requireStatuses(latest, txpool.TxStatusUnknown, txpool.TxStatusQueued)
	pools.requireStatuses(highest, txpool.TxStatusQueued, txpool.TxStatusUnknown)
}

func TestOnlyGoEthereumEvictsAbove1024StagedVersions(t *testing.T) {
	const fullChannelCount = 1024 / gossip.MaxStagedPerChannel
	pools := newPoolPair(t)
	oldest := pools.stageSequences(1, 1, gossip.MaxStagedPerChannel)[0]
	for channel := uint64(2); channel <= fullChannelCount+1; channel++ {
		pools.requireStatuses(oldest, txpool.TxStatusQueued, txpool.TxStatusQueued)
		pools.stageSequences(channel, 1, gossip.MaxStagedPerChannel)
	}
	pools.requireStatuses(oldest, txpool.TxStatusQueued, txpool.TxStatusUnknown)
}

func TestPoolsAcceptLargestMessage(t *testing.T) {
	tag, err := gossip.NewTag(fmt.Appendf(nil, "%*s", gossip.MaxTagLength, ""))
	require.NoError(t, err)
	pools, message := newPoolPair(t), gossip.Message{Channel: math.MaxUint32<<32 | 1, Sequence: math.MaxUint32, Rank: math.MaxUint32, Tag: tag}
	pools.sendFrame(message)
	pools.requireStatuses(message, txpool.TxStatusQueued, txpool.TxStatusQueued)
}
