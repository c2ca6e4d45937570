package hugepage

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// minSize is the size below which the gain is not worth a garbage collection.
const minSize = 24 << 20

// AdviseHeap asks the kernel for transparent huge pages in the next size bytes by
// which the heap grows. Call it before that growth. It touches no memory: the advice stays
// on the address range of a large object, which the runtime reuses after freeing it.
func AdviseHeap(size int) {
	if size < minSize {
		return
	}
	_ = unix.Madvise(make([]byte, size), unix.MADV_HUGEPAGE) // a kernel without huge pages only loses the gain
	runtime.GC()
}
