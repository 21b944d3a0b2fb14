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

// noteFloors gives an added chain the lowest times of the chains before it. After a
// restore it does so until those have caught up, for only then are they as high as they were.
func (t *step) noteFloors() {
	for k := range t.chains {
		added := &t.chains[k]
		if !added.FloorOpen {
			continue
		}
		added.Floor, added.FloorOpen = never, false
		for i := range k {
			c := &t.chains[i]
			added.Floor, added.FloorOpen = added.Floor.lowest(c.times()), added.FloorOpen || c.Behind && !(Chain{c}).Retired()
		}
		if added.Floor == never {
			// All are retired. What was last told was the times of one of them.
			added.Floor = Times{}
			for i := range k {
				added.Floor, added.FloorOpen = added.Floor.highest(t.chains[i].reached()), added.FloorOpen || t.chains[i].Behind
			}
		}
	}
}

// Floor returns the times that every chain must reach, if the lowest over all chains is not to fall.
// Where the earlier chains have themselves fallen since, a notice has said so, and the floor falls with them.
func (s *State) Floor() (floor Times) {
	earlier := never
	for i := range s.chains {
		own := s.chains[i].Floor.lowest(earlier)
		floor, earlier = floor.highest(own), earlier.lowest(s.chains[i].times())
	}
	return floor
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
