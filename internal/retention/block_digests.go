package retention

import (
	"context"
	"errors"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/cluster"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

// AgreedBlocks implements [archive.BlockDigests].
type AgreedBlocks struct{ Replica *cluster.Replica }

func (d AgreedBlocks) Allowed() bool { return d.Replica.Load().Rules() >= safety.Rules4 }

func (d AgreedBlocks) Of(chain message.ChainID, b api.Block) (common.Hash, bool) {
	return d.Replica.Load().BlockDigest(chain, b)
}

func (d AgreedBlocks) Between(chain message.ChainID, first, end uint64) []api.Block {
	return d.Replica.Load().ArchivedBlocks(chain, first, end)
}

func (d AgreedBlocks) IsFinalHeight(chain message.ChainID, number uint64) bool {
	snapshot := d.Replica.Load()
	i, known := snapshot.IndexOf(chain)
	return known && number <= snapshot.Chain(i).Height(api.Finalized)
}

func (d AgreedBlocks) Replace(ctx context.Context, chain message.ChainID, b api.Block, old, with common.Hash, final bool) error {
	return d.propose(ctx, chain, func(i uint32) safety.Record {
		return &safety.ArchivedBlock{Chain: i, Block: b, Digest: with, Replaces: old, Final: final}
	})
}

func (d AgreedBlocks) Forget(ctx context.Context, chain message.ChainID, first, end uint64) error {
	return d.propose(ctx, chain, func(i uint32) safety.Record { return &safety.ForgetBlocks{Chain: i, First: first, End: end} })
}

// propose appends no record that the core would refuse.
func (d AgreedBlocks) propose(ctx context.Context, chain message.ChainID, recordFor func(chain uint32) safety.Record) error {
	snapshot := d.Replica.Load()
	i, known := snapshot.IndexOf(chain)
	if !known {
		return errors.New("the chain is not agreed")
	}
	record := recordFor(uint32(i))
	_, err := snapshot.Apply(record)
	if err == nil {
		_, err = d.Replica.Propose(ctx, record)
	} else if errors.Is(err, safety.ErrNoNews) {
		return nil
	}
	return err
}
