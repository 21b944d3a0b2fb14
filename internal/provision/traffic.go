package provision

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/ethrpc"
)

const (
	// Of a chain's measuredBlocks, sampledBlocks are read, or as many as have sampledLogs.
	// Only the sum over the chains is wanted, so beyond fullySampled chains each has a smaller sample.
	sampledBlocks, sampledLogs, fullySampled = 16, 40_000, 12
	// Blocks that span less than minTrafficSeconds show no rate.
	minTrafficSeconds = 10
)

// MeasureTraffic returns how many bytes the chains' recent blocks take each second, given the size of a block with so
// many logs. The error names the chains that could not be read, and the result is then that of the others.
func MeasureTraffic(
	ctx context.Context, chains []config.Chain, blockBytes func(logs int) int64, logger *slog.Logger,
) (bytesPerSecond float64, _ error) {
	rates, failures := make([]float64, len(chains)), make([]error, len(chains))
	var reading sync.WaitGroup
	for i, chain := range chains {
		reading.Go(func() {
			nodes := ethrpc.New(chain, logger)
			defer nodes.Close()
			var err error
			if rates[i], err = trafficOf(ctx, nodes, max(1, len(chains)/fullySampled), blockBytes); err != nil {
				failures[i] = fmt.Errorf("chain %s: %w", api.Label(chain.ID, chain.Name), err)
			}
		})
	}
	reading.Wait()
	for _, rate := range rates {
		bytesPerSecond += rate
	}
	return bytesPerSecond, errors.Join(failures...)
}

// trafficOf divides the size of its sample by thinning.
func trafficOf(ctx context.Context, nodes *ethrpc.Chain, thinning int, blockBytes func(logs int) int64) (float64, error) {
	recent, err := recentHeaders(ctx, nodes)
	if err != nil || len(recent) < 2 {
		return 0, err
	}
	gaps, seconds := len(recent)-1, float64(recent[0].Time)-float64(recent[len(recent)-1].Time)
	if seconds < minTrafficSeconds {
		return 0, nil
	}
	var blocks, logs, sizeBytes int64
	wanted := max(2, sampledBlocks/thinning)
	for i := 0; i < gaps && logs < int64(sampledLogs/thinning); i += (gaps + wanted - 1) / wanted {
		read, err := nodes.Logs(ctx, recent[i])
		if err != nil {
			return 0, err
		}
		blocks, logs, sizeBytes = blocks+1, logs+int64(len(read.Hashes)), sizeBytes+blockBytes(len(read.Hashes))
	}
	return float64(sizeBytes) / float64(blocks) * float64(gaps) / seconds, nil
}
