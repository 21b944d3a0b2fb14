//go:build !linux

package admit

func (c *Conn) bufferedBytes() int { return 0 }
