// Package obey is the part of an agent that replaces its node's invalid blocks. It stops the chain's programs, builds
// the replacement through the Engine API, and starts them again. See docs/using/rebuilds.md.
//
// It keeps no list of the steps that it has done, as any call may succeed after its caller has died or given up.
// Each pass reads the chain's agreed record, looks at the programs, and makes them as the record says.
//
//	pass.go                       the order of a pass's steps
//	record.go                     the record, and when it is opened and closed
//	batches.go, batcher.go        keeping the batcher stopped until no batch can come
//	conductors.go, sequencer.go   letting one sequencer run, or none
//	orders.go, replace.go         which block this node must leave, and building its replacement
//	look.go, posted.go            what must hold as the head is moved
//	head.go, reset.go             what must hold before a sequencer starts, and bringing the rollup node there
//	first_batch.go                holding the chain until its first new block is posted
//	plan.go                       the agent's own file
package obey

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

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
)

// Holdback is the agent's proxy for the batcher.
type Holdback interface {
	Withhold(number uint64)
	StopWithholding()
}

// Obeyer makes one node obey Belay.
type Obeyer struct {
	config *config.AgentObey
	logger *slog.Logger
	orders orders
	node   *engine.Node
	// rollup, batcher and holdback are nil if the agent has none.
	rollup     *upstream.Client
	batcher    *batcher
	holdback   Holdback
	conductors []*conductor
	hasKey     bool
	// guarded fails unless the node gets its blocks through the agent.
	guarded func() error

	// Only Run's goroutine uses these.
	file *planFile
	plan plan
	wait batchWait
	// stageSeenAt is when this process first saw the record in its present stage.
	stageSeenAt time.Time
	// active is set if the sequencer ran at this pass's last look.
	active bool
	// stoppedBatcher is set from a call that may have stopped it, until the record says so or it is started again.
	stoppedBatcher bool
	// flushedAt is when the agent last flushed the batcher, or zero if it has not in this stage.
	flushedAt time.Time
	// resetAt is when the rollup node was last told to reset, or zero if the head has been moved since.
	resetAt time.Time
	// startedToReset, unless zero, is the record's version at which the sequencer was started on a stale head.
	startedToReset hexutil.Uint64
	// trailed has the rollup node's head and the node's, when the first was last found below the second.
	trailed [2]api.Block
	// left is the last order that the agent chose not to carry out, and leftFor says why. That is nil in a dry run.
	left    order
	leftFor error
	// orderIsLeft is set while that is the present order.
	orderIsLeft bool

	// sealing is what the record lets this agent's sequencer do, and stale is nil unless its rollup node must reset.
	sealing  atomic.Pointer[sealing]
	stale    atomic.Pointer[staleHead]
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
	cfg *config.Agent, belay *client.Client, node *engine.Node, holdback Holdback, guarded func() error,
	logger *slog.Logger,
) (o *Obeyer, err error) {
	o = &Obeyer{
		config: cfg.Obey, logger: logger, orders: orders{chain: cfg.Chain, belay: belay, node: node}, node: node,
		rollup: upstream.New(cfg.RollupNode), batcher: newBatcher(cfg.Obey.Batcher), holdback: holdback,
		conductors: newConductors(cfg.Obey.Conductors), hasKey: cfg.Belay.Key != "", guarded: guarded,
		stageSeenAt: time.Now(),
	}
	if o.file, o.plan, err = openPlan(cfg.DataDir); err != nil {
		return nil, err
	}
	if o.plan.Name == "" {
		o.amend(func(p *plan) { p.Name = newName() })
	}
	o.noteWhoMaySeal()
	if !o.config.DryRun {
		o.withhold(o.plan.Withheld)
	}
	return o, nil
}

// Run obeys until ctx ends. If a rebuild is under way then, the next process finishes it.
func (o *Obeyer) Run(ctx context.Context) {
	defer o.close()
	o.logger.Info("obeying Belay", "name", o.plan.Name, "dry_run", o.config.DryRun)
	prompt := latest.NewPrompt()
	var prompting sync.WaitGroup
	defer prompting.Wait()
	prompting.Go(func() { o.promptWhenOwed(ctx, prompt) })
	for ctx.Err() == nil {
		if err := o.pass(ctx); ctx.Err() == nil && !errors.Is(err, context.Canceled) {
			o.note(err)
		}
		pace := idlePace
		if o.busy() {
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
	if o.batcher != nil {
		o.batcher.Close()
	}
	o.rollup.Close()
	for _, c := range o.conductors {
		c.Close()
	}
}

func (o *Obeyer) busy() bool {
	movesHead := o.plan.Recipe != nil || o.plan.Built != (api.Block{})
	// A lost host can keep the last stage open for days.
	lingers := o.plan.Record.Stage == api.StageResuming && time.Since(o.stageSeenAt) >= troubleAfter
	enforces := o.plan.Record.Open() && !lingers
	return !o.config.DryRun && (enforces || o.plan.Withheld > 0 || movesHead)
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
