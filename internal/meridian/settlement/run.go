// Package settlement is the simulated settlement chain's process.
package settlement

import (
	"context"
	"errors"
	"time"

	"github.com/meridian-network/belay/internal/meridian/workload"
)

// Options configures settlement's process. A restart takes the same options.
type Options struct {
	Workload *workload.Workload
	// Start is the workload's time 0. Until then settlement stays at its anchor.
	Start time.Time
	// Dir holds settlement's blocks and its history.
	Dir string
	// Listen is the host:port for JSON-RPC over HTTP and WebSocket, the feed and control.
	Listen string
}

// Run runs settlement until ctx ends, and then returns nil.
func Run(ctx context.Context, o Options) error { return errors.ErrUnsupported }
