package native

import (
	"errors"
	"net"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"gossipmap/gossip/wire"
	"gossipmap/internal/platform/clock"
	"gossipmap/internal/platform/rawsocket"
)

// pollInterval trades CPU time for latency: a wake-up costs more than ten reads, but a longer
// interval delays the leader and makes more frames share a timestamp. The poller never blocks
// in epoll_wait, because each arrival would then wake it. See journal/echo-timing.md.
const pollInterval = 10 * time.Millisecond

// quietPollInterval applies while no echoes arrive. It shares the wake-ups of the prober's tick.
const quietPollInterval = 2 * pollInterval

// acknowledgementDelay lets a write or a further frame share the packet of a TCP acknowledgement.
// It ends two polls after the read, before the kernel's timer of 40 ms. See journal/paced-requests.md.
const acknowledgementDelay = 15 * time.Millisecond

// poller reads sockets with a level-triggered epoll instance. That instance and its goroutine
// exist only while there are sockets. The zero value is ready for use.
type poller struct {
	mutex sync.Mutex
	// sockets is keyed by descriptor. It is nil while there is no epoll instance.
	sockets         map[int32]*socket
	epollDescriptor int
}

// adoptSocket takes ownership of tcpSocket, and passes its events to input.
func (p *poller) adoptSocket(tcpSocket *net.TCPConn, input *receiver) (*socket, error) {
	descriptor, err := rawsocket.DetachDescriptor(tcpSocket)
	if err != nil {
		return nil, err
	}
	s := &socket{poller: p, input: input, descriptor: descriptor}
	if err := p.addSocket(s); err != nil {
		return nil, errors.Join(err, unix.Close(descriptor))
	}
	return s, nil
}

func (p *poller) addSocket(s *socket) error {
	if err := rawsocket.EnableTimestamps(s.descriptor); err != nil {
		return err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.sockets == nil {
		descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
		if err != nil {
			return os.NewSyscallError("epoll_create1", err)
		}
		p.epollDescriptor, p.sockets = descriptor, map[int32]*socket{}
		go p.pollSockets(descriptor, time.Now())
	}
	event := unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(s.descriptor)}
	if err := unix.EpollCtl(p.epollDescriptor, unix.EPOLL_CTL_ADD, s.descriptor, &event); err != nil {
		return os.NewSyscallError("epoll_ctl", err)
	}
	p.sockets[event.Fd] = s
	return nil
}

func (p *poller) removeSocket(s *socket) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// Closing is not enough while a child between fork and exec shares the descriptor.
	_ = unix.EpollCtl(p.epollDescriptor, unix.EPOLL_CTL_DEL, s.descriptor, nil)
	delete(p.sockets, int32(s.descriptor))
}

func (p *poller) findSocket(descriptor int32) *socket {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.sockets[descriptor]
}

// closeIfEmpty returns the number of sockets, and closes the epoll instance if that is 0.
func (p *poller) closeIfEmpty() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.sockets) == 0 {
		_ = unix.Close(p.epollDescriptor)
		p.sockets = nil
	}
	return len(p.sockets)
}

// pollSockets runs until no socket is left. No unread input arrived before emptyAt.
func (p *poller) pollSockets(epollDescriptor int, emptyAt time.Time) {
	var events []unix.EpollEvent
	var buffers readBuffers
	var unacknowledged []*socket
	for socketCount := p.closeIfEmpty(); socketCount > 0; socketCount = p.closeIfEmpty() {
		if len(events) < socketCount {
			events = make([]unix.EpollEvent, 2*socketCount)
		}
		polledAt := time.Now()
		readyCount, _ := rawsocket.PollEvents(epollDescriptor, events) // fails only for invalid arguments
		for _, event := range events[:readyCount] {
			if s := p.findSocket(event.Fd); s != nil {
				switch err := s.readInput(&buffers, emptyAt); {
				case err != nil && !errors.Is(err, unix.EAGAIN):
					s.closeWithError(err)
				case !s.acknowledgeAt.IsZero():
				case buffers.frame.Type == wire.TypeAnswer: // a frame rarely follows, and the socket is in the processor cache now
					s.acknowledgeInput()
				default:
					s.acknowledgeAt, unacknowledged = polledAt.Add(acknowledgementDelay), append(unacknowledged, s)
				}
			}
		}
		for ; len(unacknowledged) > 0 && !polledAt.Before(unacknowledged[0].acknowledgeAt); unacknowledged = unacknowledged[1:] {
			unacknowledged[0].acknowledgeInput()
		}
		emptyAt = polledAt
		if len(unacknowledged) > 0 {
			clock.SleepUntilTick(pollInterval)
		} else {
			clock.SleepUntilTick(quietPollInterval)
		}
	}
}
