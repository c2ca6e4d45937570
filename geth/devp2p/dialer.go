// Package devp2p implements the prober's peer protocol for Ethereum nodes: eth/69
// over RLPx. docs/go-ethereum.md describes the mapping.
//
// A connection sends only the transactions of protocol.Request. It never serves,
// forwards or fetches one, so a prober cannot carry a marker between peers.
package devp2p

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/eth/protocols/eth"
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
	index    atomic.Pointer[versionIndex]
	throttle dialThrottle
}

// NewDialer returns a Dialer for the nodes of privateChain. It refuses all others.
func NewDialer(privateChain *chain.Chain) *Dialer {
	d := &Dialer{status: newStatus(privateChain.Genesis), chain: privateChain}
	d.index.Store(&versionIndex{signer: privateChain.NewGenesisSigner()})
	return d
}

// ConfigureSweep implements protocol.SweepConfigurer.
func (d *Dialer) ConfigureSweep(parameters []byte) error {
	signer, err := d.chain.NewSigner(parameters)
	if err != nil {
		signer = new(chain.Signer) // without accounts it signs nothing
	}
	d.index.Store(&versionIndex{signer: signer})
	return err
}

// IndexVersions implements protocol.VersionIndexer.
func (d *Dialer) IndexVersions(_ uint64, versions []gossip.Message) error {
	return d.index.Load().addBatch(versions)
}

// Dial implements protocol.Dialer.
func (d *Dialer) Dial(ctx context.Context, peer gossip.DirectoryEntry, handler protocol.Handler) (protocol.Connection, error) {
	if wait := d.throttle.getWait(peer.Address, time.Now()); wait > 0 {
		return nil, fmt.Errorf("peer %q accepts the next connection in %s", peer.ID, wait.Round(time.Second))
	}
	stream, err := openTransport(ctx, peer.Address)
	if err != nil {
		return nil, fmt.Errorf("connect to peer %q at %q: %w", peer.ID, peer.Address, err)
	}
	stopCancellation := context.AfterFunc(ctx, func() { _ = stream.Close() })
	err = stream.performHandshake(d.status)
	if !stopCancellation() {
		err = ctx.Err()
	}
	d.throttle.recordHandshake(peer.Address, err, time.Now())
	if err != nil {
		_ = stream.Close()
		return nil, fmt.Errorf("handshake with peer %q: %w", peer.ID, err)
	}
	return startConnection(stream, &d.index, handler), nil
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
