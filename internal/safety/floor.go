package safety

import (
	"math"
	"slices"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

// The OP Stack's clients are told the lowest timestamp, over all chains, of the cross-safe heads and of the finalized
// ones. A chain is added with an anchor that is earlier than both, so it would take them back. To leave it out would call
// its blocks final too soon. So the core remembers what the two had reached, and neither is told until it is as high again.

// Times has a timestamp for the cross-safe level, and one for the finalized.
type Times struct{ Safe, Final uint64 }

var never = Times{math.MaxUint64, math.MaxUint64}

// times is never for a retired chain, which holds nothing back.
func (c *chain) times() Times {
	if (Chain{c}).Retired() {
		return never
	}
	return c.reached()
}

func (c *chain) reached() Times {
	return Times{c.at(c.Heads[api.CrossSafe]).Time, c.at(c.final()).Time}
}

func (t Times) highest(u Times) Times { return Times{max(t.Safe, u.Safe), max(t.Final, u.Final)} }

func (t Times) lowest(u Times) Times { return Times{min(t.Safe, u.Safe), min(t.Final, u.Final)} }

// floorTimes is what a chain adds to a floor. One whose retirement was lost adds nothing, as what was told had left it out.
func (c *chain) floorTimes() Times {
	if c.WasRetired {
		return never
	}
	return c.times()
}

// lostFloor is what the other chains had reached when a restore lost some chain's retirement. Open is set until that is known.
type lostFloor struct {
	Floor Times
	Open  bool
}

// loseRetirements takes the chains that a lost log had retired. They count again, and would take the times back as an added chain would.
func (t *step) loseRetirements(ids []message.ChainID) {
	for i := range t.chains {
		c := &t.chains[i]
		c.WasRetired = c.WasRetired || slices.Contains(ids, c.id) && !(Chain{c}).Retired()
		t.lost.Open = t.lost.Open || c.WasRetired
	}
}

// noteFloors gives an added chain the lowest times of the chains before it. After a
// restore it does so until those have caught up, for only then are they as high as they were.
func (t *step) noteFloors() {
	for k := range t.chains {
		if added := &t.chains[k]; added.FloorOpen {
			added.Floor, added.FloorOpen = floorOf(t.chains[:k])
		}
	}
	if t.lost.Open {
		t.lost.Floor, t.lost.Open = floorOf(t.chains)
	}
}

// floorOf returns the lowest times of some chains, and whether those may still be lower than before a restore.
func floorOf(chains []chain) (floor Times, open bool) {
	floor = never
	for i := range chains {
		if times := chains[i].floorTimes(); times != never {
			floor, open = floor.lowest(times), open || chains[i].Behind
		}
	}
	if floor == never {
		// All are retired. What was last told was the times of one of them.
		floor = Times{}
		for i := range chains {
			floor, open = floor.highest(chains[i].reached()), open || chains[i].Behind
		}
	}
	return floor, open
}

// Floor returns the times that every chain must reach, if the lowest over all chains is not to fall.
// Where the earlier chains have themselves fallen since, a notice has said so, and the floor falls with them.
func (s *State) Floor() (floor Times) {
	earlier := never
	for i := range s.chains {
		own := s.chains[i].Floor.lowest(earlier)
		floor, earlier = floor.highest(own), earlier.lowest(s.chains[i].floorTimes())
	}
	return floor.highest(s.lost.Floor.lowest(earlier))
}

// Below reports whether the chain has yet to reach a [State.Floor].
func (v Chain) Below(floor Times) bool { return v.c.times().lowest(floor) != floor }

// LowestWithout returns the lowest times of all chains but some. If none is left, no chain can reach them.
func (s *State) LowestWithout(ids []message.ChainID) Times {
	lowest := never
	for i := range s.chains {
		if c := &s.chains[i]; !slices.Contains(ids, c.id) {
			lowest = lowest.lowest(c.times())
		}
	}
	return lowest
}
