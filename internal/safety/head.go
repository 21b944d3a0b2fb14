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
	before, top, gone := c.marks, c.at(c.top()), c.gone
	c.Abandoned = nil
	t.follow(int(h.Chain), h)
	t.settle()
	if c.Owed != nil && before.Owed != nil && *c.Owed == *before.Owed {
		c.Owed = before.Owed
	}
	if c.marks == before && c.at(c.top()) == top && c.gone == gone {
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

// leaves returns the index of the first block that is not on the branch, which is -1 for Base,
// and the height up to which the two agree.
func (h *Head) leaves(c *chain) (differs int, shared uint64) {
	differs = -1
	for differs < len(h.Headers) && c.has(h.block(differs)) {
		differs++
	}
	return differs, max(c.final(), h.block(max(differs-1, -1)).Number)
}

// show notes how much of the branch a chain's nodes hold. That may let a paused batch go on.
func (t *step) show(i int, height uint64) {
	c := &t.chains[i]
	c.Shown, c.Corroborated = height, max(c.Corroborated, min(height, c.live()))
	c.reconsider()
	t.takeBatches(i)
}

// follow makes the branch the settled blocks, then what the chain has published on them.
func (t *step) follow(i int, h *Head) {
	c := &t.chains[i]
	c.Published, t.justHeard = h.block(len(h.Headers)-1), c
	_, shared := h.leaves(c)
	if t.show(i, shared); c.Shown < shared {
		return // A batch has displaced the invalid blocks that this report builds on. The next one will start lower.
	}

	differs, shared := h.leaves(c)
	onSettled, cause := differs >= 0 && shared >= c.Posted, api.CauseRollback
	if h.index(c.Rival) >= 0 {
		cause = api.CauseSettlementConflict // The chain has gone over to what it posted.
	}
	c.Shown = shared
	t.rollBack(i, max(shared, c.Posted)+1, cause)
	joining := differs
	if onSettled {
		joining = c.returning(h, differs)
		for _, header := range h.Headers[differs:joining] {
			c.extend(header.Hash, header.Time)
		}
		t.show(i, c.top())
	}
	c.SequencerShown = max(c.SequencerShown, min(h.SequencerShown, c.Shown))
	c.forgetReturnedRewinds()

	switch {
	case onSettled:
		t.demandSoundTop(c)
		c.keepOut(h, joining)
		c.remind(h, joining)
	case differs < len(h.Headers) && h.Base.Number >= c.final():
		t.demandSettledBranch(c, h, differs)
	default:
		c.Owed = nil // The chain is behind its settled head, but not astray.
	}
}

// keepOut remembers the headers from an index on, which the chain shows but which may not return.
func (c *chain) keepOut(h *Head, from int) {
	for k := from; k < len(h.Headers); k++ {
		if b := h.block(k); !c.has(b) && c.findGone(b) == nil {
			announced := &fate{Cause: api.CauseRollback, Origin: api.ChainBlock{ChainID: c.id, Block: h.block(from)}}
			c.remember(&block{Block: b, Time: h.Headers[k].Time, Fate: announced})
		}
	}
}

// remind finds the first invalid block among the headers from an index on, which are off the
// branch. The chain still owes the rebuild that a notice told it of, and needs no second one.
func (c *chain) remind(h *Head, from int) {
	for k := from; k < len(h.Headers) && c.Owed == nil; k++ {
		if f := c.fateOf(h.block(k)); f != nil && f.Invalid && f.Notice > 0 {
			c.Owed = &api.Rebuild{FirstReplaced: h.block(k), RebuildOn: h.block(k - 1), Notice: hexutil.Uint64(f.Notice)}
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

// demandSettledBranch tells a chain whose blocks differ from its settled ones to rebuild on those,
// once the first of those is known to be sound. If it proves invalid instead, the chain was right.
func (t *step) demandSettledBranch(c *chain, h *Head, differs int) {
	t.announceSoFar()
	first := h.block(differs)
	if first.Number > min(c.Sound, c.Posted) {
		if c.Owed != nil && c.Owed.FirstReplaced != first && !c.has(c.Owed.FirstReplaced) {
			c.Owed = nil
		}
		c.remind(h, differs)
		return
	}
	conflict := &fate{Cause: api.CauseSettlementConflict, Origin: api.ChainBlock{ChainID: c.id, Block: first}}
	if t.demand(c, api.Rebuild{FirstReplaced: first, RebuildOn: c.at(c.Posted).Block}, conflict) {
		conflict.Notice = t.nextNotice()
	}
	for k := max(differs, 0); k < len(h.Headers); k++ {
		if b := h.block(k); !c.has(b) && (c.findGone(b) == nil || conflict.Notice > 0 && !c.isInvalid(b) && !c.reportedGone(b)) {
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
