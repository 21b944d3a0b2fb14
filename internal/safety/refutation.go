package safety

import (
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
)

// fateOfConsumer returns the fate of a block that consumed from one that is gone or invalid.
func (c *chain) fateOfConsumer(lost api.Block) fate {
	f := c.fateOf(lost)
	return fate{Cause: f.Cause, Origin: f.Origin, Via: &api.ChainBlock{ChainID: c.id, Block: lost}}
}

func (r *Refutation) apply(t *step) error {
	c, err := t.undecided(r.Chain, r.Block)
	if err != nil {
		return err
	}
	f, err := r.fate(t)
	if err != nil {
		return err
	}
	f.Detail = fmt.Sprintf(refutedLog+" a message of chain %s: %.32s", r.Log, r.Source, r.Reason)
	c.update(r.Block.Number, func(b *block) { b.Messages = max(b.Messages, r.Messages) })
	t.invalidate(map[int]uint64{int(r.Chain): r.Block.Number}, f)
	return nil
}

// fate returns what a refutation proves of its block, unless the proof no longer holds.
func (r *Refutation) fate(t *step) (fate, error) {
	forged := fate{Cause: api.CauseInvalidMessage, Origin: t.chains[r.Chain].name(r.Block.Number)}
	i, known := t.indexOf[r.Source]
	switch {
	case known && r.Reason == api.ReasonUnknownChain:
		return fate{}, fmt.Errorf("%w: chain %s has been added", ErrStale, r.Source)
	case r.Against == api.Block{} && r.Lost == api.Block{} && !r.Abandoned:
		return forged, nil
	case !known:
		return fate{}, fmt.Errorf("%w: no chain %s", ErrInvalidRecord, r.Source)
	}
	switch source := &t.chains[i]; {
	case r.Against != api.Block{} && !source.has(r.Against):
		return fate{}, fmt.Errorf("%w: block %v has gone", ErrStale, r.Against)
	case r.Abandoned && (source.Abandoned == nil || source.top() > max(r.Against.Number, source.final())):
		return fate{}, fmt.Errorf("%w: chain %s has returned, or posted more", ErrStale, r.Source)
	case t.Disputes(r):
		return fate{}, fmt.Errorf("%w: the source's block is disputed", ErrStale)
	case r.Lost != api.Block{} && source.fateOf(r.Lost) == nil:
		return fate{}, fmt.Errorf("%w: block %v has returned", ErrStale, r.Lost)
	case r.Lost != api.Block{}:
		return source.fateOfConsumer(r.Lost), nil
	case r.Abandoned:
		return source.fateOfWaiter(), nil
	}
	return forged, nil
}

// Disputes reports whether a refutation must wait, because a block that has the log might yet be
// canonical. That cannot help a block which consumes from its own ancestors, as its hash fixes those.
func (s *State) Disputes(r *Refutation) bool {
	i, known := s.indexOf[r.Source]
	if !known || r.Abandoned {
		return false
	}
	source, height := &s.chains[i], r.Against.Number
	if !source.isInvalid(r.Lost) {
		height = max(height, r.Lost.Number)
	}
	contenders := source.contenders(r.Against)
	allLack := r.Lost == api.Block{} && len(contenders) > 0 && !slices.ContainsFunc(contenders, func(h common.Hash) bool { return !slices.Contains(r.Contenders, h) })
	return (source.disputes(height) && !allLack || source.hasStandIn(height)) && (i != int(r.Chain) || height > r.Block.Number)
}
