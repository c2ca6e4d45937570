package rawsocket

import (
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// These calls use RawSyscall6. The wrappers of package unix notify the scheduler,
// which wakes the runtime's monitor thread, and Recvmsg allocates.

// EnableTimestamps makes the kernel record when input arrives.
func EnableTimestamps(descriptor int) error {
	return os.NewSyscallError("setsockopt SO_TIMESTAMPNS", unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1))
}

// SetMinRetransmissionTimeout replaces TCP's default of 200 ms. It has no effect before Linux 6.15.
func SetMinRetransmissionTimeout(descriptor int, timeout time.Duration) {
	const tcpRTOMinMicroseconds = 45 // TCP_RTO_MIN_US
	setTCPOption(descriptor, tcpRTOMinMicroseconds, int32(timeout.Microseconds()))
}

// ReceiveData reads into buffer. kernelTime is the wall-clock time at which the last
// byte arrived, or the Unix epoch if the kernel did not record it.
func ReceiveData(descriptor int, buffer []byte) (size int, kernelTime time.Time, err error) {
	return receiveMessage(descriptor, buffer, 0)
}

// PeekData is ReceiveData, but leaves the input in the socket.
func PeekData(descriptor int, buffer []byte) (size int, kernelTime time.Time, err error) {
	return receiveMessage(descriptor, buffer, unix.MSG_PEEK)
}

func receiveMessage(descriptor int, buffer []byte, flags uintptr) (size int, kernelTime time.Time, err error) {
	var control struct { // SCM_TIMESTAMPNS is the only control message that is enabled
		_         unix.Cmsghdr
		timestamp unix.Timespec
	}
	vector := unix.Iovec{Base: unsafe.SliceData(buffer)}
	vector.SetLen(len(buffer))
	header := unix.Msghdr{Iov: &vector, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&control))}
	header.SetControllen(int(unsafe.Sizeof(control)))
	count, _, errno := unix.RawSyscall6(unix.SYS_RECVMSG, uintptr(descriptor), uintptr(unsafe.Pointer(&header)), flags, 0, 0, 0)
	size, err = convertResult("recvmsg", count, errno)
	return size, time.Unix(control.timestamp.Unix()), err
}

// SendData returns the number of bytes of data that the kernel accepted.
func SendData(descriptor int, data []byte) (int, error) {
	count, _, errno := unix.RawSyscall6(unix.SYS_SENDTO,
		uintptr(descriptor), uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), unix.MSG_NOSIGNAL, 0, 0)
	return convertResult("sendto", count, errno)
}

// PollEvents is epoll_wait with a timeout of 0.
func PollEvents(epollDescriptor int, events []unix.EpollEvent) (int, error) {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT,
		uintptr(epollDescriptor), uintptr(unsafe.Pointer(unsafe.SliceData(events))), uintptr(len(events)), 0, 0, 0)
	return convertResult("epoll_pwait", count, errno)
}

// SuspendThread sleeps for a duration of at most about 1 ms, which time.Sleep would
// round up. No other goroutine gets the processor meanwhile. A signal ends it early.
func SuspendThread(duration time.Duration) {
	interval := unix.NsecToTimespec(duration.Nanoseconds())
	_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&interval)), 0, 0)
}

func convertResult(name string, count uintptr, errno unix.Errno) (int, error) {
	if errno != 0 {
		return 0, os.NewSyscallError(name, errno)
	}
	return int(count), nil
}
