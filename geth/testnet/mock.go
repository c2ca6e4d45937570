package testnet

import (
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/forkid"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/eth/protocols/eth"
	"github.com/ethereum/go-ethereum/p2p"
)

// MockConfig selects how a MockNode differs from go-ethereum.
type MockConfig struct {
	// ForkID is the only one that the node accepts.
	ForkID forkid.ID
	// NeverFetches makes the node ignore announcements. Otherwise it fetches every hash.
	NeverFetches bool
	// SinglePeerPoolSize is the number of transactions below which the node rejects a second peer.
	SinglePeerPoolSize int
}

// MockNode stands for another client. It keeps the first transaction of each nonce, relays
// it at once even if a lower nonce is missing, and does not remember what it rejects.
type MockNode struct {
	config MockConfig
	status eth.StatusPacket
	server *p2p.Server
	mutex  sync.Mutex
	pool   map[common.Hash]*types.Transaction
	isUsed map[accountNonce]bool
	peers  map[p2p.MsgReadWriter]bool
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
	hash := genesis.ToBlock().Hash()
	n := &MockNode{
		config: config, pool: map[common.Hash]*types.Transaction{}, isUsed: map[accountNonce]bool{}, peers: map[p2p.MsgReadWriter]bool{},
		status: eth.StatusPacket{ProtocolVersion: eth.ETH69, NetworkID: genesis.Config.ChainID.Uint64(), Genesis: hash, ForkID: config.ForkID, LatestBlockHash: hash},
	}
	n.server = &p2p.Server{Config: p2p.Config{
		PrivateKey: key, ListenAddr: "127.0.0.1:0", NoDiscovery: true, NoDial: true, MaxPeers: maxPeerCount,
		Protocols: []p2p.Protocol{{Name: eth.ProtocolName, Version: eth.ETH69, Length: eth.BlockRangeUpdateMsg + 1, Run: n.servePeer}},
	}}
	return n, n.server.Start()
}

// GetURL returns the enode URL of the node's listener.
func (n *MockNode) GetURL() string { return n.server.Self().URLv4() }

// Close stops the node.
func (n *MockNode) Close() { n.server.Stop() }

func (n *MockNode) servePeer(_ *p2p.Peer, peer p2p.MsgReadWriter) error {
	err := p2p.Send(peer, eth.StatusMsg, &n.status)
	for err == nil {
		var message p2p.Msg
		if message, err = peer.ReadMsg(); err == nil {
			err = n.handleMessage(peer, message)
		}
	}
	return err
}

func (n *MockNode) handleMessage(peer p2p.MsgReadWriter, message p2p.Msg) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	switch message.Code {
	case eth.StatusMsg:
		var status eth.StatusPacket
		if err := message.Decode(&status); err != nil || status.ForkID != n.config.ForkID {
			return p2p.DiscUselessPeer
		}
		if len(n.peers) > 0 && len(n.pool) < n.config.SinglePeerPoolSize {
			return p2p.DiscTooManyPeers
		}
		n.peers[peer] = true
	case eth.TransactionsMsg:
		var transactions types.Transactions
		if err := message.Decode(&transactions); err != nil {
			return err
		}
		n.addTransactions(peer, transactions)
	case eth.NewPooledTransactionHashesMsg:
		var announcement eth.NewPooledTransactionHashesPacket71
		if err := message.Decode(&announcement); err != nil || n.config.NeverFetches {
			return err
		}
		return p2p.SendItems(peer, eth.GetPooledTransactionsMsg, uint64(0), announcement.Hashes)
	case eth.GetPooledTransactionsMsg:
		return n.answerQuery(peer, message)
	}
	return nil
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

func (n *MockNode) addTransactions(origin p2p.MsgReadWriter, transactions types.Transactions) {
	var added types.Transactions
	for _, transaction := range transactions {
		sender, err := types.Sender(types.LatestSignerForChainID(transaction.ChainId()), transaction)
		if key := (accountNonce{sender, transaction.Nonce()}); err == nil && !n.isUsed[key] {
			n.isUsed[key], n.pool[transaction.Hash()], added = true, transaction, append(added, transaction)
		}
	}
	for peer := range n.peers {
		if peer != origin && len(added) > 0 && p2p.Send(peer, eth.TransactionsMsg, added) != nil {
			delete(n.peers, peer)
		}
	}
}
