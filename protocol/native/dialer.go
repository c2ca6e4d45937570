// Package native implements the peer protocol of the emulated network: frames of
// package wire over one TCP connection for each peer.
package native

import (
	"context"
	"errors"
	"fmt"
	"net"

	"gossipmap/gossip"
	"gossipmap/gossip/wire"
	"gossipmap/protocol"
)

type dialer struct {
	proberName, region string
}

// NewDialer returns a Dialer that identifies itself to peers as proberName in region.
func NewDialer(proberName, region string) protocol.Dialer {
	return dialer{proberName: proberName, region: region}
}

// Dial implements protocol.Dialer.
func (d dialer) Dial(ctx context.Context, peer gossip.DirectoryEntry, handler protocol.Handler) (protocol.Connection, error) {
	opened, err := openConnection(ctx, peer.Address)
	if err != nil {
		return nil, fmt.Errorf("connect to peer %q: %w", peer.ID, err)
	}
	stopCancellation := context.AfterFunc(ctx, func() { _ = opened.Close() })
	err = opened.exchangeHello(wire.Hello{PeerID: peer.ID, ProberName: d.proberName, ProberRegion: d.region})
	if !stopCancellation() {
		err = ctx.Err()
	}
	if err != nil {
		_ = opened.Close()
		return nil, fmt.Errorf("handshake with peer %q at %s: %w", peer.ID, peer.Address, err)
	}
	go func() {
		err := opened.dispatchFrames(handler)
		_ = opened.Close()
		handler.HandleClose(err)
	}()
	return opened, nil
}

func openConnection(ctx context.Context, address string) (*connection, error) {
	// Pings detect a dead peer, so TCP keepalives are disabled.
	socket, err := (&net.Dialer{KeepAlive: -1}).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	opened, err := newConnection(socket.(*net.TCPConn))
	if err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	return opened, nil
}
