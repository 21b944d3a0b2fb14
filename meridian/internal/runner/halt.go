package runner

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/history"
	"github.com/meridian-network/belay/meridian/internal/sleep"
	"github.com/meridian-network/belay/meridian/internal/workload"
)

const operator = "meridian"

// halt acts as an operator would, through the admin listener.
func (r *run) halt(ctx context.Context, f *firing) (func() error, error) {
	via := f.cast.of(f.Via)
	var number hexutil.Uint64
	halt := history.Halt{Sent: history.Now(), Chain: history.NoChain}
	request := api.HaltRequest{Reason: "the workload says so", By: operator, Key: fmt.Sprintf("%x", rand.Uint64())}
	if recorded, route := r.routeOf(f.Event); route != (api.Route{}) {
		halt.Route, request.From, request.To = &recorded, route.From, route.To
	}
	asked, err := r.insist(ctx, via, &number, "admin_halt", request)
	if err == nil {
		halt.Acked, halt.Number = history.Now(), uint64(number)
	}
	if r.record.Write(&halt); err != nil {
		return nil, err
	}
	f.record.Detail = fmt.Sprintf("%s acknowledged halt %d", asked, number)
	return func() error {
		resume := history.Resume{Sent: history.Now(), Number: halt.Number}
		_, err := r.insist(ctx, via, nil, "admin_resume", api.ResumeRequest{Halt: number, By: operator})
		if err == nil {
			resume.Acked = history.Now()
		}
		r.record.Write(&resume)
		return err
	}, nil
}

// insist repeats an admin call until a validator acknowledges it, and returns which did.
func (r *run) insist(ctx context.Context, first workload.Node, result any, method string, request any) (asked workload.Node, err error) {
	err = r.inTurn(ctx, first, func(n *node) error {
		asked = n.name
		return r.call(ctx, n, adminService, result, method, request)
	})
	return asked, err
}

// inTurn tries something at each validator, from first, until it succeeds.
func (r *run) inTurn(ctx context.Context, first workload.Node, try func(*node) error) error {
	validators := r.Workload.Validators()
	for i := max(0, slices.Index(validators, first)); ; i++ {
		if err := try(r.nodes[validators[i%len(validators)]]); err == nil || !sleep.For(ctx, 20*time.Millisecond) {
			return err
		}
	}
}
