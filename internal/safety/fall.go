package safety

import (
	"fmt"

	"github.com/meridian-network/belay/api"
)

// apply rolls back exactly the blocks that the fall names, for exactly its cause, or refuses it.
func (f *Fall) apply(t *step) error {
	c, err := t.chain(f.Chain)
	if err != nil {
		return err
	}
	i := int(f.Chain)
	if f.Basis != t.Basis(i) || !c.has(f.First) || f.First.Number <= c.Posted {
		return ErrStale
	}
	switch {
	case f.Cause == api.CauseRollback && f.Last == c.at(c.top()).Block && !c.mayBePosted(f.First):
		t.leave(i, f.First.Number, f.Cause)
	case f.Cause == api.CauseSettlementConflict && f.First.Number == c.Conflict.Number:
		t.displace(i, f.First)
	default:
		return fmt.Errorf("%w: the chain has built on those blocks, or no batch displaces them", ErrStale)
	}
	return nil
}

// leave rolls back blocks that their chain has dropped. If it was told to drop some of them, it has obeyed.
func (t *step) leave(i int, first uint64, cause api.Cause) {
	c := &t.chains[i]
	if c.Owed != nil && c.Owed.FirstReplaced.Number >= first && c.has(c.Owed.FirstReplaced) {
		c.Owed = nil
	}
	t.rollBack(i, first, cause)
}

// displace rolls back the published blocks that conflict with a batch, and tells their chain to rebuild on the settled head.
func (t *step) displace(i int, first api.Block) {
	c := &t.chains[i]
	t.leave(i, first.Number, api.CauseSettlementConflict)
	// The posted block may have fallen with them, if it had consumed from one of their consumers.
	if t.settle(); c.Posted >= first.Number {
		c.Owed = &api.Rebuild{FirstReplaced: first, RebuildOn: c.at(c.Posted).Block}
	}
}
