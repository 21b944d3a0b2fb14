//go:build !linux

package hugepage

// ForHeap does nothing on this system.
func ForHeap(int64) {}
