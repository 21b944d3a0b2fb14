package safety

import (
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
)

// Settlement outranks the sequencer, but an invalid posted block is skipped. So where a posted
// block and a published one differ, neither wins until the posted one has been digested, and the
// outcome does not depend on which Belay heard of first:
//
//   - If the published block came first, it stays on the branch. The posted one is its rival,
//     and waits for a [Trial].
//   - If the posted block came first, it is on the branch and is digested like any other.
//     The chain is told to rebuild only once that block is sound.
//
// Meanwhile the block on the branch is disputed. Nobody vouches for it, and no message is refuted by it.

// pending reports whether the chain has posted something that is neither taken nor ignored yet.
func (c *chain) pending() bool { return c.Paused || c.unread.Len() > 0 }

// undisputed returns the highest block whose place on the branch is beyond dispute.
func (c *chain) undisputed() uint64 {
	height := max(c.Shown, min(c.Sound, c.Posted))
	if c.pending() {
		return min(height, c.Posted)
	}
	return height
}

// disputes reports whether it is open which block is canonical at a height.
func (c *chain) disputes(number uint64) bool {
	return number > c.undisputed() && (c.pending() || c.undisputed() < c.top())
}

// hasStandIn reports whether a posted block that is not known to be sound, at or below a height, has a
// sibling in a later batch. That batch is ignored for now, but will count if the block proves invalid.
func (c *chain) hasStandIn(height uint64) bool {
	for k := c.batchOf(c.Sound + 1); k < int(c.Taken); k++ {
		batch := c.batches.Get(k)
		if batch.First <= c.Sound || batch.First > min(height, batch.After) || len(batch.Hashes) == 0 {
			continue
		}
		first := api.Block{Number: batch.First, Hash: batch.Hashes[0]}
		if batch.Parent == c.at(first.Number-1).Hash && !c.has(first) && !c.isInvalid(first) {
			return true
		}
	}
	return false
}

// Disputed returns the lowest height at which it is open which block is canonical, if there is one.
// From there up, a log can be called neither valid nor invalid.
func (v Chain) Disputed() (from uint64, disputed bool) {
	from = v.c.undisputed() + 1
	return from, v.c.disputes(from)
}

// MaxContenders bounds what one refutation has to compare.
const MaxContenders = 16

// Contenders returns the hashes of all the posted blocks that might take the place of one that has a rival,
// or none if that is not known. A log that they all lack is absent however the dispute ends. Without
// this, two rivals that each forge a message from the other's height would wait for each other for ever.
func (v Chain) Contenders(b api.Block) []common.Hash { return v.c.contenders(b) }

func (c *chain) contenders(b api.Block) (hashes []common.Hash) {
	if c.Rival == (api.Block{}) || c.Rival.Number != b.Number || c.unread.Len() > 0 || c.undisputed()+1 != b.Number {
		return nil
	}
	for k := int(c.Taken) - 1; k < c.batches.Len(); k++ {
		batch := c.batches.Get(k)
		if place := b.Number - batch.First; b.Number >= batch.First && place < uint64(len(batch.Hashes)) {
			if hash := batch.Hashes[place]; hash != b.Hash && !slices.Contains(hashes, hash) {
				hashes = append(hashes, hash)
			}
		}
		if len(hashes) > MaxContenders {
			return nil
		}
	}
	return hashes
}

// Pending reports whether the chain has posted something that can be neither taken nor ignored yet.
func (v Chain) Pending() bool { return v.c.pending() }

// Linkable reports whether a block of another chain should link to a block of
// the branch now. It should wait while that is disputed, for the block that replaces it may hold the
// same log. But an unproven posted block of its own timestamp may in turn be waiting for it.
func (v Chain) Linkable(number uint64, sameTime bool) bool {
	if !v.c.disputes(number) {
		return true
	}
	return (number <= v.c.Posted || !v.c.pending()) && sameTime
}

// Rival returns the posted block that waits for a [Trial], if there is one.
func (v Chain) Rival() (rival api.Block, found bool) { return v.c.Rival, v.c.Rival != api.Block{} }

