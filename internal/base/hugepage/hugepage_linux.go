package hugepage

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// ForHeap asks for huge pages for the next so many bytes of the heap, or for half the machine's memory if that is less.
// It takes no memory. Call it as the process starts.
//
// The advice sticks to addresses, and Go uses those of a freed object before it takes new ones.
func ForHeap(bytes int64) {
	var machine unix.Sysinfo_t
	_ = unix.Sysinfo(&machine)
	half := int64(machine.Totalram) * int64(machine.Unit) / 2 //nolint:gosec // No machine has that much.
	for _, piece := range Untouched(min(bytes, half)) {
		_ = unix.Madvise(piece, unix.MADV_HUGEPAGE)
	}
	debug.FreeOSMemory()
}
