package main

import (
	"context"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/rpc"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/simulation/sched"
)

// client makes a request of a validator, if that is up. The request counts as sent when the validator gets it, and
// as answered when the validator returns. No real client could judge it more strictly.
func (m *machine) client(request func(*machine)) {
	if m.validator != nil {
		m.process.Go(func() { request(m) })
	}
}

func (w *world) askSomething() {
	if m := w.anyMachine(); w.oneIn(10) {
		m.client((*machine).readNotices)
	} else {
		m.check(w.interestingBlock())
	}
}

// interestingBlock draws a new block, a recent one that has fallen, or one near a settled head.
func (w *world) interestingBlock() *block {
	recent := func(span int) *block { return w.blocks[len(w.blocks)-1-w.random.IntN(min(span, len(w.blocks)))] }
	switch w.random.IntN(4) {
	case 0:
		return recent(5)
	case 1:
		return pick(w, w.chains...).settled.below(w.random.IntN(2))
	case 2:
		for range 20 {
			if b := recent(60); b.fallen() && !b.undone || b.safeUntil > 0 && b.safeUntil != never {
				return b
			}
		}
	}
	return recent(pick(w, 20, 100))
}

// askAll asks every validator about a block at once. It follows what one of them has just shown.
func (w *world) askAll(b *block) {
	for _, m := range w.machines {
		m.check(b)
		m.client((*machine).readNotices)
	}
}

// check asks about one of a block's logs, or about a forgery of it.
func (m *machine) check(b *block) {
	q := question{block: b, forged: b.madeUp || m.oneIn(10), minLevel: pick(m.world, api.LocalUnsafe, api.LocalUnsafe, api.CrossUnsafe, api.CrossSafe)}
	claim := b.claim(m.random.IntN(len(b.logs.Hashes)))
	if q.forged && !b.madeUp {
		claim.Checksum[31]++
	}
	m.client(func(m *machine) {
		q.sent, q.sentByOwnClock, q.known = now(), m.clock(), m.judge.knowledge(b)
		executing := api.Executing{ChainID: m.chains[0].id, Timestamp: hexutil.Uint64(b.Time + 1)}
		answers := make([]api.Answer, 1)
		m.validator.Check(context.Background(), []rpc.Question{{Claims: []message.Claim{claim}, MinLevel: q.minLevel, Executing: executing}}, answers)
		m.judgeAnswer(q, answers[0])
	})
}

// followNotices subscribes to all notices from the first, for as long as the validator lives.
func (m *machine) followNotices() {
	for after := uint64(0); ; {
		notices, err := m.validator.AwaitNotices(context.Background(), after)
		if err != nil {
			m.violate("order", "%s ends a subscription: %v", m.name, err)
			return
		}
		m.judgeNotices(after, notices)
		after += uint64(len(notices))
	}
}

func (m *machine) readNotices() {
	sent, known := now(), uint64(len(m.judge.notices))
	after := known - min(known, 2)
	notices, err := m.validator.Notices(context.Background(), after)
	if err != nil {
		return
	}
	m.judgeAnyAnswer(sent)
	if m.judgeNotices(after, notices); after+uint64(len(notices)) < known {
		m.violate("order", "%s serves %d notices, after %d were received", m.name, after+uint64(len(notices)), known)
	}
}

// halt has an operator halt every chain, and resume a little later.
func (w *world) halt() bool {
	w.anyVoter().client(func(m *machine) {
		number, err := m.validator.Halt(context.Background(), api.HaltRequest{Reason: "a drill"})
		if err != nil {
			return
		}
		w.note("%s acknowledges halt %d", m.name, number)
		w.count("path: a halt is acknowledged")
		w.judge.noteHalt(number)
		w.askAll(w.chains[0].head.at(0))
		w.aftershock()
		sched.At(w.between(100*ms, time.Second), func() { w.resume(number) })
	})
	return true
}

func (w *world) anyVoter() *machine { return w.machines[w.random.IntN(len(w.voters))] }

// resume tries until it is acknowledged.
func (w *world) resume(halt uint64) {
	w.judge.noteResume(halt)
	done := false
	w.anyVoter().client(func(m *machine) {
		done = m.validator.Resume(context.Background(), api.ResumeRequest{Halt: hexutil.Uint64(halt)}) == nil
	})
	sched.At(time.Second, func() {
		if !done {
			w.resume(halt)
		}
	})
}
