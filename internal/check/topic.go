package check

import (
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
)

const (
	// A log that has not been found can turn out absent though its block has not risen, such as by its chain passing its
	// timestamp. So once in each lookPace, its topic looks whether its [outlook] has changed.
	lookPace = 500 * time.Millisecond
	// Checks are also decided again for no reason, as a backstop: after lookPace, or foundPace if their logs have been
	// found. That grows by backstopPerCheck for each check that is held, so it takes a hundredth of a core at most.
	foundPace, backstopPerCheck = 5 * time.Second, 200 * time.Microsecond
	// A check of a block that is further above its chain's top waits for the one maxAhead above it. That bounds the topics.
	maxAhead = 8
	// noChain is the chain of the topic of halted checks.
	noChain = -1
)

// topic is what some held checks wait for: a change to one block. Tens of thousands wait for settlement at any time,
// and most do while a chain is silent. Waking them for anything else would cost more than answering every other check.
// Every topic also ends with a notice for its chain, and with any change to the halts or the routes.
type topic struct {
	chain  int
	number uint64
	// level is the level that the block must reach, and posted is set if its posting matters too.
	level  api.Level
	posted bool
	// age, unless zero, is the age that must bury the block.
	age safety.Age
	// unvouched is set if it is enough that the validator can vouch for the block again.
	unvouched bool
	// overdue is set if no validator can, as some chain is overdue. It is then enough that any may.
	overdue bool
	// found is set if all the checks' logs have been found. several is set if they have more than one, so that any notice matters.
	found, several bool
	// owner is zero, unless the checks also lack logs in other blocks, which no outlook covers. Only the backstop finds
	// those absent. So it then stands for their key, whose own checks alone can put that off.
	owner uint64
}

// ownerOf returns a number for a key, which is not zero.
func ownerOf(key common.Hash) uint64 { return binary.LittleEndian.Uint64(key[:]) | 1 }

// topicOf returns the topic of the check that was last decided on some evidence, if its retry has one.
func topicOf(e *Evidence, q *Question, reason api.Reason, key common.Hash) (t topic, ok bool) {
	if reason == api.ReasonHalted {
		return topic{chain: noChain}, true
	}
	if e.holdUp.claim == nil {
		return t, false
	}
	t.chain, _ = e.State.IndexOf(e.holdUp.claim.ChainID)
	c := e.State.Chain(t.chain)
	t.number, t.posted = min(e.holdUp.claim.BlockNumber, c.Top()+maxAhead), q.Posted
	t.found, t.several = e.holdUp.unfound == nil, len(q.Claims) > 1
	if e.holdUp.lacksLogsElsewhere() {
		t.owner = ownerOf(key)
	}
	switch t.overdue = e.holdUp.overdue; {
	case t.overdue && e.holdUp.reason == absentOverdue:
		t.number, t.level = c.Top()+1, api.LocalUnsafe
	case reason == api.ReasonUnconfirmed:
		// Any other doubt ends only with a poll.
		t.level, t.unvouched = api.CrossSafe, true
		return t, t.found && !q.Posted && t.number > c.Height(api.CrossSafe)
	case e.holdUp.reason == api.ReasonBelowLevel:
		t.level = e.minLevel(q, t.chain)
	case e.holdUp.reason == api.ReasonTooYoung:
		// A block that is cross-safe is old enough for any age.
		if t.level = e.minLevel(q, t.chain); t.level < api.CrossSafe {
			t.age = e.demands.AgeFrom(t.chain)
		}
	case e.holdUp.reason == api.ReasonNotSeen:
		t.level = min(e.minLevel(q, t.chain), api.CrossUnsafe)
	}
	return t, t.level != 0
}

// changed reports whether a topic's checks are worth deciding again, as one state has followed another.
func (t topic) changed(from, to *safety.State) bool {
	switch {
	case !to.SameDemands(from), t.several && from.LatestNotice() != to.LatestNotice():
		return true
	case t.chain == noChain || t.chain >= len(from.Network().Chains):
		return false
	}
	before, after := headsOf(from.Chain(t.chain)), headsOf(to.Chain(t.chain))
	passed := func(was, is uint64) bool { return (t.number <= was) != (t.number <= is) }
	if t.age != 0 {
		return before.notice != after.notice || passed(from.Buried(t.age, t.chain), to.Buried(t.age, t.chain))
	}
	// A block is valid at local-unsafe once it is digested, and at the latest once it is cross-unsafe.
	level, digestMatters := max(t.level, api.CrossUnsafe), t.level == api.LocalUnsafe
	return before.notice != after.notice ||
		passed(before.levels[level], after.levels[level]) ||
		(digestMatters && passed(before.matched, after.matched)) ||
		(t.posted && passed(before.posted, after.posted))
}

