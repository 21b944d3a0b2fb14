package young

import (
	"errors"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/agent/upstream"
)

// A pool that has taken a transaction may still drop it, and tells nobody. So a transaction is kept until a block has
// spent its nonce, and is offered again whenever the node lacks that nonce. See undone.go for what follows.
//
// Many transactions can ripen at once, as when their source posts a batch. All together they would overflow the pool,
// and push other users' out. So only a window of them is in the pool at a time.

const (
	// maxKeep is far above the time in which a block is posted, and is then old enough for any age.
	maxKeep = time.Hour
	// windowSlots is well under the 5,120 of go-ethereum's pool, where a transaction takes a slot for each slotBytes.
	windowSlots, slotBytes = 2048, 32 << 10
	// maxAhead bounds one sender's transactions in the pool, so that one who pays too little leaves others some window.
	maxAhead = windowSlots / 2
	// maxLease is how long a transaction counts against the window, since no block may ever take it.
	maxLease = 30 * time.Second
	// heldFor is the wait of a check that Belay holds.
	heldFor = 30 * time.Second
	// pause comes between two looks at the node for one sender. While nothing moves, it grows to maxPauses of those.
	pause, maxPauses = time.Second, 16
	// A node may refuse a transaction for a while, as when its failsafe is on. So one is dropped only at maxRefusals.
	maxRefusals = 60
	// maxChecks bounds those of one sender that go to Belay together, and maxCalls all the lines' calls of the node.
	maxChecks, maxCalls = 256, 16
)

var (
	errWaitedTooLong = errors.New("it has waited too long")
	errNonceSpent    = errors.New("another transaction has spent its nonce")
)

// serve gives a line's transactions to the node, until none is left.
func (q *Queue) serve(l *line) {
	rest := q.pause
	for {
		waiting := q.lines.left(l)
		if len(waiting) == 0 {
			return
		}
		if q.advance(l, waiting) || l.slots > 0 {
			rest = q.pause
		}
		select {
		case <-q.life.Done():
			return
		case <-l.changed:
			rest = q.pause
		case <-time.After(rest):
			rest = min(2*rest, maxPauses*q.pause)
		}
	}
}

// advance looks at the node once, and gives it what is due. It reports whether to look again soon.
func (q *Queue) advance(l *line, waiting []*kept) (isBusy bool) {
	var spent, lacks hexutil.Uint64
	var head api.Block
	err := q.call(&spent, "eth_getTransactionCount", l.sender, "latest")
	if err == nil && waiting[0].nonce < uint64(spent) {
		head, spent, err = q.spentAtHead(l.sender)
	}
	if err == nil {
		err = q.call(&lacks, "eth_getTransactionCount", l.sender, "pending")
	}
	var due []*kept
	for _, one := range waiting {
		isInNode := one.wasGiven() && (err != nil || one.nonce < uint64(max(spent, lacks)))
		if !isInNode || time.Since(one.givenAt) > q.maxLease {
			q.leaveWindow(l, one)
		}
		switch isSpent := one.nonce < uint64(spent); {
		case isSpent && isInNode:
			q.forget(l, one)
			if !one.isReplaced.Load() {
				q.remember(one.sent, head)
			}
		case isSpent:
			q.drop(l, one, errNonceSpent)
		case time.Since(one.since) > maxKeep:
			q.drop(l, one, errWaitedTooLong)
		case !isInNode && one.nonce-uint64(spent) < maxAhead:
			due = append(due, one)
		}
	}
	return err == nil && q.give(l, due, uint64(max(spent, lacks)))
}

