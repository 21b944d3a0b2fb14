//go:build !linux

package notes

// birthNanos is known only on Linux.
func (File) birthNanos() int64 { return 0 }
