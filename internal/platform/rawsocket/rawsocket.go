// Package rawsocket makes system calls on non-blocking sockets that the Go runtime does not poll.
package rawsocket

import (
	"errors"
	"net"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// DetachDescriptor closes a TCP connection and returns a non-blocking duplicate of its descriptor.
func DetachDescriptor(connection net.Conn) (descriptor int, err error) {
	defer connection.Close()
	raw, err := connection.(syscall.Conn).SyscallConn()
	if err != nil {
		return 0, err
	}
	controlErr := raw.Control(func(original uintptr) { descriptor, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
	return descriptor, errors.Join(controlErr, os.NewSyscallError("fcntl", err))
}
