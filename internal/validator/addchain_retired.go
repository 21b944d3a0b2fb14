package validator

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/config/provision"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

// A retired chain's finalized head does not rise, so a new chain's anchor may be far later. The blocks in between are read instead:
// one that consumed from above that head rests on what will never be final. They may be too many for one call, so the next goes on from there.

// retiredReadingTurn is how long one call reads them.
const retiredReadingTurn = 2 * time.Second

// retiredReading says that a chain's blocks from its anchor down to next consumed nothing from above those heads.
type retiredReading struct {
	anchor common.Hash
	heads  map[message.ChainID]uint64
	next   ethrpc.Header
}

// restsOnRetired fails unless all that an anchor and the blocks below it have consumed from retired chains is finalized.
func (v *Validator) restsOnRetired(ctx context.Context, state *safety.State, nodes *ethrpc.Chain, anchor ethrpc.Header) (err error) {
	reading, from := retiredReading{anchor.Hash, map[message.ChainID]uint64{}, anchor}, uint64(provision.AnyTime)
	for i := range state.Network().Chains {
		if c := state.Chain(i); c.Retired() {
			reading.heads[c.ID()], from = c.Height(api.Finalized), min(from, c.At(c.Height(api.Finalized)).Time)
		}
	}
	if last := v.retiredReading.Load(); last != nil && last.anchor == anchor.Hash && maps.Equal(last.heads, reading.heads) {
		reading = *last
	}
	began, errTurnOver := time.Now(), errors.New("the turn is over")
	err = provision.EachConsumed(ctx, nodes, reading.next, from, func(header ethrpc.Header, consumed []ethrpc.Consumed) error {
		for _, m := range consumed {
			if head, retired := reading.heads[m.ChainID]; retired && !m.Malformed && m.BlockNumber > head {
				return fmt.Errorf("its block %d consumes from block %d of chain %v, which is retired, and finalized only up to block %d. "+
					"Unless that rises, the chain can be added only once it has replaced its block %[1]d", header.Number, m.BlockNumber, m.ChainID, head)
			}
		}
		if header.Hash != reading.next.Hash && time.Since(began) > retiredReadingTurn {
			reading.next = header
			return errTurnOver
		}
		return nil
	})
	if errors.Is(err, errTurnOver) {
		v.retiredReading.Store(&reading)
		return &api.Error{Code: api.CodeRetry, Message: fmt.Sprintf("%s, and has come down to its block %d", api.StillReading, reading.next.Number)}
	}
	return err
}
