//go:build linux && !portable_poller

package reactor

import (
	"errors"

	"golang.org/x/sys/unix"

	"gossipmap/internal/platform/rawsocket"
)

// poller is a level-triggered epoll instance.
type poller struct {
	descriptor int
	events     []unix.EpollEvent
}

func newPoller() (*poller, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	return &poller{descriptor: descriptor}, err
}

func (p *poller) addDescriptor(descriptor int) error {
	return unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(descriptor)})
}

func (p *poller) setWriteInterest(descriptor int, enabled bool) error {
	event := unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(descriptor)}
	if enabled {
		event.Events |= unix.EPOLLOUT
	}
	return unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_MOD, descriptor, &event)
}

func (p *poller) removeDescriptor(descriptor int) {
	_ = unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_DEL, descriptor, nil)
}

// waitForEvents calls handle for every ready descriptor among the descriptorCount registered ones.
func (p *poller) waitForEvents(timeoutMs, descriptorCount int, handle func(descriptor int)) error {
	if len(p.events) < descriptorCount {
		p.events = make([]unix.EpollEvent, 2*descriptorCount)
	}
	var count int
	var err error
	if timeoutMs > 0 {
		count, err = unix.EpollWait(p.descriptor, p.events, timeoutMs)
	}
	if timeoutMs == 0 || errors.Is(err, unix.EINTR) {
		count, err = rawsocket.PollEvents(p.descriptor, p.events)
	}
	for _, event := range p.events[:max(count, 0)] {
		handle(int(event.Fd))
	}
	return err
}

func (p *poller) close() { _ = unix.Close(p.descriptor) }
