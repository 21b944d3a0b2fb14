// Package replica is the process of a chain's or of settlement's replica: a node with no
// sequencer, which follows its primary and goes on serving when that is gone.
package replica

import (
	"context"
	"errors"
	"net"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/meridian-network/belay/meridian/internal/chain"
	"github.com/meridian-network/belay/meridian/internal/feed"
	"github.com/meridian-network/belay/meridian/internal/history"
	"github.com/meridian-network/belay/meridian/internal/sleep"
	"github.com/meridian-network/belay/meridian/internal/traffic"
	"github.com/meridian-network/belay/meridian/internal/workload"
)

// Options configures a replica's process.
type Options struct {
	Workload *workload.Workload
	// Name says which of the workload's replicas this is, such as "chain-2-replica-0".
	Name workload.Node
	// Start is the workload's time 0.
	Start time.Time
	// Dir holds the replica's blocks and its history.
	Dir string
	// Listen is the host:port for JSON-RPC over HTTP and WebSocket.
	Listen string
	// Primary is the URL of the node to follow, as http://host:port. It need not be up yet.
	Primary string
	// Settlement is the URL from which a derived chain's replica learns of batches.
	Settlement string
	Restart    chain.Restart
}

// Run runs a replica until ctx ends, and then returns nil. It listens only once it has the anchor.
func Run(ctx context.Context, o Options) (err error) {
	plan := traffic.NewPlan(o.Workload, o.Start)
	pace := plan.PaceOf(o.Name)
	node, err := chain.Open(filepath.Join(o.Dir, "chain"), plan, pace)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, node.Close()) }()
	record, err := history.Create(o.Dir, string(o.Name))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, record.Close()) }()

	if _, err := node.MakeHistory(ctx, nil); ctx.Err() != nil {
		return nil
	} else if err != nil {
		return err
	}

	ctx, cancel := context.WithCancel(ctx)
	var following sync.WaitGroup
	defer following.Wait()
	defer cancel()
	following.Go(func() { node.Replicate(ctx, o.Primary, o.Workload.Network.Nodes.Lag) })
	for node.At(pace.Anchor) == nil {
		if !sleep.For(ctx, 10*time.Millisecond) {
			return nil
		}
	}
	if err := node.Appear(o.Name, record, o.Restart); err != nil {
		return err
	}
	listener, err := net.Listen("tcp", o.Listen)
	if err != nil {
		return err
	}
	group, serving := errgroup.WithContext(ctx)
	settlement := feed.Share(serving, plan, nil, o.Settlement).Settlement
	group.Go(func() error { return node.Derive(serving, settlement, o.Workload.Network.Nodes.Lag) })
	group.Go(func() error { return node.Serve(serving, listener, nil) })
	return group.Wait()
}
