// Package proxy forwards loopback TCP connections with a delay, and stalls them
// to imitate a network partition.
package proxy

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	readBufferSize = 32 << 10
	// queueLength bounds the chunks in flight in one direction. Past it, TCP flow
	// control blocks the sender.
	queueLength = 256
)

// Config describes one route.
type Config struct {
	TargetAddress string
	// Delay is the one-way delay in each direction.
	Delay time.Duration
	// Gates belong to the route's ends. While one is stalled, no data, new
	// connection or close passes. The backlog is delivered afterwards.
	Gates []*Gate
	// ByteCount, unless nil, is increased by each byte that either end sends.
	ByteCount *atomic.Int64
}

// Proxy listens on a free loopback port.
type Proxy struct {
	config     Config
	listener   net.Listener
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

// Start returns a listening proxy.
func Start(config Config) (*Proxy, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, fmt.Errorf("start proxy to %s: %w", config.TargetAddress, err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	p := &Proxy{config: config, listener: listener, cancel: cancel}
	p.goroutines.Go(func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			p.goroutines.Go(func() { p.serveConnection(ctx, client) })
		}
	})
	return p, nil
}

// Address returns the HOST:PORT that clients dial.
func (p *Proxy) Address() string { return p.listener.Addr().String() }

// Close closes the listener and all connections.
func (p *Proxy) Close() error {
	p.cancel()
	err := p.listener.Close()
	p.goroutines.Wait()
	return err
}

func (p *Proxy) serveConnection(ctx context.Context, client net.Conn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = client.Close() })
	if waitForGates(ctx, p.config.Gates) != nil {
		return
	}
	target, err := new(net.Dialer).DialContext(ctx, "tcp", p.config.TargetAddress)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { _ = target.Close() })
	var directions sync.WaitGroup
	directions.Go(func() { p.forwardStream(ctx, client, target) })
	p.forwardStream(ctx, target, client)
	directions.Wait()
}

// chunk is the result of one read. Empty data is the end of the stream.
type chunk struct {
	data      []byte
	deliverAt time.Time
}

// forwardStream copies one direction until source ends.
func (p *Proxy) forwardStream(ctx context.Context, source, destination net.Conn) {
	queue := make(chan chunk, queueLength)
	p.goroutines.Go(func() { p.readChunks(ctx, source, queue) })
	for next := range queue {
		time.Sleep(time.Until(next.deliverAt))
		if waitForGates(ctx, p.config.Gates) != nil {
			return
		}
		if len(next.data) == 0 {
			_ = destination.(*net.TCPConn).CloseWrite()
		} else if _, err := destination.Write(next.data); err != nil {
			return
		}
	}
}

func (p *Proxy) readChunks(ctx context.Context, source net.Conn, queue chan<- chunk) {
	defer close(queue)
	buffer := make([]byte, readBufferSize)
	for {
		byteCount, _ := source.Read(buffer) // a TCP read returns data or an error, never both
		if p.config.ByteCount != nil {
			p.config.ByteCount.Add(int64(byteCount))
		}
		select {
		case queue <- chunk{data: bytes.Clone(buffer[:byteCount]), deliverAt: time.Now().Add(p.config.Delay)}:
		case <-ctx.Done():
			return
		}
		if byteCount == 0 {
			return
		}
	}
}
