package rawsocket

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// AcknowledgeInput sends a pending TCP acknowledgement now, and makes the kernel delay the next one.
func AcknowledgeInput(descriptor int) {
	value := int32(2) // an even value other than 0 has both effects
	_, _, _ = unix.RawSyscall6(unix.SYS_SETSOCKOPT,
		uintptr(descriptor), unix.IPPROTO_TCP, unix.TCP_QUICKACK, uintptr(unsafe.Pointer(&value)), unsafe.Sizeof(value), 0)
}
