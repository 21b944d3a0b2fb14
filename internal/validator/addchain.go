package validator

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/provision"
	"github.com/meridian-network/belay/internal/safety"
)

// maxUnreadSettlementBlocks bounds how far back a new chain's batches are looked for.
const maxUnreadSettlementBlocks = 16384

// addChain makes the cluster follow one more chain.
func (v *Validator) addChain(ctx context.Context, request api.ChainRequest) error {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	verified, err := v.read(ctx)
	if err != nil {
		return err
	}
	spec, err := v.verifyChain(ctx, request, verified.State)
	if _, worded := errors.AsType[*api.Error](err); worded {
		return err
	} else if err != nil {
		return refused("chain %s: %v", request.ChainID, err)
	}
	search := batchSearch{ChainRequest: request, read: map[common.Hash]searched{}}
	for {
		snapshot, err := v.read(ctx)
		if err != nil {
			return err
		}
		if (snapshot.Confirmation() == nil) != (verified.Confirmation() == nil) {
			return refused("the chains were confirmed meanwhile")
		}
		record, err := search.record(ctx, v.following.Load().settlementSource, snapshot.State, spec)
		if err != nil {
			return refused("reading the chain's batches from settlement: %v", err)
		}
		if _, err = v.change(ctx, record); err == nil {
			v.noteChains()
		}
		// If settlement moved meanwhile, the next search has only its new blocks to read.
		if _, now := v.replica.Load().Apply(record); err == nil || !errors.Is(now, safety.ErrStale) {
			return err
		}
	}
}

func (v *Validator) finalizedTime(ctx context.Context) (hexutil.Uint64, error) {
	snapshot, err := v.read(ctx)
	if err != nil {
		return 0, err
	}
	return hexutil.Uint64(finalizedTimeOf(snapshot.State)), nil
}

// finalizedTimeOf returns the earliest timestamp among the chains' finalized heads. A new chain's history is trusted, and before that time it can
// have consumed only what is finalized. A retired chain holds nothing back, once its last blocks are finalized: see [Validator.restsOnRetired].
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
func (v *Validator) verifyChain(ctx context.Context, request api.ChainRequest, state *safety.State) (safety.ChainSpec, error) {
	spec := safety.ChainSpec{
		ID: request.ChainID, Anchor: request.Anchor, AnchorTime: uint64(request.AnchorTimestamp), Endpoints: request.Endpoints, Voided: request.Voided,
		Name: request.Name, Sequencer: request.Sequencer, Agree: uint64(request.Agree), BlockTimeMS: uint64(request.BlockTimeMS),
		Derived: request.Derived, RollupNodes: request.RollupNodes, Activation: uint64(request.Activation),
	}
	if len(spec.Endpoints) == 0 {
		return spec, errors.New("it needs a node")
	}
	if err := v.config.CheckChain(chainOf(spec)); err != nil {
		return spec, err
	}
	from, err := v.recollections(ctx, state)
	if err != nil {
		return spec, err
	}
	again, err := asBefore(state, &spec, request.NewAnchor, from...)
	if err != nil {
		return spec, err
	}
	nodes := ethrpc.New(chainOf(spec), v.logger)
	defer nodes.Close()
	if err := nodes.Verify(ctx); err != nil {
		return spec, err
	}
	anchor, err := nodes.Header(ctx, spec.Anchor.Hash)
	if err != nil || again { // An old anchor rests on what the lost log had finalized, which may be more than the backup has.
		return spec, err
	}
	finalizedTime := finalizedTimeOf(state)
	if err := provision.RestsOnFinal(ctx, nodes, anchor, finalizedTime, []config.Chain{chainOf(spec)}, finalizedTime); err != nil {
		return spec, err
	}
	return spec, v.restsOnRetired(ctx, state, nodes, anchor)
}

// specWithNodes reverses [chainOf].
func specWithNodes(chain config.Chain) safety.ChainSpec {
	spec := specOf(chain)
	spec.Endpoints, spec.Name, spec.Sequencer = chain.Nodes, chain.Name, chain.Sequencer
	spec.RollupNodes = chain.RollupNodes
	spec.Agree, spec.BlockTimeMS = uint64(chain.Agree), uint64(chain.BlockTime.Milliseconds())
	return spec
}

// chainOf returns the configuration that a chain was added with.
func chainOf(spec safety.ChainSpec) config.Chain {
	return config.Chain{
		ID: spec.ID, Name: spec.Name, Nodes: spec.Endpoints, Sequencer: spec.Sequencer,
		Derived: spec.Derived, RollupNodes: spec.RollupNodes, Activation: spec.Activation,
		Agree: int(spec.Agree), BlockTime: time.Duration(spec.BlockTimeMS) * time.Millisecond,
		Anchor: config.Anchor{Number: spec.Anchor.Number, Hash: spec.Anchor.Hash, Timestamp: spec.AnchorTime},
	}
}

// batchSearch finds the batches that a chain has posted since its anchor.
type batchSearch struct {
	api.ChainRequest
	read map[common.Hash]searched
}

type searched struct {
	parent   common.Hash
	postings []safety.Posting
}

// record returns the record that adds the chain to a state.
func (s batchSearch) record(ctx context.Context, settlement *ethrpc.Chain, state *safety.State, spec safety.ChainSpec) (_ *safety.AddChain, err error) {
	head, final, _ := state.SettlementHeads()
	record := &safety.AddChain{ChainSpec: spec, Through: head}
	if spec.Derived {
		return record, nil
	}
	// A backup's newest blocks may have been replaced long ago, and no node need have them. They are about to be dropped, with their batches.
	for state.SettlementStale() && head != final {
		if shown, err := settlement.AgreedAt(ctx, head.Number); err != nil || shown.Block() == head {
			break
		}
		head = state.SettlementAt(head.Number - 1)
	}
	record.Posted, err = s.upTo(ctx, settlement, state.Network().Inbox, head)
	return record, err
}

func (s batchSearch) upTo(ctx context.Context, settlement *ethrpc.Chain, inbox common.Address, head api.Block) (postings []safety.Posting, err error) {
	for b := head; b.Number > uint64(s.SettledBy); {
		if b.Number-uint64(s.SettledBy) > maxUnreadSettlementBlocks {
			return nil, fmt.Errorf("block %d is too far back", s.SettledBy)
		}
		found, known := s.read[b.Hash]
		if !known {
			if found, err = s.search(ctx, settlement, inbox, b); err != nil {
				return nil, err
			}
			s.read[b.Hash] = found
		}
		postings, b = slices.Concat(found.postings, postings), api.Block{Number: b.Number - 1, Hash: found.parent}
	}
	return postings, nil
}

func (s batchSearch) search(ctx context.Context, settlement *ethrpc.Chain, inbox common.Address, b api.Block) (searched, error) {
	header, err := settlement.Header(ctx, b.Hash)
	if err != nil {
		return searched{}, err
	}
	found := searched{parent: header.Parent}
	batches, err := settlement.Batches(ctx, header, inbox)
	for _, batch := range batches {
		if batch.ChainID == s.ChainID {
			found.postings = append(found.postings, safety.Posting{Batch: safety.Batch{First: batch.First, Parent: batch.Parent, Hashes: batch.Hashes}, In: b})
		}
	}
	return found, err
}
