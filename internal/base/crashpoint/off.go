//go:build !crashpoints

package crashpoint

// Reach marks a crash point. In this build it does nothing.
func Reach(string) {}
