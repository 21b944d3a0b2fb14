package verdict

import (
	"slices"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
)

// Whether a block is proof may depend on other chains than its own. Checks, refutations and a sending back all ask
// that here, and differ only in which replies they count.
//
//   - A batch counts only up to its first invalid block. Example: B5 is posted, and consumes from A7, which A has just
//     replaced. B5 proves nothing against B5'. It does once it is [hearing.sound].
//   - A derived chain's invalid block stands again if it is safe, and its logs have reappeared. Example: B5 fell with
//     A7, and A is unheard. B5 proves nothing against its consumers. It does once it [hearing.staysFallen].

// Chains gives what the nodes of any chain have shown. With the zero Chains, none is heard.
type Chains struct {
	// Readings may give nil for a chain that is not followed yet.
	Readings Readings
	// Want, unless nil, is told of each chain, or [OfSettlement], of which a new reading may bring proof.
	Want func(chain int)
}

func (c Chains) nodes(chain int) (nodes *Nodes) {
	if c.Readings != nil {
		nodes = c.Readings.Nodes(chain)
	}
	return nodes
}

// needs reports whether something holds, and wants a chain read if it does not.
func (c Chains) needs(chain int, holds bool) bool {
	if !holds && c.Want != nil {
		c.Want(chain)
	}
	return holds
}

// replySet is the replies of every chain's nodes that count for one conclusion.
type replySet struct {
	Chains
	state      *safety.State
	settlement Settlement
	w          Window
	// movedSince, unless zero, is a time since which each chain's nodes must have moved.
	movedSince time.Time
}

func (s Settlement) hearing(w Window, movedSince time.Time) replySet {
	return replySet{s.Chains, s.Agreed.settlement, s, w, movedSince}
}

// sound reports whether a block's messages have all matched, at any distance, and what they name stands.
func (h replySet) sound(c safety.Chain, number uint64) bool {
	if number <= c.Height(api.Finalized) {
		return true
	}
	index, _ := h.state.IndexOf(c.ID())
	return number <= c.Height(api.CrossUnsafe) && h.stands(h.state.Support(index, number))
}

// stands reports whether all the blocks of a cut stand.
func (h replySet) stands(cut safety.Cut) bool {
	all, posted, unposted := true, false, false
	for i, height := range cut {
		c := h.state.Chain(i)
		if height <= c.Firm() {
			posted = posted || height > c.Height(api.Finalized)
			continue
		}
		nodes := h.nodes(i)
		heard := nodes != nil && Observe(c, nodes, false, nodes.moving(h.w, h.movedSince)).Through >= height
		heard = heard && !nodes.mayHaveLeft(AgreedChain(c), height, h.w.Now) // Replicas keep what their sequencer has left.
		all, unposted = h.needs(i, heard) && all && !c.InDoubt(height), unposted || !c.Derived()
	}
	borneOut := (!posted || h.settlement.HeadStands(h.w)) && (!unposted || h.settlement.IsRecorded(h.w))
	return h.needs(OfSettlement, borneOut) && all
}

// proves reports whether an absence is proof, given whether its chain's nodes show it, and whether settlement's hold
// the agreed batches.
//
// The batch alone is enough for a block that is sound. The nodes alone are enough unless the log would come as a posted
// block proved invalid: in a later batch that has its sibling, or in the blocks that the chain was told to leave for it.
func (h replySet) proves(c safety.Chain, f Finding, byNodes, byBatch bool) bool {
	height := max(f.Block.Number, f.Unbuilt)
	counts := func(number uint64, rivalsLackLog bool) bool {
		return h.sound(c, number) || h.tiesWith(f.Consumer, c, number, rivalsLackLog)
	}
	toldToLeave := f.Unbuilt > 0 && AgreedChain(c).offBranch()
	switch {
	case !byNodes:
		return f.Unbuilt == 0 && height <= c.Firm() && byBatch && counts(height, f.Rival.coversShown())
	case c.HasStandIn(height):
		return counts(min(height, c.Firm()), f.Rival.coversShown() || f.Rival.CoversPosted && !toldToLeave)
	case toldToLeave:
		return counts(c.Owed().FirstReplaced.Number, f.Rival.coversShown())
	}
	return true
}

// tiesWith reports whether a block cannot be judged before a consumer is, nor the consumer before it. Its batch then
// counts, and the first judged falls. But one that rests on an unmatched message may be forged, and the consumer be
// sound on its rival. So that counts only if every rival lacks the log too.
func (h replySet) tiesWith(consumer *safety.Link, c safety.Chain, number uint64, rivalLacksLog bool) bool {
	if consumer == nil {
		return false
	}
	// No rival in the consumer's own chain can support it: it is either not its descendant, or comes after the message.
	rivalLacksLog = rivalLacksLog || h.state.Chain(int(consumer.Chain)).ID() == c.ID()
	waits := h.dependsOn(consumer, c, number) || rivalLacksLog && h.waitsFor(consumer, c, number)
	return waits && h.otherwiseSound(consumer, c, number, rivalLacksLog)
}

