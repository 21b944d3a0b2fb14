package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/coder/websocket"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
)

// A check with a wait first makes an ordinary pass over the validators, in which each replies at once. So a
// slow reply still means a slow validator. On the check stream, one that is sure of its retry goes on to hold the
// check. Otherwise a validator is asked to hold it once the pass has ended in retry. For JSON that takes a
// WebSocket on which answers come in any order. If the validator fails, or becomes unsure, the check starts again.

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
)

// holder has the JSON checks that one validator holds, or is about to.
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

func (v *validator) maxHoldSilence() time.Duration {
	return maxHoldSilence + 4*time.Duration(v.lastTook.Load())
}

// finish goes on with calls whose passes the caller has ended. Those with time left are held, or asked again.
func (c *Client) finish(passed []*call) {
	now, toHold := time.Now(), map[*validator][]*call{}
	if slices.ContainsFunc(passed, (*call).wasRefused) {
		c.retries.backOff(now)
	}
	for _, call := range passed {
		nobodyWillHold := call.from == nil || call.wasRefused()
		if nobodyWillHold || call.endsWith(call.outcome, now) {
			c.goOn(call, call.outcome, now, now)
			continue
		}
		held := call.sequel(call.outcome, now)
		if held.unsure() && c.retries.payForLater(now, 1) == 0 {
			c.askAgain(held, now)
		} else {
			toHold[call.from] = append(toHold[call.from], held)
		}
	}
	for v, calls := range toHold {
		if !c.spawn(func() { c.holdAll(v, calls) }) {
			for _, held := range calls {
				held.done(unanswered, ErrClosed)
			}
		}
	}
}

func (c *call) wasRefused() bool { return c.answer.Reason == api.ReasonOverloaded }

// holdAll asks a validator to hold calls. Those that it does not take are asked again.
func (c *Client) holdAll(v *validator, calls []*call) {
	said, err := c.askOnStream(v, calls, false, nil)
	now, inJSON := time.Now(), errors.Is(err, errNoStream)
	for i, held := range calls {
		switch {
		case !inJSON && held.endPass():
			held.note(said[i], v)
			c.askAgain(held, now)
		case inJSON && !c.hold(v, held):
			c.askAgain(held, now)
		}
	}
}

// endsWith reports whether an outcome is a call's last.
func (c *call) endsWith(last outcome, now time.Time) bool {
	return last.answer.Verdict != api.Retry || c.deadline().Sub(now) < time.Millisecond || definite(last.err)
}

func (c *call) deadline() time.Time {
	const day = 24 * 60 * 60 * 1000
	return c.began.Add(time.Duration(min(c.check.WaitMS, day)) * time.Millisecond)
}

// holdFor says how long a validator is to hold a call, given whether it was unsure of it.
func (c *call) holdFor(now time.Time, unsure bool) time.Duration {
	left := max(c.deadline().Sub(now), 0) + time.Millisecond // The wire rounds down.
	if unsure {
		return min(left, max(firstUnsureHold, 3*now.Sub(c.began)))
	}
	return left
}

func milliseconds(d time.Duration) hexutil.Uint64 { return hexutil.Uint64(max(d.Milliseconds(), 0)) }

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
		heartbeat: holdHeartbeat, maxSilence: v.maxHoldSilence(),
		speak: h.speak,
		hear:  func(_ context.Context, text []byte) error { return c.release(v, text) },
	}.run(c.closing, v)
	h.mu.Lock()
	unsent, sent := h.unsent, h.sent
	h.open, h.unsent, h.sent = false, nil, map[int]*call{}
	h.mu.Unlock()
	for _, held := range sent {
		c.observe(v, held, held.heldAt, time.Now(), outcome{unanswered, err})
		c.askAgain(held, time.Now())
	}
	for _, held := range unsent {
		c.askAgain(held, time.Now())
	}
}

// speak sends the checks as they arrive. It gathers them for a moment, as none is about to be answered.
// If a proxy has dropped the subprotocol, a batch is answered only as a whole, so each check goes alone.
func (h *holder) speak(ctx context.Context, conn *websocket.Conn) error {
	most := maxBatchChecks
	if conn.Subprotocol() != api.StreamProtocol {
		most = 1
	}
	for {
		if body := h.nextBatch(most); body != nil {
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

func (h *holder) nextBatch(most int) *[]byte {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.unsent) == 0 {
		return nil
	}
	batch, firstID, now := h.unsent[:batchLength(h.unsent[:min(most, len(h.unsent))])], h.nextID, time.Now()
	h.unsent = h.unsent[len(batch):]
	for _, held := range batch {
		held.heldAt, h.sent[h.nextID] = now, held
		h.nextID++
	}
	return encodeChecks(batch, firstID, func(held *call) time.Duration { return held.holdFor(now, held.answer.Reason.Unsure()) })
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
		c.askAgain(held, time.Now())
	}
	return err
}
