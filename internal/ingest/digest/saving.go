package digest

import (
	"context"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/internal/safety"
)

// Nodes may prune a final block, and memory ends with its process. So a validator lets finality pass a block only if its
// own disk has the block's logs, or the archive has. One voter with room is enough. A reader's disk does not count, as
// nothing keeps an operator from removing it.

const (
	// savePace is how often the blocks that wait for a disk are tried again.
	savePace = time.Second
	// A try takes so many blocks of a chain. It has at most maxWantsAtOnce of them fetched.
	saveBatch = 1024
)

// saveJob is one chain's blocks, while they wait for a disk.
type saveJob struct {
	last *attempt
	// first is the lowest block that waited at the last look, or zero.
	first api.Block
}

func idInIndex(c safety.Chain, b api.Block) logindex.BlockID {
	return logindex.BlockAt(c.ID(), b.Number, b.Hash)
}

// isSaved reports whether a block's logs would outlast every validator's restart.
func (d *Digester) isSaved(state *safety.State, c safety.Chain, b api.Block) bool {
	object, _ := state.BlockDigest(c.ID(), b)
	return object != (common.Hash{}) || d.Logs.Index.IsSaved(idInIndex(c, b))
}

// isReader reports whether this validator has no vote.
func (d *Digester) isReader() bool { return !d.Replica.Load().HasVoter(d.Health.Name) }

// isGivenUp reports whether a block's logs are beyond saving: an operator has abandoned its chain, and they are not in
// memory. Any that a live peer had would have been fetched from there.
func (d *Digester) isGivenUp(c safety.Chain, b api.Block) bool {
	return c.Abandoned() && !d.indexed(c, b)
}

// awaitsADisk reports whether no record says yet that a block is saved, and the block may still be finalized.
func awaitsADisk(state *safety.State, id logindex.BlockID) bool {
	i, _ := state.IndexOf(id.Chain)
	c := state.Chain(i)
	from, _ := c.AwaitsHashing()
	isCovered := id.Number < from && c.IsLive(id.Block())
	return id.Number > c.Height(api.Finalized) && !isCovered && !c.IsGone(id.Block())
}

// saveAwaited has the disk try again, for each chain whose lowest awaited block was unsaved at the last look too.
func (d *Digester) saveAwaited(ctx context.Context, jobs []*rehashJob, state *safety.State) {
	d.Logs.Index.ReleaseUnsaved(func(id logindex.BlockID) bool { return awaitsADisk(state, id) })
	for _, job := range jobs {
		c, s, before := state.Chain(job.chain), &job.saving, job.saving.first
		s.first = api.Block{}
		from, awaits := c.AwaitsHashing()
		if !awaits || from > c.Height(api.LocalUnsafe) || !c.At(from).Digested || d.isSaved(state, c, c.At(from).Block) {
			continue
		}
		s.first = c.At(from).Block
		if s.first == before && (s.last == nil || s.last.ended()) {
			s.last = d.begin(nil, func() error { d.saveFrom(ctx, state, c, from); return nil })
		}
	}
}

// saveFrom writes the blocks that are in memory, and has the others fetched.
func (d *Digester) saveFrom(ctx context.Context, state *safety.State, c safety.Chain, from uint64) {
	wanted := 0
	for n := from; n <= min(c.Height(api.LocalUnsafe), from+saveBatch-1) && wanted < maxWantsAtOnce; n++ {
		b := c.At(n)
		if !b.Digested || d.isSaved(state, c, b.Block) {
			continue
		}
		if !d.Logs.Index.SaveAgain(ctx, idInIndex(c, b.Block)) {
			d.Logs.Filler.Need(c.ID(), n, b.Hash)
			wanted++
		}
	}
}
