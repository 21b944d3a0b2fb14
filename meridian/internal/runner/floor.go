package runner

import (
	"context"
	"net"
	"slices"
	"time"

	"github.com/meridian-network/belay/meridian/internal/floor"
	"github.com/meridian-network/belay/meridian/internal/history"
	"github.com/meridian-network/belay/meridian/internal/sleep"
	"github.com/meridian-network/belay/meridian/internal/workload"
)

// floorEvery divides no block time, so that the floor is timed at every phase of a block.
const floorEvery = 190 * time.Millisecond

// measureFloor runs a relay beside each of this machine's voters, and times the floor
// from the first chain's machine. The runner is outside an isolated network, and would
// miss its delays, so such a run has no floor.
func (r *run) measureFloor(ctx context.Context) {
	if r.network != nil || r.endless {
		return
	}
	for i, name := range r.voters() {
		if r.nodes[name].local {
			r.tasks.Go(func() {
				if err := r.relay(ctx, i); err != nil {
					r.say("no floor is measured at %s: %v", name, err)
				}
			})
		}
	}
	if r.nodes[workload.RoleChain.Node(0)].local {
		r.tasks.Go(func() { r.timeFloor(ctx) })
	}
}

func (r *run) relay(ctx context.Context, voter int) error {
	listener, err := net.Listen("tcp", r.relays[voter])
	if err != nil {
		return err
	}
	others := slices.Delete(slices.Clone(r.relays), voter, voter+1)
	return floor.Serve(ctx, listener, r.dataFolder(string(r.voters()[voter]))+".floor", others)
}

func (r *run) timeFloor(ctx context.Context) {
	link := floor.Link{Addr: r.relays[0]}
	defer link.Close()
	for sleep.For(ctx, floorEvery) {
		if took, err := link.Time(); err == nil {
			r.record.Write(&history.Floor{At: history.Now(), Took: history.Span(took)})
		}
	}
}
