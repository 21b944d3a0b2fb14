// Package query explains blocks, transactions and rollbacks to a client. It goes by the agreed state, and asks the
// chains' nodes for what the core does not keep.
package query

import (
	"context"
	"sync/atomic"

	"github.com/meridian-network/belay/internal/caller"
	"github.com/meridian-network/belay/internal/check"
	"github.com/meridian-network/belay/internal/cluster"
	"github.com/meridian-network/belay/internal/ingest"
	"github.com/meridian-network/belay/internal/quorum"
	"github.com/meridian-network/belay/internal/transfers"
	"github.com/meridian-network/belay/message"
)

// Explainer answers those questions at one validator.
type Explainer struct {
	Settlement message.ChainID
	Replica    *cluster.Replica
	Quorum     *quorum.Access
	Checker    *check.Checker
	Transfers  *transfers.Record
	Sources    ingest.Current

	// These count the questions about transactions that are under way.
	publicWaiters, keyedWaiters atomic.Int64
	tallies                     tallies
}

// inquiry has the same evidence as a check.
type inquiry struct{ *check.Evidence }

// inquire reports false if a quorum has not confirmed the state that explain was last given.
func (e *Explainer) inquire(ctx context.Context, explain func(*inquiry)) bool {
	return e.inquireAs(ctx, caller.Keyless(ctx), explain)
}

func (e *Explainer) inquireAs(ctx context.Context, keyless bool, explain func(*inquiry)) bool {
	return e.Checker.Inquire(ctx, keyless, func(q *check.Evidence) { explain(&inquiry{q}) })
}
