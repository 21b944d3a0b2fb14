package safety

import "github.com/meridian-network/belay/api"

// A restore has the blocks that were only cross-unsafe digested again. But a chain may have died since, and its blocks and their
// consumers may have been finalized. A backup's digest still holds if every block that it rests on is on its branch. It is taken
// back once all of those are in final batches, as no rival of theirs can then have been finalized.

// keepDigestsAside notes that the cross-unsafe blocks were found sound. It comes just before some of them lose their digests.
func (s *State) keepDigestsAside() {
	s.keepComparisonsAside()
	for i, height := range s.soundUnder(s.cutOf(func(c *chain) uint64 { return c.Sound })) {
		c := &s.chains[i]
		c.Sound = max(height, c.Heads[api.CrossUnsafe])
	}
}

// soundUnder lowers a ceiling until no block under it rests on one above it, by the digests that were set aside.
// A block that is cross-unsafe again needs none.
func (s *State) soundUnder(cut Cut) Cut {
	for moved := true; moved; {
		moved = false
		for i := range s.chains {
			c := &s.chains[i]
			for n := c.Heads[api.CrossUnsafe] + 1; n <= cut[i]; n++ {
				if cut.escape(c.at(n).SoundReach) >= 0 {
					cut[i], moved = n-1, true
				}
			}
		}
	}
	return cut
}

// takeDigestsBack completes each block whose digest was set aside, if it and what it rests on are as they were, and are posted for good.
// It reports whether there was one.
func (t *step) takeDigestsBack() (took bool) {
	due := false
	ceiling := t.cutOf(func(c *chain) uint64 {
		if c.Sound <= c.final() || t.mayHavePostedMore(c) {
			return min(c.Sound, c.final())
		}
		height := min(c.Sound, t.postedForGood(c))
		due = due || height > c.Matched
		return height
	})
	if !due {
		return false
	}
	for i, height := range t.soundUnder(ceiling) {
		c := &t.chains[i]
		for n := c.Matched + 1; n <= height; n++ {
			took = true
			c.update(n, func(b *block) {
				b.markComplete()
				b.Reach = higher(b.Reach, b.SoundReach)
			})
		}
		c.raiseMatched()
	}
	return took
}

// IsJudgedAgain reports whether a block was cross-unsafe, and has lost its digest to a restore. No notice tells of that.
func (v Chain) IsJudgedAgain(number uint64) bool {
	return number > v.c.Heads[api.CrossUnsafe] && number <= v.c.Sound
}
