package safety

import (
	"fmt"
	"slices"

	"github.com/meridian-network/belay/api"
)

// One validator hashes a block's logs for its digest, and its processor may be faulty. So a mismatch proves nothing
// until a second validator has hashed the block alike. Nodes may prune a final block, and it can then never be hashed
// again. So a block whose digest says HashedOnce, and each block above it, is finalized only after a [Hashed] record.
//
// A chain that is catching up after a restore does not wait. Its blocks may have been final, and pruned, long ago.

// maxOnceSpans bounds a chain's list of [ArchivedOnce] spans. Beyond it the oldest two are joined.
const maxOnceSpans = 256

// Hashed says that finality need wait no longer for some blocks' second hashings, or for their ancestors'. Those have
// been made, or else the chain's nodes are gone. It needs [Rules4].
type Hashed struct{ Through []Link }

func (r *Hashed) apply(t *step) error {
	err := ErrNoNews
	for _, through := range r.Through {
		c, unknown := t.chain(through.Chain)
		if unknown != nil {
			return unknown
		}
		if c.AwaitsHashing != 0 && c.AwaitsHashing <= through.Block.Number && c.isLive(through.Block) {
			c.AwaitsHashing, err = through.Block.Number+1, nil
		}
	}
	return err
}

// awaitHashing holds finality back at a block that has just got its first digest.
func (c *chain) awaitHashing(number uint64) {
	if c.AwaitsHashing == 0 || number < c.AwaitsHashing {
		c.AwaitsHashing = number
	}
}

// hashedCeiling lowers a height to what the second hashings allow to be final.
func (c *chain) hashedCeiling(height uint64) uint64 {
	if c.AwaitsHashing == 0 || c.Behind {
		return height
	}
	return min(height, max(c.final(), c.AwaitsHashing-1))
}

// AwaitsHashing returns the lowest unfinalized height that no [Hashed] record covers, if finality waits for those.
func (v Chain) AwaitsHashing() (number uint64, awaits bool) {
	return max(v.c.AwaitsHashing, v.c.final()+1), v.c.AwaitsHashing != 0
}

// FinalityAwaitsHashing reports whether a block of a chain is cross-safe and in a final batch, but lacks a [Hashed] record.
func (s *State) FinalityAwaitsHashing(chain int) bool {
	c := &s.chains[chain]
	if c.hashedCeiling(c.Heads[api.CrossSafe]) == c.Heads[api.CrossSafe] {
		return false
	}
	ripe := s.postedForGood(c)
	return c.hashedCeiling(ripe) < ripe
}

// ArchivedOnce says that some final blocks go to the archive with one hashing, as no node serves them for a second.
// A mismatch with the archive's copy of those proves nothing. The core only keeps it. It needs [Rules4].
type ArchivedOnce struct {
	Chain uint32
	Spans Spans
}

func (r *ArchivedOnce) apply(t *step) error {
	c, err := t.chain(r.Chain)
	if err != nil {
		return err
	}
	if t.rules < Rules4 || len(r.Spans) > maxOnceSpans {
		return fmt.Errorf("%w: it needs later rules, or has too many spans", ErrInvalidRecord)
	}
	spans := c.archivedOnce
	for _, added := range r.Spans {
		if added.From > added.To || added.To > c.final() {
			return fmt.Errorf("%w: blocks %d to %d are not final", ErrInvalidRecord, added.From, added.To)
		}
		spans = spans.With(added).Bounded(maxOnceSpans)
	}
	if slices.Equal(spans, c.archivedOnce) {
		return ErrNoNews
	}
	c.archivedOnce = spans
	return nil
}

// ArchivedOnce returns the blocks of the chain's [ArchivedOnce] records.
func (v Chain) ArchivedOnce() Spans { return v.c.archivedOnce }
