package client

import (
	"context"
	"sync"
	"time"

	"github.com/coder/websocket"

	"github.com/meridian-network/belay/api"
)

// A check with a wait first makes an ordinary pass over the validators, without it. So it
// holds up no other check of its batch, and a slow reply still means a slow validator.
// Only if that pass ends in retry is a validator asked to hold it, over a WebSocket on which
// answers come in any order. If that validator fails, or becomes unsure, the check starts again.

const (
	// A validator that holds checks is given up far sooner than one that pushes notices,
	// since no other is doing the same work meanwhile.
	holdHeartbeat  = 100 * time.Millisecond
	maxHoldSilence = 500 * time.Millisecond
	// firstUnsureHold is how long a validator holds a check of which it is unsure, before the
	// others are asked again. Each further hold is four times as long.
	firstUnsureHold = 100 * time.Millisecond
	// holdLinger gathers checks into few batches, since each batch is woken by every new block.
	holdLinger = 10 * time.Millisecond
	// Two passes of one check are apart by its age, within these bounds, even if nobody will hold it.
	minPassInterval, maxPassInterval = 10 * time.Millisecond, 500 * time.Millisecond
)

// holder has the checks that one validator holds, or is about to.
type holder struct {
	mu sync.Mutex
	// open is set while a goroutine runs the socket. When it stops, it takes all the checks back.
	open   bool
	unsent []*call
	sent   map[int]*call
	nextID int
	// arrived wakes the socket's writer.
	arrived chan struct{}
}

// finish ends a call's pass over the validators.
func (c *Client) finish(passed *call) {
	passed.finished = true
	if passed.over(time.Now()) {
		passed.done(passed.answer, passed.err)
		return
	}
	held := *passed // Stragglers of the pass still look at the original.
	held.heldAt = time.Now()
	if v := held.from; v == nil || held.answer.Reason == api.ReasonOverloaded || !c.hold(v, &held) {
		c.askAgain(&held)
	}
}

// over reports whether a call's outcome is its last.
func (c *call) over(now time.Time) bool {
	return c.answer.Verdict != api.Retry || definite(c.err) || c.deadline().Sub(now) < time.Millisecond
}

func (c *call) deadline() time.Time {
	const day = 24 * 60 * 60 * 1000
	return c.began.Add(time.Duration(min(c.check.WaitMS, day)) * time.Millisecond)
}

// holdFor says how long a validator is to hold a call.
func (c *call) holdFor(now time.Time) time.Duration {
	left := max(c.deadline().Sub(now), 0) + time.Millisecond // The wire rounds down.
	if c.answer.Reason.Unsure() {
		return min(left, max(firstUnsureHold, 3*now.Sub(c.began)))
	}
	return left
}

// askAgain starts a new pass for a call that no validator holds any more, unless its wait is up.
func (c *Client) askAgain(held *call) {
	again := func() {
		fresh := &call{check: held.check, tag: held.tag, done: held.done, began: held.began}
		if held.over(time.Now()) {
			held.done(held.answer, held.err)
		} else if err := c.queue.push(fresh); err != nil {
			held.done(unanswered, err)
		}
	}
	interval := min(max(held.heldAt.Sub(held.began), minPassInterval), maxPassInterval)
	pause := min(time.Until(held.heldAt.Add(interval)), time.Until(held.deadline()))
	if pause <= 0 || held.over(time.Now()) || !c.spawn(func() { sleep(c.closing, pause); again() }) {
		again()
	}
}

// hold gives a call to a validator to hold, unless too many are held, or the client is closed.
func (c *Client) hold(v *validator, held *call) bool {
	h := &v.holder
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.open {
		h.open = c.spawn(func() { c.keepHolding(v) })
	}
	if !h.open || len(h.unsent)+len(h.sent) >= maxQueued {
		return false
	}
	h.unsent = append(h.unsent, held)
	wake(h.arrived)
	return true
}

// keepHolding runs a validator's socket until that fails, and then takes its checks back.
func (c *Client) keepHolding(v *validator) {
	h := &v.holder
	err := socket{
		heartbeat: holdHeartbeat, maxSilence: maxHoldSilence + 4*time.Duration(v.lastTook.Load()),
		speak: h.speak,
		hear:  func(_ context.Context, text []byte) error { return c.release(v, text) },
	}.run(c.closing, v)
	h.mu.Lock()
	unsent, sent := h.unsent, h.sent
	h.open, h.unsent, h.sent = false, nil, map[int]*call{}
	h.mu.Unlock()
	for _, held := range sent {
		c.observe(v, held, held.heldAt, time.Now(), outcome{unanswered, err})
		c.askAgain(held)
	}
	for _, held := range unsent {
		c.askAgain(held)
	}
}

// speak sends the checks as they arrive. It gathers them for a moment, as none is about to be answered.
func (h *holder) speak(ctx context.Context, conn *websocket.Conn) error {
	for {
		if body := h.nextBatch(); body != nil {
			err := conn.Write(ctx, websocket.MessageText, *body)
			if bodies.Put(body); err != nil {
				return err
			}
			continue
		}
		select {
		case <-h.arrived:
			sleep(ctx, holdLinger)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (h *holder) nextBatch() *[]byte {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.unsent) == 0 {
		return nil
	}
	batch, firstID, now := h.unsent[:batchLength(h.unsent)], h.nextID, time.Now()
	h.unsent = h.unsent[len(batch):]
	for _, held := range batch {
		held.heldAt, h.sent[h.nextID] = now, held
		h.nextID++
	}
	return encodeChecks(batch, firstID, func(held *call) time.Duration { return held.holdFor(now) })
}

// release takes one part of a reply.
func (c *Client) release(v *validator, text []byte) error {
	received, h := time.Now(), &v.holder
	responses, err := v.answers.decodeAny(text)
	for _, r := range responses {
		h.mu.Lock()
		held := h.sent[r.id]
		delete(h.sent, r.id)
		h.mu.Unlock()
		if held == nil {
			return errBadReply
		}
		c.observe(v, held, held.heldAt, received, r.outcome)
		held.outcome = r.outcome
		c.askAgain(held)
	}
	return err
}
