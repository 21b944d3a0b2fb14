//go:build !linux

package intake

import "net"

// Windows need TCP_INFO and TCP_WINDOW_CLAMP, which only Linux has.

func pathOf(*net.TCPConn) (p path, known bool) { return p, false }

func clamp(*net.TCPConn, int) {}
