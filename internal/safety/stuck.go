package safety

// lowering is how a level was last found. It only saves time, and is in no checkpoint.
//
// Blocks of one timestamp can each consume from the next, on two chains in turn. If the last of them cannot
// rise, lowering a ceiling takes a step for each, and would take them all again after every record of any chain.
type lowering struct {
	// ceiling has each chain's highest candidate, and serials its Serial.
	ceiling, result Cut
	serials         []uint64
}

// keepStuck lowers a ceiling at once, to the last result, on each chain that cannot have risen since. Such a
// chain has the same block at its ceiling as then, and what that block lacked is all on other such chains.
func (last lowering) keepStuck(s *State, ceiling Cut, serials []uint64) {
	if len(last.result) != len(ceiling) {
		return
	}
	mayRise := make([]bool, len(ceiling))
	for i := range ceiling {
		mayRise[i] = ceiling[i] != last.ceiling[i] || serials[i] != last.serials[i]
	}
	for spread := true; spread; {
		spread = false
		for i := range ceiling {
			if !mayRise[i] && last.result[i] < ceiling[i] && last.lackedAny(s.chains[i].at(ceiling[i]).Reach, mayRise) {
				mayRise[i], spread = true, true
			}
		}
	}
	for i := range ceiling {
		if !mayRise[i] {
			ceiling[i] = last.result[i]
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