// heads is all that a topic looks at in its chain.
type heads struct {
	levels                  [api.Finalized + 1]uint64
	matched, posted, notice uint64
}

func headsOf(c safety.Chain) heads {
	h := heads{matched: c.Matched(), posted: c.Posted(), notice: c.LastNotice()}
	for level := api.CrossUnsafe; level <= api.Finalized; level++ {
		h.levels[level] = c.Height(level)
	}
	return h
}

// outlook is what could turn a log that has not been found into one that is absent.
type outlook struct {
	// top is the chain's newest block, unless the chain has reached the topic's.
	top                              api.Block
	digested, inDoubt, behind, stale bool
}

func (t topic) outlook(state *safety.State) (o outlook) {
	if t.kind() != unfound || t.chain >= len(state.Network().Chains) {
		return o
	}
	c := state.Chain(t.chain)
	o.inDoubt, o.behind, o.stale = c.InDoubt(t.number), c.Behind(), c.Stale()
	if t.number > c.Top() {
		o.top = c.At(c.Top()).Block
	} else {
		o.digested = t.number <= c.Height(api.Finalized) || c.At(t.number).Digested
	}
	return o
}

// topics has an event for each topic that checks wait for, whichever queues they are in.
type topics struct {
	// latestState is the validator's, which no quorum has confirmed. latest has that as of now, unless a chain of it has no readings yet.
	latestState func() *safety.State
	latest      func() (Evidence, bool)

	mu   sync.Mutex
	open map[topic]*topicEvent
	// ofChain has the same events, from those of noChain on. unvouched has those of that kind, and some that have ended.
	ofChain   [][]*topicEvent
	unvouched []*topicEvent
	// joined counts the checks that have joined an open event, for each crowd that has any.
	joined map[crowd]*int
}

// crowd is the checks that share a backstop.
type crowd struct {
	kind  kind
	owner uint64
}

func (t topic) crowd() crowd { return crowd{t.kind(), t.owner} }

// kind says how a topic's checks may come to have an answer though it has not changed.
type kind int

const (
	unfound kind = iota
	found
	halted
)

func (t topic) kind() kind {
	switch {
	case t.chain == noChain:
		return halted
	case t.found:
		return found
	}
	return unfound
}

type topicEvent struct {
	Event
	topic
	// place is its place among its chain's. joined is its part of crowdJoined, which is in [topics.joined].
	place, joined int
	crowdJoined   *int
	began         time.Time
	life          *time.Timer
	// Its checks were decided with one outlook, unless mixed is set.
	decidedWith outlook
	mixed       bool
}

// join returns the event of a topic, for a check that was decided on some state.
func (all *topics) join(t topic, decidedOn *safety.State) *Event {
	decidedWith := t.outlook(decidedOn)
	all.mu.Lock()
	defer all.mu.Unlock()
	if latest := all.latestState(); latest != decidedOn && t.changed(decidedOn, latest) {
		return alreadyHappened[t.overdue]
	}
	e := all.open[t]
	if e == nil {
		e = all.begin(t)
		e.decidedWith = decidedWith
	}
	e.mixed = e.mixed || decidedWith != e.decidedWith
	e.joined++
	*e.crowdJoined++
	return &e.Event
}

// backstop returns how long a topic's checks wait if nothing changes. During a halt, or while digesting is behind, most
// checks are held, and to decide them all at lookPace would take the time that the blocks need.
func (e *topicEvent) backstop() time.Duration {
	least := lookPace
	if e.kind() == found {
		least = foundPace
	}
	return max(least, min(backstopPerCheck*time.Duration(*e.crowdJoined), maxWait)).Truncate(lookPace)
}

