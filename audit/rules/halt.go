package rules

import (
	"slices"
	"strings"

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

// gatherHalts finds each order's halts by its reason, which is unique, so one that was never acknowledged gets its number too.
//
// An order may give more than one: "A halt is acknowledged only if it is then in force", so if somebody lifts it before
// that, Belay must halt again. Then the last one is acknowledged, and no two are in force together.
func (e *evidence) gatherHalts() {
	shown := map[string][]hexutil.Uint64{}
	for _, status := range e.Statuses {
		for _, h := range status.Halts {
			if !slices.Contains(shown[h.Reason], h.Number) {
				shown[h.Reason] = append(shown[h.Reason], h.Number)
			}
		}
	}
	for _, o := range e.Orders {
		if o.Resume {
			continue
		}
		s := span{o.Halt, o.Sent, record.Never, record.Never, record.Never}
		for _, s.Number = range shown[o.Halt.Reason] {
			if !o.Acked || s.Number < o.Halt.Number {
				e.halts = append(e.halts, e.watch(s))
			}
		}
		if s.Number = o.Halt.Number; o.Acked {
			s.known = o.Received
			e.halts = append(e.halts, e.watch(s))
		} else if len(shown[o.Halt.Reason]) == 0 {
			e.halts = append(e.halts, s)
		}
	}
}

// watch finds the first status that shows a halt, the first that no longer does, and its resumes.
func (e *evidence) watch(s span) span {
	for _, status := range e.Statuses {
		if has(status.Halts, s.Number) {
			s.known = min(s.known, status.Received)
		} else if status.Sent > s.known {
			s.lifted = status.Received
			break
		}
	}
	for _, resume := range e.Orders {
		if resume.Resume && resume.Halt.Number == s.Number {
			s.resuming = min(s.resuming, resume.Sent)
			if resume.Acked {
				s.lifted = min(s.lifted, resume.Received)
			}
		}
	}
	return s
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
		if c.Code != -320602 && !strings.HasSuffix(c.Reason, "halted") || c.Sent < e.operatorsBegan() {
			return irrelevant
		}
		return demand(slices.ContainsFunc(e.halts, func(s span) bool { return s.possibly(c.Call) && s.covers(c) }), "halted: %v", c.Question)
	}, func(_ *evidence, c *record.Check) { c.Chain, c.Messages = 0, nil }),

	each("halt: the failsafe's code goes to a chain that is halted altogether, and to no other", checks, func(e *evidence, c *record.Check) finding {
		if !c.OPStack || c.Code != -320602 && !strings.HasSuffix(c.Reason, "halted") || c.Sent < e.operatorsBegan() {
			return irrelevant
		}
		altogether := func(when func(span, record.Call) bool) bool {
			return slices.ContainsFunc(e.halts, func(s span) bool { return when(s, c.Call) && (s.ChainID == 0 || s.ChainID == c.Chain) })
		}
		if c.Code == -320602 {
			return demand(altogether(span.possibly), "code %d: %v", c.Code, c.Question)
		}
		return demand(!altogether(span.certainly), "code %d: %v", c.Code, c.Question)
	}, func(_ *evidence, c *record.Check) { c.Code, c.Chain = -320602, 0 }),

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
