package archive

import (
	"time"

	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/message"
)

// A dead chain never completes its last segment, and no node has those blocks. So the final ones are archived singly.
// Each validator offers what it has itself, as all of them copy a dead chain's blocks (fill/onlycopy.go).

// tailPause is the time between two looks at a chain. It must be dead at both, so that a moment's outage writes nothing.
const tailPause = 5 * time.Second

func (c chainWriter) keepTail() {
	for wasDead := false; c.Blocks != nil && sleep.For(c.ctx, tailPause); {
		dead := c.validator.IsDead(c.chain)
		if dead && wasDead && c.Blocks.Allowed() && !c.index.Expiry.PassedWholly(c.chain) {
			c.offerTail()
		}
		wasDead = dead
	}
}

// offerTail has the unexpired blocks of the tail wait for the store, the newest first. It leaves room for those that no disk has.
func (c chainWriter) offerTail() {
	first, end := c.tailOf(c.chain)
	for ; end > first && c.singles.isHalfEmpty(); end-- {
		id := c.index.Resolve(logindex.FinalAt(c.chain, end-1))
		if _, isArchived := c.Blocks.Of(c.chain, id.Block()); isArchived || id.WantsFinal() || c.singles.next(id, nil) != nil {
			continue
		}
		if p := c.index.Whole(id); p != nil {
			if c.index.Expiry.Passed(c.chain, p.Time) {
				return
			}
			c.singles.add(p)
		}
	}
}

// tailOf returns the heights of a chain's final blocks that are above its last whole segment.
func (w *Writer) tailOf(chain message.ChainID) (first, end uint64) {
	final, started := w.index.FinalHead(chain)
	if !started {
		return 0, 0
	}
	return logindex.ArchivedBelow(final), final + 1
}

func (w *Writer) isInDeadTail(at logindex.Height) bool {
	first, end := w.tailOf(at.Chain)
	return first <= at.Number && at.Number < end && w.validator.IsDead(at.Chain)
}
