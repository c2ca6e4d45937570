// Package testnet runs a scenario's network as unmodified go-ethereum nodes in this process. Links between
// nodes are in memory. Probers connect over loopback, through a proxy that adds their delay.
package testnet

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/eth/ethconfig"
	"github.com/ethereum/go-ethereum/p2p"
	"golang.org/x/sync/errgroup"

	"gossipmap/gossip"
	"gossipmap/internal/lab/harness/process"
	"gossipmap/internal/lab/harness/proxy"
	"gossipmap/internal/lab/network"
	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/lab/truth"
)

// dialRatio leaves so many inbound slots for each dial slot that they are never full.
const dialRatio = 1000

// DropperStartTime is the age at which go-ethereum's dropper can close a link.
const DropperStartTime = 10 * time.Minute

// Config describes a network.
type Config struct {
	// Scenario must have no churn and no silent peers. Its unreachable peers have no listener and are
	// not listed, and its jitter is not applied.
	Scenario *scenario.Scenario
	Genesis  *core.Genesis
	// RelayGroups adds hidden nodes whose links are never dropped.
	RelayGroups [][]Relay
	// DropsPeers leaves the scenario's links to go-ethereum's dropper. Each node has full dial slots,
	// so every 3 to 7 minutes it closes one of its dialed links that are over 10 minutes old.
	DropsPeers bool
	// Options holds the option of each of the first nodes.
	Options []Option
}

// Network is a running network. As an http.Handler it serves its directory.
type Network struct {
	genesis    *core.Genesis
	model      *network.Network
	topology   *topology
	directory  gossip.Directory
	addedPeers []truth.Peer
	// members is parallel to model.Peers.
	members []member
	// sockets holds the proxies and the reserved ports.
	sockets []io.Closer
	// chainMutex serializes the production of blocks with the stop and the start of nodes.
	chainMutex sync.Mutex
	// lifetime ends at Close, and then the goroutines of dialers.
	lifetime context.Context
	cancel   context.CancelFunc
	dialers  sync.WaitGroup
}

// member is what outlasts the restart of a node.
type member struct {
	node    atomic.Pointer[Node]
	meter   budgetMeter
	options []Option
	// isStopped is guarded by Network.chainMutex.
	isStopped bool
}

// Start returns the nodes of config, without links.
func Start(config Config) (*Network, error) {
	if c := config.Scenario.Network; c.Churn != (scenario.Churn{OutageMean: c.Churn.OutageMean}) || c.SilentFraction != 0 {
		return nil, fmt.Errorf("churn is %+v and silent_fraction %g, expected 0 for go-ethereum nodes",
			c.Churn, c.SilentFraction)
	}
	model, err := network.New(config.Scenario)
	if err != nil {
		return nil, err
	}
	random, dynamicCount := rand.New(rand.NewPCG(config.Scenario.Seed, 3)), 0
	if config.DropsPeers {
		dynamicCount = len(model.Links)
	}
	err = addRelays(model, config.RelayGroups, random)
	if err != nil {
		return nil, err
	}
	n := &Network{genesis: config.Genesis, model: model, topology: newTopology(model, dynamicCount, random), members: make([]member, len(model.Peers))}
	n.lifetime, n.cancel = context.WithCancel(context.Background())
	err = n.configureMembers(config)
	if err == nil {
		err = runForEach(len(n.members), n.startMember)
	}
	if err != nil {
		n.Close()
		return nil, err
	}
	return n, nil
}

