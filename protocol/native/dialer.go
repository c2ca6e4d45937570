// Package native implements the peer protocol of the emulated network: frames of
// package wire over one TCP connection for each peer.
//
// On Linux, one goroutine polls all connections of a Dialer, and the kernel times the
// arrival of each frame. Other systems have no receive timestamps for TCP, so each
// connection has a goroutine, and the times include its scheduling delay.
package native

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"gossipmap/gossip"
	"gossipmap/gossip/wire"
	"gossipmap/protocol"
)

type dialer struct {
	proberName, region string
	poller             poller
}

// NewDialer returns a Dialer that identifies itself to peers as proberName in region.
// A Handler that blocks can delay the events of all its connections.
func NewDialer(proberName, region string) protocol.Dialer {
	return &dialer{proberName: proberName, region: region}
}

// Dial implements protocol.Dialer.
func (d *dialer) Dial(ctx context.Context, peer gossip.DirectoryEntry, handler protocol.Handler) (protocol.Connection, error) {
	input := newReceiver(handler)
	opened, err := d.openConnection(ctx, peer.Address, input)
	if err != nil {
		return nil, fmt.Errorf("connect to peer %q: %w", peer.ID, err)
	}
	hello := wire.Frame{Type: wire.TypeHello, Hello: wire.Hello{PeerID: peer.ID, ProberName: d.proberName, ProberRegion: d.region}}
	if err := opened.writeFrames(hello, opened.newSendTimeFrame()); err != nil {
		input.endHandshake(err)
	}
	if err := input.waitForHandshake(ctx); err != nil {
		_ = opened.Close()
		return nil, fmt.Errorf("handshake with peer %q at %s: %w", peer.ID, peer.Address, err)
	}
	return opened, nil
}

func (d *dialer) openConnection(ctx context.Context, address string, input *receiver) (*connection, error) {
	// Pings detect a dead peer, so TCP keepalives are disabled.
	dialed, err := (&net.Dialer{KeepAlive: -1}).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	tcpSocket := dialed.(*net.TCPConn)
	// Without a zero linger time, the kernel would keep sending after Close.
	if err := tcpSocket.SetLinger(0); err != nil {
		return nil, errors.Join(err, tcpSocket.Close())
	}
	adopted, err := d.poller.adoptSocket(tcpSocket, input)
	if err != nil {
		return nil, err
	}
	return &connection{socket: adopted, openedAt: time.Now()}, nil
}
