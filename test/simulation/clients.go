package main

import (
	"context"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/check"
	"github.com/meridian-network/belay/internal/rpc"
	"github.com/meridian-network/belay/message"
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
	q := question{block: b, log: w.random.IntN(len(b.logs.Hashes)), forged: b.madeUp || w.oneIn(10), minLevel: minLevel}
	q.executing = w.anyExecutingChain()
	return q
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
	executing := api.Executing{ChainID: q.executing, Timestamp: hexutil.Uint64(q.block.Time + 1)}
	return []check.Question{{Claims: []message.Claim{claim}, MinLevel: q.minLevel, Executing: executing}}
}

// judged stands between one check's queue and the validator, and judges each answer as that of a check of its own.
type judged struct {
	check.Decider
	machine   *machine
	question  question
	decidedAt time.Duration
}

func (j *judged) Begin() check.Round {
	j.question = j.machine.send(j.question)
	return j.Decider.Begin()
}

func (j *judged) Check(ctx context.Context, b *check.Batch) {
	j.Decider.Check(ctx, b)
	j.decidedAt = now()
	j.machine.judgeAnswer(j.question, b.Answers[0])
}

// submit makes one check as the front door does. It returns the answer, and when that was decided.
func (m *machine) submit(q question, wait time.Duration) (api.Answer, time.Duration) {
	var queue check.Queue
	decider := &judged{Decider: m.validator, machine: m, question: q}
	queue.Open(decider, check.Client{Survive: func(work func()) bool { work(); return true }})
	batch := &check.Batch{Questions: m.wire(q)}
	batch.Questions[0].Wait = wait
	for queue.Submit(batch); ; {
		for _, result := range queue.Next(context.Background()) {
			if !result.Held {
				return result.Answer, decider.decidedAt
			}
			m.count("path: a check is held")
		}
	}
}

// ask makes one check, and judges its answer.
func (m *machine) ask(q question) api.Answer {
	answer, _ := m.submit(q, 0)
	return answer
}

// checkAndWait has a check held. A second client asks the same before the wait is up. If that
// one gets a definite answer which then stands, the held check must not be left until the end.
func (m *machine) checkAndWait(q question, wait time.Duration) {
	var second api.Answer
	began, secondAt, held := now(), never, true
	m.process.After(wait-releasedWithin-200*ms, func() {
		if held {
			m.client(func(m *machine) { second = m.ask(q); secondAt = now() })
		}
	})
	answer, asleep := m.submit(q, wait)
	held = false
	missed := answer.Verdict == api.Retry && second.Verdict != api.Retry && asleep < secondAt && secondAt < now()-releasedWithin
	if missed && m.storm.clusterTroubledUntil < began && m.ask(q) == second {
		m.violate("verdict", "a check is held though its answer is definite", "%s holds %v at %+v, and told another client %+v", m.name, q.block, answer, second)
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
