package sequencer

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/meridian/internal/control"
	"github.com/meridian-network/belay/meridian/internal/sleep"
)

// agentPatience is how long the batcher asks its agent for a block, again every agentPace.
const agentPatience, agentPace = time.Second, 20 * time.Millisecond

// handToBatcher has the batcher get the branch up to a number through the chain's agent, if there is one. It reports
// whether that worked. A batch has only hashes, so the last block's header is enough.
func (s *sequencer) handToBatcher(ctx context.Context, number uint64) bool {
	if len(s.options.Agents) == 0 {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, agentPatience+4*s.plan.Workload.Network.LongestDelay())
	defer cancel()
	for {
		err := s.readThroughAgent(ctx, number)
		if err == nil {
			return true
		}
		if !sleep.For(ctx, agentPace) {
			slog.Warn("the batcher got no block from its agent", "number", number, "err", err)
			return false
		}
	}
}

func (s *sequencer) readThroughAgent(ctx context.Context, number uint64) error {
	var header struct{ Hash common.Hash }
	agent := s.options.Agents[s.options.Index]
	if err := control.Call(ctx, agent, &header, "eth_getHeaderByNumber", hexutil.Uint64(number)); err != nil {
		return err
	}
	if b := s.node.Find(header.Hash); b == nil || b.Number != number {
		return errors.New("it gave none of the chain's blocks at that height")
	}
	return nil
}
