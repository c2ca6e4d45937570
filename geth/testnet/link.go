package testnet

import (
	"context"
	"errors"
	"sync"
	"time"
)

// The values of the unexported connection flags of go-ethereum's p2p package.
const (
	dynamicDialFlag = 1
	staticDialFlag  = 2
	inboundFlag     = 4
)

// Link is one RLPx connection between two nodes, in memory and with a one-way delay.
type Link struct {
	ends [2]*linkEnd
	// opened is closed once both nodes have completed the eth handshake, and closed once either has closed its end.
	opened, closed chan struct{}

	mutex          sync.Mutex
	handshakeCount int
	// openedAt and closedAt are zero until those events.
	openedAt, closedAt time.Time
}

// ConnectTo opens a link that go-ethereum's dropper leaves alone at this node, like that to a static peer.
func (n *Node) ConnectTo(ctx context.Context, listener *Node, delay time.Duration) (*Link, error) {
	return n.openLink(ctx, listener, delay, false)
}

// openLink returns once both nodes relay on the link. If isDynamic, n treats listener as a peer from discovery.
func (n *Node) openLink(ctx context.Context, listener *Node, delay time.Duration, isDynamic bool) (*Link, error) {
	link := &Link{opened: make(chan struct{}), closed: make(chan struct{})}
	forward, backward := newDelayedStream(delay), newDelayedStream(delay)
	link.ends = [2]*linkEnd{{link, backward, forward}, {link, forward, backward}}
	go func() { _ = listener.stack.Server().SetupConn(link.ends[1], inboundFlag, nil) }() // a failure closes the link
	var err error
	if isDynamic {
		err = n.stack.Server().SetupConn(link.ends[0], dynamicDialFlag, listener.identity)
	} else {
		err = n.stack.Server().SetupConn(link.ends[0], staticDialFlag, listener.identity)
	}
	if err != nil {
		return nil, err
	}
	select {
	case <-link.opened:
	case <-link.closed:
	case <-ctx.Done():
		_ = link.Close()
	}
	if openedAt, _ := link.getLifetime(); openedAt.IsZero() {
		return nil, errors.New("the link closed during the eth handshake")
	}
	return link, nil
}

// Close closes both ends.
func (l *Link) Close() error { return errors.Join(l.ends[0].Close(), l.ends[1].Close()) }

// stallUntil holds the traffic in both directions.
func (l *Link) stallUntil(resumeAt time.Time) {
	for _, end := range l.ends {
		end.input.applyChange(func() { end.input.resumeAt = resumeAt })
	}
}

func (l *Link) getLifetime() (openedAt, closedAt time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.openedAt, l.closedAt
}

func (l *Link) recordHandshake() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.handshakeCount++; l.handshakeCount == len(l.ends) && l.closedAt.IsZero() {
		l.openedAt = time.Now()
		close(l.opened)
	}
}

func (l *Link) recordClosure() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.closedAt.IsZero() {
		l.closedAt = time.Now()
		close(l.closed)
	}
}
