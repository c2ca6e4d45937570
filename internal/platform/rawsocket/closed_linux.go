package rawsocket

import (
	"net"

	"golang.org/x/sys/unix"
)

// IsClosedByPeer reports whether connection is no longer established, even if it has unread input.
func IsClosedByPeer(connection *net.TCPConn) bool {
	raw, err := connection.SyscallConn()
	if err != nil {
		return true
	}
	var info *unix.TCPInfo
	controlErr := raw.Control(func(descriptor uintptr) {
		info, err = unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	})
	return controlErr != nil || err != nil || info.State != unix.BPF_TCP_ESTABLISHED
}
