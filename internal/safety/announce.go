package safety

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/meridian-network/belay/api"
)

// A sequencer's announcement proves that it has dropped some blocks. It does not prove that they are unposted:
// their batch may have landed a moment ago. So it takes two records. An [Announce] puts the blocks in doubt on every
// validator, and waits. A [Rewind] fells them, once some validator's gate has settlement's word.

// maxWaitingAnnouncements bounds a chain's announcements that wait. Each usually waits for a second.
const maxWaitingAnnouncements = 64

func (a *Announce) applyToBlocks(t *step) error {
	r := Rewind{Chain: a.Chain, First: a.First, Last: a.Last, Newest: a.Newest, Doubt: a.Doubt}
	if int(a.Chain) < len(t.chains) && a.Was != (api.Block{}) {
		return t.chains[a.Chain].narrow(Rewind{Chain: a.Chain, First: a.Was, Last: a.Last}, r.bare())
	}
	c, err := r.validate(t)
	switch {
	case err != nil:
		return err
	case slices.Contains(c.waiting, r.bare()):
		return ErrNoNews
	case len(c.waiting) >= maxWaitingAnnouncements:
		return fmt.Errorf("%w: chain %s has %d announcements that wait for settlement", ErrStale, c.id, len(c.waiting))
	}
	c.waiting = append(slices.Clip(c.waiting), r.bare())
	return nil
}

// narrow puts some of an announcement's blocks in the place of all, or a doubt in its place.
func (c *chain) narrow(was, rest Rewind) error {
	if !slices.Contains(c.waiting, was) || !c.has(rest.First) || rest == was || rest.First.Number < was.First.Number || rest.First.Number > rest.Last.Number {
		return ErrStale
	}
	c.Revision++ // A Rewind may be on its way.
	if c.stopWaiting(was); !slices.Contains(c.waiting, rest) {
		c.waiting = append(c.waiting, rest)
	}
	return nil
}

// unposted narrows an announcement to its blocks that are not posted, if the branch shows which those are. A low head under a posted block shows nothing.
func (c *chain) unposted(r Rewind) Rewind {
	if !r.Doubt && r.First.Number <= c.Posted && r.Last.Number > c.Posted && c.has(r.Last) {
		r.First = c.at(c.Posted + 1).Block
	}
	return r
}

// reviewAnnouncements follows every record. An announcement of blocks that prove posted, invalid or built upon is dropped for good.
// One of blocks that a notice has rolled back need not wait for settlement, as that notice did.
func (t *step) reviewAnnouncements() {
	for i := range t.chains {
		// One announcement may hide from an older one that it has been built upon.
		for c, last := &t.chains[i], []Rewind(nil); !slices.Equal(c.waiting, last); {
			last = c.waiting
			t.reviewOnce(i)
		}
	}
}

func (t *step) reviewOnce(i int) {
	c := &t.chains[i]
	for _, r := range c.waiting {
		switch {
		case c.needless(&r):
			c.stopWaiting(r)
			if c.has(r.First) {
				c.Revision++ // A Rewind may be on its way.
			}
			if rest := c.unposted(r); rest != r && !c.needless(&rest) && !slices.Contains(c.waiting, rest) {
				c.waiting = append(c.waiting, rest)
			}
		case r.Doubt:
			if !c.has(r.First) {
				c.stopWaiting(r)
			}
		case c.reportedGone(r.First) && t.worthReviewing(i, r) && !c.mayBePosted(r.First):
			c.keep(r)
		}
	}
}

// worthReviewing spares other records a search of a chain's batches, of which thousands may wait behind a conflict.
// After the last record an announcement was still waiting, so it goes on waiting unless its block or those batches have changed.
func (t *step) worthReviewing(i int, r Rewind) bool {
	was, c := &t.before.chains[i], &t.chains[i]
	same := c.batches == was.batches && c.Taken == was.Taken && c.unread == was.unread
	return !same || !was.reportedGone(r.First) || !slices.Contains(was.waiting, r)
}

func (c *chain) stopWaiting(r Rewind) {
	c.waiting = slices.DeleteFunc(slices.Clone(c.waiting), func(other Rewind) bool { return other == r })
}

// belowAnnounced returns the highest block of the branch that is under every announced one, of those above a height.
func (c *chain) belowAnnounced(above uint64) uint64 {
	top := c.top()
	for _, r := range c.waiting {
		if r.First.Number > above && c.has(r.First) {
			top = min(top, r.First.Number-1)
		}
	}
	return top
}

// unannounced counts the headers, of the first count, that no waiting announcement names. The first shared of them are on the branch.
// Replicas that trail go on showing the others. If those joined the branch, the chain would seem to have built on what it has dropped.
func (c *chain) unannounced(h *Head, shared, count int) int {
	tip := cmp.Or(h.Beyond, h.block(len(h.Headers)-1))
	for _, r := range c.waiting {
		if tip != r.Last && tip.Number >= r.Last.Number {
			continue
		}
		if c.has(r.First) && r.First.Number <= h.block(shared-1).Number {
			return shared
		}
		for _, k := range []int{h.index(r.First), h.index(r.Last)} {
			if k >= shared {
				count = min(count, k)
			}
		}
	}
	return count
}

func (c *chain) announced(number uint64) bool {
	return len(c.waiting) > 0 && number > c.belowAnnounced(c.Posted)
}

// Announced reports whether a block of the branch waits to be rolled back.
func (v Chain) Announced(number uint64) bool { return v.c.announced(number) }

// Announced returns the first such block of each chain that has any, by the chain's index.
func (s *State) Announced() (first map[int]uint64) {
	for i := range s.chains {
		if c := &s.chains[i]; c.announced(c.top()) {
			if first == nil {
				first = map[int]uint64{}
			}
			first[i] = c.belowAnnounced(c.Posted) + 1
		}
	}
	return first
}

// Announcements returns the announcements that wait for settlement, oldest first. The caller must not change them.
func (v Chain) Announcements() []Rewind { return v.c.waiting }
