package testnet

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math/big"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/forkid"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/eth/protocols/eth"
	"github.com/ethereum/go-ethereum/p2p"
)

// maxPushedSize is the size above which a MockNode announces a transaction.
const maxPushedSize = 4096

// MockConfig selects how a MockNode differs from go-ethereum.
type MockConfig struct {
	// Version is the node's only version of eth, or 0 for 69.
	Version uint
	// ForkID is the only one that the node accepts, or zero for that of the genesis.
	ForkID forkid.ID
	// WaitsForStatus makes the node send its status only after the peer's.
	WaitsForStatus bool
	// MinFeeCap is the lowest fee cap that the pool accepts, in wei.
	MinFeeCap int64
	// RejectsGaps makes the pool accept a nonce only after the previous one.
	RejectsGaps bool
	// ReplacesAtEqualPrice makes the pool keep the latest transaction of each nonce.
	ReplacesAtEqualPrice bool
	// NeverFetches makes the node ignore announcements. Otherwise it fetches every hash.
	NeverFetches bool
	// State, unless nil, replaces the genesis as the source of nonces and balances.
	State *Node
}

// MockNode stands for another client. It keeps the first transaction of each nonce that the balance covers, relays
// it at once even if a lower nonce is missing, and does not remember what it rejects.
type MockNode struct {
	config MockConfig
	// status holds the fields of that message, which depend on the version.
	status    []any
	server    *p2p.Server
	mutex     sync.Mutex
	pool      map[common.Hash]*types.Transaction
	byNonce   map[accountNonce]*types.Transaction
	balances  types.GenesisAlloc
	peers     map[p2p.MsgReadWriter]bool
	responses chan []byte
	// writtenAt is the time of the latest transaction from a prober.
	writtenAt time.Time
}

type accountNonce struct {
	sender common.Address
	nonce  uint64
}

// StartMockNode returns a node that listens on loopback and dials nothing.
func StartMockNode(genesis *core.Genesis, config MockConfig) (*MockNode, error) {
	key, err := crypto.GenerateKey()
	if err != nil {
		return nil, err
	}
	block, networkID := genesis.ToBlock(), genesis.Config.ChainID.Uint64()
	config.Version, config.ForkID = cmp.Or(config.Version, eth.ETH69), cmp.Or(config.ForkID, forkid.NewID(genesis.Config, block, 0, block.Time()))
	n := &MockNode{
		config: config, pool: map[common.Hash]*types.Transaction{}, byNonce: map[accountNonce]*types.Transaction{}, balances: genesis.Alloc, peers: map[p2p.MsgReadWriter]bool{}, responses: make(chan []byte, 1),
		status: []any{config.Version, networkID, block.Hash(), config.ForkID, uint(0), uint(0), block.Hash()},
	}
	if config.Version < eth.ETH69 {
		n.status = []any{config.Version, networkID, uint(0), block.Hash(), block.Hash(), config.ForkID}
	}
	n.server = &p2p.Server{Config: p2p.Config{
		PrivateKey: key, ListenAddr: "127.0.0.1:0", NoDiscovery: true, NoDial: true, MaxPeers: maxPeerCount,
		Protocols: []p2p.Protocol{{Name: eth.ProtocolName, Version: config.Version, Length: eth.CellsMsg + 1, Run: n.servePeer}},
	}}
	return n, n.server.Start()
}

// GetURL returns the enode URL of the node's listener.
func (n *MockNode) GetURL() string { return n.server.Self().URLv4() }

// ConnectFrom opens a link from neighbor over loopback, whether or not neighbor has a free dial slot.
func (n *MockNode) ConnectFrom(neighbor *Node) error {
	socket, err := net.Dial("tcp", n.server.ListenAddr)
	if err != nil {
		return err
	}
	return neighbor.stack.Server().SetupConn(socket, staticDialFlag, n.server.Self())
}

// GetLastWriteTime returns the time of the latest transaction from a prober.
func (n *MockNode) GetLastWriteTime() time.Time {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.writtenAt
}

// Close stops the node.
func (n *MockNode) Close() { n.server.Stop() }

func (n *MockNode) servePeer(identity *p2p.Peer, peer p2p.MsgReadWriter) error {
	err := n.exchangeStatus(peer, identity.Fullname() == proberClientName)
	for err == nil {
		var message p2p.Msg
		if message, err = peer.ReadMsg(); err == nil {
			err = n.handleMessage(peer, message, identity.Fullname() == proberClientName)
		}
	}
	return err
}