// otherwiseSound reports whether nothing else that such a block rests on may yet make it invalid. Its batch would then
// never have counted, and the consumer may have drawn on the blocks that its chain built in its place.
//
// Example: B1 is posted, and rests on A1 and C1. C has dropped C1, so B leaves B1. A1 consumes from B1', and is sound.
//
// Only if the rival too lacks the log may an unmatched block pass, and then only one that waits for the consumer.
func (h replySet) otherwiseSound(consumer *safety.Link, c safety.Chain, number uint64, rivalLacksLog bool) bool {
	index, _ := h.state.IndexOf(c.ID())
	own, height := int(consumer.Chain), consumer.Block.Number
	if height <= h.state.Chain(own).Height(api.Finalized) {
		return false
	}
	rest, shared := h.state.Support(index, number), h.state.Support(own, height)
	for i := range rest {
		if rest[i] <= shared[i] {
			rest[i] = 0 // The consumer falls with those anyway.
		} else if rest[i] > h.state.Chain(i).Matched() && (!rivalLacksLog || h.state.Awaited(i, rest[i])[own] < height) {
			return false
		}
	}
	return h.stands(rest)
}

// dependsOn reports whether all of a block's messages have matched, and it rests on a consumer.
func (h replySet) dependsOn(consumer *safety.Link, c safety.Chain, number uint64) bool {
	index, _ := h.state.IndexOf(c.ID())
	return number <= c.Matched() && h.state.Support(index, number)[consumer.Chain] >= consumer.Block.Number
}

// waitsFor reports whether a block cannot be judged before a consumer is. If it only waits to be compared, the consumer
// too must be a posted block that its chain has left.
func (h replySet) waitsFor(consumer *safety.Link, c safety.Chain, number uint64) bool {
	own, nodes, b := h.state.Chain(int(consumer.Chain)), h.nodes(int(consumer.Chain)), consumer.Block
	index, _ := h.state.IndexOf(c.ID())
	if h.dependsOn(consumer, c, number) {
		return true
	}
	onRival := func(r *Reading) bool { return !r.Has(b) && r.rival(AgreedChain(own)) != noBlock } // Not merely behind.
	left := nodes != nil && nodes.Concur(h.w, onRival)
	if b.Number > own.Firm() || (!left && !own.HasStandIn(b.Number)) {
		return false
	}
	return h.state.Awaited(index, number)[consumer.Chain] >= b.Number
}

// bearsOut reports whether the nodes of an absence's own chain, and settlement's, show it.
type bearsOut func(Finding, safety.Chain, *Nodes) bool

// staysFallen reports whether a block, which may be zero, is known not to stand afresh. Either it is not safe, or a log
// that it needs is absent. asked has the chains that this is being asked of already, as a ring proves nothing.
func (h replySet) staysFallen(c safety.Chain, lost api.Block, shown bearsOut, asked *[]int) bool {
	index, _ := h.state.IndexOf(c.ID())
	if !c.Has(lost) || c.IsLive(lost) || h.state.InvalidForGood(index, lost.Number) {
		return true
	}
	nodes, first := h.nodes(index), FirstInvalid(c)
	if nodes == nil || slices.Contains(*asked, index) {
		return false
	}
	*asked = append(*asked, index)
	denied := nodes.deniedSafe(AgreedChain(c), first, func(r SafeReading, height uint64) bool {
		return !r.mayHaveReset(c, first, height, h.settlement.Agreed) && !r.derivesFromRival(h.settlement.Agreed)
	})
	proven := func(a Absence) bool {
		if a.Source >= len(h.state.Network().Chains) {
			return false
		}
		source, nodes := h.state.Chain(a.Source), h.nodes(a.Source)
		absent := nodes != nil && a.holds(source) && h.needs(a.Source, h.needs(OfSettlement, shown(a.Finding, source, nodes)))
		return absent && h.staysFallen(source, a.Lost, shown, asked)
	}
	notSafe := !denied.IsZero() && !denied.Before(h.w.Since)
	return h.needs(index, notSafe || h.groundsStand(c, proven) || slices.ContainsFunc(nodes.failures(first), proven))
}

// groundsStand reports whether a chain's first invalid block was refuted, and all that it was refuted against is proven.
func (h replySet) groundsStand(c safety.Chain, proven func(Absence) bool) bool {
	for _, ground := range c.Grounds() {
		i, _ := h.state.IndexOf(ground.ChainID)
		source := h.state.Chain(i)
		if !source.Has(ground.Block) || !proven(Absence{i, Finding{Outcome: Absent, Block: source.At(ground.Block.Number)}}) {
			return false
		}
	}
	return len(c.Grounds()) > 0
}
