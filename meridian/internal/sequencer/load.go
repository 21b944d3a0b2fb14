package sequencer

import (
	"slices"
	"time"

	"github.com/meridian-network/belay/meridian/internal/control"
)

// A block carries the load of the block time that ends when it is due.

// overlap returns the share of a block's time that lies between two moments.
func (s *sequencer) overlap(number uint64, from, to time.Time) float64 {
	due := s.pace.Due(number)
	late, early := max(0, from.Sub(due.Add(-s.pace.BlockTime))), max(0, due.Sub(to))
	return max(0, 1-float64(late+early)/float64(s.pace.BlockTime))
}

func (s *sequencer) stop() time.Time { return s.plan.Start.Add(s.plan.Workload.Duration) }

// rate returns the messages a second, over all chains and without bursts, behind a chain's block.
func (s *sequencer) rate(chain int, number uint64) float64 {
	if !s.options.Endless && !s.plan.Chains[chain].Due(number-1).Before(s.stop()) {
		return 0
	}
	return s.plan.Workload.Traffic.MessagesPerSecond
}

// surge returns the share that bursts add to a block's load. Bursts that overlap multiply each other.
func (s *sequencer) surge(number uint64, bursts []control.Order) float64 {
	var edges []time.Time
	for _, burst := range bursts {
		edges = append(edges, burst.At, burst.At.Add(burst.Event.For))
	}
	slices.SortFunc(edges, time.Time.Compare)
	var added float64
	for k := 1; k < len(edges); k++ {
		factor := 1.0
		for _, burst := range bursts {
			if !burst.At.After(edges[k-1]) && !burst.At.Add(burst.Event.For).Before(edges[k]) {
				factor *= max(1, burst.Event.Factor)
			}
		}
		added += (factor - 1) * s.overlap(number, edges[k-1], edges[k])
	}
	return added
}

// load returns how many messages a block emits, and is asked to consume. It needs s.mu.
// A burst only adds logs, so what others have foreseen of the block stays true.
func (s *sequencer) load(number uint64) (emitted, consumed int) {
	w, self := s.plan.Workload, s.options.Index
	rate := s.rate(self, number)
	extra := rate * s.surge(number, s.state.Bursts)
	emitted = s.plan.Quota(self, number, rate) + s.plan.Quota(self, number, extra)
	if len(w.Sources(self)) == 0 {
		return emitted, 0
	}
	// The chains that have sources make up for those that have none.
	consuming := 1.0
	for chain, sources := range w.Traffic.Sources {
		if len(sources) == 0 {
			consuming -= s.plan.Shares[chain]
		}
	}
	return emitted, s.plan.Quota(self, number, rate/consuming) + s.plan.Quota(self, number, extra/consuming)
}
