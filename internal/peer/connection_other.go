//go:build !linux

package peer

import (
	"net"
	"time"
)

// limitUnacknowledged needs TCP_USER_TIMEOUT, which only Linux has.
func limitUnacknowledged(*net.TCPConn, time.Duration) {}

// These two need Linux as well. Without them a full link is sooner taken for a lost peer.

func (socket) limitUnsent(int) {}

func (socket) receivedWithin(time.Duration) bool { return false }
