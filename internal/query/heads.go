package query

import (
	"context"
	"fmt"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/caller"
	"github.com/meridian-network/belay/internal/quorum"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

// Heads reports every chain's heads, as far as this validator can vouch for them, and the halts.
// The channel is closed once the agreed state has changed. With an error, the update is what the validator last knew.
func (e *Explainer) Heads(ctx context.Context) (api.HeadsUpdate, <-chan struct{}, error) {
	_, changed := e.Replica.Watch()
	var update api.HeadsUpdate
	// One report serves all subscribers, so its polls come out of the public's ration.
	if !e.inquireAs(ctx, true, func(q *inquiry) { update = q.heads() }) {
		return withoutHeads(e.Replica.Load().State), changed, e.Quorum.ErrUnconfirmed()
	}
	return update, changed, nil
}

func (q *inquiry) heads() api.HeadsUpdate {
	update := withoutHeads(q.State)
	for i := range update.Chains {
		update.Chains[i].Heads = q.Heads(i)
	}
	return update
}

func withoutHeads(state *safety.State) api.HeadsUpdate {
	update := api.HeadsUpdate{
		Chains: make([]api.ChainHeads, len(state.Network().Chains)),
		Halts:  append([]api.Halt{}, state.HaltsInForce()...), Notice: hexutil.Uint64(state.LatestNotice()),
	}
	for i := range update.Chains {
		update.Chains[i].ChainID = state.Chain(i).ID()
	}
	return update
}

// Head is [Explainer.Block], for a chain's head at a level. That block's own level may be higher.
func (e *Explainer) Head(
	ctx context.Context, chain message.ChainID, level api.Level,
) (report api.BlockReport, err error) {
	if chain == e.Settlement {
		return e.settlementHead(ctx, level)
	}
	var i int
	explain := func(q *inquiry) {
		if i, err = quorum.IndexOf(q.State, chain); err == nil {
			report, err = q.explainHead(i, level)
		}
	}
	if !e.inquire(ctx, explain) {
		return api.BlockReport{}, e.Quorum.ErrUnconfirmed()
	}
	if err == nil && report.Timestamp == 0 {
		addHeader(ctx, &report, e.Sources().Chains()[i].RPC)
	}
	return report, err
}

func (q *inquiry) explainHead(i int, level api.Level) (api.BlockReport, error) {
	head := q.Heads(i).At(level)
	if head == nil {
		text := fmt.Sprintf("this validator cannot vouch for that chain's %v head; `belay status` says why", level)
		return api.BlockReport{}, &api.Error{Code: api.CodeRetry, Message: text}
	}
	return q.explain(i, *head)
}

func (e *Explainer) settlementHead(ctx context.Context, level api.Level) (api.BlockReport, error) {
	if level != api.LocalUnsafe && level != api.Finalized {
		return api.BlockReport{}, caller.Refused("settlement has only the heads %v and %v", api.LocalUnsafe, api.Finalized)
	}
	return e.settlementBlock(ctx, func(state *safety.State) api.Block {
		head, finalized, _ := state.SettlementHeads()
		if level == api.Finalized {
			return finalized
		}
		return head
	})
}