// nextLook returns when to ring for a topic whose backstop is some time away.
func (t topic) nextLook(left time.Duration) time.Duration {
	if t.kind() == unfound {
		return min(left, lookPace)
	}
	return left
}

// ring ends an event whose outlook has changed, or whose backstop has come. That is later if more checks have joined.
func (all *topics) ring(e *topicEvent) {
	all.mu.Lock()
	defer all.mu.Unlock()
	same := !e.mixed && e.outlook(all.latestState()) == e.decidedWith
	if left := e.backstop() - time.Since(e.began); same && left > 0 && !all.hasEnded(e) {
		e.life.Reset(e.nextLook(left))
	} else {
		all.end(e)
	}
}

// alreadyHappened is by [topic.overdue].
var alreadyHappened = map[bool]*Event{false: {happened: true}, true: {happened: true, overdue: true}}

func (all *topics) begin(t topic) *topicEvent {
	if all.open == nil {
		all.open, all.joined = map[topic]*topicEvent{}, map[crowd]*int{}
	}
	if all.joined[t.crowd()] == nil {
		all.joined[t.crowd()] = new(int)
	}
	for len(all.ofChain) <= t.chain-noChain {
		all.ofChain = append(all.ofChain, nil)
	}
	list := &all.ofChain[t.chain-noChain]
	e := &topicEvent{Event: Event{overdue: t.overdue}, topic: t, place: len(*list), crowdJoined: all.joined[t.crowd()], began: time.Now()}
	all.open[t], *list = e, append(*list, e)
	e.life = time.AfterFunc(t.nextLook(e.backstop()), func() { all.ring(e) })
	if t.unvouched {
		if all.unvouched = append(all.unvouched, e); len(all.unvouched) == 1 {
			go all.watchUnvouched()
		}
	}
	return e
}

func (all *topics) lockAndEnd(e *topicEvent) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.end(e)
}

func (all *topics) hasEnded(e *topicEvent) bool { return all.open[e.topic] != e }

func (all *topics) end(e *topicEvent) {
	if all.hasEnded(e) {
		return
	}
	delete(all.open, e.topic)
	if *e.crowdJoined -= e.joined; *e.crowdJoined == 0 {
		delete(all.joined, e.crowd())
	}
	list := &all.ofChain[e.chain-noChain]
	(*list)[len(*list)-1].place = e.place
	*list = swapOut(*list, e.place)
	e.life.Stop()
	e.Happen()
}

func (all *topics) notify(before, after *safety.State) {
	concernsAll := !after.SameDemands(before) || before.LatestNotice() != after.LatestNotice()
	moved := func(i int) bool {
		if i == noChain || i >= len(before.Network().Chains) {
			return false
		}
		return headsOf(before.Chain(i)) != headsOf(after.Chain(i)) || !after.SameBuried(before, i)
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, list := range all.ofChain {
		if len(list) == 0 || (!concernsAll && !moved(list[0].chain)) {
			continue
		}
		// Ending one moves only a later one.
		for _, e := range slices.Backward(list) {
			if e.changed(before, after) {
				all.end(e)
			}
		}
	}
}

// doubtHasEnded is for a topic whose block is unvouched.
func (t topic) doubtHasEnded(now *Evidence) bool {
	c := now.State.Chain(t.chain)
	if unsafe := c.Height(api.CrossSafe) < t.number && t.number <= c.Height(api.LocalUnsafe); !unsafe {
		return false
	}
	b := hitOf(t.chain, c.At(t.number))
	if t.overdue {
		return !now.nobodyVouches(b)
	}
	return now.vouches(b)
}

// watchUnvouched runs while any block is unvouched. That can end with no change in the agreed state, as the nodes are heard again.
func (all *topics) watchUnvouched() {
	for pause := minPause; ; {
		time.Sleep(pause)
		all.mu.Lock()
		all.unvouched = slices.DeleteFunc(all.unvouched, all.hasEnded)
		events := slices.Clone(all.unvouched)
		all.mu.Unlock()
		if len(events) == 0 {
			return
		}
		now, covered := all.latest()
		for _, e := range events {
			if covered && e.doubtHasEnded(&now) {
				all.lockAndEnd(e)
			}
		}
		pause = min(max(minPause, pausePerCheck*time.Duration(len(events))), lookPace)
	}
}
