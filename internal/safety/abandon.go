package safety

import (
	"fmt"
	"slices"

	"github.com/meridian-network/belay/api"
)

// abandonment is what is kept of an [Abandon].
type abandonment struct {
	Notice  uint64
	Origin  api.ChainBlock
	Retired bool
	Act
}

func (a *Abandon) apply(t *step) error {
	c, err := t.chain(a.Chain)
	switch {
	case err != nil:
		return err
	case len(a.By)+len(a.Reason) > maxActBytes:
		return fmt.Errorf("%w: an abandon has at most %d bytes of text", ErrInvalidRecord, maxActBytes)
	case c.retired() || c.Abandoned != nil && !a.Retire:
		return ErrNoNews
	case a.Revision != c.Revision:
		return fmt.Errorf("%w: chain %s has moved", ErrStale, c.id)
	}
	i := int(a.Chain)
	origin := c.name(min(c.Posted+1, c.live()))
	c.Abandoned = &abandonment{Notice: t.nextNotice(), Origin: origin, Retired: a.Retire, Act: a.Act}
	c.Revision++
	t.blame(api.CauseAbandoned, origin)
	t.rollBack(i, c.Posted+1, api.CauseAbandoned)
	t.invalidate(t.waitingFor(i), c.fateOfWaiter())
	return nil
}

func (c *chain) retired() bool { return c.Abandoned != nil && c.Abandoned.Retired }

// fateOfWaiter returns the fate of a block that waits for this chain, which is abandoned.
func (c *chain) fateOfWaiter() fate {
	return fate{Cause: api.CauseAbandoned, Origin: c.Abandoned.Origin, Detail: "it waits for chain " + c.id.String() + ", which was abandoned"}
}

// waitingFor returns each chain's first live block that waits for a block which only
// the source's nodes could provide. A wait for a digested block ends without them.
func (s *State) waitingFor(source int) map[int]uint64 {
	from := &s.chains[source]
	inVain := func(w Wait) bool {
		return int(w.Chain) == source && w.Number > from.final() && (w.Number > from.live() || !from.at(w.Number).Digested)
	}
	firsts := map[int]uint64{}
	for i := range s.chains {
		c := &s.chains[i]
		for n := c.Matched + 1; n <= c.live(); n++ {
			if slices.ContainsFunc(c.at(n).Waits, inVain) {
				firsts[i] = n
				break
			}
		}
	}
	return firsts
}
