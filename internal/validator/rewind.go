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
