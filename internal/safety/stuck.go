package safety

import "slices"

// lowering is how a level, or the cut of an age, was last found. It only saves time, and is in no checkpoint.
//
// Blocks of one timestamp can each consume from the next, on two chains in turn. If the last of them cannot
// rise, lowering a ceiling takes a step for each, and would take them all again after every record of any chain.
type lowering struct {
	// ceiling has each chain's highest candidate, and serials its Serial.
	ceiling, result Cut
	serials         []uint64
}

// lowerFrom returns the lowering of a ceiling, given the one before.
func (s *State) lowerFrom(last lowering, ceiling, floor Cut) lowering {
	next := lowering{ceiling: ceiling, result: slices.Clone(ceiling), serials: make([]uint64, len(ceiling))}
	for i, height := range ceiling {
		next.serials[i] = s.chains[i].at(height).Serial
	}
	last.resume(s, next.result, floor)
	return next
}

// resume is [State.lower], but it ends once it has come down to the blocks that were searched last time.
func (last lowering) resume(s *State, ceiling, floor Cut) {
	for moved, forcedBy := true, map[int]int{}; moved; {
		last.keepStuck(s, ceiling)
		moved = s.lowerOnce(ceiling, floor, forcedBy)
	}
}

// keepStuck lowers a cut at once, to the last result, on each chain that cannot have risen since. Such a chain's block
// in the cut was under the last ceiling too, and what that block lacked is all on other such chains.
func (last lowering) keepStuck(s *State, cut Cut) {
	if len(last.result) != len(cut) {
		return
	}
	mayRise := make([]bool, len(cut))
	for i, height := range cut {
		mayRise[i] = height > last.ceiling[i] || s.chains[i].at(height).Serial > last.serials[i]
	}
	for spread := true; spread; {
		spread = false
		for i, height := range cut {
			if !mayRise[i] && last.result[i] < height && last.lackedAny(s.chains[i].at(height).Reach, mayRise) {
				mayRise[i], spread = true, true
			}
		}
	}
	for i := range cut {
		if !mayRise[i] {
			cut[i] = min(cut[i], last.result[i])
		}
	}
}

// lackedAny reports whether a reach went beyond the last result on any of some chains.
func (last lowering) lackedAny(reach []uint64, chains []bool) bool {
	for j, height := range reach {
		if chains[j] && height > last.result[j] {
			return true
		}
	}
	return false
}
