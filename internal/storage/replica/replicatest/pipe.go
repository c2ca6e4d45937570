package replicatest

import (
	"net"
	"slices"
	"sync"
	"syscall"
)

const (
	backlogLength = 128
	// A pipe buffers up to bufferedChunkCount writes of up to chunkBytes in each direction.
	bufferedChunkCount = 64
	chunkBytes         = 32 << 10
)

// pipeListener accepts in-memory connections. Unlike a socket, they let a synctest clock advance.
type pipeListener struct {
	// mutex guards isClosed, and the sends on backlog.
	mutex    sync.Mutex
	isClosed bool
	backlog  chan net.Conn
}

func newPipeListener() *pipeListener {
	return &pipeListener{backlog: make(chan net.Conn, backlogLength)}
}

func (l *pipeListener) Addr() net.Addr { return &net.UnixAddr{Net: "pipe"} }

func (l *pipeListener) Accept() (net.Conn, error) {
	connection, isOpen := <-l.backlog
	if !isOpen {
		return nil, net.ErrClosed
	}
	return connection, nil
}

func (l *pipeListener) Close() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isClosed {
		return net.ErrClosed
	}
	l.isClosed = true
	close(l.backlog)
	for connection := range l.backlog {
		_ = connection.Close() // closing a pipe cannot fail
	}
	return nil
}

func (l *pipeListener) dialPipe() (net.Conn, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isClosed || len(l.backlog) == backlogLength {
		return nil, syscall.ECONNREFUSED
	}
	client, clientSide := net.Pipe()
	server, serverSide := net.Pipe()
	go forwardChunks(clientSide, serverSide)
	go forwardChunks(serverSide, clientSide)
	l.backlog <- server
	return client, nil
}

// forwardChunks copies source to destination through a buffer, as a socket does, and then closes destination.
func forwardChunks(source, destination net.Conn) {
	chunks := make(chan []byte, bufferedChunkCount)
	go func() {
		defer close(chunks)
		buffer := make([]byte, chunkBytes)
		for {
			count, err := source.Read(buffer)
			if err != nil {
				return
			}
			chunks <- slices.Clone(buffer[:count])
		}
	}()
	for chunk := range chunks {
		_, _ = destination.Write(chunk) // if it is closed, the other direction closes source
	}
	_ = destination.Close()
}
