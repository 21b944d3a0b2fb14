package sequencer

import "time"

// rebuildGap returns the least time between two blocks of a rewound chain.
func (s *sequencer) rebuildGap() time.Duration {
	if speed := s.plan.Workload.Network.RebuildSpeed; speed != 0 {
		return time.Duration(float64(s.pace.BlockTime) / speed)
	}
	return 0
}

// noteRebuilding is called as the round's block is published. Only a rewind slows a chain: one that is behind for any
// other reason catches up at once. It needs s.mu.
func (r *round) noteRebuilding() {
	now, speed := time.Now(), r.plan.Workload.Network.RebuildSpeed
	rebuilding := speed != 0 && (r.bare || !r.rebuiltAt.IsZero())
	if !rebuilding || now.Add(r.rebuildGap()).Before(r.pace.Due(r.block.Number+1)) {
		r.rebuiltAt, r.rebuildTakes = time.Time{}, 0
		return
	}
	if r.rebuiltAt = now; r.bare {
		r.rebuildTakes += time.Duration(float64(now.Sub(r.pace.Due(r.block.Number))) / (speed - 1))
	}
}
