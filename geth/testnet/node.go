package testnet

import (
	"crypto/ecdsa"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/txpool"
	"github.com/ethereum/go-ethereum/eth"
	"github.com/ethereum/go-ethereum/eth/ethconfig"
	"github.com/ethereum/go-ethereum/eth/filters"
	"github.com/ethereum/go-ethereum/node"
	"github.com/ethereum/go-ethereum/p2p"
	"github.com/ethereum/go-ethereum/p2p/enode"
	"github.com/ethereum/go-ethereum/p2p/netutil"
	"github.com/ethereum/go-ethereum/rpc"
)

// maxPeerCount exceeds any degree, because a node near its limit drops peers.
const maxPeerCount = 10_000

// Node is an in-process go-ethereum node with the default pool settings and an
// in-memory database. It has no discovery or NAT traversal, and connects
// only to loopback addresses.
type Node struct {
	Pool    *txpool.TxPool
	stack   *node.Node
	service *eth.Ethereum
	meter   *budgetMeter
	// identity has the public key and no address.
	identity *enode.Node
	// minerTip is the lowest tip that the node puts in a block, in wei.
	minerTip int64
}

// Option changes the settings of a node.
type Option func(*p2p.Config, *ethconfig.Config)

// DisableListener is the Option of a node that opens no socket, as testing/synctest requires.
func DisableListener(network *p2p.Config, _ *ethconfig.Config) { network.ListenAddr = "" }

// ActivateAmsterdam is the Option of a node whose chain starts with that fork.
func ActivateAmsterdam(_ *p2p.Config, config *ethconfig.Config) {
	config.Genesis = new(*config.Genesis)
	config.Genesis.Config = new(*config.Genesis.Config)
	config.Genesis.Config.AmsterdamTime = new(uint64)
}

// StartNode returns a node that accepts and relays transactions.
func StartNode(genesis *core.Genesis, options ...Option) (*Node, error) {
	return startMeteredNode(genesis, new(budgetMeter), options)
}

func startMeteredNode(genesis *core.Genesis, meter *budgetMeter, options []Option) (*Node, error) {
	loopback := new(netutil.Netlist)
	loopback.Add("127.0.0.0/8")
	network := p2p.Config{ListenAddr: "127.0.0.1:0", NoDiscovery: true, NetRestrict: loopback, MaxPeers: maxPeerCount}
	config := ethconfig.Defaults
	config.Genesis, config.NetworkId, config.SyncMode = genesis, genesis.Config.ChainID.Uint64(), ethconfig.FullSync
	config.EthDiscoveryURLs, config.SnapDiscoveryURLs = nil, nil
	config.TrieCleanCache, config.TrieDirtyCache, config.SnapshotCache, config.LogNoHistory = 0, 0, 0, true
	config.TxPool.Journal, config.BlobPool.Datadir = "", ""
	for _, apply := range options {
		apply(&network, &config)
	}
	stack, err := node.New(&node.Config{Name: "geth", P2P: network})
	if err != nil {
		return nil, fmt.Errorf("create node: %w", err)
	}
	stack.RegisterLifecycle(recordSigningWait{})
	service, err := eth.New(stack, &config)
	if err == nil {
		observeConnections(stack.Server(), meter)
		stack.RegisterAPIs([]rpc.API{{Namespace: "eth", Service: filters.NewFilterAPI(filters.NewFilterSystem(service.APIBackend, filters.Config{}))}})
		err = stack.Start()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("start node: %w", err), stack.Close())
	}
	service.SetSynced() // a consensus client would cause this call
	return &Node{
		Pool: service.TxPool(), stack: stack, service: service, meter: meter, minerTip: config.Miner.GasPrice.Int64(),
		identity: enode.NewV4(&stack.Server().PrivateKey.PublicKey, nil, 0, 0),
	}, nil
}

// recordSigningWait delays the start of the eth service until the p2p server has signed its node record. The server
// sleeps for 1 ms with a mutex that the service needs, and a wait for a mutex stops the clock of testing/synctest.
type recordSigningWait struct{}

func (recordSigningWait) Start() error { time.Sleep(2 * time.Millisecond); return nil }
func (recordSigningWait) Stop() error  { return nil }

// GetURL returns the enode URL of the node's listener.
func (n *Node) GetURL() string { return formatURL(n.identity.Pubkey(), n.stack.Server().ListenAddr) }

// ServeHTTP serves the node's JSON-RPC API.
func (n *Node) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	handler, err := n.stack.RPCHandler()
	if err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	handler.ServeHTTP(writer, request)
}

// AddTrustedPeer exempts the peer with enodeURL from the node's peer limit.
func (n *Node) AddTrustedPeer(enodeURL string) error {
	client := n.stack.Attach()
	defer client.Close()
	return client.Call(nil, "admin_addTrustedPeer", enodeURL)
}

// HasPeer reports whether the peer with enodeURL is connected.
func (n *Node) HasPeer(enodeURL string) bool {
	return slices.ContainsFunc(n.stack.Server().Peers(), func(peer *p2p.Peer) bool { return peer.ID() == enode.MustParse(enodeURL).ID() })
}

// Close stops the node.
func (n *Node) Close() error { return n.stack.Close() }

// formatURL returns the enode URL of key at address, which is IP:PORT.
func formatURL(key *ecdsa.PublicKey, address string) string {
	endpoint := net.TCPAddrFromAddrPort(netip.MustParseAddrPort(address))
	return enode.NewV4(key, endpoint.IP, endpoint.Port, endpoint.Port).URLv4()
}
