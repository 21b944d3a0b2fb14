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

// IndexShowsFinal reports whether an index shows that a block was finalized, and can give that back.
func (c *LogCopy) IndexShowsFinal(state *safety.State, chain int, hash common.Hash, index *logindex.Index) bool {
	return slices.ContainsFunc(c.lostFinality(state, chain, index), func(d safety.Digest) bool { return d.Block.Hash == hash })
}

// LostFinalityPath gives a voter's [LogCopy.IndexShowsFinal], for the parameters chain and hash.
const LostFinalityPath = "/lost-finality"

// MayVoid refuses a block that only waits to get its finality back from some voter's index. So each must answer.
// index is nil until it is open.
func (c *LogCopy) MayVoid(ctx context.Context, state *safety.State, chain int, hash common.Hash, index *logindex.Index) error {
	view := state.Chain(chain)
	b, found := view.Find(hash)
	if !found || b.Number <= view.Matched() || b.Number > state.MayHaveFinalized(chain) || view.At(b.Number).Digested {
		return nil
	}
	if index == nil {
		return &api.Error{Code: api.CodeRetry, Message: "this validator has yet to open its index"}
	}
	wasFinal := c.IndexShowsFinal(state, chain, hash, index)
	var unsure error
	for _, m := range c.agreed.Members() {
		if wasFinal || !m.Voter || m.Name == c.name {
			continue
		}
		path := fmt.Sprint(LostFinalityPath, "?chain=", view.ID(), "&hash=", hash)
		if err := c.peers().Ask(ctx, m.Peer, path, &wasFinal); err != nil {
			unsure = &api.Error{Code: api.CodeRetry, Message: fmt.Sprintf("%s has not said whether its index shows that "+
				"block %v was finalized before the restore: %v. Start that voter, or remove it", m.Name, hash, err)}
		}
	}
	if !wasFinal {
		return unsure
	}
	return caller.Refused("the index shows that block %v was finalized before the restore. Add a node that serves it or, "+
		"if the chain is dead, run `belay chains abandon %v`. The block is then finalized again", hash, view.ID())
}
