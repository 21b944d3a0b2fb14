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
	if last.stillHolds(s, ceiling, floor) {
		return last
	}
	next := lowering{ceiling: ceiling, result: slices.Clone(ceiling), serials: make([]uint64, len(ceiling))}
	for i, height := range ceiling {
		next.serials[i] = s.chains[i].slot(height).serial()
	}
	last.resume(s, next.result, floor)
	return next
}

// stillHolds reports whether a ceiling has the very blocks of the last, and the floor is the last result. Most records
// leave most levels so.
func (last lowering) stillHolds(s *State, ceiling, floor Cut) bool {
	if !slices.Equal(ceiling, last.ceiling) || !slices.Equal(floor, last.result) {
		return false
	}
	for i, height := range ceiling {
		if s.chains[i].slot(height).serial() != last.serials[i] {
			return false
		}
	}
	return true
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
	mayRise, found := make([]bool, len(cut)), make([]int, 0, len(cut))
	for i, height := range cut {
		if mayRise[i] = height > last.ceiling[i] || s.chains[i].slot(height).serial() > last.serials[i]; mayRise[i] {
			found = append(found, i)
		}
	}
	// Each pass looks only at the chains that the pass before has found, so no entry of a reach is read twice.
	for len(found) > 0 {
		latest := found
		found = found[len(found):]
		for i, height := range cut {
			if !mayRise[i] && last.result[i] < height && last.lackedAny(s.chains[i].slot(height).reach(), latest) {
				mayRise[i], found = true, append(found, i)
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
func (last lowering) lackedAny(r reach, chains []int) bool {
	for _, j := range chains {
		if j < len(r.base) && r.on(j) > last.result[j] {
			return true
		}
	}
	return false
}
