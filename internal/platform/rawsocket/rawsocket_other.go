//go:build unix && !linux

package rawsocket

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// IsClosedByPeer returns false, because only Linux has TCP_INFO.
func IsClosedByPeer(*net.TCPConn) bool { return false }

// EnableTimestamps does nothing, because only Linux timestamps TCP input.
func EnableTimestamps(int) error { return nil }

// SetMinRetransmissionTimeout does nothing, because only Linux has that option.
func SetMinRetransmissionTimeout(int, time.Duration) {}

// ReceiveData reads into buffer. kernelTime is always the Unix epoch.
func ReceiveData(descriptor int, buffer []byte) (size int, kernelTime time.Time, err error) {
	size, err = unix.Read(descriptor, buffer)
	return max(size, 0), time.Unix(0, 0), err
}

// SendData returns the number of bytes of data that the kernel accepted.
func SendData(descriptor int, data []byte) (int, error) {
	size, err := unix.Write(descriptor, data)
	return max(size, 0), err
}

// SuspendThread sleeps for a duration that time.Sleep would round up. A signal ends it early.
func SuspendThread(duration time.Duration) {
	interval := unix.NsecToTimeval(duration.Nanoseconds())
	_, _ = unix.Select(0, nil, nil, nil, &interval)
}
