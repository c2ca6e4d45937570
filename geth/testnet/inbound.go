package testnet

import (
	"io"
	"net"
	"strings"
	"sync/atomic"
	"time"
)

const inboundInterval = 30 * time.Second

// InboundLimiter forwards one connection to a node in any 30 s, and closes the others.
// go-ethereum does that for each address, but exempts loopback.
type InboundLimiter struct {
	net.Listener
	// URL replaces the enode URL of the node.
	URL          string
	AttemptCount atomic.Int64
}

// StartInboundLimiter returns a limiter in front of the node at enodeURL.
func StartInboundLimiter(enodeURL string) (*InboundLimiter, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	identity, address, _ := strings.Cut(enodeURL, "@")
	l := &InboundLimiter{Listener: listener, URL: identity + "@" + listener.Addr().String()}
	go func() {
		var acceptedAt time.Time
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			if l.AttemptCount.Add(1); time.Since(acceptedAt) < inboundInterval {
				_ = client.Close()
				continue
			}
			acceptedAt = time.Now()
			go forwardConnection(client, address)
		}
	}()
	return l, nil
}

func forwardConnection(client net.Conn, address string) {
	defer client.Close()
	node, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	go func() {
		_, _ = io.Copy(node, client)
		_ = node.Close()
	}()
	_, _ = io.Copy(client, node)
}

// LimitInboundConnections puts a limiter in front of each listed node, as if all probers
// shared one public address. It must precede ServeHTTP.
func (n *Network) LimitInboundConnections() error {
	for index, entry := range n.directory.Peers {
		limiter, err := StartInboundLimiter(entry.Address)
		if err != nil {
			return err
		}
		n.directory.Peers[index].Address, n.sockets = limiter.URL, append(n.sockets, limiter)
	}
	return nil
}
