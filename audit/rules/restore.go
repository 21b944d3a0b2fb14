package rules

import (
	"slices"

	"github.com/meridian-network/belay/audit/record"
)

// These rules judge each record that begins at `belay restore` or `belay recover`. Its evidence has the one before as e.earlier.
var restore = afterRestore(
	each("a status is halted, and has no heads, until the chains are confirmed", statuses, func(e *evidence, s *record.Status) finding {
		if s.Received > e.confirming() {
			return irrelevant
		}
		for _, chain := range s.Chains {
			for level, head := range chain.Heads {
				if !head.Null() {
					return demand(false, "%v is %v", level, e.block(head))
				}
			}
		}
		return demand(slices.ContainsFunc(s.Halts, func(h record.Halt) bool { return h.ChainID == 0 }), "there is no halt")
	}, func(_ *evidence, s *record.Status) { s.Halts = nil }),

	neverValid("no check is valid until then", func(e *evidence, c *record.Check) bool { return c.Received < e.confirming() }),

	each("nothing but voids is decided until then", notices, func(e *evidence, n *notice) finding {
		return demand(e.inherited(*n) || n.Cause == "voided" || n.Received > e.confirming(), "notice %d: %s", n.Number, n.Cause)
	}, func(_ *evidence, n *notice) { n.Cause, n.Received = "rollback", 0 }),

	each("finalized is never below what it was", statuses, func(e *evidence, s *record.Status) (f finding) {
		for _, last := range e.earlier.before(e.From) {
			for _, chain := range s.Chains {
				is := e.block(chain.Heads[record.Finalized])
				for _, before := range last.Chains {
					if was := e.block(before.Heads[record.Finalized]); before.ChainID == chain.ChainID && is != nil && was != nil && f.wrong == "" {
						f = demand(is.Covers(was), "finalized is %v, but was %v", is, was)
					}
				}
			}
		}
		return f
	}, lower(record.Finalized)),

	each("an old cursor is still right, or gets an error", func(e *evidence) []record.Cursor { return e.Cursors }, stillRight,
		func(_ *evidence, c *record.Cursor) { c.Refused, c.Notices = false, nil }),

	together("support holds", support),
	together("order holds", order),
	together("the cascade holds", cascade),
	together("containment holds", containment),
	together("the verdict holds", verdict),
	together("recovery holds", recovery),
)

// inherited tells whether a notice is from before the restore.
func (e *evidence) inherited(n notice) bool {
	return e.earlier != nil && (slices.ContainsFunc(e.earlier.notices, func(old notice) bool { return same(old.Notice, n.Notice) }) || e.earlier.inherited(n))
}

// confirming gives when the operator sent admin_confirmChains.
func (e *evidence) confirming() record.Time {
	for _, d := range e.Decrees {
		if d.Method == record.Confirm {
			return d.Sent
		}
	}
	return record.Never
}

// stillRight demands that a client with an old cursor misses nothing. It asks after a new notice, so there is always something to miss.
func stillRight(e *evidence, c *record.Cursor) finding {
	if c.Refused {
		return fine
	}
	for _, n := range e.notices {
		if uint64(n.Number) <= c.After && !e.inherited(n) {
			return demand(false, "the cursor %d is taken, though notice %d is not the one that its client saw", c.After, n.Number)
		}
	}
	return demand(len(c.Notices) > 0 && uint64(c.Notices[0].Number) == c.After+1, "the cursor %d is taken, but the next notice does not follow", c.After)
}

func afterRestore(rules ...rule) []rule {
	for i, one := range rules {
		rules[i] = long(rule{name: "after a restore: " + one.name, check: func(e *evidence) (sum tally) {
			for e = e.restored; e != nil; e = e.restored {
				sum.add(one.check(e), "")
			}
			return sum
		}})
	}
	return rules
}

// together makes one rule of a promise's. The scenes after a restore are too few for each of them to have something to examine.
func together(name string, rules []rule) rule {
	return rule{name: name, check: func(e *evidence) (sum tally) {
		for _, one := range rules {
			sum.add(one.check(e), one.name+": ")
		}
		return sum
	}}
}
