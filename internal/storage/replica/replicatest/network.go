package replicatest

import (
	"context"
	"fmt"
	"net"
	"sync"
	"syscall"
)

// network resolves the members' symbolic addresses to listeners, and partitions them.
type network struct {
	// usesSockets selects loopback sockets instead of in-memory connections.
	usesSockets bool
	mutex       sync.Mutex
	listeners   map[string]net.Listener // by symbolic address
	isolated    map[string]bool
	connections map[string][]net.Conn // by the symbolic address of either end
}

func (n *network) createListener(ctx context.Context, listenAddress string) (net.Listener, error) {
	if n.usesSockets {
		return new(net.ListenConfig).Listen(ctx, "tcp", listenAddress)
	}
	return newPipeListener(), nil
}

func (n *network) registerListener(address string, listener net.Listener) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.listeners[address] = listener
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
	if n.listeners[to] == nil {
		return nil, syscall.ECONNREFUSED
	}
	connection, err := connectToListener(ctx, n.listeners[to])
	if err == nil {
		n.connections[from] = append(n.connections[from], connection)
		n.connections[to] = append(n.connections[to], connection)
	}
	return connection, err
}

func connectToListener(ctx context.Context, listener net.Listener) (net.Conn, error) {
	pipes, isInMemory := listener.(*pipeListener)
	if isInMemory {
		return pipes.dialPipe()
	}
	return new(net.Dialer).DialContext(ctx, "tcp", listener.Addr().String())
}
