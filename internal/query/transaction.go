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
	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/check"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/quorum"
	"github.com/meridian-network/belay/internal/rpc"
	"github.com/meridian-network/belay/internal/rpc/admit"
	"github.com/meridian-network/belay/internal/safety"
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

// lookUpFor runs a client's reads within the nodes' ration, and charges it for them.
// They outlast a client that gives up, whose next try then finds them cached.
func lookUpFor(ctx context.Context, read func(context.Context) error) (err error) {
	overloaded := admit.Lookup(ctx, func() {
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
		return rpc.Refused("that block of chain %s is too large to read", chain)
	case errors.Is(err, ethrpc.ErrRationed):
		return &api.Error{Code: api.CodeRetry, Message: fmt.Sprintf("the nodes of chain %s have had their ration of lookups; ask again in a second", chain)}
	}
	return &api.Error{Code: api.CodeRetry, Message: fmt.Sprintf("too few nodes of chain %s gave the same answer", chain)}
}

// nodesOf returns the reader of a chain that a snapshot knows.
func (e *Explainer) nodesOf(i int) (*ethrpc.Chain, error) {
	if chains := e.sources.Load().Chains(); i < len(chains) {
		return chains[i].RPC, nil
	}
	return nil, quorum.ErrNoQuorum
}

// Transaction reports on the messages that a transaction sent or consumed, less the first skip.
// Nothing is indexed by transaction, so the chain's nodes are asked where it is.
func (e *Explainer) Transaction(ctx context.Context, chain message.ChainID, hash common.Hash, skip uint64) (api.TransactionReport, error) {
	report := api.TransactionReport{ChainID: chain, Hash: hash, Standing: api.Unknown, Messages: []api.MessageReport{}}
	snapshot, i, err := e.Quorum.ReadChain(ctx, chain)
	if err != nil {
		return report, err
	}
	nodes, err := e.nodesOf(i)
	if err != nil {
		return report, err
	}
	undone := snapshot.Chain(i).Undone()
	var found located
	if err := lookUpFor(ctx, func(ctx context.Context) (err error) {
		found, err = findTransaction(ctx, nodes, hash, skip, undone)
		return lookupError(chain, err)
	}); err != nil {
		return report, err
	}
	state := snapshot.State
	if !e.inquire(ctx, func(q *inquiry) {
		if state, err = q.State, nil; found.header.Hash != (common.Hash{}) {
			err = q.explainTransaction(i, found, &report)
		}
		if err == nil && report.Standing != api.Live {
			err = q.knowsAllBlocks(i)
		}
	}) {
		return report, quorum.ErrNoQuorum
	}
	if err == nil && report.Standing != api.Live {
		err = lookUpFor(ctx, func(ctx context.Context) error { return confirmNotLive(ctx, nodes, state.Chain(i), hash, found.named) })
	}
	report.Unsearched, report.Logs = hexutil.Uint64(found.unsearched), hexutil.Uint64(found.receipt.Count)
	report.Incomplete = report.Block == nil && (found.unsearched > 0 || forgetsUndoneBlocks(state, i))
	if next := skip + uint64(len(found.receipt.Logs)); next < found.receipt.Count {
		report.Next = hexutil.Uint64(next)
	}
	return report, err
}

// forgetsUndoneBlocks reports whether a notice may have undone a block of a chain that the state no longer has.
func forgetsUndoneBlocks(state *safety.State, i int) bool {
	notices, allKept := state.Notices(0)
	c := state.Chain(i)
	forgotten := func(f api.Fall) bool {
		return f.ChainID == c.ID() && f.FirstReplaced != nil && c.UndoneBy(*f.FirstReplaced) == 0 && !c.Has(*f.FirstReplaced)
	}
	return !allKept || slices.ContainsFunc(notices, func(n api.Notice) bool { return slices.ContainsFunc(n.Chains, forgotten) })
}

// knowsAllBlocks fails if a chain may have live blocks that the agreed state lacks, beyond the few by which it trails nodes that are heard.
func (q *inquiry) knowsAllBlocks(i int) error {
	switch c := q.State.Chain(i); {
	case c.Behind():
		return quorum.ErrCatchingUp
	case c.Pending():
		return &api.Error{Code: api.CodeRetry, Message: fmt.Sprintf("chain %s has posted blocks that are yet to be recorded, and may hold that transaction", c.ID())}
	case !c.Abandoned() && !q.Hears(i): // Frozen nodes answer, and have the agreed head, for it stopped with them.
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

// located is a transaction in its block. The header is zero if it was not found.
type located struct {
	// named is the block that the nodes have it in, or zero if it is not on their branch.
	named      common.Hash
	header     ethrpc.Header
	receipt    ethrpc.Receipt
	unsearched int
}

// findTransaction looks on the nodes' branch, and then in the blocks that have left it. A node finds
// a transaction by its hash only on its branch, but for a while it still serves the others by theirs.
func findTransaction(ctx context.Context, nodes *ethrpc.Chain, hash common.Hash, skip uint64, undone []api.Block) (located, error) {
	block, err := nodes.BlockOf(ctx, hash)
	if err != nil && !errors.Is(err, ethrpc.ErrNotFound) {
		return located{}, err
	}
	// Unless the later reads wait for the ration, an eager client spends all of it on that first one.
	for waited := time.Duration(0); ; waited += rationPause {
		found, err := readTransaction(ctx, nodes, hash, skip, block, undone)
		if !errors.Is(err, ethrpc.ErrRationed) || waited >= rationPatience || !sleep.For(ctx, rationPause) {
			found.named = block
			return found, err
		}
	}
}

// readTransaction reads a transaction's receipt from its block or, if that is zero, from whichever undone block has it.
func readTransaction(ctx context.Context, nodes *ethrpc.Chain, hash common.Hash, skip uint64, block common.Hash, undone []api.Block) (found located, err error) {
	if block == (common.Hash{}) {
		if block, found.unsearched, err = searchBlocks(ctx, nodes, hash, undone); block == (common.Hash{}) {
			return found, err
		}
	}
	hashes, err := nodes.Transactions(ctx, block)
	index := slices.Index(hashes, hash)
	if index < 0 {
		return found, errors.Join(err, ethrpc.ErrBadReply)
	}
	if found.header, err = nodes.Header(ctx, block); err == nil {
		found.receipt, err = nodes.Receipt(ctx, found.header, index, skip)
	}
	return found, err
}

// searchBlocks returns the first block that holds a transaction, or else how many blocks it could not look in.
func searchBlocks(ctx context.Context, nodes *ethrpc.Chain, hash common.Hash, blocks []api.Block) (block common.Hash, unsearched int, err error) {
	unsearched = len(blocks)
	for k, transactions := 0, 0; k < min(len(blocks), maxSearchedBlocks) && transactions < maxSearchedTransactions; k++ {
		switch hashes, err := nodes.TransactionsOrPass(ctx, blocks[k].Hash); {
		case errors.Is(err, ethrpc.ErrNotFound):
		case err != nil:
			return common.Hash{}, 0, err
		case slices.Contains(hashes, hash):
			return blocks[k].Hash, 0, nil
		default:
			transactions += len(hashes)
			unsearched--
		}
	}
	return common.Hash{}, unsearched, nil
}

// explainTransaction says where a transaction's block and messages stand, all in one state.
func (q *inquiry) explainTransaction(i int, found located, report *api.TransactionReport) error {
	block, err := q.explain(i, found.header.Block())
	if err != nil {
		return err
	}
	block.ParentHash, block.Timestamp = found.header.Parent, hexutil.Uint64(found.header.Time)
	report.Block, report.Standing, report.Messages = &block, block.Standing, report.Messages[:0]
	for _, log := range found.receipt.Logs {
		var m api.MessageReport
		switch {
		case log.Malformed:
			m = api.MessageReport{Role: api.Consumed, Standing: api.InvalidBlock, Reason: api.ReasonMalformed}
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
	if in.Standing == api.Live {
		report.AccessList = message.AccessList(m.Claim())
	}
	return report
}

// explainConsumed checks a message as of the block that consumed it, and adds what is known of its source.
func (q *inquiry) explainConsumed(m message.Message, by *api.BlockReport) api.MessageReport {
	claim := m.Claim()
	answer := q.Check(&check.Question{Claims: []message.Claim{claim}, MinLevel: api.LocalUnsafe, Executing: api.Executing{ChainID: by.ChainID, Timestamp: by.Timestamp}})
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
