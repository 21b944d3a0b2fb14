package raftlog

import (
	"context"
	"errors"
	"slices"
	"syscall"
)

// MayBeRunning returns the first of some voters whose machine does not refuse a connection, or else nothing.
// Only a refusal shows that its process has ended. A voter that is silent may be paused, or cut off.
func (l *Log) MayBeRunning(ctx context.Context, names []string) string {
	for _, m := range l.Members() {
		if !m.Voter || !slices.Contains(names, m.Name) {
			continue
		}
		conn, err := dial(ctx, m.Peer)
		if err == nil {
			conn.Close()
		}
		if !errors.Is(err, syscall.ECONNREFUSED) {
			return m.Name
		}
	}
	return ""
}
