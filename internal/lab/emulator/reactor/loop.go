// Package reactor serves many TCP connections from one goroutine. Compared with
// a goroutine for each connection, it needs no locks and no stack or buffer for
// an idle connection, and it knows when every socket was last empty.
package reactor

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"gossipmap/internal/platform/rawsocket"
)

const (
	readBufferSize = 256 << 10
	// busyTime is how long after its latest input a loop sleeps instead of waiting for input.
	busyTime = 10 * time.Millisecond
	// acceptRetryInterval follows an Accept error, such as a full descriptor table.
	acceptRetryInterval = 500 * time.Millisecond
	// minRetransmissionTimeout limits the lag that a lost packet adds to an emulated path, which
	// has no loss. It exceeds the 40 ms for which Linux delays an acknowledgement.
	minRetransmissionTimeout = 60 * time.Millisecond
)

// Loop owns a set of sockets. Post, Adopt and ServeListener may be called from any
// goroutine. All other methods, those of Socket too, belong to the goroutine that calls Poll.
type Loop struct {
	inputAt    time.Time
	poller     *poller
	logger     *slog.Logger
	sockets    map[int]*Socket
	readBuffer []byte
	wakePipe   [2]int // a byte in the pipe interrupts Poll

	mutex  sync.Mutex
	tasks  []func()
	closed bool
	// adopted holds the descriptors that Adopt has posted and Poll has not yet registered.
	adopted map[int]struct{}
}

// NewLoop returns a loop without sockets.
func NewLoop(logger *slog.Logger) (*Loop, error) {
	poller, err := newPoller()
	if err != nil {
		return nil, fmt.Errorf("create poller: %w", err)
	}
	loop := &Loop{
		poller: poller, logger: logger, readBuffer: make([]byte, readBufferSize),
		sockets: map[int]*Socket{}, adopted: map[int]struct{}{},
	}
	if err := unix.Pipe(loop.wakePipe[:]); err != nil {
		poller.close()
		return nil, fmt.Errorf("create wake pipe: %w", err)
	}
	unix.CloseOnExec(loop.wakePipe[0])
	unix.CloseOnExec(loop.wakePipe[1])
	if err := poller.addDescriptor(loop.wakePipe[0]); err != nil {
		loop.Close()
		return nil, fmt.Errorf("register wake pipe: %w", err)
	}
	return loop, nil
}

// Post queues task for a call of Poll. Tasks run in order, and never after Close.
func (l *Loop) Post(task func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.postLocked(task)
}

func (l *Loop) postLocked(task func()) {
	if l.closed {
		return
	}
	if l.tasks = append(l.tasks, task); len(l.tasks) == 1 {
		_, _ = unix.Write(l.wakePipe[1], []byte{0}) // the pipe is empty and open
	}
}

// Adopt moves a TCP connection into the loop. newHandler runs on the loop's goroutine.
func (l *Loop) Adopt(connection net.Conn, newHandler func(*Socket) Handler) error {
	descriptor, err := rawsocket.DetachDescriptor(connection)
	if err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.closed {
		return errors.Join(net.ErrClosed, unix.Close(descriptor))
	}
	l.adopted[descriptor] = struct{}{}
	l.postLocked(func() { l.registerSocket(descriptor, newHandler) })
	return nil
}

func (l *Loop) registerSocket(descriptor int, newHandler func(*Socket) Handler) {
	l.mutex.Lock()
	delete(l.adopted, descriptor)
	l.mutex.Unlock()
	socket := &Socket{loop: l, descriptor: descriptor}
	l.sockets[descriptor] = socket
	rawsocket.SetMinRetransmissionTimeout(descriptor, minRetransmissionTimeout)
	err := errors.Join(rawsocket.EnableTimestamps(descriptor), l.poller.addDescriptor(descriptor))
	socket.handler = newHandler(socket)
	if err != nil {
		socket.closeWithError(err)
	}
}

// ServeListener adopts the connections of listener until it is closed.
func (l *Loop) ServeListener(listener net.Listener, newHandler func(*Socket) Handler) {
	for {
		connection, err := listener.Accept()
		if err == nil {
			err = l.Adopt(connection, newHandler)
		}
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			l.logger.Error("accept failed", "address", listener.Addr(), "error", err)
			time.Sleep(acceptRetryInterval)
		}
	}
}

// Poll waits up to timeout for input, reads every readable socket once, and runs
// the posted tasks. A timeout below the poller's resolution of 1 ms is always
// slept in full. So is a short one within busyTime of input, which batches the
// reads of a busy loop and spares each sender the cost of waking it.
func (l *Loop) Poll(timeout time.Duration) error {
	if timeout > 0 && (timeout < time.Millisecond || time.Since(l.inputAt) < busyTime) {
		rawsocket.SuspendThread(min(timeout, time.Millisecond))
		timeout = 0
	}
	hasInput, hasTasks := false, false
	err := l.poller.waitForEvents(int(max(timeout, 0).Milliseconds()), len(l.sockets)+1, func(descriptor int) {
		if socket := l.sockets[descriptor]; socket != nil {
			socket.flushOutput()
			socket.readInput()
			hasInput = true
		}
		hasTasks = hasTasks || descriptor == l.wakePipe[0]
	})
	if err != nil {
		return fmt.Errorf("poll sockets: %w", err)
	}
	if hasInput {
		l.inputAt = time.Now()
	}
	if hasTasks {
		l.runTasks()
	}
	return nil
}

func (l *Loop) runTasks() {
	l.mutex.Lock()
	tasks := l.tasks
	l.tasks = nil
	_, _ = unix.Read(l.wakePipe[0], l.readBuffer) // the pipe holds one byte
	l.mutex.Unlock()
	for _, task := range tasks {
		task()
	}
}

// Close closes every socket without calling its handler.
func (l *Loop) Close() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.closed = true
	for _, socket := range l.sockets {
		socket.Close()
	}
	for descriptor := range l.adopted {
		_ = unix.Close(descriptor)
	}
	_, _ = unix.Close(l.wakePipe[0]), unix.Close(l.wakePipe[1])
	l.poller.close()
}
