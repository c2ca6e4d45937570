// Package testnet runs a scenario's network as unmodified go-ethereum nodes in
// this process. Every connection crosses a loopback proxy that adds its delay.
package testnet

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"runtime"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/p2p"
	"github.com/ethereum/go-ethereum/p2p/enode"
	"golang.org/x/sync/errgroup"

	"gossipmap/gossip"
	"gossipmap/internal/lab/harness/proxy"
	"gossipmap/internal/lab/network"
	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/lab/truth"
)

const (
	// maxConcurrentHandshakes keeps each handshake within go-ethereum's timeout of 5 s.
	maxConcurrentHandshakes = 32
	pollInterval            = 50 * time.Millisecond
	// linkTimeout allows three attempts: a node dials again after 35 s.
	linkTimeout = 2 * time.Minute
)

// Network is a running network. As an http.Handler it serves its directory.
type Network struct {
	model      *network.Network
	startedAt  time.Time
	directory  gossip.Directory
	proxies    []io.Closer
	blockMutex sync.Mutex
	linkGate   proxy.Gate
	// nodes is parallel to model.Peers, and connections to model.Links.
	nodes       []*Node
	connections []*p2p.Peer
}

// Start returns the scenario's nodes and relayGroups, without links. The scenario must have no
// churn and no silent peers. Its unreachable peers are not listed, and its jitter is not applied.
// Each of options applies to the node with its index.
func Start(config *scenario.Scenario, genesis *core.Genesis, relayGroups [][]Relay, options ...Option) (*Network, error) {
	if c := config.Network; c.Churn != (scenario.Churn{}) || c.SilentFraction != 0 {
		return nil, fmt.Errorf("churn is %+v and silent_fraction %g, expected 0 for go-ethereum nodes",
			c.Churn, c.SilentFraction)
	}
	model, err := network.New(config)
	if err != nil {
		return nil, err
	}
	if err := addRelays(model, relayGroups, rand.New(rand.NewPCG(config.Seed, 3))); err != nil {
		return nil, err
	}
	n := &Network{model: model, nodes: make([]*Node, len(model.Peers)), connections: make([]*p2p.Peer, len(model.Links))}
	if err = n.startNodes(genesis, options); err == nil {
		err = n.buildDirectory(config)
	}
	if err != nil {
		n.Close()
		return nil, err
	}
	n.startedAt = time.Now()
	return n, nil
}

func (n *Network) startNodes(genesis *core.Genesis, options []Option) error {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := range n.nodes {
		group.Go(func() (err error) {
			n.nodes[index], err = StartNode(genesis, options[min(index, len(options)):min(index+1, len(options))]...)
			return err
		})
	}
	return group.Wait()
}

// buildDirectory lists each node behind a proxy with the delay of a prober in its region.
func (n *Network) buildDirectory(config *scenario.Scenario) error {
	random := rand.New(rand.NewPCG(config.Seed, 0))
	for index, peer := range n.model.Peers {
		if peer.Kind == truth.KindUnreachable {
			continue
		}
		delay, _ := network.DrawProberDelays(config.Network.Delay, random, peer.Region, peer.Region)
		record, err := n.startProxy(n.nodes[index], delay)
		if err != nil {
			return err
		}
		n.directory.Peers = append(n.directory.Peers, gossip.DirectoryEntry{ID: peer.ID, Address: record.URLv4(), Region: peer.Region.String()})
	}
	return nil
}

// startProxy returns a record through which target is reached with a one-way delay.
func (n *Network) startProxy(target *Node, delay time.Duration) (*enode.Node, error) {
	route, err := proxy.Start(proxy.Config{TargetAddress: target.getAddress(), Delay: delay})
	if err != nil {
		return nil, err
	}
	n.proxies = append(n.proxies, route)
	return target.buildRecord(route.Address()), nil
}

// AddEntry lists a node that is not part of the network. It must precede ServeHTTP.
func (n *Network) AddEntry(id, address string) {
	n.directory.Peers = append(n.directory.Peers, gossip.DirectoryEntry{ID: id, Address: address, Region: n.directory.Peers[0].Region})
}

// ListNodes returns all nodes, hidden ones included.
func (n *Network) ListNodes() []*Node { return n.nodes }

// OpenLinks returns once all links are open.
func (n *Network) OpenLinks(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentHandshakes)
	var proxyMutex sync.Mutex
	for _, link := range n.model.Links {
		group.Go(func() error {
			a, b := n.nodes[link.A], n.nodes[link.B]
			route, err := a.ConnectTo(ctx, b, link.Delay, &n.linkGate)
			if err != nil {
				return fmt.Errorf("open the link between nodes %d and %d: %w", link.A, link.B, err)
			}
			proxyMutex.Lock()
			defer proxyMutex.Unlock()
			n.proxies, n.connections[link.Index] = append(n.proxies, route), a.findConnection(b)
			return nil
		})
	}
	return group.Wait()
}

// StallLinks holds the traffic of all links, but not that of probers, and returns after duration.
func (n *Network) StallLinks(duration time.Duration) {
	n.linkGate.Stall()
	time.Sleep(duration)
	n.linkGate.Resume()
}

// ServeHTTP serves the directory at every path.
func (n *Network) ServeHTTP(writer http.ResponseWriter, _ *http.Request) {
	writer.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(writer).Encode(n.directory) // the client detects a truncated document
}

// BuildTruth returns the history so far. It fails if a link has closed at any time.
func (n *Network) BuildTruth() (*truth.Truth, error) {
	for index, link := range n.model.Links {
		if n.nodes[link.A].findConnection(n.nodes[link.B]) != n.connections[index] {
			return nil, fmt.Errorf("the link between nodes %d and %d has closed", link.A, link.B)
		}
	}
	return n.model.BuildTruth(n.startedAt, time.Since(n.startedAt)), nil
}

// Close stops all proxies and nodes.
func (n *Network) Close() {
	var group sync.WaitGroup
	for _, route := range n.proxies {
		group.Go(func() { _ = route.Close() })
	}
	for _, started := range n.nodes {
		if started != nil {
			group.Go(func() { _ = started.Close() })
		}
	}
	group.Wait()
}
