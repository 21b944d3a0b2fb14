package digest

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

// maxSpans bounds a chain's spans. Beyond it the oldest two are joined, which only makes some blocks wait again.
const maxSpans = 1024

// ledger says which of this validator's copies are corroborated. It is passive, and safe for concurrent use.
//
// It lists the unfinalized blocks that are, and the final ones that are not, as both lists are short. What was final
// when the ledger began counts as corroborated. See once.go.
type ledger struct {
	mu     sync.Mutex
	blocks map[message.ChainID]map[api.Block]uint64 // to the sum of the copy
	// open has the numbers of the blocks that count only if they are listed above. The last span has no end.
	open map[message.ChainID]safety.Spans
	// forgotten is set if its note was damaged. No block counts then, until it has been corroborated again.
	forgotten bool
}

func newLedger() *ledger {
	return &ledger{blocks: map[message.ChainID]map[api.Block]uint64{}, open: map[message.ChainID]safety.Spans{}}
}

// openOf begins a chain's ledger if it has none. The caller holds the lock.
func (l *ledger) openOf(c safety.Chain) safety.Spans {
	if len(l.open[c.ID()]) == 0 && l.forgotten {
		l.open[c.ID()] = safety.Spans{{To: math.MaxUint64}}
	} else if len(l.open[c.ID()]) == 0 {
		l.open[c.ID()] = safety.Spans{{From: c.Height(api.Finalized) + 1, To: math.MaxUint64}}
	}
	return l.open[c.ID()]
}

func (l *ledger) has(c safety.Chain, b api.Block) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	open := l.openOf(c).Has(b.Number)
	return l.blocks[c.ID()][b] != 0 || (!open && b.Number <= c.Height(api.Finalized))
}

// sumOf returns zero for a block that is not listed.
func (l *ledger) sumOf(c safety.Chain, b api.Block) uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.blocks[c.ID()][b]
}

func (l *ledger) add(c safety.Chain, b api.Block, sum uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.blocks[c.ID()] == nil {
		l.blocks[c.ID()] = map[api.Block]uint64{}
	}
	l.blocks[c.ID()][b] = sum
}

// reopen says that some final blocks have been hashed only once.
func (l *ledger) reopen(c safety.Chain, first, last uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.open[c.ID()] = l.openOf(c).With(safety.Span{From: first, To: last}).Bounded(maxSpans)
}

// openFinal returns the final blocks from one number to another that are not corroborated, or have yet to be swept.
func (l *ledger) openFinal(c safety.Chain, first, last uint64) safety.Spans {
	return l.openSpans(c).Within(first, min(last, c.Height(api.Finalized)))
}

// openSpans returns a chain's spans, which the caller must not change.
func (l *ledger) openSpans(c safety.Chain) safety.Spans {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.openOf(c)
}

func (l *ledger) allOpen() map[message.ChainID]safety.Spans {
	l.mu.Lock()
	defer l.mu.Unlock()
	return maps.Clone(l.open)
}

// sweep takes the listed blocks that have become final out of the spans, and forgets their rivals.
// finalAt gives the final block's hash at a height. It may wait for the disk.
func (l *ledger) sweep(c safety.Chain, finalAt func(number uint64) common.Hash) {
	var passed []api.Block
	l.mu.Lock()
	for b := range l.blocks[c.ID()] {
		if b.Number <= c.Height(api.Finalized) {
			passed = append(passed, b)
		}
	}
	l.mu.Unlock()
	slices.SortFunc(passed, func(a, b api.Block) int { return cmp.Compare(a.Number, b.Number) })
	for _, b := range passed {
		final := finalAt(b.Number) == b.Hash
		l.mu.Lock()
		if delete(l.blocks[c.ID()], b); final {
			l.open[c.ID()] = l.openOf(c).Without(b.Number).Bounded(maxSpans)
		}
		l.mu.Unlock()
	}
}
