package check

import (
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
)

const (
	// A doubt can end with no change in the agreed state, so a held check that this validator is
	// unsure of is made again after a pause. That grows with their number: while a chain is dead,
	// most checks are in doubt, and repeating them all would leave no time for the rest.
	minPause, maxPause = 10 * time.Millisecond, 2 * time.Second
	pausePerCheck      = 20 * time.Microsecond
	// lookPace is how often any held check is looked at, in case what it waits for moved none of its chains' heads.
	lookPace = 500 * time.Millisecond
)

// topic is what a held check waits for: a change to one chain's head at a level.
type topic struct {
	chain int
	level api.Level
}

// waiting has the events that held checks wait for. Thousands wait for settlement at any time, and waking
// them all for each record would cost more than answering every other check.
type waiting struct {
	mu     sync.Mutex
	topics map[topic]*Event
	// pauses has each key's pause, so that none can lengthen another's.
	pauses map[common.Hash]*pause
}

// pause is an event that happens after a time which grows with the checks that wait for it.
type pause struct {
	Event
	checks int
}

func (p *pause) length() time.Duration {
	return min(max(minPause, pausePerCheck*time.Duration(p.checks)), maxPause)
}

// eventFor returns what a check waits for, after a retry on some state.
func (c *Checker) eventFor(client *Client, state *safety.State, q *Question, reason api.Reason) *Event {
	w := &c.waiting
	if reason.Unsure() || reason == api.ReasonFetching {
		return w.pause(client.Key)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	t := topicOf(state, q, reason)
	if t.moved(state, c.Replica.Load().State) {
		return &Event{happened: true}
	}
	if w.topics[t] == nil {
		if w.topics == nil {
			w.topics = map[topic]*Event{}
		}
		e := new(Event)
		w.topics[t] = e
		time.AfterFunc(lookPace, func() { w.end(func(_ topic, other *Event) bool { return other == e }) })
	}
	return w.topics[t]
}

// topicOf goes by a block of the check that is below the level which it must reach to be valid, or to be known.
func topicOf(state *safety.State, q *Question, reason api.Reason) topic {
	t := topic{level: api.LocalUnsafe}
	level := q.MinLevel
	if reason != api.ReasonBelowLevel {
		level = min(level, api.CrossUnsafe)
	}
	for _, claim := range slices.Backward(q.Claims) {
		i, known := state.IndexOf(claim.ChainID)
		if known && claim.BlockNumber > state.Chain(i).Height(level) {
			return topic{i, level}
		} else if known && claim.BlockNumber > state.Chain(i).Posted() {
			t.chain = i
		}
	}
	return t
}

// pause adds a check to a key's pause.
func (w *waiting) pause(key common.Hash) *Event {
	w.mu.Lock()
	defer w.mu.Unlock()
	p := w.pauses[key]
	if p == nil {
		if w.pauses == nil {
			w.pauses = map[common.Hash]*pause{}
		}
		p = new(pause)
		w.pauses[key] = p
		go func() { w.sitOut(key, p) }()
	}
	p.checks++
	return &p.Event
}

func (w *waiting) sitOut(key common.Hash, p *pause) {
	for slept, length := time.Duration(0), minPause; slept < length; {
		time.Sleep(length - slept)
		w.mu.Lock()
		if slept, length = length, p.length(); slept >= length {
			delete(w.pauses, key)
		}
		w.mu.Unlock()
	}
	p.Happen()
}

// Notify wakes the checks for which something has changed between two states.
func (c *Checker) Notify(before, after *safety.State) {
	c.waiting.end(func(t topic, _ *Event) bool { return t.moved(before, after) })
}

func (w *waiting) end(picks func(topic, *Event) bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for t, e := range w.topics {
		if picks(t, e) {
			delete(w.topics, t)
			e.Happen()
		}
	}
}

func (t topic) moved(from, to *safety.State) bool {
	halts := len(from.Halts()) != len(to.Halts()) || len(from.HaltsInForce()) != len(to.HaltsInForce())
	if halts || t.chain >= min(len(from.Network().Chains), len(to.Network().Chains)) {
		return true
	}
	before, after := from.Chain(t.chain), to.Chain(t.chain)
	if before.Height(t.level) != after.Height(t.level) || before.LastNotice() != after.LastNotice() {
		return true
	}
	// A block that was not seen gets an answer once it is digested, and OP Stack clients wait for it to be posted.
	return t.level == api.LocalUnsafe && (before.Matched() != after.Matched() ||
		before.Height(api.CrossUnsafe) != after.Height(api.CrossUnsafe) || before.Posted() != after.Posted())
}
