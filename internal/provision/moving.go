package provision

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/ethrpc"
)

// frozenAfterBlocks is how many block times a head may stand still.
const frozenAfterBlocks = 4

// awaitRise returns once a chain's nodes show a higher head than they did at the call, and fails if they are frozen.
// The nodes of a chain with no block time never are.
func awaitRise(ctx context.Context, chain config.Chain, logger *slog.Logger) error {
	return watchForRise(ctx, chain, logger)()
}

// watchForRise is [awaitRise] in two steps, so that the wait overlaps other work. It notes the head, and returns the wait.
func watchForRise(ctx context.Context, chain config.Chain, logger *slog.Logger) (await func() error) {
	if chain.BlockTime == 0 {
		return func() error { return nil }
	}
	lowest, err := headOf(ctx, chain, logger)
	return func() error {
		pace := min(chain.BlockTime/4, time.Second)
		// Polls are counted, and not time, as this process may be paused.
		for polls := max(frozenAfterBlocks*chain.BlockTime, time.Second) / pace; err == nil; polls-- {
			var head ethrpc.Header
			if head, err = headOf(ctx, chain, logger); err != nil || head.Number > lowest.Number {
				break
			}
			if lowest = head; polls == 0 || !sleep.For(ctx, pace) {
				return fmt.Errorf("its nodes are frozen at block %d; try again once they follow the chain", head.Number)
			}
		}
		return err
	}
}

func headOf(ctx context.Context, chain config.Chain, logger *slog.Logger) (ethrpc.Header, error) {
	nodes := ethrpc.New(chain, logger)
	defer nodes.Close()
	return nodes.Concurred(ctx, (*ethrpc.Node).Head)
}

// AwaitSettlement fails if settlement's nodes are frozen, and so may hide the batches that replaced others.
func AwaitSettlement(ctx context.Context, network config.Network, logger *slog.Logger) error {
	settlement := network.Settlement.Chain
	if settlement.BlockTime == 0 || keepsUp(ctx, settlement, network.Chains, logger) {
		return nil
	}
	if err := awaitRise(ctx, settlement, logger); err != nil {
		return fmt.Errorf("reading settlement: %w", err)
	}
	return nil
}

// keepsUp spares the wait for settlement's next block, if no chain's head is far newer than its own: a batch that is newer
// than a frozen head by less is not yet final. The newest chain must be seen to move, as all nodes may have frozen together.
// If that chain is the slower of the two, nothing would be spared.
func keepsUp(ctx context.Context, settlement config.Chain, chains []config.Chain, logger *slog.Logger) bool {
	latest := headTime(ctx, settlement, logger) + uint64(frozenAfterBlocks*settlement.BlockTime/time.Second)
	var witness config.Chain
	var newest uint64
	for _, chain := range chains {
		switch at := headTime(ctx, chain, logger); {
		case at > latest:
			return false
		case at >= newest && chain.BlockTime > 0:
			witness, newest = chain, at
		}
	}
	return witness.BlockTime <= settlement.BlockTime && awaitRise(ctx, witness, logger) == nil
}

// headTime returns the timestamp of a chain's head, or zero if its nodes do not say.
func headTime(ctx context.Context, chain config.Chain, logger *slog.Logger) uint64 {
	head, _ := headOf(ctx, chain, logger)
	return head.Time
}
