package replicatest

import (
	"context"
	"fmt"
	"net"
	"sync"
	"syscall"
)

// network resolves the members' symbolic addresses to loopback listeners, and partitions them.
type network struct {
	mutex       sync.Mutex
	listeners   map[string]string // by symbolic address
	isolated    map[string]bool
	connections map[string][]net.Conn // by the symbolic address of either end
}

func (n *network) registerListener(address, listenAddress string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.listeners[address] = listenAddress
}

func (n *network) setIsolated(address string, isIsolated bool) (wasIsolated bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	wasIsolated = n.isolated[address]
	if n.isolated[address] = isIsolated; isIsolated {
		for _, connection := range n.connections[address] {
			_ = connection.Close() // its owner may have closed it
		}
		delete(n.connections, address)
	}
	return wasIsolated
}

func (n *network) dialListener(ctx context.Context, from, to string) (net.Conn, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.isolated[from] || n.isolated[to] {
		return nil, fmt.Errorf("no route from %q to %q", from, to)
	}
	if n.listeners[to] == "" {
		return nil, syscall.ECONNREFUSED
	}
	connection, err := new(net.Dialer).DialContext(ctx, "tcp", n.listeners[to])
	if err == nil {
		n.connections[from] = append(n.connections[from], connection)
		n.connections[to] = append(n.connections[to], connection)
	}
	return connection, err
}