// configureMembers gives each node its key and its dial slots, and lists it behind a proxy with the delay of a prober in its region.
func (n *Network) configureMembers(config Config) error {
	random := rand.New(rand.NewPCG(config.Scenario.Seed, 0))
	for index, peer := range n.model.Peers {
		key, err := crypto.GenerateKey()
		if err != nil {
			return err
		}
		var listenAddress string
		if peer.Kind != truth.KindUnreachable {
			port, err := process.ReservePort()
			if err != nil {
				return err
			}
			listenAddress, n.sockets = port.Address, append(n.sockets, port)
			delay, _ := network.DrawProberDelays(config.Scenario.Network.Delay, random, peer.Region, peer.Region)
			forwarder, err := proxy.Start(proxy.Config{TargetAddress: listenAddress, Delay: delay})
			if err != nil {
				return err
			}
			n.sockets = append(n.sockets, forwarder)
			n.directory.Peers = append(n.directory.Peers,
				gossip.DirectoryEntry{ID: peer.ID, Address: formatURL(&key.PublicKey, forwarder.Address()), Region: peer.Region.String()})
		}
		n.members[index].options = []Option{func(settings *p2p.Config, _ *ethconfig.Config) {
			settings.PrivateKey, settings.ListenAddr = key, listenAddress
			settings.MaxPeers, settings.DialRatio = dialRatio*max(1, n.topology.dialCounts[index]), dialRatio
		}}
		if index < len(config.Options) {
			n.members[index].options = append(n.members[index].options, config.Options[index])
		}
	}
	return nil
}

func (n *Network) startMember(index int) error {
	m := &n.members[index]
	node, err := startMeteredNode(n.genesis, &m.meter, m.options)
	if err == nil {
		m.node.Store(node)
	}
	return err
}

// RestartNode stops a node, and after downtime starts it with its key, its address, all blocks and an empty pool.
// Another node must be running then. Its links open again afterwards, or are replaced under Config.DropsPeers.
func (n *Network) RestartNode(ctx context.Context, index int, downtime time.Duration) error {
	m := &n.members[index]
	n.chainMutex.Lock()
	m.isStopped = true
	err := n.GetNode(index).Close()
	n.chainMutex.Unlock()
	if err == nil {
		err = waitFor(ctx, downtime)
	}
	if err != nil {
		return err
	}
	n.chainMutex.Lock()
	defer n.chainMutex.Unlock()
	running := n.listRunningNodes()
	if len(running) == 0 {
		return errors.New("no running node has the blocks")
	}
	node, err := startMeteredNode(n.genesis, &m.meter, m.options)
	if err != nil {
		return err
	}
	err = node.importBlocks(running[0].listBlocks())
	m.node.Store(node)
	m.isStopped = false
	return err
}

// listRunningNodes requires n.chainMutex.
func (n *Network) listRunningNodes() (nodes []*Node) {
	for index := range n.members {
		if !n.members[index].isStopped {
			nodes = append(nodes, n.GetNode(index))
		}
	}
	return nodes
}

// AddEntry lists a node that is not part of the network, and that the truth has as a peer that cannot be mapped. It must precede ServeHTTP.
func (n *Network) AddEntry(id, address string) {
	n.addedPeers = append(n.addedPeers, truth.Peer{ID: id, Kind: truth.KindSilent})
	n.directory.Peers = append(n.directory.Peers, gossip.DirectoryEntry{ID: id, Address: address, Region: n.directory.Peers[0].Region})
}

// GetNode returns the node with an index of the truth's peers. A restart replaces it.
func (n *Network) GetNode(index int) *Node { return n.members[index].node.Load() }

// ListNodes returns all nodes, hidden ones included.
func (n *Network) ListNodes() []*Node {
	nodes := make([]*Node, len(n.members))
	for index := range nodes {
		nodes[index] = n.GetNode(index)
	}
	return nodes
}

// ServeHTTP serves the directory at every path.
func (n *Network) ServeHTTP(writer http.ResponseWriter, _ *http.Request) {
	writer.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(writer).Encode(n.directory) // the client detects a truncated document
}

// Close stops all nodes and proxies.
func (n *Network) Close() {
	n.cancel()
	var group sync.WaitGroup
	for _, socket := range n.sockets {
		group.Go(func() { _ = socket.Close() })
	}
	for _, node := range n.ListNodes() {
		if node != nil {
			group.Go(func() { _ = node.Close() })
		}
	}
	group.Wait()
	n.dialers.Wait()
}

// runForEach runs action for the indexes below count, on all cores.
func runForEach(count int, action func(index int) error) error {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := range count {
		group.Go(func() error { return action(index) })
	}
	return group.Wait()
}

func waitFor(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(duration):
		return nil
	}
}
