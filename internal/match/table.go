package match

import (
	"sync"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

// rowsPerChain is how many of each chain's newest blocks a table has ready.
const rowsPerChain = 16

// Table has what is true of each block of one state, so that it is not worked out again for each of the block's
// messages. It has no rule of its own, and knows only of logs that are found without waiting. Any other claim must go
// through [Logs.Compare]. It is safe for concurrent use.
type Table struct {
	state *safety.State
	// chains are filled in as they are needed. kept has the last that any table made, and all the tables share it.
	chains, kept []atomic.Pointer[chainRows]
}

// chainRows is one chain's part of a table. A record changes few chains, so the next table shares nearly all of
// them, and they stay in the processors' caches.
type chainRows struct {
	chain safety.Chain
	// rows has count blocks, from the one with the number first.
	first, count uint64
	// final is the finalized head.
	final row
	rows  [rowsPerChain]row
}

// row is one block.
type row struct {
	api.Block
	time uint64
	// level is zero if no log can be found in it.
	level               api.Level
	digested, undoubted bool
}

// Hit is what a [Table] has of a claim. The rest means nothing unless Found or Unread is set.
type Hit struct {
	// Found says that [Logs.Compare] finds the log, in Block of the chain with that index.
	Found bool
	// Unread says instead that nobody is known to have hashed that block, and that its logs are not at hand.
	Unread bool
	// Undoubted says that the block is not [safety.Chain.InDoubt], and its chain not behind.
	Undoubted bool
	Digested  bool
	Level     api.Level
	Chain     int
	Block     api.Block
}

// Source returns as much of the block as a hit has.
func (h *Hit) Source() safety.Block {
	return safety.Block{Block: h.Block, Level: h.Level, Digested: h.Digested}
}

// Tables keeps the tables of the last few states, as questions that are under way together have different ones.
// The zero Tables is ready for use.
type Tables struct {
	recent [16]atomic.Pointer[Table]
	made   atomic.Uint32
}

// Of returns the table of a state. Two callers may both make it, which is quicker than for one to wait.
func (all *Tables) Of(state *safety.State) *Table {
	for k := range all.recent {
		if t := all.recent[k].Load(); t != nil && t.state == state {
			return t
		}
	}
	t := &Table{state: state, chains: make([]atomic.Pointer[chainRows], len(state.Network().Chains))}
	if last := all.place(all.made.Load()).Load(); last != nil && len(last.kept) == len(t.chains) {
		t.kept = last.kept
	} else {
		t.kept = make([]atomic.Pointer[chainRows], len(t.chains))
	}
	all.place(all.made.Add(1)).Store(t)
	return t
}

func (all *Tables) place(serial uint32) *atomic.Pointer[Table] {
	return &all.recent[serial%uint32(len(all.recent))]
}

// rows returns a chain's part of the table. A check that has waited may be the only one on its state, so it must not pay
// for every chain.
func (t *Table) rows(i int) *chainRows {
	kept := t.chains[i].Load()
	if kept != nil {
		return kept
	}
	if kept = t.kept[i].Load(); kept == nil || !kept.chain.Same(t.state.Chain(i)) {
		kept = rowsOf(t.state.Chain(i))
		t.kept[i].Store(kept)
	}
	t.chains[i].Store(kept)
	return kept
}

func rowsOf(c safety.Chain) *chainRows {
	final := c.Height(api.Finalized)
	count := min(c.Top()-final+1, rowsPerChain)
	all := &chainRows{chain: c.Apart(), first: c.Top() + 1 - count, count: count, final: rowOf(c, final)}
	for k := range count {
		all.rows[k] = rowOf(c, all.first+k)
	}
	return all
}

// rowOf returns a zero row unless a block is on its chain's branch.
func rowOf(c safety.Chain, number uint64) row {
	if number < c.Height(api.Finalized) || number > c.Top() || mayBeOutOfDate(c, number) {
		return row{}
	}
	b := c.At(number)
	undoubted := !c.InDoubt(number) && !c.Behind()
	return row{Block: b.Block, time: b.Time, level: b.Level, digested: b.Digested, undoubted: undoubted}
}

func (c *chainRows) row(number uint64) row {
	if number >= c.first && number-c.first < c.count {
		return c.rows[number-c.first]
	}
	return rowOf(c.chain, number)
}

var spareLookups = sync.Pool{New: func() any { return new(logindex.Lookups) }}

// Find sets a hit for each claim, of which there are at most [logindex.MaxLookups]. foundIn is empty, or has for each
// claim zero or the hash of a block in which it was found before. A hash fixes its logs, so that is not looked up again.
//
// Each step has a loop of its own, so that the processor fetches for several claims at once.
func (t *Table) Find(index *logindex.Index, claims []*message.Claim, foundIn []common.Hash, hits []Hit) {
	var chains [logindex.MaxLookups]*chainRows
	for k, claim := range claims {
		i, known := t.state.IndexOf(claim.ChainID)
		hits[k] = Hit{Chain: i}
		if known {
			chains[k] = t.rows(i)
		}
	}
	for k, c := range chains[:len(claims)] {
		if c != nil {
			c.place(claims[k], &hits[k])
		}
	}
	var atHand [logindex.MaxLookups]bool
	lookups := spareLookups.Get().(*logindex.Lookups)
	for k, claim := range claims {
		switch hit := &hits[k]; {
		case hit.Level == 0:
		case claim.BlockNumber < chains[k].final.Number:
			lookups.AddFinal(&hit.Block.Hash, claim, &hit.Found, &atHand[k])
		case len(foundIn) > 0 && foundIn[k] != (common.Hash{}) && foundIn[k] == hit.Block.Hash:
			hit.Found, atHand[k] = true, true
		default:
			lookups.Add(&hit.Block.Hash, claim, &hit.Found, &atHand[k])
		}
	}
	lookups.Match(index)
	spareLookups.Put(lookups)
	for k := range claims {
		hits[k].Unread = hits[k].Level != 0 && !hits[k].Digested && !atHand[k]
	}
}

// place gives a hit the live block that may have a claim's log, if there is one.
// Below the finalized head, only the log index knows that block's hash.
func (c *chainRows) place(claim *message.Claim, hit *Hit) {
	r := c.row(claim.BlockNumber)
	if claim.BlockNumber < c.final.Number && !isTooNew(claim, c.final.Number, c.final.time) {
		r = row{Block: api.Block{Number: claim.BlockNumber}, level: api.Finalized, digested: true}
	}
	if mayHaveTime(r.time, claim.Timestamp) && !mayBeActivationBlock(c.chain.Activation(), claim.Timestamp) {
		hit.Block, hit.Level, hit.Digested, hit.Undoubted = r.Block, r.level, r.digested, r.undoubted
	}
}
