package safety

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/meridian-network/belay/api"
)

func (r *Heads) apply(t *step) error {
	if refusals := r.applyEach(t); !slices.Contains(refusals, nil) {
		return ErrNoNews
	}
	return nil
}

// Refusals says of each head why the core would skip it, or has nil if it would not.
func (r *Heads) Refusals(s *State) []error { return r.applyEach(s.begin()) }

func (r *Heads) applyEach(t *step) []error {
	refusals := make([]error, len(r.Heads))
	for k := range r.Heads {
		if t.cause != "" {
			t.announceSoFar() // A notice has one cause.
		}
		refusals[k] = r.Heads[k].apply(t)
	}
	return refusals
}

// apply changes nothing if it refuses the head, which [Heads] relies on.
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
	before := *c
	c.Abandoned = nil
	fitting := h.fitting(c)
	t.follow(int(h.Chain), fitting)
	t.settleChain(int(h.Chain))
	if c.Owed != nil && before.Owed != nil && *c.Owed == *before.Owed {
		c.Owed = before.Owed // Marks are compared by pointer.
	}
	sameBlocks := c.at(c.top()) == before.at(before.top()) && c.gone == before.gone
	if sameBlocks && c.marks == before.marks && len(c.rewinds) == len(before.rewinds) {
		if fitting != h {
			return fmt.Errorf("%w: chain %s has %d blocks that are unposted or rolled back, and may have no more", ErrInvalidRecord, c.id, maxUnpostedBlocks)
		}
		return ErrNoNews
	}
	c.Revision++
	return nil
}

// maxUnpostedBlocks bounds what a chain can make the core remember without paying settlement for
// it: its unposted blocks, and those that it has rolled back. It is 18 hours of four blocks a second.
const maxUnpostedBlocks = 1 << 18

// fitting returns the head, less any new blocks for which the chain has no room. It still rolls back
// what they replace. Posted blocks need no room, so the chain goes on, and finality makes room again.
func (h *Head) fitting(c *chain) *Head {
	differs, shared := h.leaves(c)
	room := max(0, maxUnpostedBlocks-int(c.top()-c.Posted)-c.goneCount)
	if shared < c.Posted {
		room = max(room, 1) // A chain that has left its settled blocks must be told so.
	}
	count := max(differs, 0) + room
	if count >= len(h.Headers) {
		return h
	}
	part := *h
	part.Headers, part.Beyond = h.Headers[:count], cmp.Or(h.Beyond, h.block(len(h.Headers)-1))
	return &part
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
		t.demandSoundTop(c, shared+1)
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
