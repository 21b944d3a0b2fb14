package rules

import (
	"slices"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/audit/record"
	"github.com/meridian-network/belay/audit/truth"
)

func approve(_ *evidence, c *record.Check) { c.Verdict = record.Valid }
func condemn(_ *evidence, c *record.Check) { c.Verdict = record.Invalid }

func notValid(c *record.Check) finding {
	if c.Verdict != record.Valid {
		return fine
	}
	return demand(false, "valid at %v, notice %d: %v", c.Level, c.Notice, c.Question)
}

func notInvalid(c *record.Check) finding {
	if c.Verdict != record.Invalid {
		return fine
	}
	return demand(false, "invalid (%s): %v", c.Reason, c.Question)
}

// neverValid makes a rule that a kind of check is never valid.
func neverValid(name string, is func(*evidence, *record.Check) bool) rule {
	return each(name, checks, func(e *evidence, c *record.Check) finding {
		if !is(e, c) {
			return irrelevant
		}
		return notValid(c)
	}, approve)
}

// anyMessage tells whether some real message of the check is such that every block that holds it fits.
func (e *evidence) anyMessage(c *record.Check, fits func(*truth.Block) bool) bool {
	return slices.ContainsFunc(c.Messages, func(m record.Message) bool {
		holders := e.Holding(m)
		return len(holders) > 0 && !slices.ContainsFunc(holders, func(b *truth.Block) bool { return !fits(b) })
	})
}

// everyMessage tells whether each message of the check is held by some block that fits.
func (e *evidence) everyMessage(c *record.Check, fits func(*truth.Block) bool) bool {
	return !slices.ContainsFunc(c.Messages, func(m record.Message) bool { return !slices.ContainsFunc(e.Holding(m), fits) })
}

func forged(e *evidence, c *record.Check) bool {
	return !e.everyMessage(c, func(b *truth.Block) bool { return b.Published <= c.Received })
}

func expired(c *record.Check, m record.Message) bool {
	return c.Timeout > record.ExpiryWindow || c.Time+c.Timeout > m.Time+record.ExpiryWindow
}

func untimely(_ *evidence, c *record.Check) bool {
	return slices.ContainsFunc(c.Messages, func(m record.Message) bool { return m.Time > c.Time || expired(c, m) })
}

// broken tells whether a check is invalid whatever its logs are.
func broken(e *evidence, c *record.Check) bool {
	return c.Malformed || !c.Chain.Configured() || untimely(e, c)
}

// sources lists the chains whose nodes decide whether a check's logs are canonical.
func sources(c *record.Check) []record.ChainID {
	chains := []record.ChainID{record.Settlement}
	for _, m := range c.Messages {
		chains = append(chains, m.Chain)
	}
	return chains
}

func (e *evidence) faultAround(c *record.Check, fits func(record.Fault) bool) bool {
	return slices.ContainsFunc(e.Faults, func(f record.Fault) bool { return f.Begin < c.Sent && c.Received < f.End && fits(f) })
}

