//go:build !linux

package admit

import "net"

// hasLongQueue cannot tell on other systems, so nobody is reset there.
func hasLongQueue(net.Listener) bool { return false }