// soundCut returns the cross-unsafe blocks that depend on nothing which a batch might displace.
func (s *State) soundCut() Cut {
	safe := s.cutOf(func(c *chain) uint64 { return c.Heads[api.CrossSafe] })
	if s.settlement.behind {
		return safe
	}
	lowered := false
	cut := s.cutOf(func(c *chain) uint64 {
		if c.pending() && c.Posted < c.Heads[api.CrossUnsafe] {
			lowered = true
			return c.Posted
		}
		return c.Heads[api.CrossUnsafe]
	})
	if lowered {
		s.lower(cut, safe)
	}
	return cut
}

// Supposing returns the state as it would be if some rivals had displaced the published blocks.
func (s *State) Supposing(rivals []Link) (*State, error) {
	t := s.begin()
	if err := t.overrule(rivals); err != nil {
		return nil, err
	}
	t.finish()
	return t.State, nil
}

// overrule puts rivals on their branches, and tells their chains to rebuild on the settled head.
func (t *step) overrule(rivals []Link) error {
	replaced := make([]api.Block, len(rivals))
	for k, rival := range rivals {
		c, err := t.chain(rival.Chain)
		if err != nil {
			return err
		}
		if slices.Contains(rivals[:k], rival) {
			return fmt.Errorf("%w: rival %v is named twice", ErrInvalidRecord, rival.Block)
		}
		if rival.Block != c.Rival || c.Rival == (api.Block{}) {
			return fmt.Errorf("%w: %v is no rival", ErrStale, rival.Block)
		}
		replaced[k] = c.at(c.Rival.Number).Block
	}
	for _, rival := range rivals {
		t.rollBack(int(rival.Chain), rival.Block.Number, api.CauseSettlementConflict)
	}
	t.settle()
	for k, rival := range rivals {
		if c := &t.chains[rival.Chain]; c.isLive(rival.Block) {
			c.Owed = &api.Rebuild{FirstReplaced: replaced[k], RebuildOn: c.at(c.Posted).Block}
		}
	}
	return nil
}

func (r *Trial) apply(t *step) error {
	trial := t.begin()
	trial.unixMilli = t.unixMilli
	if err := trial.overrule(r.Rivals); err != nil {
		return err
	}
	supposed := trial.clone()
	_ = r.Findings.apply(trial) // A finding that is refused proves nothing, which is seen below.
	trial.settle()
	trial.promote()

	sound, skipped := len(r.Rivals) > 0, false
	for _, rival := range r.Rivals {
		c, tried := &t.chains[rival.Chain], &trial.chains[rival.Chain]
		sound = sound && tried.has(rival.Block) && rival.Block.Number <= tried.Sound
		// One of several may only have fallen with another, and be sound once that is skipped.
		b, f := tried.firstInvalidPosted(rival.Block, c.at(rival.Block.Number-1).Block, &supposed.chains[rival.Chain])
		if f != nil && (len(r.Rivals) == 1 || b == rival.Block && f.Cause == api.CauseCycle && f.Via == nil) {
			c.rememberInvalid(b, *f)
			c.reconsider()
			skipped = true
		}
	}
	switch {
	case skipped: // If that was a later block, the next trial will tell the chain to rebuild below it.
	case sound:
		*t = *trial
	default:
		return fmt.Errorf("%w: the findings decide nothing", ErrNoNews)
	}
	return nil
}

// firstInvalidPosted returns the first block, from a rival up to the supposed settled head, that a trial has
// found invalid. The fate is nil if there is none. A rival is also invalid if its own parent fell with what it displaced.
func (c *chain) firstInvalidPosted(rival, parent api.Block, supposed *chain) (api.Block, *fate) {
	if !c.isInvalid(rival) && c.isInvalid(parent) {
		return rival, new(c.fateOfConsumer(parent))
	}
	for n := rival.Number; n <= supposed.Posted; n++ {
		if b := supposed.at(n).Block; c.isInvalid(b) {
			return b, c.fateOf(b)
		}
	}
	return api.Block{}, nil
}
