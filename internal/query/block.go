package query

import (
	"cmp"
	"context"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/logindex/fill"
	"github.com/meridian-network/belay/internal/lookup"
	"github.com/meridian-network/belay/internal/quorum"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

// Block says where a block of a chain, or of settlement, stands and why. It is given a number or a hash.
func (e *Explainer) Block(ctx context.Context, chain message.ChainID, number *uint64, hash *common.Hash) (api.BlockReport, error) {
	var asked api.Block
	if hash != nil {
		asked.Hash = *hash
	} else {
		asked.Number = *number
	}
	if chain == e.Settlement {
		if hash != nil && *hash == (common.Hash{}) {
			return api.BlockReport{ChainID: chain, Standing: api.Unknown}, nil
		}
		return e.settlementBlock(ctx, func(*safety.State) api.Block { return asked })
	}
	snapshot, i, err := e.Quorum.ReadChain(ctx, chain)
	if err != nil {
		return api.BlockReport{}, err
	}
	chains := e.Sources().Chains()
	if i >= len(chains) {
		return api.BlockReport{}, quorum.ErrNoQuorum
	}
	if hash != nil {
		var found bool
		if asked, found, err = e.placeOf(ctx, snapshot.Chain(i), snapshot.Network().Chains[i].Anchor, chains[i].RPC, *hash); !found {
			if err == nil && snapshot.Chain(i).Behind() {
				err = quorum.ErrCatchingUp // The nodes were held only to the backup's finalized head.
			}
			return api.BlockReport{ChainID: chain, Block: asked, Standing: api.Unknown}, err
		}
	}
	explain := func(q *inquiry) (api.BlockReport, error) { return q.explain(i, asked) }
	if hash == nil {
		explain = func(q *inquiry) (api.BlockReport, error) { return q.explainNumber(i, *number) }
	}
	var report api.BlockReport
	if !e.inquire(ctx, func(q *inquiry) { report, err = explain(q) }) {
		return api.BlockReport{}, quorum.ErrNoQuorum
	}
	if err == nil && report.Standing == api.Live && report.Timestamp == 0 {
		addHeader(ctx, &report, chains[i].RPC)
	}
	return report, err
}

// settlementBlock reports on the block of settlement that is picked from the agreed state.
func (e *Explainer) settlementBlock(ctx context.Context, pick func(*safety.State) api.Block) (api.BlockReport, error) {
	var report api.BlockReport
	var finalized api.Block
	var err error
	confirmed := e.inquire(ctx, func(q *inquiry) {
		_, finalized, _ = q.State.SettlementHeads()
		report, err = q.explainSettlement(pick(q.State))
	})
	switch {
	case !confirmed:
		return api.BlockReport{}, quorum.ErrNoQuorum
	case err != nil:
		return api.BlockReport{}, err
	case report.Standing == api.Unknown:
		return olderSettlementBlock(ctx, e.Sources().SettlementRPC, finalized, report)
	}
	addHeader(ctx, &report, e.Sources().SettlementRPC)
	return report, nil
}

var errSettlementUnconfirmed = &api.Error{
	Code: api.CodeRetry, Message: "settlement's nodes have not confirmed its head; `belay status` says why",
}

var errSettlementUnread = &api.Error{
	Code: api.CodeRetry, Message: "settlement's nodes have that block, but it is not on the branch that Belay has read so far",
}

// explainSettlement knows only the blocks from the finalized one up.
func (q *inquiry) explainSettlement(asked api.Block) (api.BlockReport, error) {
	if q.State.SettlementStale() {
		return api.BlockReport{}, quorum.ErrCatchingUp
	}
	report := api.BlockReport{ChainID: q.State.Network().Settlement.ID, Block: asked, Standing: api.Unknown}
	head, finalized, _ := q.State.SettlementHeads()
	for n := finalized.Number; n <= head.Number; n++ {
		if b := q.State.SettlementAt(n); b.Hash == asked.Hash || asked == (api.Block{Number: n}) {
			report.Block, report.Standing = b, api.Live
			if b == finalized {
				report.Level = api.Finalized
			} else if !q.SettlementStands() {
				return api.BlockReport{}, errSettlementUnconfirmed
			}
			break
		}
	}
	return report, nil
}

// olderSettlementBlock completes the report of a block that the core does not hold. It keeps none below the finalized one, so the nodes must say.
func olderSettlementBlock(ctx context.Context, nodes *ethrpc.Chain, finalized api.Block, report api.BlockReport) (api.BlockReport, error) {
	asked := report.Block
	if asked.Hash != (common.Hash{}) {
		header, err := lookup.Header(ctx, nodes, asked.Hash)
		if err != nil {
			return report, confirmUnknown(ctx, nodes, asked.Hash, finalized, err)
		}
		if asked = header.Block(); asked.Number > finalized.Number {
			return report, errSettlementUnread
		}
	}
	if asked.Number >= finalized.Number {
		return report, nil
	}
	var final api.Block
	err := lookUpFor(ctx, nodes, func(ctx context.Context) (err error) {
		final, err = nodes.AncestorOf(ctx, finalized, asked.Number)
		return lookupError(report.ChainID, err)
	})
	if err == nil && (asked == final || asked.Hash == common.Hash{}) {
		report.Block, report.Standing, report.Level = final, api.Live, api.Finalized
		addHeader(ctx, &report, nodes)
	}
	return report, err
}

// addFalls names the notice that undid a block, and the other blocks of its number that fell.
func addFalls(report *api.BlockReport, c safety.Chain) {
	if report.Standing == api.InvalidBlock || report.Standing == api.RolledBack {
		report.Notice = hexutil.Uint64(c.FirstUndoneBy(report.Block))
	}
	report.Replaced = slices.DeleteFunc(c.Gone(report.Block.Number), func(b api.Block) bool { return b == report.Block })
}

func addHeader(ctx context.Context, report *api.BlockReport, from *ethrpc.Chain) {
	if header, err := lookup.Header(ctx, from, report.Block.Hash); err == nil {
		report.ParentHash, report.Timestamp = header.Parent, hexutil.Uint64(header.Time)
	}
}

// explainNumber reports on whichever block has a number, or last had it.
func (q *inquiry) explainNumber(i int, number uint64) (api.BlockReport, error) {
	c, b := q.State.Chain(i), api.Block{Number: number}
	switch {
	case number < c.Height(api.Finalized):
		return q.explainFinal(c, number, nil)
	case number <= c.Top():
		b = c.At(number).Block
	default:
		if gone, found := c.LastGone(number); found {
			b = gone
		}
	}
	if c.Behind() && !c.IsLive(b) {
		return api.BlockReport{}, quorum.ErrCatchingUp // Another block with that number may have been final.
	}
	return q.explain(i, b)
}

// explain reports on a block. All of the report is from one state.
func (q *inquiry) explain(i int, b api.Block) (api.BlockReport, error) {
	c := q.State.Chain(i)
	if b.Number < c.Height(api.Finalized) && !c.IsGone(b) {
		return q.explainFinal(c, b.Number, &b.Hash)
	}
	if q.State.MayHaveReturned(i, b) {
		return api.BlockReport{}, quorum.ErrCatchingUp
	}
	report := q.State.Explain(i, b)
	// The log that a restore has lost may have finalized a block that the backup lacks, and undone one that the backup has.
	if c.Behind() && report.Standing == api.Unknown || c.Stale() && report.Standing == api.Live && report.Level < api.Finalized {
		return api.BlockReport{}, quorum.ErrCatchingUp
	}
	// A block that is judged again shows no lower level than it had, unless that is to say what it waits for.
	if report.Standing == api.Live && !c.Behind() && c.IsJudgedAgain(b.Number) && !c.At(b.Number).Digested {
		return api.BlockReport{}, quorum.ErrCatchingUp
	}
	// An announcement keeps out every block on top of its first, up to some height. Those that the chain has built since have not been rolled back.
	goneWithNoNotice := report.Standing == api.RolledBack && report.Cause == api.CauseRollback && c.UndoneBy(b) == 0
	if goneWithNoNotice && !q.HasLeft(i, b) {
		return api.BlockReport{}, &api.Error{Code: api.CodeRetry, Message: "that block is on top of one that was announced as dropped, and the chain may have gone back to that"}
	}
	if q.State.ReturnsUnjudged(i, b) {
		return api.BlockReport{}, errReturnsUnjudged
	}
	if c.IsLive(b) && c.AwaitsAfresh(b.Number) {
		return api.BlockReport{}, errJudgedAfresh
	}
	if report.Standing == api.Live && !q.Vouches(i, c.At(b.Number)) {
		// What it waits for is most wanted just when a chain is silent, so only the level is withheld.
		report.Level, report.Settlement = 0, nil
		report.Detail = "this validator cannot vouch for its level yet"
	}
	if report.Level >= api.CrossSafe {
		report.UnpostedSources = []api.ChainBlock{}
	} else if report.Level != 0 && q.SettlementStands() {
		report.UnpostedSources = q.State.UnpostedSources(i, b.Number)
	}
	addFalls(&report, c)
	return report, nil
}

var errReturnsUnjudged = &api.Error{
	Code:    api.CodeRetry,
	Message: "that block has returned from a rollback, and is being judged again; `belay status` says what it waits for",
}

var errJudgedAfresh = &api.Error{
	Code:    api.CodeRetry,
	Message: "that block, or one below it, is being judged afresh; `belay status` says what it waits for",
}

// explainFinal reports on a block below the finalized head. Without a hash, that is the final one.
func (q *inquiry) explainFinal(c safety.Chain, number uint64, asked *common.Hash) (api.BlockReport, error) {
	first := message.Position{ChainID: c.ID(), BlockNumber: number}
	hash, known := q.Logs.Index.FinalAt(first)
	if !known {
		q.Logs.Filler.WantFinal(first, fill.Public)
		return api.BlockReport{}, &api.Error{Code: api.CodeRetry, Message: "that old block is being fetched"}
	}
	report := api.BlockReport{ChainID: c.ID(), Block: api.Block{Number: number, Hash: *cmp.Or(asked, &hash)}, Standing: api.Unknown}
	if report.Block.Hash == hash {
		_, settlement, _ := q.State.SettlementHeads()
		report.Standing, report.Level, report.Settlement = api.Live, api.Finalized, &settlement
		report.UnpostedSources = []api.ChainBlock{}
	}
	addFalls(&report, c)
	return report, nil
}
