package safety

import "slices"

// Stamp says how things stood when a notice was made. With it, the notices that a checkpoint
// keeps can be held against an operator's limits just as they were when they came.
type Stamp struct {
	// ChainTime is [State.ChainTime]. It is zero for a notice from a checkpoint of an earlier version.
	ChainTime uint64
	// Halts counts the halts that had begun, and InForce has the numbers of those that had not ended.
	Halts   uint64
	InForce []uint64
}

// ChainTime is the median of the chains' newest timestamps, which a few stalled or wrong chains cannot move.
func (s *State) ChainTime() uint64 {
	times := s.cutOf(func(c *chain) uint64 { return c.at(c.known()).Time })
	if slices.Sort(times); len(times) == 0 {
		return 0
	}
	return times[len(times)/2]
}

func (s *State) stamp() Stamp {
	stamp := Stamp{ChainTime: s.ChainTime(), Halts: uint64(len(s.halts))}
	for _, halt := range s.inForce {
		stamp.InForce = append(stamp.InForce, uint64(halt.Number))
	}
	return stamp
}

// StampOf returns the stamp of a notice that is kept.
func (s *State) StampOf(notice uint64) Stamp { return s.notices.stamps[notice-s.OldestNotice()] }
