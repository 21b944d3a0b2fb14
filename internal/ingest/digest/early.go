package digest

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/safety"
)

// A node shows a block some time before it is agreed. This file has two uses of that time.

// maxRivals bounds the blocks of a new branch that are read while the old one waits to fall. They are held in memory.
const maxRivals = 6

// takeRivals takes in the blocks of such a branch. A chain gets maxRivals until its agreed branch gains a block.
// It returns the new tasks.
func (q *worklist) takeRivals(c safety.Chain, rivals []ethrpc.Header, now time.Time) (taken []*task) {
	if q.rivalsAsOf != c.Newest() {
		q.rivalsAsOf, q.rivals = c.Newest(), nil
	}
	for _, h := range slices.Backward(rivals) {
		known := slices.Contains(q.rivals, h.Block()) || q.byID[idOf(q.chain, h.Block())] != nil || c.IsGone(h.Block())
		if known || len(q.rivals) == maxRivals {
			continue
		}
		parent := safety.Block{Block: api.Block{Number: h.Number - 1, Hash: h.Parent}}
		if k := slices.IndexFunc(rivals, func(p ethrpc.Header) bool { return p.Hash == h.Parent }); k >= 0 {
			parent.Time = rivals[k].Time
		} else {
			parent.Time = c.TimeOf(parent.Block)
		}
		q.rivals = append(q.rivals, h.Block())
		t := q.addOn(c, parent, h.Block(), h.Time, now)
		t.rivalAsOf, taken = c.Newest(), append(taken, t)
	}
	return taken
}

// date hands new tasks to [Digester.keepDatingSights]. The caller holds d.mu.
func (d *Digester) date(tasks ...*task) {
	if len(tasks) > 0 && d.Confirm != nil {
		d.undated = append(d.undated, tasks...)
		d.sighted.Send()
	}
}

// keepDatingSights finds, for each block that a node has just shown, which notices may have been told by then.
// The block cannot have been built after a later one. So it falls with a source that such a notice undoes, even if
// it is agreed only after that notice. This validator's own state would not do, as it may be behind.
func (d *Digester) keepDatingSights(ctx context.Context) {
	for d.Confirm != nil {
		select {
		case <-ctx.Done():
			return
		case <-d.sighted:
		}
		d.mu.Lock()
		tasks := d.undated
		d.undated = nil
		d.mu.Unlock()
		snapshot, err := d.Confirm(ctx)
		if err != nil || snapshot.AnyStale() {
			continue
		}
		d.mu.Lock()
		for _, t := range tasks {
			t.noticeWhenSeen = new(snapshot.LatestNotice())
		}
		d.mu.Unlock()
	}
}

// backdate lowers the notice that an agreed block came after, if it is known to have been shown before that.
func (t *task) backdate() {
	if t.noticeWhenSeen != nil && t.notice != math.MaxUint64 {
		t.notice = min(t.notice, *t.noticeWhenSeen)
	}
}
