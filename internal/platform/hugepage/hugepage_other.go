//go:build !linux

package hugepage

// AdviseHeap does nothing, because only Linux has transparent huge pages.
func AdviseHeap(int) {}
