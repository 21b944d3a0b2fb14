// Package obey is the part of an agent that replaces its node's invalid blocks. It stops the chain's programs, builds
// the replacement through the Engine API, and starts them again.
//
// It keeps no list of the steps that it has done, as any call may succeed after its caller has died or given up.
// Each pass looks at the programs, and does what is still missing. It saves only what no program can tell it later.
package obey

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/internal/agent/engine"
	"github.com/meridian-network/belay/internal/agent/upstream"
	"github.com/meridian-network/belay/internal/agentlink"
	"github.com/meridian-network/belay/internal/base/latest"
	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/config"
)

const (
	// A pass begins at each notice. Otherwise it follows the last after idlePace, or after busyPace during a rebuild.
	idlePace, busyPace = time.Second, 100 * time.Millisecond
	// troubleAfter is how long passes must fail, or one must last, before an operator is told.
	troubleAfter = 3 * time.Second
	// conductorTimeout is short, as the batcher runs on while a silent conductor is waited for.
	conductorTimeout = 5 * time.Second
	// handBackAfter is how long the other programs wait for the sequencer, once it may run.
	handBackAfter = 5 * time.Minute
)

// Holdback is the agent's proxy for the batcher.
type Holdback interface {
	Withhold(number, timestamp uint64) (unsent bool)
	StopWithholding()
}

// Obeyer makes one node obey Belay.
type Obeyer struct {
	config *config.AgentObey
	logger *slog.Logger
	orders orders
	node   *engine.Node
	// rollup, batcher and holdback are nil if the agent has none.
	rollup, batcher *upstream.Client
	holdback        Holdback
	conductors      []*upstream.Client

	// Only Run's goroutine uses these.
	file *planFile
	plan plan
	wait batchWait
	// restarting is the wait for the sequencer to start, and rising for the head to pass risenTo.
	restarting, rising patience
	risenTo            uint64
	// resetAt is when the rollup node was last told to reset, or zero if the head has been moved since.
	resetAt time.Time
	// left is the last block that the agent chose not to replace, and leftFor says why. That is nil in a dry run.
	left    api.Block
	leftFor error
	// orderIsLeft is set while the present order is for that block.
	orderIsLeft bool
	// unmatched, unless zero, is the last block that the agent built. It was not adopted, as another node had another.
	unmatched common.Hash
	// startedOn is the head on which this process last started the sequencer.
	startedOn api.Block

	rebuilds atomic.Uint64
	failure  atomic.Pointer[failure]
	// unsaved is why the last save of the plan failed, or nil.
	unsaved latest.Value[error]
	// interrupt, unless nil, ends what the present pass does for earlier orders.
	interrupt latest.Value[context.CancelFunc]
	// passBegan is nil between passes.
	passBegan atomic.Pointer[time.Time]
}

// failure is why the last pass did not finish, and since when none has.
type failure struct {
	err   error
	since time.Time
}

// Open returns the obeyer of an agent whose configuration has one. It locks its folder until Run returns.
func Open(
	cfg *config.Agent, belay *client.Client, node *engine.Node, holdback Holdback, logger *slog.Logger,
) (o *Obeyer, err error) {
	o = &Obeyer{
		config: cfg.Obey, logger: logger, orders: orders{chain: cfg.Chain, belay: belay, node: node}, node: node,
		rollup: upstream.New(cfg.RollupNode), batcher: upstream.New(cfg.Obey.Batcher), holdback: holdback,
	}
	for _, url := range cfg.Obey.Conductors {
		o.conductors = append(o.conductors, upstream.New(url).Within(conductorTimeout))
	}
	o.file, o.plan, err = openPlan(cfg.DataDir)
	if first := o.plan.Owed.FirstReplaced.Number; first > 0 && holdback != nil {
		holdback.Withhold(first, 0)
	}
	return o, err
}

// Run obeys until ctx ends. If a rebuild is under way then, the next process finishes it.
func (o *Obeyer) Run(ctx context.Context) {
	defer o.close()
	o.logger.Info("obeying Belay", "dry_run", o.config.DryRun)
	prompt := latest.NewPrompt()
	var prompting sync.WaitGroup
	defer prompting.Wait()
	prompting.Go(func() { o.promptWhenOwed(ctx, prompt) })
	for ctx.Err() == nil {
		if err := o.pass(ctx); ctx.Err() == nil && !errors.Is(err, context.Canceled) {
			o.note(err)
		}
		pace := idlePace
		if o.plan.begun() {
			pace = busyPace
		}
		select {
		case <-prompt:
		case <-time.After(pace):
		case <-ctx.Done():
		}
	}
}

// promptWhenOwed lets no new order wait for a program that hangs as the last rebuild is finished.
func (o *Obeyer) promptWhenOwed(ctx context.Context, prompt latest.Prompt) {
	var last api.Rebuild
	heed := func(owed api.Rebuild) {
		if interrupt := o.interrupt.Load(); interrupt != nil && owed != last {
			interrupt()
		}
		last = owed
		prompt.Send()
	}
	for alive := true; alive; alive = sleep.For(ctx, idlePace) {
		_ = o.orders.belay.FollowRebuilds(ctx, o.orders.chain, heed) // A pass reports the same error.
	}
}

