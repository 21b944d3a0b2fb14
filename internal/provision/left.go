package provision

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/message"
)

// Left is a branch that a chain has posted, and has left: its nodes show another block in place of First.
//
// Settlement does not say which posted blocks were invalid at the time. A cluster that did not see them
// fall would take them for settled, and undo what replaced them. So an operator voids First beforehand.
type Left struct {
	ChainID message.ChainID
	First   api.Block
	// Last is the number of the highest posted block that is built on First.
	Last uint64
	// PostedIn is the number of the settlement block that first posted First.
	PostedIn uint64
}

// FindLeft lists the branches that the chains have left, above their anchors, and that were posted after settlement's anchor.
func FindLeft(ctx context.Context, network config.Network, logger *slog.Logger) ([]Left, error) {
	all, _, err := FindLeftAndFinal(ctx, network, logger)
	return all, err
}

// FindLeftAndFinal is [FindLeft], and also returns the number of the block that settlement's nodes called final.
func FindLeftAndFinal(ctx context.Context, network config.Network, logger *slog.Logger) (all []Left, final uint64, err error) {
	settlement, err := readSettlement(ctx, network.Settlement, logger)
	if err != nil {
		return nil, 0, err
	}
	defer settlement.Close()
	all, err = settlement.findLeft(ctx, network, logger)
	return all, settlement.final.Number, err
}

func (s *settlementReader) findLeft(ctx context.Context, network config.Network, logger *slog.Logger) (all []Left, err error) {
	if final := network.Settlement.Anchor.Number; s.oldest.Number < final {
		return nil, fmt.Errorf("settlement's nodes are below its finalized block %d; try again once they have caught up", final)
	}
	network.Chains = slices.DeleteFunc(slices.Clone(network.Chains), func(c config.Chain) bool { return c.Derived })
	for lowest := network.Settlement.Anchor.Number + 1; len(network.Chains) > 0 && s.oldest.Number > lowest; {
		if err := s.readOlder(ctx, lowest); err != nil {
			return nil, err
		}
	}
	found, err := AskEach(network.Chains, func(chain config.Chain) ([]Left, error) {
		if len(s.batches[chain.ID]) == 0 {
			return nil, nil
		}
		awaitRise := watchForRise(ctx, chain, logger)
		left, err := leftBy(ctx, chain, s.batches[chain.ID], logger)
		// Frozen nodes may show the very branch that fell.
		if err == nil && len(left) > 0 && chain.BlockTime > 0 {
			if err = awaitRise(); err == nil {
				left, err = leftBy(ctx, chain, s.batches[chain.ID], logger)
			}
		}
		if err != nil {
			return nil, fmt.Errorf("comparing chain %v with its batches: %w", chain.ID, err)
		}
		return left, nil
	})
	if err != nil {
		return nil, err
	}
	return slices.Concat(found...), nil
}

func leftBy(ctx context.Context, chain config.Chain, newestFirst []posted, logger *slog.Logger) ([]Left, error) {
	if !slices.ContainsFunc(newestFirst, func(b posted) bool { return b.last() > chain.Anchor.Number }) {
		return nil, nil
	}
	nodes := ethrpc.New(chain, logger)
	defer nodes.Close()
	shown, err := branchPastForks(ctx, nodes, chain.Anchor.Number, newestFirst)
	if err != nil {
		return nil, err
	}
	var left []Left
	branchOf := map[api.Block]int{} // for each block that is left, its index in left
	for _, batch := range slices.Backward(newestFirst) {
		parent := api.Block{Number: batch.First - 1, Hash: batch.Parent}
		for _, hash := range batch.Hashes {
			b := api.Block{Number: parent.Number + 1, Hash: hash}
			k, isLeft := branchOf[b]
			if !isLeft {
				k, isLeft = branchOf[parent]
			}
			if !isLeft && shown.hasRivalOf(b, parent) {
				if isLeft, err = mayBeChild(ctx, nodes, hash, parent); err != nil {
					return nil, err
				} else if !isLeft {
					break
				}
				k, left = len(left), append(left, Left{ChainID: chain.ID, First: b, PostedIn: batch.in})
			}
			if parent = b; isLeft {
				branchOf[b], left[k].Last = k, max(left[k].Last, b.Number)
			}
		}
	}
	return left, nil
}

// branch has the hash that a chain's nodes show at each number.
type branch map[uint64]common.Hash

// forkPatience is the time that a chain has to build its next block, or its nodes to catch up.
const forkPatience = 30 * time.Second

// branchPastForks waits until the nodes have reached the lowest block, which is final, and show a block wherever the chain has posted two.
func branchPastForks(ctx context.Context, nodes *ethrpc.Chain, lowest uint64, batches []posted) (branch, error) {
	for began := time.Now(); ; {
		shown, err := branchDownTo(ctx, nodes, lowest)
		if err != nil {
			return nil, err
		}
		if _, reached := shown[lowest]; !reached {
			err = fmt.Errorf("its nodes are below its finalized block %d", lowest)
		} else if number, found := shown.forkAbove(batches); found {
			err = fmt.Errorf("it has posted two blocks %d, and its nodes show neither", number)
		} else {
			return shown, nil
		}
		if time.Since(began) > forkPatience || !sleep.For(ctx, time.Second) {
			return nil, fmt.Errorf("%w; try again once they have caught up", err)
		}
	}
}

func branchDownTo(ctx context.Context, nodes *ethrpc.Chain, lowest uint64) (branch, error) {
	head, err := nodes.Concurred(ctx, (*ethrpc.Node).Head)
	if err != nil {
		return nil, err
	}
	shown := branch{}
	return shown, walkBack(ctx, nodes, head, head.Number-min(head.Number, lowest), func(header ethrpc.Header) (bool, error) {
		shown[header.Number] = header.Hash
		return false, nil
	})
}

// hasRivalOf reports whether the branch has a block's parent, and another child of it.
// A batch that forks from neither the branch nor a block that was left settles nothing, and needs no voiding.
func (s branch) hasRivalOf(b, parent api.Block) bool {
	below, hasParent := s[parent.Number]
	rival, reached := s[b.Number]
	return hasParent && below == parent.Hash && reached && rival != b.Hash
}

// forkAbove finds a number, above the branch, at which the batches that extend it part. Nodes that are behind cannot say which way the chain went.
func (s branch) forkAbove(batches []posted) (number uint64, found bool) {
	top := slices.Max(slices.Collect(maps.Keys(s)))
	childOf := map[api.Block]common.Hash{{Number: top, Hash: s[top]}: {}} // zero until one is posted
	for _, batch := range slices.Backward(batches) {
		parent := api.Block{Number: batch.First - 1, Hash: batch.Parent}
		for _, hash := range batch.Hashes {
			b := api.Block{Number: parent.Number + 1, Hash: hash}
			switch child, extends := childOf[parent]; {
			case extends && child == common.Hash{}:
				childOf[parent], childOf[b] = hash, common.Hash{}
			case extends && child != hash:
				return b.Number, true
			}
			parent = b
		}
	}
	return 0, false
}

// mayBeChild is false for a real block that a batch has put in the wrong place. Voiding its hash would undo it where it belongs.
func mayBeChild(ctx context.Context, nodes *ethrpc.Chain, hash common.Hash, parent api.Block) (bool, error) {
	header, err := nodes.Header(ctx, hash)
	if errors.Is(err, ethrpc.ErrNotFound) {
		return true, nil
	}
	return header.Parent == parent.Hash, err
}
