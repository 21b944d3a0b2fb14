package safety

import (
	"slices"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

// A restore loses the chains that were added since its saved log, and nothing on settlement shows that there were any.
// The operator may then confirm the chains without one. So the cluster notes until when the lost log may have judged
// blocks. An earlier block that consumes from an unknown chain waits, as it may be sound, or even have been finalized.
//
// A lost chain must also not come back as a new one. From another anchor than it had, blocks that were trusted would be
// judged, or the reverse. So no new chain is added until all that the lost log may have judged is finalized.

// MayHaveHadOtherChains reports whether a log that a restore has lost may have judged a block, with some number and timestamp.
func (s *State) MayHaveHadOtherChains(chain int, number, time uint64) bool {
	isEarly := s.lostUntil > 0 && time <= s.lostUntil
	return s.unconfirmed || isEarly || s.mayHaveBeenFinal(&s.chains[chain], number)
}

// ChainBehindRestore returns the index of a chain that has yet to finalize every block which such a log may have judged.
func (s *State) ChainBehindRestore() (index int, found bool) {
	for i := range s.chains {
		c := s.Chain(i)
		if final := c.At(c.Height(api.Finalized)); !c.Retired() && s.MayHaveHadOtherChains(i, final.Number+1, final.Time) {
			return i, true
		}
	}
	return 0, false
}

// LostUntil returns a Unix time that is later than any block which a lost log has judged, or zero.
func (s *State) LostUntil() uint64 { return s.lostUntil }

// MayHaveLost reports whether a lost log may have had a chain that the cluster lacks.
func (s *State) MayHaveLost(id message.ChainID) bool {
	return s.lostUnarchived || slices.Contains(s.lostChains, id)
}
