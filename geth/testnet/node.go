package testnet

import (
	"context"
	"errors"
	"fmt"
	"io"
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

	"gossipmap/internal/lab/harness/proxy"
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
	// minerTip is the lowest tip that the node puts in a block, in wei.
	minerTip int64
}

// Option changes the settings of a node.
type Option func(*p2p.Config, *ethconfig.Config)

// StartNode returns a node that accepts and relays transactions.
func StartNode(genesis *core.Genesis, options ...Option) (*Node, error) {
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
	service, err := eth.New(stack, &config)
	meter := newBudgetMeter(stack.Server())
	if err == nil {
		stack.RegisterAPIs([]rpc.API{{Namespace: "eth", Service: filters.NewFilterAPI(filters.NewFilterSystem(service.APIBackend, filters.Config{}))}})
		err = stack.Start()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("start node: %w", err), stack.Close())
	}
	service.SetSynced() // a consensus client would cause this call
	return &Node{Pool: service.TxPool(), stack: stack, service: service, meter: meter, minerTip: config.Miner.GasPrice.Int64()}, nil
}

// GetURL returns the enode URL of the node's listener.
func (n *Node) GetURL() string { return n.buildRecord(n.getAddress()).URLv4() }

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

func (n *Node) getAddress() string { return n.stack.Server().ListenAddr }

// buildRecord returns the node's identity with address, which is IP:PORT.
func (n *Node) buildRecord(address string) *enode.Node {
	endpoint := net.TCPAddrFromAddrPort(netip.MustParseAddrPort(address))
	return enode.NewV4(&n.stack.Server().PrivateKey.PublicKey, endpoint.IP, endpoint.Port, endpoint.Port)
}

// findConnection returns the connection to other, or nil until it has completed the eth handshake.
func (n *Node) findConnection(other *Node) *p2p.Peer {
	server, otherID := n.stack.Server(), other.stack.Server().LocalNode().ID()
	for _, connection := range server.Peers() {
		if connection.ID() != otherID {
			continue
		}
		for _, protocol := range server.Protocols {
			if protocol.Name == "eth" && protocol.PeerInfo(otherID) != nil {
				return connection
			}
		}
	}
	return nil
}

// ConnectTo opens a link to other with a one-way delay. Closing the result closes the link.
func (n *Node) ConnectTo(ctx context.Context, other *Node, delay time.Duration, gates ...*proxy.Gate) (io.Closer, error) {
	route, err := proxy.Start(proxy.Config{TargetAddress: other.getAddress(), Delay: delay, Gates: gates})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, linkTimeout)
	defer cancel()
	for n.stack.Server().AddPeer(other.buildRecord(route.Address())); ctx.Err() == nil; time.Sleep(pollInterval) {
		if n.findConnection(other) != nil && other.findConnection(n) != nil {
			return route, nil
		}
	}
	return nil, errors.Join(ctx.Err(), route.Close())
}
