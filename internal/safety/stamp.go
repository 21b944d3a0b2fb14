package safety

import "slices"

// Stamp says how things stood when a notice was made. With it, the notices that a checkpoint
// keeps can be held against an operator's limits just as they were when they came.
type Stamp struct {
	// ChainTime is the median of the chains' newest timestamps, which a few stalled or wrong chains cannot move.
	// It is zero for a notice from a checkpoint of an earlier version.
	ChainTime uint64
	// Halts counts the halts that had begun, and InForce has the numbers of those that had not ended.
	Halts   uint64
	InForce []uint64
}

func (s *State) stamp() Stamp {
	times := s.cutOf(func(c *chain) uint64 { return c.at(c.known()).Time })
	slices.Sort(times)
	stamp := Stamp{Halts: uint64(len(s.halts))}
	if len(times) > 0 {
		stamp.ChainTime = times[len(times)/2]
	}
	for _, halt := range s.inForce {
		stamp.InForce = append(stamp.InForce, uint64(halt.Number))
	}
	return stamp
}

// StampOf returns the stamp of a notice that is kept.
func (s *State) StampOf(notice uint64) Stamp { return s.notices.stamps[notice-s.OldestNotice()] }
