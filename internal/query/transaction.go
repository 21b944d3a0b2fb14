package query

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/admit"
	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/caller"
	"github.com/meridian-network/belay/internal/check"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/quorum"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/internal/transfers"
	"github.com/meridian-network/belay/internal/verdict"
	"github.com/meridian-network/belay/message"
)

const (
	// lookupTimeout bounds the reads of one question about transactions.
	lookupTimeout = 4 * time.Second
	// A lookup that has begun waits for the ration for up to rationPatience, which is well within a client's timeout.
	rationPause, rationPatience = 100 * time.Millisecond, time.Second
	// A search of undone blocks ends at either bound. What it has read then fits in
	// the cache, so a search that is cut short goes on from there when it is repeated.
	maxSearchedBlocks       = 128
	maxSearchedTransactions = ethrpc.ListedTransactions / 2
)

// These are the sources of the lookups that begin in the record of transfers, and may go on to any chain's nodes.
const ofDeliveries, ofUndone = "deliveries", "undone"

// lookUpFor runs a client's reads within the nodes' ration, and charges it for them. Their source is one of those, or a chain's nodes.
// They outlast a client that gives up, whose next try then finds them cached.
func lookUpFor(ctx context.Context, source any, read func(context.Context) error) (err error) {
	overloaded := admit.Lookup(ctx, source, func() {
		ctx, cancel := context.WithTimeout(ethrpc.ForClient(context.WithoutCancel(ctx)), lookupTimeout)
		defer cancel()
		err = read(ctx)
	})
	return cmp.Or(overloaded, err)
}

// lookupError tells a client why a read failed. It leaves out the error's text, which names nodes.
func lookupError(chain message.ChainID, err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, ethrpc.ErrOversize):
		return caller.Refused("that block of chain %s is too large to read", chain)
	case errors.Is(err, ethrpc.ErrRationed):
		return &api.Error{Code: api.CodeRetry, Message: fmt.Sprintf("the nodes of chain %s have had their ration of lookups; ask again in a second", chain)}
	}
	return &api.Error{Code: api.CodeRetry, Message: fmt.Sprintf("too few nodes of chain %s gave the same answer", chain)}
}

// nodesOf returns the reader of a chain that a snapshot knows.
func (e *Explainer) nodesOf(i int) (*ethrpc.Chain, error) {
	if chains := e.Sources().Chains(); i < len(chains) {
		return chains[i].RPC, nil
	}
	return nil, quorum.ErrNoQuorum
}

// transaction reports on the messages that a transaction sent or consumed, less the first skip. Only undone blocks are
// indexed by transaction, so the chain's nodes are asked where it is.
func (e *Explainer) transaction(ctx context.Context, chain message.ChainID, hash common.Hash, skip uint64) (api.TransactionReport, error) {
	unknown := api.TransactionReport{ChainID: chain, Hash: hash, Standing: api.Unknown, Messages: []api.MessageReport{}}
	snapshot, i, err := e.Quorum.ReadChain(ctx, chain)
	if err != nil {
		return unknown, err
	}
	nodes, err := e.nodesOf(i)
	if err != nil {
		return unknown, err
	}
	at := transfers.Moment{State: snapshot.State, Index: snapshot.Index}
	found, err := (&search{e.Transfers, nodes, at, i, hash, skip}).run(ctx)
	var deliveries *delivered
	if err == nil && !found.partial {
		deliveries, err = e.findDeliveries(ctx, at, found.receipt.Logs)
	}
	if err != nil {
		return unknown, err
	}
	report, state := unknown, snapshot.State
	if !e.inquire(ctx, func(q *inquiry) {
		if report, state, err = unknown, q.State, nil; found.header.Hash != (common.Hash{}) {
			err = q.explainTransaction(i, found, &report)
		}
		if err == nil && report.Standing != api.Live {
			err = q.knowsAllBlocks(i, q.Hears)
		} else if err == nil && deliveries != nil {
			q.addDeliveries(deliveries, &report)
		}
	}) {
		return unknown, quorum.ErrNoQuorum
	}
	if err == nil && report.Standing != api.Live {
		err = lookUpFor(ctx, nodes, func(ctx context.Context) error { return confirmNotLive(ctx, nodes, state.Chain(i), hash, found.named) })
	}
	if next := skip + uint64(len(found.receipt.Logs)); next < found.receipt.Count {
		report.Next = hexutil.Uint64(next)
	}
	if report.Block == nil {
		report.Unsearched = hexutil.Uint64(found.unsearched)
		fellSince := state.Chain(i).LastNotice() != snapshot.Chain(i).LastNotice()
		report.Incomplete = found.unsearched > 0 || e.forgetsUndoneBlocks(state, i)
		if err == nil && (fellSince || (found.unsearched > 0 && found.collecting)) {
			err = errCollecting
		}
	}
	return report, err
}

var errCollecting = &api.Error{Code: api.CodeRetry, Message: "the transactions of undone blocks are still being recorded"}

// forgetsUndoneBlocks reports whether a notice may have undone a block of a chain that neither the state nor the record has.
func (e *Explainer) forgetsUndoneBlocks(state *safety.State, i int) bool {
	notices, allKept := state.Notices(0)
	c := state.Chain(i)
	forgotten := func(f api.Fall) bool {
		replaced := f.ChainID == c.ID() && f.FirstReplaced != nil
		return replaced && c.UndoneBy(*f.FirstReplaced) == 0 && !c.Has(*f.FirstReplaced) && !e.Transfers.HasFall(f)
	}
	return !allKept || slices.ContainsFunc(notices, func(n api.Notice) bool { return slices.ContainsFunc(n.Chains, forgotten) })
}

