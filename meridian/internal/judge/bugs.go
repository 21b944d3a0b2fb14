package judge

import (
	"cmp"
	"slices"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/history"
)

// This file knows the open bugs that a run can meet, by their names in docs/guarantees/known-issues.md. A violation is put down
// to one only if the history shows its very cause, and no more lateness than that explains. It is a violation all the same.
const bugSlowSettlement = "C-slow-settlement"

// timeToAsk is how long after a conflict a block of settlement may still come too early
// to show that its nodes have not frozen: they may trail, and Belay waits for that.
const timeToAsk = 2*healthyLag + 500*history.Millisecond

// slow reports whether a source's next block may come too late for a cascade's 10 s.
func (c *chain) slow() bool { return c.BlockTime > 7*history.Second }

// lateBy returns the open bug that explains why a fall was not yet reported at that moment, or "".
func (t *trial) lateBy(f *fall, at moment) string {
	c := f.root()
	if t.awaitsReading(f, at) {
		return bugOverdue
	}
	if t.awaitsRival(f, at) {
		return bugRewindsAndDies
	}
	if c.rivalBlock == nil || c.cause != api.CauseSettlementConflict || !t.settler.slow() {
		return ""
	}
	// A chain that follows the batch gives the sign of life itself.
	first := c.falls[0]
	followed := c.chain.moves.first(window{first.at, never}, c.rivalBlock.under)
	sign := min(followed, t.settler.nextBlockSeen(max(first.at, first.block.seen(), c.queuedUntil)+timeToAsk))
	if t.ticked(f, at)-t.ticked(f, min(at, sign)) > catchUp {
		return ""
	}
	return bugSlowSettlement
}

// bugRewindsAndDies is a rewind's notice that waits for a rival, as the node that showed it may have restarted since.
const bugRewindsAndDies = "rewinds-and-dies"

// awaitsRival reports whether the sequencer's node went unheard before its low head had lasted, and no rival or
// announcement came until just before that moment.
func (t *trial) awaitsRival(f *fall, at moment) bool {
	c := f.root()
	if !c.isRewind() || c.shownLow == never {
		return false
	}
	low := window{c.shownLow, c.shownLow + lowFor + breakLasts}
	unheard := t.maybe.lasting(low, func(e *epoch) bool { return !e.reachesDeciders(c.chain) })
	return unheard >= breakLasts && t.ticked(f, at)-t.ticked(f, min(at, c.proved())) <= 2*healthyLag
}

// bugOverdue is a rewind's notice that waits until settlement is read.
const bugOverdue = "settlement-overdue"

// awaitsReading reports whether settlement may have hidden a batch of a rewind's blocks until just before that moment.
// It may until its first block after an outage or a reorganization. Blocks that are announced as unsent have no batch.
func (t *trial) awaitsReading(f *fall, at moment) bool {
	c := f.root()
	unsent := func(a *announcement) bool { return a.Unsent && a.names(c.falls[0].block) && a.Reply.Outcome != "" }
	if !c.isRewind() || slices.ContainsFunc(c.chain.announced, unsent) {
		return false
	}
	var due moment
	for _, w := range t.settlementUnread(at) {
		if w.from <= due || t.ticked(f, w.from) <= cascadeBound { // It explains no notice that was late already.
			due = max(due, min(at, t.settler.nextBlockSeen(w.to))+catchUp)
		}
	}
	return at <= due
}

// settlementUnread returns settlement's outages and reorganizations until some moment, in order.
func (t *trial) settlementUnread(at moment) (all windows) {
	for i, step := range t.maybe[:t.maybe.upTo(at)] {
		w := window{step.at, at}
		if i+1 < len(t.maybe) {
			w.to = min(at, t.maybe[i+1].at)
		}
		if !step.value.reaches(t.settler) && w.to > t.run.Start {
			all = append(all, w)
		}
	}
	moves := t.settler.moves[:t.settler.moves.upTo(at)]
	for i := 1; i < len(moves); i++ {
		if !moves[i-1].value.under(moves[i].value) {
			all = append(all, window{moves[i].at, moves[i].at})
		}
	}
	slices.SortFunc(all, func(a, b window) int { return cmp.Compare(a.from, b.from) })
	return all
}
