package provision

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/ethrpc"
)

const (
	// measuredBlocks is how many recent blocks show a chain's pace.
	measuredBlocks = 100
	// Fewer gaps between blocks than minGaps, or fewer seconds in all than minSpan, show none.
	minGaps, minSpan = 3, 3
	// A node is frozen after four block times, so a steady chain has no gap over three.
	maxGapBlockTimes = 3
	// Among this many gaps, one long one is an outage rather than the chain's habit.
	gapsPerOutage = 20
	// clockSlackSeconds allows for the clocks, and for a block's way to the nodes.
	clockSlackSeconds = 2
)

// MeasureBlockTime returns a chain's usual time between blocks, or zero if it keeps no steady pace.
func MeasureBlockTime(ctx context.Context, chain config.Chain, logger *slog.Logger) (time.Duration, error) {
	nodes := ethrpc.New(chain, logger)
	defer nodes.Close()
	now := time.Now()
	recent, err := recentHeaders(ctx, nodes)
	if err != nil {
		return 0, err
	}
	var stamps []uint64
	for _, header := range slices.Backward(recent) {
		stamps = append(stamps, header.Time)
	}
	return steadyPace(stamps, now), nil
}

// recentHeaders returns a chain's head and its last measuredBlocks, the newest first.
func recentHeaders(ctx context.Context, nodes *ethrpc.Chain) ([]ethrpc.Header, error) {
	head, err := nodes.Concurred(ctx, (*ethrpc.Node).Head)
	if err != nil {
		return nil, err
	}
	ancestors, _ := nodes.Ancestors(ctx, head, measuredBlocks) // A pruned node has fewer, which may be enough.
	// Genesis is often dated long before the first block.
	isGenesis := func(h ethrpc.Header) bool { return h.Number == 0 }
	return slices.DeleteFunc(append([]ethrpc.Header{head}, ancestors...), isGenesis), ctx.Err()
}

// steadyPace returns the median gap between timestamps, or zero if a chain that went on
// as it has would sometimes be taken for frozen. Timestamps count whole seconds, so a chain
// with several blocks a second gets one second. That only makes a frozen node slower to show.
func steadyPace(stamps []uint64, now time.Time) time.Duration {
	var gaps []uint64
	for i := 1; i < len(stamps); i++ {
		gaps = append(gaps, stamps[i]-stamps[i-1])
	}
	slices.Sort(gaps)
	if len(gaps) >= gapsPerOutage {
		gaps = gaps[:len(gaps)-1]
	}
	var span uint64
	for _, gap := range gaps {
		span += gap
	}
	if len(gaps) < minGaps || span < minSpan {
		return 0
	}
	usual := max(gaps[(len(gaps)-1)/2], 1)
	longest, idle := gaps[len(gaps)-1], now.Unix()-int64(stamps[len(stamps)-1])-clockSlackSeconds
	if max(longest, uint64(max(idle, 0))) > maxGapBlockTimes*usual {
		return 0
	}
	return time.Duration(usual) * time.Second
}
