package operator

import (
	"context"
	"errors"
	"math"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/caller"
	"github.com/meridian-network/belay/internal/chainspec"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/provision"
	"github.com/meridian-network/belay/internal/recovery"
	"github.com/meridian-network/belay/internal/safety"
)

// AddChain makes the cluster follow one more chain.
func (o *Operator) AddChain(ctx context.Context, request api.ChainRequest) error {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	verified, err := o.Quorum.Read(ctx)
	if err != nil {
		return err
	}
	view, err := o.Settings.View(ctx)
	if err != nil {
		return err
	}
	search := provision.NewBatchSearch(request)
	spec, err := o.verifyChain(ctx, request, verified.State)
	if _, worded := errors.AsType[*api.Error](err); worded {
		return err
	} else if err != nil {
		return caller.Refused("chain %s: %v", request.ChainID, err)
	}
	if err := o.LogCopy.NoteChain(ctx, verified.State, spec.ID); err != nil {
		return err
	}
	for {
		snapshot, err := o.Quorum.Read(ctx)
		if err != nil {
			return err
		}
		if (snapshot.Confirmation() == nil) != (verified.Confirmation() == nil) {
			return caller.Refused("the chains were confirmed meanwhile")
		}
		record, err := search.Record(ctx, o.Sources().SettlementRPC, snapshot.State, spec)
		if err != nil {
			return caller.Refused("reading the chain's batches from settlement: %v", err)
		}
		if snapshot.Rules() >= safety.Rules4 {
			if err := view.Conceal(record); err != nil {
				return caller.Refused("chain %s: %v", request.ChainID, err)
			}
		}
		if _, err = o.Quorum.Change(ctx, record); err == nil {
			o.LostChains.Note()
		}
		// If settlement moved meanwhile, the next search has only its new blocks to read.
		if _, now := o.Replica.Load().Apply(record); err == nil || !errors.Is(now, safety.ErrStale) {
			return err
		}
	}
}

// ListLostChains lists the chains that a restore has lost.
func (o *Operator) ListLostChains(ctx context.Context) ([]api.AnchoredChain, error) {
	snapshot, err := o.Quorum.Read(ctx)
	if err != nil {
		return nil, err
	}
	return o.LostChains.List(ctx, snapshot.State)
}

// FinalizedTime gives the earliest timestamp among the chains' finalized heads.
func (o *Operator) FinalizedTime(ctx context.Context) (hexutil.Uint64, error) {
	snapshot, err := o.Quorum.Read(ctx)
	if err != nil {
		return 0, err
	}
	return hexutil.Uint64(finalizedTimeOf(snapshot.State)), nil
}

// finalizedTimeOf returns the earliest timestamp among the chains' finalized heads. A new chain's history is trusted, and before that time it can
// have consumed only what is finalized. A retired chain holds nothing back, once its last blocks are finalized: see [Operator.restsOnRetired].
func finalizedTimeOf(state *safety.State) uint64 {
	earliest := uint64(math.MaxUint64)
	for i := range state.Network().Chains {
		if c := state.Chain(i); !c.Retired() || c.Height(api.CrossSafe) > c.Height(api.Finalized) {
			earliest = min(earliest, c.At(c.Height(api.Finalized)).Time)
		}
	}
	return earliest
}

// verifyChain makes sure that the request's nodes serve that chain, with that anchor, and that the anchor rests only on what is finalized.
func (o *Operator) verifyChain(ctx context.Context, request api.ChainRequest, state *safety.State) (safety.ChainSpec, error) {
	spec := safety.ChainSpec{
		ID: request.ChainID, Anchor: request.Anchor, AnchorTime: uint64(request.AnchorTimestamp), Endpoints: request.Endpoints, Voided: request.Voided,
		Name: request.Name, Sequencer: request.Sequencer, Agree: uint64(request.Agree), BlockTimeMS: uint64(request.BlockTimeMS),
		Derived: request.Derived, RollupNodes: request.RollupNodes, Activation: uint64(request.Activation),
	}
	if len(spec.Endpoints) == 0 {
		return spec, errors.New("it needs a node")
	}
	if err := o.Config.CheckChain(chainspec.Config(spec)); err != nil {
		return spec, err
	}
	from, err := o.LostChains.Recollections(ctx, state)
	if err != nil {
		return spec, err
	}
	again, err := recovery.AsBefore(state, &spec, from...)
	if err != nil {
		return spec, err
	}
	nodes := ethrpc.New(chainspec.Config(spec), o.Logger)
	defer nodes.Close()
	if err := nodes.Verify(ctx); err != nil {
		return spec, err
	}
	anchor, err := nodes.Header(ctx, spec.Anchor.Hash)
	if err != nil || again { // An old anchor rests on what the lost log had finalized, which may be more than the backup has.
		return spec, err
	}
	if err := provision.CheckRollupNodes(ctx, nodes.Nodes()); err != nil {
		return spec, err
	}
	if spec.Activation > 0 {
		if err := provision.TakeActivation(ctx, new(chainspec.Config(spec)), true); err != nil {
			return spec, err
		}
	}
	finalizedTime := finalizedTimeOf(state)
	if err := provision.RestsOnFinal(ctx, nodes, anchor, finalizedTime, []config.Chain{chainspec.Config(spec)}, finalizedTime); err != nil {
		return spec, err
	}
	if err := o.needsNoOldAnchor(ctx, state, nodes, anchor); err != nil {
		return spec, err
	}
	return spec, o.restsOnRetired(ctx, state, nodes, anchor)
}
