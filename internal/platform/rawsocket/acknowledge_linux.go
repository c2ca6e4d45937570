package rawsocket

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// AcknowledgeInput sends a pending TCP acknowledgement now, and makes the kernel delay the next one.
func AcknowledgeInput(descriptor int) {
	setTCPOption(descriptor, unix.TCP_QUICKACK, 1)
	setTCPOption(descriptor, unix.TCP_QUICKACK, 0)
}

// setTCPOption ignores errors, because its options affect only speed.
func setTCPOption(descriptor int, option uintptr, value int32) {
	_, _, _ = unix.RawSyscall6(unix.SYS_SETSOCKOPT, uintptr(descriptor), unix.IPPROTO_TCP, option, uintptr(unsafe.Pointer(&value)), unsafe.Sizeof(value), 0)
}
