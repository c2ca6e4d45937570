// Package devp2p implements the prober's peer protocol for Ethereum nodes: eth/68
// to eth/72 over RLPx. docs/go-ethereum.md describes the mapping.
//
// A connection sends only the transactions that its caller writes. It never serves,
// forwards or fetches one, so a prober cannot carry a version between peers.
package devp2p

import (
	"context"
	"crypto/ecdsa"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/core/forkid"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/eth/protocols/eth"
	"github.com/ethereum/go-ethereum/p2p"
	"github.com/ethereum/go-ethereum/p2p/enode"
	"github.com/ethereum/go-ethereum/p2p/rlpx"

	"gossipmap/geth/chain"
	"gossipmap/gossip"
	"gossipmap/protocol"
)

// Dialer connects to peers whose directory address is an enode URL.
type Dialer struct {
	status   eth.StatusPacket
	chain    *chain.Chain
	key      *ecdsa.PrivateKey
	index    atomic.Pointer[roundIndex]
	throttle dialThrottle
	versions []uint
	// forkIDs maps the address of a node that has failed a handshake with another fork ID to its own forkid.ID.
	forkIDs sync.Map
	// nodeIDs maps the ID of each directory entry to the enode.ID that first answered for it in the sweep.
	nodeIDs sync.Map
}

// NewDialer returns a Dialer for the nodes of privateChain. It refuses all others. Its node
// key derives from proberName, so that nodes can list it as a trusted peer.
func NewDialer(privateChain *chain.Chain, proberName string) *Dialer {
	d := &Dialer{status: newStatus(privateChain.Genesis), chain: privateChain, key: privateChain.Keyring.GetNodeKey(proberName), versions: listEthVersions()}
	d.index.Store(newRoundIndex(nil, nil))
	return d
}

// ConfigureSweep implements protocol.SweepConfigurer.
func (d *Dialer) ConfigureSweep(parameters []byte) error {
	d.nodeIDs.Clear()
	return d.ConfigureRound(parameters, nil)
}

// ConfigureRound implements protocol.RoundConfigurer.
func (d *Dialer) ConfigureRound(parameters []byte, messages []gossip.Message) error {
	signer, err := d.chain.NewSigner(parameters)
	d.index.Store(newRoundIndex(signer, slices.Clone(messages)))
	return err
}

// Dial implements protocol.Dialer. A node accepts one connection for each key. So an alias, and a
// node that has not noticed the end of an earlier connection, get a temporary key.
func (d *Dialer) Dial(ctx context.Context, peer gossip.DirectoryEntry, handler protocol.Handler) (protocol.Connection, error) {
	opened, err := d.dialWithKey(ctx, peer, d.key, handler)
	if mismatch, ok := errors.AsType[forkIDError](err); ok && !errors.Is(err, disconnectError(p2p.DiscTooManyPeers)) {
		d.forkIDs.Store(peer.Address, mismatch.remote) // the chain may have forks that the genesis file lacks
		opened, err = d.dialWithKey(ctx, peer, d.key, handler)
	}
	if !errors.Is(err, disconnectError(p2p.DiscAlreadyConnected)) {
		return opened, err
	}
	temporaryKey, err := crypto.GenerateKey()
	if err != nil {
		return nil, err
	}
	return d.dialWithKey(ctx, peer, temporaryKey, handler)
}

func (d *Dialer) dialWithKey(ctx context.Context, peer gossip.DirectoryEntry, key *ecdsa.PrivateKey, handler protocol.Handler) (protocol.Connection, error) {
	if wait := d.throttle.getWait(peer.Address, time.Now()); wait > 0 {
		return nil, fmt.Errorf("peer %q accepts the next connection in %s", peer.ID, wait.Round(time.Second))
	}
	stream, err := openTransport(ctx, peer.Address)
	if err != nil {
		return nil, fmt.Errorf("connect to peer %q at %q: %w", peer.ID, peer.Address, err)
	}
	stopCancellation := context.AfterFunc(ctx, func() { _ = stream.Close() })
	status := d.status
	if forkID, found := d.forkIDs.Load(peer.Address); found {
		status.ForkID = forkID.(forkid.ID)
	}
	err = stream.performHandshake(key, d.versions, status)
	if !stopCancellation() {
		err = ctx.Err()
	}
	d.throttle.recordHandshake(peer.Address, err, time.Now())
	if err == nil {
		err = d.pinNodeKey(peer)
	}
	if err != nil {
		_ = stream.Close()
		return nil, fmt.Errorf("handshake with peer %q: %w", peer.ID, err)
	}
	return startConnection(stream, &d.index, handler), nil
}

// pinNodeKey keeps an alternate address of peer from replacing the calibrated node with another.
func (d *Dialer) pinNodeKey(peer gossip.DirectoryEntry) error {
	node, err := enode.ParseV4(peer.Address)
	if err != nil {
		return err
	}
	if first, _ := d.nodeIDs.LoadOrStore(peer.ID, node.ID()); first != node.ID() {
		return errors.New("the entry had another node key earlier in the sweep")
	}
	return nil
}

// ResolveAddress converts a node record, as in the nodes.json of the devp2p crawler, to an enode URL.
func ResolveAddress(address string) (string, error) {
	node, err := enode.Parse(enode.ValidSchemes, address)
	if err != nil || node.TCP() == 0 {
		return "", errors.New("expected an enode URL or a node record with a TCP port")
	}
	return node.URLv4(), nil
}

// GetPeerKey returns the node ID in enodeURL, or the empty string if that is invalid.
func GetPeerKey(enodeURL string) string {
	node, err := enode.ParseV4(enodeURL)
	if err != nil {
		return ""
	}
	return node.ID().String()
}

func openTransport(ctx context.Context, enodeURL string) (*transport, error) {
	node, err := enode.ParseV4(enodeURL)
	if err != nil {
		return nil, fmt.Errorf("invalid enode URL: %w", err)
	}
	endpoint, found := node.TCPEndpoint()
	if !found {
		return nil, errors.New("invalid enode URL: expected an IP address and a TCP port")
	}
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", endpoint.String())
	if err != nil {
		return nil, err
	}
	// A zero linger time makes Close discard unsent data.
	if err := socket.(*net.TCPConn).SetLinger(0); err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	return &transport{socket: rlpx.NewConn(socket, node.Pubkey())}, nil
}
