package main

import (
	"context"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/check"
	"github.com/meridian-network/belay/internal/rpc"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/simulation/sched"
)

// client makes a request of a validator, if that is up. The request counts as sent when the validator gets it, and
// as answered when the validator returns. No real client could judge it more strictly.
func (m *machine) client(request func(*machine)) {
	if m.validator != nil && !m.restoration.closed {
		m.process.Go(func() { request(m) })
	}
}

func (w *world) askSomething() {
	switch m := w.anyMachine(); w.random.IntN(20) {
	case 0, 1:
		m.client((*machine).readNotices)
	case 2, 3, 4:
		m.client(func(m *machine) { _, _ = m.readStatus() })
	case 5:
		q := m.questionAbout(w.interestingBlock())
		m.client(func(m *machine) { m.checkAndWait(q, 3*time.Second) })
	default:
		m.check(w.interestingBlock())
	}
}

// interestingBlock draws a new block, a recent one that has fallen, or one near a settled head.
func (w *world) interestingBlock() *block {
	recent := func(span int) *block { return w.blocks[len(w.blocks)-1-w.random.IntN(min(span, len(w.blocks)))] }
	switch w.random.IntN(5) {
	case 0:
		return recent(5)
	case 1:
		return pick(w, w.chains...).settled.below(w.random.IntN(2))
	case 2:
		return pick(w, w.chains...).head.below(w.random.IntN(2))
	case 3:
		for range 30 {
			if b := recent(120); b.fallen() && !b.undone() && !b.madeUp || b.safeUntil > 0 && b.safeUntil != never {
				return b
			}
		}
	}
	return recent(pick(w, 20, 200))
}

// askAll asks every validator about a block at once. It follows what one of them has just shown.
func (w *world) askAll(b *block) {
	for _, m := range w.machines {
		m.check(b)
		m.client((*machine).readNotices)
	}
}

func (w *world) questionAbout(b *block) question {
	if !b.chain.followed || b.misplaced || b.backdated {
		b = w.chains[0].anchor
	}
	minLevel := pick(w, api.LocalUnsafe, api.LocalUnsafe, api.CrossUnsafe, api.CrossSafe)
	return question{block: b, log: w.random.IntN(len(b.logs.Hashes)), forged: b.madeUp || w.oneIn(10), minLevel: minLevel}
}

func (m *machine) check(b *block) {
	q := m.questionAbout(b)
	m.client(func(m *machine) { m.ask(q) })
}

func (w *world) wire(q question) []check.Question {
	claim := q.block.claim(q.log)
	if q.forged && !q.block.madeUp {
		claim.Checksum[31]++
	}
	executing := api.Executing{ChainID: w.chains[0].id, Timestamp: hexutil.Uint64(q.block.Time + 1)}
	return []check.Question{{Claims: []message.Claim{claim}, MinLevel: q.minLevel, Executing: executing}}
}

// ask makes one check, and judges its answer.
func (m *machine) ask(q question) api.Answer {
	q = m.send(q)
	answers := make([]api.Answer, 1)
	m.validator.Check(context.Background(), m.wire(q), answers)
	m.judgeAnswer(q, answers[0])
	return answers[0]
}

// checkAndWait holds a check as the front door does. A second client asks the same before the wait is
// up. If that one gets a definite answer which then stands, the held check must not be left until the end.
func (m *machine) checkAndWait(q question, wait time.Duration) {
	ctx, cancel := sched.WithTimeout(context.Background(), wait)
	defer cancel()
	began, answer := now(), m.ask(q)
	var second api.Answer
	secondAt := never
	m.process.After(wait-releasedWithin-200*ms, func() {
		if ctx.Err() == nil {
			m.client(func(m *machine) { second = m.ask(q); secondAt = now() })
		}
	})
	for answer.Verdict == api.Retry {
		m.count("path: a check is held")
		asleep := now()
		if len(m.validator.Await(ctx, m.wire(q), []api.Answer{answer})) == 0 {
			missed := second.Verdict != api.Retry && asleep < secondAt && secondAt < now()-releasedWithin
			if missed && m.storm.clusterTroubledUntil < began && m.ask(q) == second {
				m.violate("verdict", "a check is held though its answer is definite", "%s holds %v at %+v, and told another client %+v", m.name, q.block, answer, second)
			}
			return
		}
		if answer = m.ask(q); answer.Verdict == api.Retry {
			sched.Sleep(100 * ms)
		}
	}
}

// followNotices subscribes to all notices from the first, for as long as the validator lives.
func (m *machine) followNotices() {
	for after, v, restores := m.judge.base, m.validator, m.restoration.count; ; {
		notices, err := v.AwaitNotices(context.Background(), after)
		if restores != m.restoration.count {
			return // The validator has run through a restore, and gets a new subscriber.
		} else if err != nil && m.takeover.in != nil {
			return
		} else if err != nil {
			m.violate("order", "a subscription ends", "%s: %v", m.name, err)
			return
		}
		m.judgeNotices(after, notices)
		after += uint64(len(notices))
	}
}

func (m *machine) readNotices() {
	sent, known := now(), m.judge.latest()
	after := known - min(known-m.judge.base, 2)
	notices, err := m.validator.Notices(context.Background(), after)
	if err != nil {
		return
	}
	m.judgeAnyAnswer(sent)
	if m.judgeNotices(after, notices); after+uint64(len(notices)) < known {
		m.violate("order", "a notice that was received is not served", "%s serves %d of %d", m.name, after+uint64(len(notices)), known)
	} else if len(notices) < rpc.MaxNotices {
		m.hearAppeals(sent)
	}
}
