//go:build !linux

package admit

// HungUp reports whether the client has closed its end. Only Linux can say before all that it sent has been read.
func (c *Conn) HungUp() bool { return false }
