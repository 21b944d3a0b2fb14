package safety

import "slices"

// Stamp says how things stood when a notice was made. With it, the notices that a checkpoint
// keeps can be held against an operator's limits just as they were when they came.
type Stamp struct {
	// ChainTime is the median of the chains' newest timestamps. It is zero for a notice from a checkpoint of an earlier version.
	ChainTime uint64
	// Halts counts the halts that had begun, and InForce has the numbers of those that had not ended.
	Halts   uint64
	InForce []uint64
	// LatestTime is the latest of those timestamps. It is zero before [Rules3].
	LatestTime uint64 `rlp:"optional"`
}

// Stamp returns the one that a notice would get now.
func (s *State) Stamp() Stamp {
	stamp := Stamp{Halts: uint64(s.halts.count())}
	times := s.cutOf(func(c *chain) uint64 { return c.slot(c.known()).time() })
	if slices.Sort(times); len(times) > 0 {
		if stamp.ChainTime = times[len(times)/2]; s.rules >= Rules3 {
			stamp.ChainTime, stamp.LatestTime = times[(len(times)-1)/2], times[len(times)-1] // One chain of two must not set both.
		}
	}
	for _, halt := range s.inForce {
		stamp.InForce = append(stamp.InForce, uint64(halt.Number))
	}
	return stamp
}

// StampOf returns the stamp of a notice that is kept.
func (s *State) StampOf(notice uint64) Stamp { return s.notices.stamps[notice-s.OldestNotice()] }
