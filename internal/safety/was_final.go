package safety

import "fmt"

// A restore may lose the digests of a dead chain's finalized blocks, and no node is left to give them again. But a
// validator's index may still show that the lost log had finalized such a block. All that it consumed was then final
// too, so it needs no links: a digest with [Digest.WasFinal] completes it.

// MayHaveFinalized returns the highest block of a chain that such a digest may be of. Its batch must be final here too.
func (s *State) MayHaveFinalized(index int) uint64 {
	c := &s.chains[index]
	if s.Rules() < Rules4 || !c.Behind || c.derived || s.settlement.stale {
		return c.final()
	}
	return min(c.live(), c.postedBy(s.settlement.finalized().Number), s.postedForGood(c))
}

// MayHaveBeenFinal reports whether a log that was lost may have finalized some block at a height of a chain.
// Unlike [State.MayHaveFinalized] it errs on the high side, as where rivals are posted.
func (s *State) MayHaveBeenFinal(index int, number uint64) bool {
	return s.mayHaveBeenFinal(&s.chains[index], number)
}

// provenTime returns the timestamp of the digest's block. No header is left of one that was final, so its index's counts.
func (d *Digest) provenTime(t *step, c *chain) (uint64, error) {
	if !d.WasFinal {
		return t.provenTime(c, d.Block, d.Time, d.Header)
	}
	if d.Block.Number > t.MayHaveFinalized(int(d.Chain)) {
		return 0, fmt.Errorf("%w: block %v cannot have been finalized before the restore", ErrStale, d.Block)
	}
	return d.Time, nil
}
