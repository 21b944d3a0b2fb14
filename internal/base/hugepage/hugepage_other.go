//go:build !linux

package hugepage

// ForHeap does nothing on this system.
func ForHeap(int64) {}

// Touch does nothing on this system.
func Touch(int64) {}