func (o *Obeyer) close() {
	o.file.close()
	for _, program := range append([]*upstream.Client{o.rollup, o.batcher}, o.conductors...) {
		program.Close()
	}
}

// pass returns nil once the node is on no block that it must leave, and all that the agent stopped runs again.
func (o *Obeyer) pass(ctx context.Context) error {
	o.passBegan.Store(new(time.Now()))
	defer o.passBegan.Store(nil)
	finishing, interrupt := context.WithCancel(ctx)
	defer interrupt()
	o.interrupt.Store(interrupt)
	if o.unsaved.Load() != nil {
		o.save()
	}
	return errors.Join(o.stopStandingIn(finishing), o.followOrder(ctx, finishing))
}

// followOrder carries out the present order, if there is one. It then finishes, unless a new order ends that.
func (o *Obeyer) followOrder(ctx, finishing context.Context) error {
	if o.mayTryAgain(ctx) {
		o.left, o.leftFor = api.Block{}, nil
	}
	order, unknown := o.orders.current(ctx, o.underWay)
	o.orderIsLeft = order != nil && order.FirstReplaced == o.left
	if order == nil {
		return errors.Join(o.finish(finishing), unknown) // Once the node has left the block, that needs no validator.
	}
	if !o.orderIsLeft {
		o.restarting, o.rising = patience{}, patience{}
		if err := o.carryOut(ctx, *order); errors.Is(err, engine.ErrIrreplaceable) {
			o.left, o.leftFor = order.FirstReplaced, fmt.Errorf("block %v must go, but %w", order.FirstReplaced, err)
		} else if err != nil {
			return fmt.Errorf("replacing block %v: %w", order.FirstReplaced, err)
		}
	}
	if o.orderIsLeft = order.FirstReplaced == o.left; o.orderIsLeft {
		return errors.Join(o.leftFor, o.finish(finishing))
	}
	return o.finish(finishing)
}

// mayTryAgain reports whether the reason for leaving a block may have ended.
func (o *Obeyer) mayTryAgain(ctx context.Context) bool {
	if o.orderIsLeft && errors.Is(o.leftFor, errGoneOn) && o.unmatched != (common.Hash{}) {
		// The node that had another block may be stale, or lie.
		shown, err := o.orders.replacementElsewhere(ctx, o.left, o.unmatched)
		return err == nil && shown == o.unmatched
	}
	if !o.orderIsLeft || !errors.Is(o.leftFor, errPosted) {
		return errors.Is(o.leftFor, errLost) // The node may have got it again.
	}
	if o.rollup != nil { // Settlement may drop a batch, but a reset only hides it.
		if status, err := o.syncStatus(ctx); err != nil || !status.caughtUp() {
			return false
		}
	}
	return o.refuseIfPosted(ctx, order{FirstReplaced: o.left}) == nil
}

// underWay reports whether the chain is stopped for a block that is yet to be replaced, or for one above it.
func (o *Obeyer) underWay(block api.Block) bool {
	return block == o.unbuilt() || block.Number < o.plan.Owed.FirstReplaced.Number
}

// unbuilt returns the block that is owed, unless the agent has come to moving the head for it.
func (o *Obeyer) unbuilt() api.Block {
	if first := o.plan.Owed.FirstReplaced; first != o.plan.Order.FirstReplaced {
		return first
	}
	return api.Block{}
}

// note logs the outcome of a pass, if it is news.
func (o *Obeyer) note(err error) {
	last := o.failure.Load()
	if err == nil {
		o.failure.Store(nil)
		return
	}
	next := failure{err, time.Now()}
	if last != nil {
		next.since = last.since
	}
	if last == nil || last.err.Error() != err.Error() {
		o.logger.Warn("obeying is held up", "reason", err)
	}
	o.failure.Store(&next)
}

// Report adds this part to the agent's status. It never waits.
func (o *Obeyer) Report(status *agentlink.Status) {
	status.Parts.Obey = &api.AgentObey{DryRun: o.config.DryRun, Rebuilds: hexutil.Uint64(o.rebuilds.Load())}
	if err := o.unsaved.Load(); err != nil {
		status.Troubles = append(status.Troubles, fmt.Sprintf("%s: %.300v", troubleUnsaved, err))
	}
	if failed := o.failure.Load(); failed != nil && time.Since(failed.since) >= troubleAfter {
		status.Troubles = append(status.Troubles, fmt.Sprintf("obeying is held up: %.300v", failed.err))
	} else if began := o.passBegan.Load(); began != nil && time.Since(*began) >= troubleAfter {
		status.Troubles = append(status.Troubles, "obeying is held up: a call has had no reply; `belay doctor agent` says whose")
	}
}
