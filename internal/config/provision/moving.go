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
	if chain.BlockTime == 0 {
		return nil
	}
	nodes := ethrpc.New(chain, logger)
	defer nodes.Close()
	first, err := nodes.Concurred(ctx, (*ethrpc.Node).Head)
	lowest, pace := first.Number, min(chain.BlockTime/4, time.Second)
	// Polls are counted, and not time, as this process may be paused.
	for polls := max(frozenAfterBlocks*chain.BlockTime, time.Second) / pace; err == nil && polls > 0 && sleep.For(ctx, pace); polls-- {
		var head ethrpc.Header
		if head, err = nodes.Concurred(ctx, (*ethrpc.Node).Head); err == nil && head.Number > lowest {
			return nil
		}
		lowest = head.Number
	}
	if err != nil {
		return err
	}
	return fmt.Errorf("its nodes are frozen at block %d; try again once they follow the chain", lowest)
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
	return awaitRise(ctx, witness, logger) == nil
}

// headTime returns the timestamp of a chain's head, or zero if its nodes do not say.
func headTime(ctx context.Context, chain config.Chain, logger *slog.Logger) uint64 {
	nodes := ethrpc.New(chain, logger)
	defer nodes.Close()
	head, _ := nodes.Concurred(ctx, (*ethrpc.Node).Head)
	return head.Time
}
