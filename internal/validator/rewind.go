package validator

import (
	"context"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

// AnnounceRewind records that a chain's sequencer has dropped its blocks from first to last.
func (v *Validator) AnnounceRewind(ctx context.Context, chain message.ChainID, first, last api.Block) error {
	_, i, err := v.readChain(ctx, chain)
	if err == nil {
		_, err = v.change(ctx, &safety.Rewind{Chain: uint32(i), First: first, Last: last})
	}
	return err
}

// Abandon stops the waiting for a silent chain, and returns the number of the notice.
func (v *Validator) Abandon(ctx context.Context, request api.AbandonRequest) (uint64, error) {
	snapshot, i, err := v.readChain(ctx, request.ChainID)
	if err != nil {
		return 0, err
	}
	following := v.following.Load()
	switch chains := following.chains(); {
	case snapshot.Chain(i).Abandoned():
	case i >= len(chains) || !v.silent(chains[i].Watcher):
		return 0, refused("chain %s is not silent", request.ChainID)
	case v.silent(following.settlement):
		return 0, refused("settlement is silent too, so nobody can tell which of chain %s's blocks are posted", request.ChainID)
	}
	record := &safety.Abandon{Chain: uint32(i), Revision: snapshot.Chain(i).Revision(), Retire: request.Retire, Act: act(request.By, request.Reason)}
	if snapshot, err = v.change(ctx, record); err != nil {
		return 0, err
	}
	notice, _ := snapshot.Chain(i).Abandonment()
	return notice, nil
}