// give offers those transactions whose messages are valid, in order, up to the first gap in what the node then has.
// It reports whether any was ripe.
func (q *Queue) give(l *line, due []*kept, lacks uint64) (anyRipe bool) {
	q.lines.setLacks(l, lacks)
	var answers []api.Answer
	for k := 0; k < len(due) && due[k].nonce <= lacks; k++ {
		one := due[k]
		if len(answers) == 0 { // Most often the first is still too young, so that is checked alone.
			answers = q.checkAll(due[k:min(k+1+min(k, maxChecks), len(due))])
		}
		answer := answers[0]
		answers = answers[1:]
		if answer.Verdict == api.Valid {
			anyRipe = true
			entered, waited := q.enterWindow(l, one)
			if !entered {
				break
			}
			if waited {
				answer, answers = q.checkAll(due[k : k+1])[0], nil
			}
		}
		if q.act(l, one, answer) {
			lacks = max(lacks, one.nonce+1)
			q.lines.setLacks(l, lacks)
		} else {
			q.leaveWindow(l, one)
		}
	}
	return anyRipe
}

// act does what the answer for a transaction's messages calls for. It reports whether the node now has it.
func (q *Queue) act(l *line, one *kept, answer api.Answer) (isInNode bool) {
	switch answer.Verdict {
	case api.Invalid:
		q.drop(l, one, fmt.Errorf("a message is invalid: %s", answer.Reason))
	case api.Retry:
		q.wakeWhenRipe(l, one)
	case api.Valid:
		err := q.call(nil, "eth_sendRawTransaction", one.encoded)
		if err == nil || upstream.Says(err, "already known") {
			one.givenAt, one.refusals = time.Now(), 0
			return true
		}
		if isAboutTheTransaction(err) {
			if one.refusals++; one.refusals == maxRefusals {
				q.drop(l, one, err)
			}
		}
	}
	return false
}

// isAboutTheTransaction is false if the node gave no reply, or its pool is only full.
func isAboutTheTransaction(refusal error) bool {
	isOutbid := upstream.Says(refusal, "underpriced") && !upstream.Says(refusal, "replacement")
	return upstream.Refused(refusal) && !isOutbid && !upstream.Says(refusal, "txpool is full")
}

// wakeWhenRipe has Belay hold a check of a transaction's messages, unless it holds one already.
func (q *Queue) wakeWhenRipe(l *line, one *kept) {
	if one.isHeld.Swap(true) {
		return
	}
	q.belay.Submit(q.checkOf(one.claims, heldFor), nil, func(answer api.Answer, _ error) {
		one.isHeld.Store(false)
		if answer.Verdict == api.Retry {
			time.AfterFunc(q.pause, l.wake)
		} else {
			l.wake()
		}
	})
}

// enterWindow waits only if the line has nothing in the window. Otherwise it must go on looking, to free that.
func (q *Queue) enterWindow(l *line, one *kept) (entered, waited bool) {
	slots := int64(len(one.encoded)/slotBytes + 1) // A request is too small to fill the window.
	if entered = q.window.TryAcquire(slots); !entered && l.slots == 0 {
		entered, waited = q.window.Acquire(q.life, slots) == nil, true
	}
	if entered {
		one.slots, l.slots = one.slots+slots, l.slots+slots
	}
	return entered, waited
}

func (q *Queue) leaveWindow(l *line, one *kept) {
	if one.slots > 0 {
		q.window.Release(one.slots)
		one.slots, l.slots = 0, l.slots-one.slots
	}
}

func (q *Queue) forget(l *line, one *kept) {
	one.isGone = true
	l.wake() // It may be empty now.
	q.leaveWindow(l, one)
	q.hashes.Delete(one.hash)
	q.room.Release(one.cost())
}

func (q *Queue) drop(l *line, one *kept, why error) {
	q.logDrop(one.sent, why)
	q.forget(l, one)
}

func (q *Queue) logDrop(s sent, why error) {
	q.logger.Warn("a transaction that was kept for its message's age is dropped", "hash", s.hash, "reason", why)
}

// call asks the node for a line. Tens of thousands of those may wake together.
func (q *Queue) call(result any, method string, params ...any) error {
	if err := q.calls.Acquire(q.life, 1); err != nil {
		return err
	}
	defer q.calls.Release(1)
	return q.node.Call(q.life, result, method, params...)
}
