package safety_test

import (
	"slices"

	"pgregory.net/rapid"

	"github.com/meridian-network/belay/internal/safety"
)

// moment is what the chains and settlement show at one time.
type moment struct {
	tips                  []*block
	settlement, finalized *block
}

// learner is a cluster of careful validators. They may add blocks from any view, however old, but
// they draw a conclusion only if the world bears it out now. Any record may then be held up.
type learner struct {
	*harness
	t    *rapid.T
	now  moment
	held []observation
	// check is called after each record.
	check func()
	// dead has a bit for each chain whose nodes do not answer, and whose logs no validator has.
	dead uint64
	// uncompared has a bit for each chain that the restore skipped, or of which it missed a block that was left.
	uncompared uint64
}

func (l *learner) isDead(chain int) bool { return l.dead&(1<<chain) != 0 }

func newLearner(t *rapid.T, w world, from backup) *learner {
	return &learner{harness: &harness{world: w, t: t, state: from.state, model: from.model.clone()}, t: t, check: func() {}}
}

func (l *learner) pick(n int) int { return int(pick(l.t, uint64(n))) }

func (l *learner) deliverNow(o observation) (applied bool) {
	if _, err := l.state.Apply(o.record); err == nil {
		l.t.Log(o.what)
	}
	_, err := l.deliver(o)
	l.check()
	return err == nil
}

// send reports whether an observation is news. It sometimes holds that up.
func (l *learner) send(o observation) (news bool) {
	if _, err := l.state.Apply(o.record); err == nil && len(l.held) < 4 && l.pick(5) == 4 {
		l.held = append(l.held, o)
		return true
	}
	return l.deliverNow(o)
}

func (l *learner) release() (news bool) {
	if len(l.held) == 0 {
		return false
	}
	k := l.pick(len(l.held))
	o := l.held[k]
	l.held = slices.Delete(l.held, k, k+1)
	l.deliverNow(o)
	return true
}

// learn takes up to a number of steps, in a random order, and fewer if there is no more news.
func (l *learner) learn(most int) {
	steps := []func() bool{l.hearSettlement, l.release}
	for i := range l.model.chains {
		steps = append(steps, func() bool { return l.hearChain(i) }, func() bool { return l.readBatches(i) }, func() bool { return l.digestNext(i) })
	}
	for news := true; news && most > 0; most-- {
		news = slices.ContainsFunc(rapid.Permutation(steps).Draw(l.t, "order"), func(step func() bool) bool { return step() })
	}
}

// settlementStands reports whether every batch that is agreed is still on settlement.
func (l *learner) settlementStands() bool { return l.now.settlement.extends(l.model.settlement) }

// hearSettlement records one more settlement block, at times without one chain's batches.
func (l *learner) hearSettlement() bool {
	all := l.now.settlement
	through := fork(all, l.model.settlement).number + 1
	o := l.observePartOfSettlement(all, through, l.now.finalized.ancestor(through), 1<<l.pick(16))
	o.record.(*safety.Settlement).Whole = through >= l.now.finalized.number
	return l.send(o)
}

func (l *learner) readBatches(chain int) bool {
	conflict, settled := l.model.chains[chain].conflict, l.model.settled(chain)
	first, second := l.model.rivals(chain)
	switch {
	case l.isDead(chain): // No header can be read.
	case first != nil && second.blocks[0].misplaced && l.send(l.observeMisplaced(second.blocks[0])):
		return true
	case settled.real() != settled:
		return l.send(l.observeMisplaced(settled.ancestor(settled.real().number + 1)))
	case conflict != nil && conflict.misplaced:
		return l.send(l.observeMisplaced(conflict))
	case conflict != nil && l.settlementStands():
		return l.send(l.observeConflict(chain)) || l.readPosting(chain) // After a restore it may wait for the later batches.
	case l.model.lostItsBatch(chain) != nil && l.settlementStands():
		return l.send(l.observeLostBatch(l.model.lostItsBatch(chain)))
	}
	return l.readPosting(chain)
}

func (l *learner) readPosting(chain int) bool {
	return l.firstUnread(chain) != nil && l.send(l.observePosting(chain))
}

func (l *learner) hearChain(chain int) bool {
	o := l.observeChain(l.now.tips[chain])
	_, onlyAdds := o.record.(*safety.Head)
	return !l.isDead(chain) && (onlyAdds || l.settlementStands()) && l.send(o)
}

// digestNext digests one of a chain's blocks. It calls a log missing only from a block that is really posted, or else once the source has no more to say.
func (l *learner) digestNext(chain int) bool {
	m := l.model
	unproven := func(msg *consumed) bool {
		from := msg.from
		top, t := m.chains[from.chain].top, m.taken(from.chain)
		source := top.ancestor(from.number)
		found := source.original == from.original && !msg.forged && m.live(source)
		posted := l.settlementStands() && from.number <= t.head.number
		return l.isDead(from.chain) || !found && !posted && (m.settlement != l.now.settlement || t.pending() || top != l.now.tips[from.chain])
	}
	l.lacksLogs = l.dead != 0
	return !l.isDead(chain) && slices.ContainsFunc(m.liveHead(chain).path(), func(b *block) bool { return m.readable(b) && l.send(l.observeLogs(b, unproven)) })
}