// knowsAllBlocks fails if a chain may have live blocks that the agreed state lacks, beyond the few by which it trails nodes that are heard.
func (q *inquiry) knowsAllBlocks(i int, hears func(chain int) bool) error {
	switch c := q.State.Chain(i); {
	case c.Behind():
		return quorum.ErrCatchingUp
	case c.Pending():
		return &api.Error{Code: api.CodeRetry, Message: fmt.Sprintf("chain %s has posted blocks that are yet to be recorded, and may hold that transaction", c.ID())}
	case !c.Abandoned() && !hears(i): // Frozen nodes answer, and have the agreed head, for it stopped with them.
		return &api.Error{Code: api.CodeRetry, Message: fmt.Sprintf("chain %s is silent, and may have put that transaction in a newer block", c.ID())}
	}
	return nil
}

// confirmNotLive fails unless no live block holds a transaction. Every standing but live says so, and a user may then send
// it again. Only nodes that have the live head can tell: they must name the same block as before, which is zero for none.
func confirmNotLive(ctx context.Context, nodes *ethrpc.Chain, c safety.Chain, hash, named common.Hash) error {
	head := c.At(c.Height(api.LocalUnsafe)).Block
	// This waits both for the ration, and for healthy nodes that have yet to get the head.
	for began := time.Now(); ; {
		block, err := nodes.BlockOfOn(ctx, hash, head)
		if errors.Is(err, ethrpc.ErrNotFound) {
			err = nil
		}
		switch {
		case err == nil && block == named:
			return nil
		case err != nil && time.Since(began) < verdict.MaxLag && sleep.For(ctx, rationPause):
		case errors.Is(err, ethrpc.ErrRationed):
			return lookupError(c.ID(), err)
		default:
			return &api.Error{Code: api.CodeRetry, Message: fmt.Sprintf("too few nodes of chain %s have its agreed head, block %d, to tell where that transaction is", c.ID(), head.Number)}
		}
	}
}

// explainTransaction says where a transaction's block and messages stand, all in one state.
func (q *inquiry) explainTransaction(i int, found located, report *api.TransactionReport) error {
	block, err := q.explain(i, found.header.Block())
	if err != nil {
		return err
	}
	block.ParentHash, block.Timestamp = found.header.Parent, hexutil.Uint64(found.header.Time)
	forgotten := block.Standing == api.Unknown && block.Block.Number <= q.State.Chain(i).Height(api.Finalized)
	if f := found.fate; forgotten && f != nil {
		block.Standing, block.Cause, block.Notice = f.Standing, f.Cause, hexutil.Uint64(f.Notice)
	}
	report.Block, report.Standing, report.Incomplete = &block, block.Standing, found.partial
	report.Logs = hexutil.Uint64(found.receipt.Count)
	for _, log := range found.receipt.Logs {
		var m api.MessageReport
		switch {
		case log.Malformed:
			m = api.MessageReport{Role: api.Consumed, Standing: api.InvalidBlock, Reason: api.ReasonMalformed}
		case found.partial && log.Consumes:
			m = api.MessageReport{Role: api.Consumed, Standing: api.Unknown}
		case found.partial:
			m = explainSent(log.Message, &block)
			m.Message, m.AccessList = nil, nil
		case log.Consumes:
			m = q.explainConsumed(log.Message, &block)
		default:
			m = explainSent(log.Message, &block)
		}
		m.LogIndex = hexutil.Uint64(log.Index)
		report.Messages = append(report.Messages, m)
	}
	return nil
}

func explainSent(m message.Message, in *api.BlockReport) api.MessageReport {
	report := api.MessageReport{Role: api.Sent, Message: &m, Standing: in.Standing, Level: in.Level, Waiting: in.Waiting, Notice: in.Notice}
	report.Deliveries = []api.Delivery{}
	if in.Standing == api.Live {
		report.AccessList = message.AccessList(m.Claim())
	}
	return report
}

// explainConsumed checks a message as of the block that consumed it, and adds what is known of its source.
func (q *inquiry) explainConsumed(m message.Message, by *api.BlockReport) api.MessageReport {
	claim := m.Claim()
	answer := q.Check(&check.Question{
		Claims: []message.Claim{claim}, MinLevel: api.LocalUnsafe, Unbound: true,
		Executing: api.Executing{ChainID: by.ChainID, Timestamp: by.Timestamp},
	})
	report := api.MessageReport{Role: api.Consumed, Message: &m, Standing: api.Unknown, Level: answer.Level, Reason: answer.Reason}
	i, _ := q.State.IndexOf(claim.ChainID)
	switch source := q.State.Chain(i); {
	case answer.Verdict == api.Valid:
		if report.Standing = api.Live; answer.Level < api.Finalized {
			report.Waiting = q.State.Explain(i, source.At(claim.BlockNumber).Block).Waiting
		}
	case answer.Reason == api.ReasonRolledBack, answer.Reason == api.ReasonInvalidBlock:
		if report.Standing = api.InvalidBlock; answer.Reason == api.ReasonRolledBack {
			report.Standing = api.RolledBack
		}
		report.Notice = hexutil.Uint64(source.FirstUndoneBy(q.Logs.Compare(source, claim).Lost))
	case answer.Verdict == api.Invalid:
		report.Standing = api.InvalidBlock
	}
	return report
}
