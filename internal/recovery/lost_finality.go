package recovery

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/caller"
	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/internal/notes"
	"github.com/meridian-network/belay/internal/provision"
	"github.com/meridian-network/belay/internal/safety"
)

// The index outlasts the agreed log, and marks the blocks that were finalized. So it gives a dead chain's finality back
// after a restore, as safety/was_final.go explains. A drill may have finalized other blocks, so its marks never count.

const (
	lostFinalityPace = time.Second
	// lostFinalityBlocks bounds one record.
	lostFinalityBlocks = 1024
)

// noteDrill keeps [notes.Place.Drilled] before a drill can finalize anything.
func (c *LogCopy) noteDrill(state *safety.State) {
	if note := c.notes.Drilled(); state.Drill() && !note.MayExist() {
		if err := note.Create(); err != nil {
			c.logger.Warn("cannot note that this index is a drill's; delete it after the drill", "error", err)
		}
	}
}

// lostFinality returns the digests of a chain's next blocks, as far as an index shows that they were finalized.
func (c *LogCopy) lostFinality(state *safety.State, chain int, index *logindex.Index) (digests []safety.Digest) {
	view := state.Chain(chain)
	top := min(state.MayHaveFinalized(chain), view.Matched()+lostFinalityBlocks)
	if top <= view.Matched() || c.notes.Drilled().MayExist() {
		return nil
	}
	var parentOfFinal common.Hash
	for number := top; number > view.Matched(); number-- {
		b := view.At(number)
		id := logindex.BlockAt(view.ID(), number, b.Hash)
		record, held := index.Record(id)
		if !held || (b.Hash != parentOfFinal && !index.WasMarked(id)) {
			digests, parentOfFinal = nil, common.Hash{}
			continue
		}
		parentOfFinal = record.Parent
		digests = append(digests, safety.Digest{
			Chain: uint32(chain), Block: b.Block, Parent: record.Parent, Time: record.Time,
			Messages: b.Messages, Logs: uint64(record.Logs), WasFinal: true,
		})
	}
	slices.Reverse(digests)
	return digests
}

// KeepFinality proposes those digests for each abandoned chain, until ctx ends. Any other's nodes give the whole ones.
func (c *LogCopy) KeepFinality(ctx context.Context, index *logindex.Index) {
	for sleep.For(ctx, lostFinalityPace) {
		snapshot := c.replica.Load()
		for i := range snapshot.Network().Chains {
			c.askAboutRetired(ctx, snapshot.State, i, index)
			if !snapshot.Chain(i).Abandoned() || !snapshot.HasVoter(c.name) {
				continue
			}
			if digests := c.lostFinality(snapshot.State, i, index); len(digests) > 0 {
				attempt, cancel := context.WithTimeout(ctx, time.Minute)
				_, _ = c.replica.Propose(attempt, &safety.Findings{Digests: digests}) // What is refused is tried again.
				cancel()
			}
		}
	}
}

// IndexShowsFinal reports whether an index shows that a block was finalized. The last blocks may lack marks of their own.
func (c *LogCopy) IndexShowsFinal(state *safety.State, chain int, b api.Block, index *logindex.Index) bool {
	view := state.Chain(chain)
	isMarked := func(b api.Block) bool { return index.WasMarked(logindex.BlockAt(view.ID(), b.Number, b.Hash)) }
	shows := isMarked(b)
	if b.Number > view.Height(api.Finalized) && view.Has(b) {
		for n := b.Number + 1; !shows && n <= min(view.Top(), b.Number+lostFinalityBlocks); n++ {
			shows = isMarked(view.At(n).Block)
		}
	}
	return shows && !c.notes.Drilled().MayExist()
}

// indexShowsFinal is [LogCopy.IndexShowsFinal] for a restore, which can ask only the index on its own machine.
func (r Restoration) indexShowsFinal(state *safety.State, l provision.Left) bool {
	index := logindex.NewIndex(r.Config.IndexDir(), logindex.Options{Key: state.Network().Key})
	defer index.Disk.Close()
	return index.WasMarked(logindex.BlockAt(l.ChainID, l.First.Number, l.First.Hash)) && !notes.Of(r.Config).Drilled().MayExist()
}

// LostFinalityPath gives a voter's [LogCopy.IndexShowsFinal], for the parameters chain, number and hash.
const LostFinalityPath = "/lost-finality"

// mayHaveBeenFinal reports whether a lost log may have finalized a block that this one has not.
func mayHaveBeenFinal(state *safety.State, chain int, b api.Block) bool {
	view := state.Chain(chain)
	if !view.Behind() || b.Number <= view.Height(api.Finalized) || state.Rules() < safety.Rules4 {
		return false
	}
	return view.Derived() || b.Number <= state.MayHaveFinalized(chain) || state.MayHaveBeenFinal(chain, b.Number)
}

// MayVoid refuses a block that some voter's index shows as finalized before a restore. So each must answer.
// index is nil until it is open.
func (c *LogCopy) MayVoid(ctx context.Context, state *safety.State, chain int, b api.Block, index *logindex.Index) error {
	if !mayHaveBeenFinal(state, chain, b) {
		return nil
	}
	if index == nil {
		return &api.Error{Code: api.CodeRetry, Message: "this validator has yet to open its index"}
	}
	view, hash := state.Chain(chain), b.Hash
	wasFinal := c.IndexShowsFinal(state, chain, b, index)
	var unsure error
	for _, m := range c.agreed.Members() {
		if wasFinal || !m.Voter || m.Name == c.name {
			continue
		}
		path := fmt.Sprint(LostFinalityPath, "?chain=", view.ID(), "&number=", b.Number, "&hash=", hash)
		if err := c.peers().Ask(ctx, m.Peer, path, &wasFinal); err != nil {
			unsure = &api.Error{Code: api.CodeRetry, Message: fmt.Sprintf("%s has not said whether its index shows that "+
				"block %v was finalized before the restore: %v. Start that voter, or remove it with --disk-lost", m.Name, hash, err)}
		}
	}
	if !wasFinal {
		return unsure
	}
	return caller.Refused("the index shows that block %v was finalized before the restore. Add a node that serves it, or "+
		"the source that it waits for. If that chain is dead, run `belay chains abandon`. The block is then finalized again", hash)
}
