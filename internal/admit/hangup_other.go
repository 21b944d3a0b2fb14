//go:build !linux

package admit

// Only Linux can say before all that the client sent has been read.
func (c *Conn) socketHungUp() bool { return false }
