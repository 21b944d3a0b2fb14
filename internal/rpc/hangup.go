package rpc

import (
	"context"

	"github.com/meridian-network/belay/internal/rpc/admit"
)

// CallerLeft reports whether nobody waits for a call's result any more. For an admin call it asks the socket:
// net/http ends the context too, but in another goroutine, which a quick method may outrun.
func CallerLeft(ctx context.Context) bool {
	conn, admin := ctx.Value(connKey{}).(*admit.Conn)
	return ctx.Err() != nil || admin && conn.HungUp()
}