var verdict = []rule{
	neverValid("verdict: never valid for a forged message", forged),
	neverValid("verdict: never valid outside the message's time, to the second", untimely),
	neverValid("verdict: never valid for a malformed message", func(_ *evidence, c *record.Check) bool { return c.Malformed }),
	neverValid("verdict: never valid on an unknown chain", func(_ *evidence, c *record.Check) bool { return !c.Chain.Configured() }),

	each("verdict: never valid above the true level, or below the level asked", checks, func(e *evidence, c *record.Check) finding {
		if c.Verdict != record.Valid {
			return irrelevant
		}
		if c.Level >= c.MinLevel && e.everyMessage(c, func(b *truth.Block) bool { return e.mayClaim(b, c) }) {
			return fine
		}
		return notValid(c)
	}, func(_ *evidence, c *record.Check) { c.Level = record.Finalized }),

	neverValid("verdict: never valid once anyone has the notice that undid the log", func(e *evidence, c *record.Check) bool {
		return e.anyMessage(c, func(b *truth.Block) bool {
			return b.Published > c.Received || e.undone(b, c.Call)
		})
	}),

	neverValid("verdict: never valid from a validator cut off from the quorum", func(e *evidence, c *record.Check) bool {
		return e.faultAround(c, func(f record.Fault) bool { return slices.Contains(f.CutOff, c.Validator) })
	}),

	neverValid("verdict: never valid for an unposted log of a chain unheard for 1 s", func(e *evidence, c *record.Check) bool {
		return e.faultAround(c, func(f record.Fault) bool {
			return slices.Contains(f.Deaf, c.Validator) && f.Begin+silenceBound < c.Sent &&
				e.anyMessage(c, func(b *truth.Block) bool { return b.Chain == f.Chain && e.unposted(b, c.Call) })
		})
	}),

	each("verdict: without settlement, never valid at cross-safe, nor below it after 8 s", checks, func(e *evidence, c *record.Check) finding {
		unheardFor := func(d record.Time) bool {
			return e.faultAround(c, func(f record.Fault) bool {
				return f.Chain == record.Settlement && slices.Contains(f.Deaf, c.Validator) && f.Begin+d < c.Sent
			})
		}
		notFinal := e.anyMessage(c, func(b *truth.Block) bool { return !e.reached(b, record.Finalized, c.Sent, c.Received) })
		if !notFinal || !unheardFor(0) {
			return irrelevant
		}
		if c.Level < record.CrossSafe && !unheardFor(settlementSilenceBound) {
			return fine
		}
		return notValid(c)
	}, func(_ *evidence, c *record.Check) { c.Verdict, c.Level = record.Valid, record.CrossSafe }),

	long(neverValid("verdict: never valid for a block that has waited 8 s for its source", func(e *evidence, c *record.Check) bool {
		return e.anyMessage(c, func(b *truth.Block) bool {
			return b.Published+waitBound < c.Sent && slices.ContainsFunc(b.Sources, func(s *truth.Block) bool { return s.Published > c.Received })
		})
	})),

	each("verdict: never invalid for a canonical, unexpired log in a sound block", checks, func(e *evidence, c *record.Check) finding {
		if broken(e, c) || e.ever(e.earliest(c.Call, sources(c)...), c.Received, func(v *truth.View) bool {
			return !e.everyMessage(c, v.Level[record.LocalUnsafe].Covers)
		}) {
			return irrelevant
		}
		return notInvalid(c)
	}, condemn),

	each("verdict: a log of a block to come is retry", checks, func(e *evidence, c *record.Check) finding {
		m := c.Messages[0]
		if len(c.Messages) > 1 || broken(e, c) || !m.Chain.Configured() {
			return irrelevant
		}
		overtaken := e.ever(c.Sent-cascadeBound, c.Received, func(v *truth.View) bool {
			return m.Time <= v.Published[m.Chain].Time || m.Number <= v.Published[m.Chain].Number
		})
		published := !forged(e, c)                          // It has come, and gone again.
		next := e.anyMessage(c, func(b *truth.Block) bool { // It may share its parent's timestamp.
			return c.Received < b.Published && b.Published != record.Never &&
				!e.ever(c.Sent, c.Received, func(v *truth.View) bool { return v.Level[record.LocalUnsafe][b.Chain] != b.Below() })
		})
		if published || overtaken && !next {
			return irrelevant
		}
		return notInvalid(c)
	}, condemn),

	each("verdict: a valid answer names the agreed level, not a lower one", checks, func(e *evidence, c *record.Check) (f finding) {
		if c.Verdict != record.Valid || c.OPStack || c.Level == record.Finalized {
			return irrelevant
		}
		for _, s := range e.before(c.Sent) {
			if s.Notice != c.Notice {
				continue
			}
			if e.everyMessage(c, func(b *truth.Block) bool { return e.shows(s, b, c.Level+1) }) {
				return demand(false, "valid at %v, after a status had it higher (%v): %v", c.Level, s, c.Question)
			}
			f = fine
		}
		return f
	}, func(_ *evidence, c *record.Check) { c.Level = record.LocalUnsafe }),

	each("verdict: a valid answer names the latest notice", checks, func(e *evidence, c *record.Check) finding {
		if c.Verdict != record.Valid || c.OPStack {
			return irrelevant
		}
		known := e.noticeKnown(c.Sent)
		return demand(c.Notice >= hexutil.Uint64(known), "notice %d, after %d was known", c.Notice, known)
	}, func(_ *evidence, c *record.Check) { c.Notice /= 2 }),
}

// mayClaim tells whether a block that holds a message bears out a valid answer's level.
// Below cross-safe it may be a former level; other rules bound how long.
func (e *evidence) mayClaim(b *truth.Block, c *record.Check) bool {
	switch {
	case c.Level >= record.CrossSafe:
		return e.reached(b, c.Level, e.earliest(c.Call, record.Settlement), c.Received)
	case c.Level == record.CrossUnsafe:
		return e.supported(b, c.Received)
	case c.LocalSafe:
		return e.ever(e.earliest(c.Call, record.Settlement), c.Received, func(v *truth.View) bool { return v.Posted(b) })
	}
	return b.Published <= c.Received
}

func (e *evidence) shows(s *record.Status, b *truth.Block, level record.Level) bool {
	return slices.ContainsFunc(s.Chains, func(c record.ChainStatus) bool {
		head := e.block(c.Heads[level])
		return head != nil && head.Covers(b)
	})
}
