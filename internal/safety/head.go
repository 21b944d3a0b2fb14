package safety

import (
	"fmt"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
)

func (h *Head) apply(t *step) error {
	c, err := t.chain(h.Chain)
	if err != nil {
		return err
	}
	if h.Revision != c.Revision {
		return ErrStale
	}
	if err := h.validate(c); err != nil {
		return err
	}
	if c.retired() {
		return fmt.Errorf("%w: chain %s is retired", ErrStale, c.id)
	}
	before, top := c.marks, c.at(c.top())
	c.Abandoned = nil
	t.follow(int(h.Chain), h)
	if c.Owed != nil && before.Owed != nil && *c.Owed == *before.Owed {
		c.Owed = before.Owed
	}
	if c.marks == before && c.at(c.top()) == top {
		return ErrNoNews
	}
	c.Revision++
	return nil
}

func (h *Head) validate(c *chain) error {
	var time uint64
	switch {
	case h.Base.Number+uint64(len(h.Headers)) < h.Base.Number:
		return fmt.Errorf("%w: block numbers overflow", ErrInvalidRecord)
	case c.has(h.Base):
		time = c.at(h.Base.Number).Time
	case h.Base.Number > c.final():
		return fmt.Errorf("%w: base %v is not on the branch", ErrInvalidRecord, h.Base)
	case h.Base.Number < c.final() && len(h.Headers) > 0:
		return fmt.Errorf("%w: base %v is already final", ErrStale, h.Base)
	}
	for _, header := range h.Headers {
		if header.Time < time {
			return fmt.Errorf("%w: timestamps must not fall", ErrInvalidRecord)
		}
		time = header.Time
	}
	return nil
}

func (h *Head) block(k int) api.Block {
	if k < 0 {
		return h.Base
	}
	return api.Block{Number: h.Base.Number + 1 + uint64(k), Hash: h.Headers[k].Hash}
}

// index returns the place of a block among the headers, or -1.
func (h *Head) index(b api.Block) int {
	if k := b.Number - h.Base.Number - 1; k < uint64(len(h.Headers)) && h.Headers[k].Hash == b.Hash {
		return int(k)
	}
	return -1
}

// follow makes the branch the settled blocks, then what the chain has published on them.
func (t *step) follow(i int, h *Head) {
	c := &t.chains[i]
	c.Published = h.block(len(h.Headers) - 1)

	// differs indexes the first published block that is not on the branch.
	differs := -1
	for differs < len(h.Headers) && c.has(h.block(differs)) {
		differs++
	}
	shared := h.block(max(differs-1, -1)).Number
	onSettled := differs >= 0 && shared >= c.Posted
	if !onSettled {
		shared = c.Posted
	}
	t.rollBack(i, shared+1, api.CauseRollback)

	switch {
	case onSettled:
		joining := c.returning(h, differs)
		for _, header := range h.Headers[differs:joining] {
			c.extend(header.Hash, header.Time)
		}
		c.SequencerShown = max(c.SequencerShown, min(h.SequencerShown, c.top()))
		c.forgetReturnedRewinds()
		t.demandSoundTop(c)
		c.keepOut(h, joining)
	case differs < len(h.Headers) && h.Base.Number >= c.final():
		t.demandSettledBranch(c, h, differs)
	default:
		c.Owed = nil // The chain is behind its settled head, but not astray.
	}
}

// keepOut notes the headers from an index on, which the chain shows but which may not return.
// If one is invalid, the chain still owes the rebuild that it was told of.
func (c *chain) keepOut(h *Head, from int) {
	for k := from; k < len(h.Headers); k++ {
		b := h.block(k)
		switch f := c.fateOf(b); {
		case f == nil:
			first := api.ChainBlock{ChainID: c.id, Block: h.block(from)}
			c.remember(&block{Block: b, Time: h.Headers[k].Time, Fate: &fate{Cause: api.CauseRollback, Origin: first}})
		case f.Invalid && f.Notice > 0 && c.Owed == nil:
			c.Owed = &api.Rebuild{FirstReplaced: b, RebuildOn: h.block(k - 1), Notice: hexutil.Uint64(f.Notice)}
		}
	}
}

// demandSoundTop tells a chain to rebuild if it has gone back to an invalid block.
func (t *step) demandSoundTop(c *chain) {
	if c.top() == c.live() {
		c.Owed = nil
		return
	}
	first := c.at(c.live() + 1)
	t.demand(c, api.Rebuild{FirstReplaced: first.Block, RebuildOn: c.at(c.live()).Block}, first.Fate)
}

// demandSettledBranch tells a chain whose blocks differ from its settled ones to rebuild on those.
func (t *step) demandSettledBranch(c *chain, h *Head, differs int) {
	first := h.block(differs)
	conflict := &fate{Cause: api.CauseSettlementConflict, Origin: api.ChainBlock{ChainID: c.id, Block: first}}
	if t.demand(c, api.Rebuild{FirstReplaced: first, RebuildOn: c.at(c.Posted).Block}, conflict) {
		conflict.Notice = t.nextNotice()
	}
	for k := max(differs, 0); k < len(h.Headers); k++ {
		if b := h.block(k); !c.has(b) && !c.isInvalid(b) && !c.reportedGone(b) {
			c.remember(&block{Block: b, Time: h.Headers[k].Time, Fate: conflict})
		}
	}
}

// demand gives a chain a notice of its own, and reports that it did, unless the chain already owes that rebuild.
func (t *step) demand(c *chain, rebuild api.Rebuild, why *fate) bool {
	if c.Owed != nil && c.Owed.FirstReplaced == rebuild.FirstReplaced && c.Owed.RebuildOn == rebuild.RebuildOn {
		return false
	}
	// A notice has one entry for each chain, so a rollback's goes out first.
	t.announceSoFar()
	t.blame(why.Cause, why.Origin)
	c.Owed = &rebuild
	return true
}
