package sequencer

import "time"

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

// load returns how many messages a block emits, and is asked to consume. It needs s.mu.
// A burst only adds logs, so what others have foreseen of the block stays true.
func (s *sequencer) load(number uint64) (emitted, consumed int) {
	w, self := s.plan.Workload, s.options.Index
	rate, extra := s.rate(self, number), 0.0
	for _, burst := range s.state.Bursts {
		// It reaches only blocks that have not been begun, so it is shifted by the longest lead.
		from := burst.At.Add(s.maxLead())
		extra += rate * max(0, burst.Event.Factor-1) * s.overlap(number, from, from.Add(burst.Event.For))
	}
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
