package safety

import (
	"fmt"
	"slices"

	"github.com/meridian-network/belay/api"
)

// A declaration often comes before its block is agreed. A small block's digest follows that at once, and could overtake it.
// So its links to blocks that have fallen are recorded without waiting. They become the block's unsure links as it joins the branch.

// maxDeclaredAhead bounds a chain's blocks that are declared and yet to come. The oldest gives way.
const maxDeclaredAhead = 16

// declaredAhead is such a block, with those links.
type declaredAhead struct {
	Block api.Block
	Links []Link
}

// Ahead returns that record, or nil if the block has come or no source has fallen.
func (d *Declaration) Ahead(s *State) *Digest {
	if c := &s.chains[d.Chain]; c.has(d.Block) || !c.mayYetGet(d.Block) {
		return nil
	}
	fallen := slices.DeleteFunc(slices.Clone(d.Links), func(l Link) bool { return l.Chain == d.Chain || !s.hasFallen(l) })
	if len(fallen) == 0 {
		return nil
	}
	return &Digest{Chain: d.Chain, Block: d.Block, Unsure: fallen, More: true, Declared: true, Ahead: true}
}

func (d *Digest) applyAhead(t *step) error {
	c, err := t.chain(d.Chain)
	if err == nil {
		err = d.validateUnsure(t)
	}
	n := d.Block.Number
	switch {
	case err != nil:
		return err
	case t.mayHavePostedMore(c) || n <= c.Posted:
		return fmt.Errorf("%w: block %v may have been posted", ErrStale, d.Block)
	case c.isLive(d.Block) && !c.at(n).complete(): // It has come meanwhile.
		after := *c.at(n)
		if after.keepUnsure(d.Unsure); len(after.Unsure) == len(c.at(n).Unsure) {
			return ErrNoNews
		}
		c.update(n, func(b *block) { *b = after })
	case c.has(d.Block) || !c.mayYetGet(d.Block) || c.indexAhead(d.Block) >= 0:
		return ErrNoNews
	default:
		kept := c.ahead[max(0, len(c.ahead)+1-maxDeclaredAhead):]
		c.ahead = append(slices.Clip(kept), declaredAhead{d.Block, d.Unsure})
	}
	return nil
}

func (c *chain) indexAhead(b api.Block) int {
	return slices.IndexFunc(c.ahead, func(a declaredAhead) bool { return a.Block == b })
}

// bindAhead gives a block that joins the branch the links that were declared for it.
func (c *chain) bindAhead(b *block) {
	if k := c.indexAhead(b.Block); k >= 0 {
		b.keepUnsure(c.ahead[k].Links)
		c.ahead = slices.Concat(c.ahead[:k], c.ahead[k+1:])
	}
}
