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
	if !c.has(f.First) || f.First.Number <= c.Posted || f.Settlement != t.settlement.revision {
		return ErrStale
	}
	// That higher blocks have fallen meanwhile says nothing against a rollback, and a chain can make them fall one by one.
	onlyShrunk := f.Basis.Chain >= c.Grown && (c.top() < f.Last.Number || f.Last == c.at(c.top()).Block)
	switch {
	case f.Cause == api.CauseRollback && onlyShrunk && !c.mayBePosted(f.First):
		t.leave(i, f.First.Number, f.Cause)
	case f.Cause == api.CauseSettlementConflict && f.Basis.Chain == c.Revision && f.First.Number == c.Conflict.Number:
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

// Grown returns the revision at which the chain's branch last gained a block. It has only lost blocks since.
func (v Chain) Grown() uint64 { return v.c.Grown }
