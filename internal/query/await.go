package query

import (
	"context"
	"errors"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/admit"
	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/caller"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

const (
	// A wait ends after maxTransactionWaitMS, and lookUpAllowance before the request that it is part of must.
	maxTransactionWaitMS, lookUpAllowance = 3000, 2 * time.Second
	// maxWaiters bounds the questions that wait, of clients with keys and again of the others. Any more are answered at once.
	maxWaiters = 1024
	// A question that waits looks at the agreed state every waiterPace. It asks the nodes again only if that shows
	// news, and then no sooner than lookUpPause after the last time.
	waiterPace, lookUpPause = 100 * time.Millisecond, 300 * time.Millisecond
)

// Transaction reports on the messages that a transaction sent or consumed. If it is asked to, it first waits for the
// transaction to reach a level, or to be undone.
func (e *Explainer) Transaction(
	ctx context.Context, chain message.ChainID, hash common.Hash, asked api.TransactionOptions,
) (api.TransactionReport, error) {
	waiters := &e.keyedWaiters
	if caller.Keyless(ctx) {
		waiters = &e.publicWaiters
	}
	defer waiters.Add(-1)
	if waiters.Add(1) > maxWaiters {
		asked.WaitMS = 0
	}
	deadline := time.Now().Add(time.Duration(min(asked.WaitMS, maxTransactionWaitMS)) * time.Millisecond)
	if end, bounded := ctx.Deadline(); bounded && end.Sub(deadline) < lookUpAllowance {
		deadline = end.Add(-lookUpAllowance)
	}
	for {
		before := e.Replica.Load().State
		report, err := e.transaction(ctx, chain, hash, uint64(asked.Skip))
		refusal, _ := errors.AsType[*api.Error](err)
		mayChange := (err == nil && !report.Settles(asked.MinLevel)) || (refusal != nil && refusal.Code == api.CodeRetry)
		news := func() bool { return err != nil || hasNews(before, e.Replica.Load().State, report, asked.MinLevel) }
		if !mayChange || !comesBy(ctx, deadline, news) {
			return report, err
		}
	}
}

// comesBy waits for news, and reports whether it came in time.
func comesBy(ctx context.Context, deadline time.Time, news func() bool) bool {
	defer admit.Pause(ctx).Resume()
	for pause := lookUpPause; time.Now().Before(deadline); pause = waiterPace {
		if !sleep.For(ctx, min(pause, time.Until(deadline))) {
			break
		}
		if news() {
			return true
		}
	}
	return false
}

// hasNews reports whether a new report might settle a wait for a level, as one did not.
func hasNews(before, now *safety.State, report api.TransactionReport, level api.Level) bool {
	i, known := before.IndexOf(report.ChainID)
	if !known {
		return true
	}
	c := now.Chain(i)
	if report.Standing != api.Live {
		return *c.Heads().LocalUnsafe != *before.Chain(i).Heads().LocalUnsafe || c.Top() != before.Chain(i).Top()
	}
	return c.Height(max(level, api.LocalUnsafe)) >= report.Block.Block.Number || !c.IsLive(report.Block.Block)
}
