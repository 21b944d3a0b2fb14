//go:build !crashpoints

package crashpoint

// Reach marks a crash point. In this build it does nothing.
func Reach(string) {}

// Flip marks a place where a fault in memory could spoil some bytes. In this build it does nothing.
func Flip(string, []byte) {}

// Stall marks a write that a slow disk could hold up. In this build it does nothing.
func Stall() {}
