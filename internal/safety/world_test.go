package safety_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

// settlementChain is the index that the tests give settlement. Chains are named
// by letters from A, so it is S.
const settlementChain = 'S' - 'A'

// block is a block as its chain built it, with every log. Its name gives its chain,
// its number and a prime for each older rival: A3, then A3'.
type block struct {
	name         string
	id, chain    int
	number, time uint64
	parent       *block
	// logs has nil for a log that consumes nothing.
	logs []*consumed
	// declares has the blocks that its sequencer has said it consumes from, truly or not.
	declares []*block
	// nextNotice, unless zero, is the first notice that its sequencer says it had not seen.
	nextNotice uint64
	// original is the block whose logs this one emits again, or else itself.
	original *block
	// misplaced is set if its header does not fit the place that a batch gives it. No node shows it there.
	misplaced bool
	// batches are a settlement block's. Each is a run of blocks.
	batches [][]*block
}

// consumed is a message: a log of some block, or one that the block never had.
type consumed struct {
	from   *block
	log    int
	forged bool
}

// world holds every block ever built, whatever became of it.
type world struct {
	blocks []*block
	byName map[string]*block
}

// build adds a child of parent, or a chain's anchor if parent is nil.
func (w *world) build(chain int, parent *block, time uint64) *block {
	b := &block{id: len(w.blocks), chain: chain, parent: parent, time: time}
	if parent != nil {
		b.number = parent.number + 1
	}
	b.name = fmt.Sprintf("%c%d", 'A'+chain, b.number)
	for w.byName[b.name] != nil {
		b.name += "'"
	}
	b.original = b
	w.blocks, w.byName[b.name] = append(w.blocks, b), b
	return b
}

func (b *block) String() string { return b.name }

// ref names a block to the core. Its hash spells its name: the count of primes, then the rest.
func (b *block) ref() api.Block {
	if b == nil {
		return api.Block{}
	}
	ref := api.Block{Number: b.number}
	plain := strings.TrimRight(b.name, "'")
	ref.Hash[0] = byte(len(b.name) - len(plain))
	copy(ref.Hash[1:], plain)
	return ref
}

func nameOf(hash common.Hash) string {
	return string(bytes.TrimRight(hash[1:], "\x00")) + strings.Repeat("'", int(hash[0]))
}

func (b *block) place() api.ChainBlock {
	return api.ChainBlock{ChainID: idOf(b.chain), Block: b.ref()}
}

func (b *block) spec() safety.ChainSpec {
	return safety.ChainSpec{ID: idOf(b.chain), Anchor: b.ref(), AnchorTime: b.time}
}

func idOf(chain int) message.ChainID { return message.ChainIDFromUint64(uint64(100 + chain)) }

func letterOf(id message.ChainID) string {
	n, _ := id.Uint64()
	return string(rune('A' + n - 100))
}

// path returns the blocks from the anchor to b, so that a number indexes it.
func (b *block) path() []*block {
	path := make([]*block, b.number+1)
	for ; b != nil; b = b.parent {
		path[b.number] = b
	}
	return path
}

// ancestor returns the block of b's path with that number, or b if it is lower.
func (b *block) ancestor(number uint64) *block {
	for b.number > number {
		b = b.parent
	}
	return b
}

// extends reports whether other is b, or one of its ancestors.
func (b *block) extends(other *block) bool { return b.ancestor(other.number) == other }

// real returns b's highest ancestor that a node could show.
func (b *block) real() *block {
	if k := slices.IndexFunc(b.path(), func(b *block) bool { return b.misplaced }); k >= 0 {
		return b.ancestor(uint64(k - 1))
	}
	return b
}

// fork returns the highest block that two paths share.
func fork(a, b *block) *block {
	a, b = a.ancestor(b.number), b.ancestor(a.number)
	for a != b {
		a, b = a.parent, b.parent
	}
	return a
}

// batchesOf returns a settlement block's batches of one chain.
func (b *block) batchesOf(chain int) (batches [][]*block) {
	for _, batch := range b.batches {
		if batch[0].chain == chain {
			batches = append(batches, batch)
		}
	}
	return batches
}

func (b *block) messages() uint64 {
	return uint64(len(slices.DeleteFunc(slices.Clone(b.logs), func(m *consumed) bool { return m == nil })))
}
