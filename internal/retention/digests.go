package retention

import (
	"context"
	"errors"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/cluster"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

// AgreedDigests implements [logindex.Digests]. It needs no confirmed state, as final blocks never change.
type AgreedDigests struct{ Replica *cluster.Replica }

func (d AgreedDigests) Of(chain message.ChainID, first uint64) common.Hash {
	return d.Replica.Load().ArchivedDigest(chain, first)
}

func (d AgreedDigests) Objects(chain message.ChainID) []uint64 {
	return d.Replica.Load().ArchivedObjects(chain)
}

func (d AgreedDigests) HasReceipt(chain message.ChainID, first uint64) bool {
	return d.Replica.Load().HasReceipt(chain, first)
}

func (d AgreedDigests) SetReceipt(
	ctx context.Context, chain message.ChainID, first uint64, digest common.Hash, given bool,
) error {
	i, _ := d.Replica.Load().IndexOf(chain)
	_, err := d.Replica.Propose(ctx, &safety.Receipt{Chain: uint32(i), First: first, Digest: digest, Withdrawn: !given})
	return err
}

func (d AgreedDigests) Replace(ctx context.Context, chain message.ChainID, first uint64, old, with common.Hash) error {
	snapshot := d.Replica.Load()
	if snapshot.ArchivedDigest(chain, first) == with {
		return nil
	}
	i, _ := snapshot.IndexOf(chain)
	record := &safety.Archived{Chain: uint32(i), First: first, Digest: with, Replaces: old}
	if _, err := snapshot.Apply(record); err != nil {
		return err
	}
	snapshot, err := d.Replica.Propose(ctx, record)
	if err == nil && snapshot.ArchivedDigest(chain, first) != with {
		return errors.New("another validator's came first")
	}
	return err
}