// exchangeStatus accepts only a prober whose status equals that of the node.
func (n *MockNode) exchangeStatus(peer p2p.MsgReadWriter, isProber bool) error {
	var expected any
	if isProber {
		expected = n.status
	}
	steps := []func(p2p.MsgReadWriter) error{
		func(peer p2p.MsgReadWriter) error { return p2p.Send(peer, eth.StatusMsg, n.status) },
		func(peer p2p.MsgReadWriter) error { return p2p.ExpectMsg(peer, eth.StatusMsg, expected) },
	}
	if n.config.WaitsForStatus {
		slices.Reverse(steps)
	}
	if steps[0](peer) != nil || steps[1](peer) != nil {
		return p2p.DiscUselessPeer
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.peers[peer] = true
	return nil
}

// SendMessage sends an eth message to all peers.
func (n *MockNode) SendMessage(code uint64, packet any) (err error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for peer := range n.peers {
		err = errors.Join(err, p2p.Send(peer, code, packet))
	}
	return err
}

// ReceiveResponse returns the payload of the next response about blocks. It must follow each such request.
func (n *MockNode) ReceiveResponse(ctx context.Context) ([]byte, error) {
	select {
	case payload := <-n.responses:
		return payload, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (n *MockNode) handleMessage(peer p2p.MsgReadWriter, message p2p.Msg, isProber bool) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	switch message.Code {
	case eth.TransactionsMsg:
		var transactions types.Transactions
		if err := message.Decode(&transactions); err != nil {
			return err
		}
		if isProber {
			n.writtenAt = time.Now()
		}
		n.addTransactions(peer, transactions)
	case eth.PooledTransactionsMsg:
		var answer struct {
			RequestID    uint64
			Transactions types.Transactions
		}
		if err := message.Decode(&answer); err != nil {
			return err
		}
		n.addTransactions(peer, answer.Transactions)
	case eth.NewPooledTransactionHashesMsg:
		var announcement eth.NewPooledTransactionHashesPacket71
		if err := message.Decode(&announcement); err != nil || n.config.NeverFetches {
			return err
		}
		return p2p.SendItems(peer, eth.GetPooledTransactionsMsg, uint64(0), announcement.Hashes)
	case eth.GetPooledTransactionsMsg:
		return n.answerQuery(peer, message)
	case eth.BlockHeadersMsg, eth.BlockBodiesMsg, eth.ReceiptsMsg, eth.BlockAccessListsMsg:
		payload, err := io.ReadAll(message.Payload)
		n.responses <- payload
		return err
	}
	return message.Discard()
}

func (n *MockNode) answerQuery(peer p2p.MsgReadWriter, message p2p.Msg) error {
	var query eth.GetPooledTransactionsPacket
	if err := message.Decode(&query); err != nil {
		return err
	}
	var held types.Transactions
	for _, hash := range query.GetPooledTransactionsRequest {
		if transaction := n.pool[hash]; transaction != nil {
			held = append(held, transaction)
		}
	}
	return p2p.SendItems(peer, eth.PooledTransactionsMsg, query.RequestId, held)
}

// getAccount returns a nil balance for an unknown account.
func (n *MockNode) getAccount(address common.Address) (nonce uint64, balance *big.Int) {
	if n.config.State == nil {
		return 0, n.balances[address].Balance
	}
	state, err := n.config.State.service.BlockChain().State()
	if err != nil {
		return 0, nil
	}
	return state.GetNonce(address), state.GetBalance(address).ToBig()
}

func (n *MockNode) acceptsTransaction(key accountNonce, transaction *types.Transaction) bool {
	firstNonce, balance := n.getAccount(key.sender)
	cost, held := transaction.Cost(), n.byNonce[key]
	for other, earlier := range n.byNonce {
		if other.sender == key.sender && firstNonce <= other.nonce && other.nonce < key.nonce {
			cost.Add(cost, earlier.Cost())
		}
	}
	hasGap := key.nonce > firstNonce && n.byNonce[accountNonce{key.sender, key.nonce - 1}] == nil
	return balance != nil && key.nonce >= firstNonce && cost.Cmp(balance) <= 0 && transaction.GasFeeCapIntCmp(big.NewInt(n.config.MinFeeCap)) >= 0 &&
		(!hasGap || !n.config.RejectsGaps) && (held == nil || n.config.ReplacesAtEqualPrice && held.Hash() != transaction.Hash())
}

func (n *MockNode) addTransactions(origin p2p.MsgReadWriter, transactions types.Transactions) {
	for _, transaction := range transactions {
		sender, err := types.Sender(types.LatestSignerForChainID(transaction.ChainId()), transaction)
		if key := (accountNonce{sender, transaction.Nonce()}); err == nil && n.acceptsTransaction(key, transaction) {
			if replaced := n.byNonce[key]; replaced != nil {
				delete(n.pool, replaced.Hash())
			}
			n.byNonce[key], n.pool[transaction.Hash()] = transaction, transaction
			n.relayTransaction(origin, transaction)
		}
	}
}

func (n *MockNode) relayTransaction(origin p2p.MsgReadWriter, transaction *types.Transaction) {
	code, packet := uint64(eth.TransactionsMsg), any(types.Transactions{transaction})
	if transaction.Size() > maxPushedSize {
		code, packet = eth.NewPooledTransactionHashesMsg, eth.NewPooledTransactionHashesPacket71{
			Types: []byte{transaction.Type()}, Sizes: []uint32{uint32(transaction.Size())}, Hashes: []common.Hash{transaction.Hash()},
		}
	}
	for peer := range n.peers {
		if peer != origin && p2p.Send(peer, code, packet) != nil {
			delete(n.peers, peer)
		}
	}
}
