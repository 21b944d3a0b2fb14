package rules

import (
	"slices"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/audit/record"
)

// span is the life of a halt, as far as its clients know.
type span struct {
	record.Halt
	sent     record.Time // it may be in force from here,
	known    record.Time // and is from here: it was acknowledged, or shown to somebody,
	resuming record.Time // until here, when the first resume was sent.
	lifted   record.Time // From here it is not.
}

func (s span) covers(c *record.Check) bool {
	return s.ChainID == 0 || s.ChainID == c.Chain ||
		slices.ContainsFunc(c.Messages, func(m record.Message) bool { return m.Chain == s.ChainID })
}

func (s span) certainly(c record.Call) bool { return s.known < c.Sent && c.Received < s.resuming }
func (s span) possibly(c record.Call) bool  { return s.sent < c.Received && c.Sent < s.lifted }

func has(halts []record.Halt, number hexutil.Uint64) bool {
	return slices.ContainsFunc(halts, func(h record.Halt) bool { return h.Number == number })
}

// gatherHalts tells halts apart by their reasons, which are unique, so one that was never acknowledged gets its number too.
func (e *evidence) gatherHalts() {
	for _, o := range e.Orders {
		if o.Resume {
			continue
		}
		s := span{o.Halt, o.Sent, record.Never, record.Never, record.Never}
		if o.Acked {
			s.known = o.Received
		}
		e.watch(&s)
		for _, resume := range e.Orders {
			if resume.Resume && resume.Halt.Number == s.Number {
				s.resuming = min(s.resuming, resume.Sent)
				if resume.Acked {
					s.lifted = min(s.lifted, resume.Received)
				}
			}
		}
		e.halts = append(e.halts, s)
	}
}

// watch finds the first status that shows a halt, and the first that no longer does.
func (e *evidence) watch(s *span) {
	for _, status := range e.Statuses {
		i := slices.IndexFunc(status.Halts, func(h record.Halt) bool { return h.Reason == s.Reason })
		if i >= 0 && status.Received < s.known {
			s.known = status.Received
			if s.Number == 0 {
				s.Number = status.Halts[i].Number
			}
		}
		if i < 0 && status.Sent > s.known {
			s.lifted = status.Received
			return
		}
	}
}

// operatorsBegan is after the scene that tries the failsafe, whose halts are not among the orders.
func (e *evidence) operatorsBegan() record.Time {
	began := record.Never
	for _, s := range e.halts {
		began = min(began, s.sent)
	}
	return began
}

func halted(e *evidence, c *record.Check) bool {
	return slices.ContainsFunc(e.halts, func(s span) bool { return s.certainly(c.Call) && s.covers(c) })
}

// showsHalts demands that a read has every halt that was certainly in force.
func (e *evidence) showsHalts(call record.Call, shown []record.Halt) (f finding) {
	for _, s := range e.halts {
		if s.certainly(call) {
			if f = demand(has(shown, s.Number), "halt %d is missing", s.Number); f != fine {
				break
			}
		}
	}
	return f
}

var halt = []rule{
	neverValid("halt: no check that a halt covers is valid until the resume", halted),

	each("halt: no check is refused for a halt that does not cover it", checks, func(e *evidence, c *record.Check) finding {
		if c.Code != -320602 && c.Reason != "halted" || c.Sent < e.operatorsBegan() {
			return irrelevant
		}
		return demand(slices.ContainsFunc(e.halts, func(s span) bool { return s.possibly(c.Call) && s.covers(c) }), "halted: %v", c.Question)
	}, func(_ *evidence, c *record.Check) { c.Chain, c.Messages = 0, nil }),

	each("halt: a sequencer's gate shows every halt, and the latest notice", gates,
		func(e *evidence, g *record.Gate) finding {
			if known := e.noticeKnown(g.Sent); uint64(g.Notice) < known {
				return demand(false, "notice %d, after %d was known", g.Notice, known)
			}
			return e.showsHalts(g.Call, g.Halts)
		}, func(_ *evidence, g *record.Gate) { g.Halts = nil }),

	each("halt: a sequencer, cut off or not, goes on building but stops consuming", func(e *evidence) []record.Sealing { return e.Sealings },
		func(_ *evidence, s *record.Sealing) finding {
			return demand(s.Consumed == 0 && s.Blocks > 0 && s.ConsumedBefore > 0, "%+v", *s)
		}, func(_ *evidence, s *record.Sealing) { s.Consumed++ }),

	{name: "halt: halts, resumes and reads are linearizable", check: linearizable},
}
