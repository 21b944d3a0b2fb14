package sequencer

import (
	"context"
	"time"

	"github.com/meridian-network/belay/meridian/internal/bulk"
	"github.com/meridian-network/belay/meridian/internal/workload"
)

const (
	// PrepareMargin is how long before the start preparing ends, so that none of it is left to do in the run.
	PrepareMargin = 200 * time.Millisecond
	// maxPrepared bounds the blocks that a chain prepares. Each takes half a kilobyte, and a third of a byte for each log.
	maxPrepared = 1024
)

// IsHeavy reports whether a workload has so many messages that the simulator is short of CPU.
func IsHeavy(w *workload.Workload) bool { return w.Traffic.MessagesPerSecond >= 200_000 }

// attempt names a block that a chain may build.
type attempt struct {
	number uint64
	// earlier counts the blocks that the chain has published at that number before.
	earlier int
}

// prepare hashes the plain logs and the messages of the blocks that the chain is likely to build, for as long as the
// run has not begun. A block that it has not prepared is the same, and is hashed when it is built.
func (s *sequencer) prepare(ctx context.Context) {
	ctx, cancel := context.WithDeadline(bulk.Ahead(ctx), s.plan.Start.Add(-PrepareMargin))
	defer cancel()
	s.plan.Prepare()
	for _, a := range s.likelyAttempts() {
		s.mu.Lock()
		emitted, consumed := s.load(a.number)
		s.mu.Unlock()
		block := s.plan.Describe(s.options.Index, a.number, a.earlier, emitted)
		if ctx.Err() != nil || s.node.Prepare(ctx, block, consumed) != nil || s.stock.Add(ctx, block) != nil {
			return // The time is up.
		}
	}
}

// likelyAttempts lists the blocks that scheduled cascades would have the chain rebuild, and then those of its schedule.
// Rebuilds come first, as the simulator is then at its busiest.
func (s *sequencer) likelyAttempts() (all []attempt) {
	rebuilds := map[uint64]int{}
	for _, e := range s.plan.Workload.Schedule() {
		if e.Do != workload.Rollback && e.Do != workload.Cycle {
			continue
		}
		at, reach := s.plan.Start.Add(e.At), time.Duration(max(e.Depth, 1))*s.plan.Chains[e.Chain].BlockTime
		for number := s.pace.NumberAt(at.Add(-reach)) + 1; number <= s.pace.NumberAt(at) && len(all) < maxPrepared; number++ {
			rebuilds[number]++
			all = append(all, attempt{number, rebuilds[number]})
		}
	}
	for number := s.pace.Anchor + 1; number <= s.pace.NumberAt(s.stop())+1 && len(all) < maxPrepared; number++ {
		all = append(all, attempt{number, 0})
	}
	return all
}
