package judge

import (
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/history"
)

// A block is one that some chain built, with its whole life story.
type block struct {
	chain             *chain
	number, timestamp uint64
	hash              common.Hash
	parent            *block
	logs              []history.Tag

	// needs are its messages, grouped by the height that they name, and ring those
	// of them that have its own timestamp. wrong is set if one is wrong on its face.
	needs    []need
	ring     []history.Consumed
	consumed int
	wrong    bool

	// appeared and posted are when it was first published or settled, and first settled.
	appeared, posted moment
	// published and batched are when it was first published, and first in a batch, whether or not that counted.
	published, batched moment
	// pages has the blocks of settlement that had it in a batch.
	pages []*block
	// lastArrival is the last time that it joined the published branch, or was in a batch.
	lastArrival moment
	// lastPresent is the last time that the chain moved to it, or to a block on top of it. It is never if it stayed.
	lastPresent moment
	// concurred is when agree nodes had first shown it.
	concurred moment
	// calledSafe is when agree nodes of a derived chain had first called it safe.
	calledSafe moment
	// surelyFinal, unless zero, is until when Belay may rightly show it as only cross-safe.
	surelyFinal moment
	// left has the times at which it left the published branch.
	left []moment
	// levels is its true level, which is zero unless it is canonical and sound.
	levels steps[api.Level]
	falls  []*fall
	// excuses are grounds on which it may fall but need not. See [replay.examine].
	excuses []*fall
	// named has the notices that replaced it.
	named []*notice
	// declared is what its chain said that it consumes from, if anything.
	declared *declaration
	// circular is set if it was on a cycle of logs, or behind one.
	circular bool
	// builtOnDoomed is set if it consumed a message that a rollback had already doomed.
	builtOnDoomed bool
	// supported is from when it would have been cross-unsafe had nothing ever fallen,
	// and reach is the highest block number that it then depends on, for each chain.
	supported moment
	reach     []uint64
	// depends is worked out only for a run with ages.
	depends
	// trunk is set if it is canonical when the history ends.
	trunk bool

	// The rest is the replay's working state.
	level   api.Level
	invalid bool
	fallen  bool   // invalid, or off the canonical branch
	open    []need // the needs whose sources are not yet known to be cross-unsafe
	held    bool   // rolled back by a notice, and not yet returned
}

func newBlock(c *chain, named api.Block, parent *block) *block {
	return &block{
		chain: c, number: named.Number, hash: named.Hash, parent: parent, levels: steps[api.Level]{{}},
		appeared: never, posted: never, published: never, batched: never, concurred: never, calledSafe: never,
	}
}

func (b *block) String() string {
	return fmt.Sprintf("block %d:%x of chain %d", b.number, b.hash[:4], b.chain.index)
}

// has reports whether the block holds the log that m claims.
func (b *block) has(m history.Message) bool {
	return b.timestamp == m.Timestamp && int(m.LogIndex) < len(b.logs) && b.logs[m.LogIndex] == m.Tag
}

// levelRange returns its lowest and highest true level during w.
func (b *block) levelRange(w window) (lowest, highest api.Level) {
	lowest = api.Finalized
	for _, step := range b.levels.during(w) {
		lowest, highest = min(lowest, step.value), max(highest, step.value)
	}
	if w.from < b.surelyFinal {
		lowest = min(lowest, api.CrossSafe)
	}
	return lowest, highest
}

// settledSince returns since when b had been settled at that moment, without a break, or never.
func (b *block) settledSince(at moment) moment {
	since, heads := never, b.chain.settledHeads
	for i := heads.upTo(at) - 1; i >= 0 && b.under(heads[i].value); i-- {
		since = heads[i].at
	}
	return since
}

// fallBy returns its last fall up to that moment, or nil.
func (b *block) fallBy(at moment) *fall {
	for i := len(b.falls) - 1; i >= 0; i-- {
		if b.falls[i].at <= at {
			return b.falls[i]
		}
	}
	return nil
}

// fallKnownTo is [block.fallBy] for the notice with some number. An abandon's falls are dated a second before anyone saw
// its notice, which may be before they saw an earlier one. But that earlier notice cannot rest on them.
func (b *block) fallKnownTo(number uint64, at moment) *fall {
	for _, f := range slices.Backward(b.falls) {
		abandonedLater := f.cascade.cause == api.CauseAbandoned && f.chosenBy != nil && uint64(f.chosenBy.Number) > number
		if f.at <= at && !abandonedLater {
			return f
		}
	}
	return nil
}

// lostSupport reports whether b, or a block under it that is not posted, had by then consumed
// a log of another chain whose every holder had fallen, or one that never existed.
func (b *block) lostSupport(at moment) bool {
	for ; b.posted > at; b = b.parent {
		for _, n := range b.needs {
			if n.chain != b.chain && !slices.ContainsFunc(slices.Collect(n.blocks(n.all)), func(s *block) bool { return s.appeared <= at && s.fallBy(at) == nil }) {
				return true
			}
		}
		if b.wrong {
			return true
		}
	}
	return false
}

// under reports whether b is head or an ancestor of it.
func (b *block) under(head *block) bool {
	for head != nil && head.number > b.number && !head.trunk {
		head = head.parent
	}
	return head == b || head != nil && head.trunk && b.trunk && b.number <= head.number
}

// fits reports whether the two blocks are on one branch.
func (b *block) fits(other *block) bool { return b.under(other) || other.under(b) }

// fork returns the highest block that is under both a and b, or nil.
func fork(a, b *block) *block {
	for a != b && a != nil && b != nil {
		if a.number > b.number {
			a = a.parent
		} else {
			b = b.parent
		}
	}
	if a != b {
		return nil
	}
	return a
}

// A chain is all the blocks that one chain built, and its true heads over time.
type chain struct {
	history.Chain
	source
	index  int
	anchor *block
	byHash map[common.Hash]*block
	// heights has every block at each height, from the height base.
	base    uint64
	heights [][]*block
	// heads has the true head at each level. At level zero it has the canonical
	// head, sound or not.
	heads [api.Finalized + 1]steps[*block]
	// settledHeads has its settled head.
	settledHeads steps[*block]
	// highest is the highest block that has ever appeared, and latest the greatest timestamp.
	highest, latest steps[uint64]
	told            []*history.Told
	announced       []*announcement
	// madeUp has the blocks of lying nodes' forks, by height.
	madeUp map[uint64][]*block

	// The rest is the replay's working state.
	published *block
	// settled is the settled head, and settledFinally that in finalized settlement blocks.
	settled, settledFinally *block
	canonical               []*block // from the height base
	final                   uint64   // the highest finalized block
	abandon                 *cascade // the last
	// atLevel counts its blocks at each level above zero, and recorded is how it stood when its levels
	// were last recorded, or zero if one has changed since. They spare each step a look at every chain's blocks.
	atLevel  [api.Finalized + 1]int
	recorded outline
}

type outline struct{ tip, published *block }

// rivals returns every block that the chain built at a height.
func (c *chain) rivals(number uint64) []*block {
	if number < c.base || number-c.base >= uint64(len(c.heights)) {
		return nil
	}
	return c.heights[number-c.base]
}

// find returns the block that an answer names, or nil if the chain never built it.
func (c *chain) find(named *api.Block) *block {
	if named == nil {
		return nil
	}
	if b := c.byHash[named.Hash]; b != nil && b.number == named.Number {
		return b
	}
	return nil
}

func (c *chain) tip() *block { return c.canonical[len(c.canonical)-1] }

func (c *chain) unfinalized() []*block { return c.canonical[c.final-c.base+1:] }
