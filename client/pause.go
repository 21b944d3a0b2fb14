package client

import (
	"cmp"
	"sync"
	"time"
)

const (
	// pauseStep is how late a pause may end, so that pauses which end close together share a timer.
	pauseStep = 5 * time.Millisecond
	maxPaused = 1 << 20
	// maxResumed is how many unpaid calls go again in one pauseStep.
	maxResumed = 2 * maxBatchChecks
)

// paused has the calls that wait for their next pass, with no validator to hold them.
type paused struct {
	mu sync.Mutex
	// early has those whose pass is not yet due. unpaid has those that wait for the retry budget, until their waits are up.
	// A fault can leave hundreds of thousands unpaid, so none of them is looked at until it can go.
	early, unpaid pauses
	epoch         time.Time
	// paying is set while a goroutine runs [Client.payForPaused].
	paying bool
}

// pauses has calls by the time at which they go on, in steps since the epoch. Each step has a goroutine that awaits it.
type pauses struct {
	until map[time.Duration][]*call
	count int
}

// pause gives a call to askAgain at some time, or at the end of its wait.
func (c *Client) pause(held *call, among *pauses, until time.Time) error {
	p := &c.paused
	step := min(until.Sub(p.epoch), held.deadline().Sub(p.epoch)).Truncate(pauseStep) + pauseStep
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.early.count+p.unpaid.count >= maxPaused {
		return ErrBacklog
	}
	others, isAwaited := among.until[step]
	if !isAwaited && !c.spawn(func() { c.resumeAt(step, among) }) {
		return ErrClosed
	}
	among.until[step], among.count = append(others, held), among.count+1
	if p.unpaid.count > 0 && !p.paying {
		p.paying = c.spawn(c.payForPaused)
	}
	return nil
}

func (c *Client) resumeAt(step time.Duration, among *pauses) {
	p := &c.paused
	sleep(c.closing, step-time.Since(p.epoch))
	p.mu.Lock()
	calls := among.until[step]
	delete(among.until, step)
	among.count -= len(calls)
	p.mu.Unlock()
	now := time.Now()
	for _, held := range calls {
		c.askAgain(held, now)
	}
}

// payForPaused starts new passes for the unpaid calls as the retry budget allows, until none is left.
func (c *Client) payForPaused() {
	var out resumed
	for anyLeft := true; anyLeft && sleep(c.closing, pauseStep); {
		if out.areEnough(time.Now()) {
			continue
		}
		var paid []*call
		if paid, anyLeft = c.takePaid(); len(paid) == 0 {
			continue
		}
		for i, held := range paid {
			paid[i] = held.sequel(outcome{}, time.Time{})
		}
		out.steps = append(out.steps, resumedStep{paid, time.Now()})
		c.enqueue(paid...)
	}
}

// resumed has the unpaid calls that have gone again, oldest first, until most of their step's passes have ended.
type resumed struct {
	steps []resumedStep
	// quickest is the least time that a step has taken, or zero.
	quickest time.Duration
}

type resumedStep struct {
	calls []*call
	at    time.Time
}

// areEnough reports whether as many steps are out as fit in a round trip. More would queue, and new checks behind them.
func (r *resumed) areEnough(now time.Time) bool {
	for len(r.steps) > 0 && mostHavePassed(r.steps[0].calls) {
		took := now.Sub(r.steps[0].at)
		r.quickest, r.steps = min(cmp.Or(r.quickest, took), took), r.steps[1:]
	}
	return len(r.steps) >= max(1, int(r.quickest/pauseStep))
}

func mostHavePassed(calls []*call) bool {
	passed := 0
	for _, call := range calls {
		if call.finished.Load() {
			passed++
		}
	}
	return 4*passed >= 3*len(calls)
}

// takePaid pays for some unpaid calls, and takes them out of their pauses.
func (c *Client) takePaid() (paid []*call, anyLeft bool) {
	p := &c.paused
	p.mu.Lock()
	defer p.mu.Unlock()
	count := c.retries.payForLater(time.Now(), min(maxResumed, p.unpaid.count))
	for step, calls := range p.unpaid.until {
		if len(paid) == count {
			break
		}
		keep := max(0, len(calls)-(count-len(paid)))
		paid, p.unpaid.until[step] = append(paid, calls[keep:]...), calls[:keep]
		clear(calls[keep:])
	}
	p.unpaid.count -= count
	p.paying = p.unpaid.count > 0
	return paid, p.paying
}
