package safety

import (
	"slices"

	"github.com/meridian-network/belay/api"
)

// This is how release de916af3 applied announcements, and serves only to replay its log. They had no numbers, so the
// core guessed whether one was a late copy. The gate could narrow one that seemed taken back, or make it a doubt.

// raiseRules activates later rules. Announcements that wait by Rules1 did not bind their chains, and so are dropped.
func (t *step) raiseRules(to Rules) {
	if t.rules == Rules1 && to > Rules1 {
		for i := range t.chains {
			t.chains[i].waiting = nil
		}
	}
	t.rules = max(t.rules, to)
}

func (a *Announce) applyByRules1(t *step) error {
	r := Rewind{Chain: a.Chain, First: a.First, Last: a.Last, Newest: a.Newest, Doubt: a.Doubt}
	if int(a.Chain) < len(t.chains) && a.Was != (api.Block{}) {
		return t.chains[a.Chain].narrow(Rewind{Chain: a.Chain, First: a.Was, Last: a.Last}, r.bare())
	}
	c, err := r.validate(t)
	if err != nil {
		return err
	}
	if c.needless(&r) || slices.Contains(c.waiting, r.bare()) {
		return ErrNoNews
	}
	return c.wait(r.bare())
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

func (t *step) reviewByRules1(i int) {
	c := &t.chains[i]
	for _, r := range c.waiting {
		switch {
		case c.needless(&r):
			c.stopWaiting(r)
			if c.has(r.First) {
				c.Revision++ // A Rewind may be on its way.
			}
			if rest := c.unposted(r); rest != r && !r.Doubt && c.has(r.Last) && !c.needless(&rest) && !slices.Contains(c.waiting, rest) {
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

func (c *chain) needless(r *Rewind) bool {
	return r.First.Number <= c.Posted || c.isInvalid(r.First) || c.looksLate(r) || slices.Contains(c.rewinds, r.bare())
}

// looksLate reports whether the branch has gone on from an announcement's blocks, with one that no announcement names.
// It may also have gone back to the first of them, if the last has fallen without that, or another has come since the announcement did.
func (c *chain) looksLate(r *Rewind) bool {
	if !c.has(r.First) {
		return false
	}
	top := c.at(c.top())
	for _, other := range c.waiting {
		if other.First.Number > r.First.Number && c.has(other.First) {
			top = c.at(min(top.Number, other.First.Number-1))
		}
	}
	passed := top.Block != r.Last && (top.Number >= r.Last.Number || r.Newest > 0 && top.Serial > r.Newest)
	return passed || c.findGone(r.Last) != nil
}
