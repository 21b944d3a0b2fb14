//go:build !linux

package peer

import (
	"net"
	"time"
)

// limitUnacknowledged needs TCP_USER_TIMEOUT, which only Linux has.
func limitUnacknowledged(*net.TCPConn, time.Duration) {}
