package safety

import (
	"math"
	"slices"
	"sort"

	"github.com/meridian-network/belay/api"
)

// A block is buried by an age if it is posted, or if its chain's head is at least that much later, by their timestamps.
// A route with an age takes a message only if its block is buried, and so is all that the block depends on. That is
// the largest consistent cut under the buried blocks. The state has one for each age in use, so a check only compares
// two numbers.
//
// The message's own timestamp would not do. Say that B5 has consumed from A5, and that A has since stalled. B5 grows
// old, but A5 is still A's head, and a rollback of one block takes both. See journal/least-age.md.

// Age stands for one of the ages that a state's routes have. A longer one is higher, and zero is none.
// It means nothing in a state that does not have the [State.SameDemands].
type Age uint8

// AgeSeconds returns how long an age is.
func (s *State) AgeSeconds(age Age) uint64 {
	if age == 0 {
		return 0
	}
	return s.routes.ages[age-1]
}

// Buried returns a chain's highest cross-unsafe block that an age buries, together with all that it depends on.
// With no age, any block will do. With one that this state lacks, none will.
func (s *State) Buried(age Age, index int) uint64 {
	switch {
	case age == 0:
		return math.MaxUint64
	case int(age) > len(s.buried):
		return 0
	}
	return s.buried[age-1].result[index]
}

// SameBuried reports whether each age buries as much of a chain as in an earlier state that had that chain.
func (s *State) SameBuried(earlier *State, index int) bool {
	return slices.EqualFunc(s.buried, earlier.buried, func(a, b lowering) bool { return a.result[index] == b.result[index] })
}

// bury brings the cut of each age up to date, given the state before the last record.
func (s *State) bury(before *State) {
	if len(s.routes.ages) == 0 {
		s.buried = nil
		return
	}
	changed := s.changedSince(before)
	// A finalized head forgets its reach, by which the last lowering would tell that it may rise.
	finalized := slices.ContainsFunc(changed, func(i int) bool { return s.chains[i].final() != before.chains[i].final() })
	s.buried = mapped(s.routes.ages, func(seconds uint64) lowering {
		k := slices.Index(before.routes.ages, seconds)
		if k < 0 || finalized || len(before.chains) != len(s.chains) {
			return s.buryAfresh(seconds)
		}
		return s.buryFrom(before.buried[k], seconds, changed)
	})
}

// changedSince lists the chains whose buried blocks may differ from those of an earlier state.
func (s *State) changedSince(before *State) (changed []int) {
	for i := range before.chains {
		was, is := &before.chains[i], &s.chains[i]
		if was.branch != is.branch || was.Heads != is.Heads || was.Posted != is.Posted {
			changed = append(changed, i)
		}
	}
	return changed
}

func (s *State) buryAfresh(seconds uint64) lowering {
	return s.lowerFrom(lowering{}, s.cutOf(func(c *chain) uint64 { return c.highestBuried(seconds) }), s.crossSafe())
}

// buryFrom lowers a ceiling only if the result may differ from the last. Most records leave the ceiling as it was.
// Many others raise it by a block that needs another chain's to rise too.
func (s *State) buryFrom(last lowering, seconds uint64, changed []int) lowering {
	next, moved := last, []int(nil)
	for _, i := range changed {
		c := &s.chains[i]
		height := c.highestBuried(seconds)
		if height == last.ceiling[i] && c.slot(height).serial() == last.serials[i] {
			continue
		}
		if moved = append(moved, i); len(moved) == 1 {
			next.ceiling, next.serials = slices.Clone(last.ceiling), slices.Clone(last.serials)
		}
		next.ceiling[i], next.serials[i] = height, c.slot(height).serial()
	}
	// A higher cut would have been found last time, unless it has a block above the last ceiling.
	mayMatter := func(i int) bool {
		c, was := &s.chains[i], last.ceiling[i]
		onlyRose := was < next.ceiling[i] && c.slot(was).serial() == last.serials[i]
		return !onlyRose || c.slot(was+1).reach().escapes(next.ceiling) < 0
	}
	if !slices.ContainsFunc(moved, mayMatter) {
		return next
	}
	return s.lowerFrom(last, next.ceiling, s.crossSafe())
}

// highestBuried returns the highest cross-unsafe block that an age buries, whatever it depends on.
func (c *chain) highestBuried(seconds uint64) uint64 {
	highest := c.Heads[api.CrossUnsafe]
	if highest <= c.Posted {
		return highest
	}
	// Every unposted block's header has been read, and timestamps never fall.
	head := c.slot(c.live()).time()
	tooYoung := func(k int) bool { return head-c.slot(c.Posted+1+uint64(k)).time() < seconds }
	return c.Posted + uint64(sort.Search(int(highest-c.Posted), tooYoung))
}
