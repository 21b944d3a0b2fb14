// Package sequencer is a simulated chain's process: its node, and the sequencer that builds on it.
package sequencer

import (
	"context"
	"errors"
	"time"

	"github.com/meridian-network/belay/internal/meridian/workload"
)

// Options configures one chain's process. A restart takes the same options.
type Options struct {
	Workload *workload.Workload
	// Index says which of the workload's chains this is.
	Index int
	// Start is the workload's time 0. Until then the chain stays at its anchor.
	Start time.Time
	// Endless keeps the traffic going after the workload's duration. Otherwise blocks
	// and batches go on from then, but with next to no logs, and consuming nothing.
	Endless bool
	// Dir holds the chain's blocks and its history.
	Dir string
	// Listen is the host:port for JSON-RPC over HTTP and WebSocket, the feed and control.
	Listen string
	// Chains, Settlement and Validators are URLs, as http://host:port. None need be up yet.
	Chains     []string
	Settlement string
	Validators []string
}

// Run runs a chain until ctx ends, and then returns nil.
func Run(ctx context.Context, o Options) error { return errors.ErrUnsupported }
