package rules

import (
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/audit/record"
	"github.com/meridian-network/belay/audit/truth"
)

// The rules in this file forbid retry or delay, which a busy machine causes too. So they judge
// only logs that had stood for settleTime, and leave out what follows a stall. A flood's 2 s need no such allowance.

func decline(_ *evidence, c *record.Check) { c.Verdict, c.Reason = record.Retry, "unconfirmed" }

// amid tells whether a call lay within a nuisance of that kind.
func (e *evidence) amid(call record.Call, kind record.NuisanceKind) bool {
	return slices.ContainsFunc(e.Nuisances, func(n record.Nuisance) bool {
		return n.Kind == kind && n.Begin < call.Sent && call.Received < n.End
	})
}

// deserves tells whether valid was the only true answer to a check, from a time until its answer, with no level falling meanwhile.
// A reorganization of settlement puts every level in doubt for a moment, whatever the nodes do, so there must be none.
func (e *evidence) deserves(c *record.Check, from record.Time) bool {
	if broken(e, c) || c.LocalSafe {
		return false
	}
	views := e.During(from, c.Received)
	dropped := func(v *truth.View) bool { return !views[len(views)-1].Published.Covers(v.Published[record.Settlement]) }
	if slices.ContainsFunc(views, dropped) {
		return false
	}
	// A halt that nobody ever saw did not happen. If it counted, one failed order would excuse every later retry.
	if slices.ContainsFunc(e.halts, func(s span) bool { return s.known != record.Never && s.possibly(c.Call) && s.covers(c) }) {
		return false
	}
	return e.everyMessage(c, func(b *truth.Block) bool {
		// Such a log must be valid a second after the notice could be given.
		if e.awaitsNotice(b, from+settleTime-time.Second) {
			return false
		}
		least := c.MinLevel
		for _, v := range views {
			if !v.Level[least].Covers(b) {
				return false
			}
			for least < record.Finalized && v.Level[least+1].Covers(b) {
				least++
			}
		}
		return true
	})
}

// owedValid demands valid of a check that deserved it, amid a nuisance.
func (e *evidence) owedValid(c *record.Check, kind record.NuisanceKind) finding {
	if !e.amid(c.Call, kind) || e.excused(c.Call, kind) || e.refetches(c) || !e.deserves(c, c.Sent-settleTime) {
		return irrelevant
	}
	return demand(c.Verdict == record.Valid, "%s (%s), amid %s: %v", c.Verdict, c.Reason, kind, c.Question)
}

var waiting = []rule{
	each("wait: a check gets retry only when its time is up", checks, func(_ *evidence, c *record.Check) finding {
		if c.Wait == 0 || c.Verdict != record.Retry || c.Reason == "overloaded" {
			return irrelevant
		}
		return demand(c.Received-c.Sent >= c.Wait, "retry (%s), with a wait of %v: %v", c.Reason, c.Wait, c.Question)
	}, func(_ *evidence, c *record.Check) { c.Received = c.Sent + c.Wait/2 }),

	each("wait: a check is held no longer than it asked, nor long once it is valid", heldInPeace, func(e *evidence, c *record.Check) finding {
		since := c.Received - settleTime
		overdue := c.Received > c.Sent+c.Wait+time.Second || since > c.Sent && e.deserves(c, since)
		return demand(!overdue, "%s (%s), with a wait of %v: %v", c.Verdict, c.Reason, c.Wait, c.Question)
	}, func(_ *evidence, c *record.Check) { c.Received = c.Sent + c.Wait + settleTime }),
}

// heldInPeace lists the checks that could wait, while every validator was well and had enough healthy nodes.
func heldInPeace(e *evidence) (all []record.Check) {
	for _, c := range e.Checks {
		if c.Wait > 0 && e.amid(c.Call, record.SpareNodes) && !e.stalled(c.Call) {
			all = append(all, c)
		}
	}
	return all
}

var isolation = []rule{
	each("isolation: an unruly chain causes no retry for one that does not depend on it", checks, func(e *evidence, c *record.Check) finding {
		if slices.ContainsFunc(c.Messages, func(m record.Message) bool { return m.Chain != record.FirstChain }) {
			return irrelevant
		}
		return e.owedValid(c, record.Neighbour)
	}, decline),

	long(each("isolation: a block over the size limit stays local-unsafe", claims, func(_ *evidence, c *claim) finding {
		const searched = 20 // blocks, which is more than are ever built on one
		if c.block == nil || !slices.ContainsFunc(c.block.Above(c.block.Number-min(c.block.Number, searched)), oversize) {
			return irrelevant
		}
		return demand(c.level == record.LocalUnsafe, "%s has %v %v", c.method, c.block, c.level)
	}, promote)),

	long(each("isolation: a status reports a block over the size limit", alerts, raised, func(e *evidence, a *alert) { a.statuses = e.Statuses[:1] })),

	long(each("isolation: a flood is more than each validator serves", floods, func(e *evidence, n *record.Nuisance) finding {
		spared := slices.DeleteFunc(slices.Clone(e.Validators), func(name string) bool { return n.Refused[name] > 0 })
		return demand(len(spared) == 0, "%v turned no request away, so the flood proves nothing", spared)
	}, func(_ *evidence, n *record.Nuisance) { n.Refused = nil })),

	long(each("isolation: a flood delays no halt by 2 s", func(e *evidence) []record.Order { return e.Orders }, func(e *evidence, o *record.Order) finding {
		if o.Resume || !e.amid(record.Call{Sent: o.Sent, Received: o.Sent}, record.Flood) {
			return irrelevant
		}
		return demand(o.Acked && o.Received-o.Sent < floodBound, "acknowledged: %v", o.Acked)
	}, func(_ *evidence, o *record.Order) { o.Acked = false })),

	long(each("isolation: a flood delays no rollback's notice by 2 s", rollbacks, func(e *evidence, d *debt) finding {
		if !e.amid(record.Call{Sent: d.since, Received: d.since}, record.Flood) {
			return irrelevant
		}
		return demand(d.told < e.floodedDeadline(d.since), "rolled back at %.3f s, and told at %.3f s", d.since.Seconds(), d.told.Seconds())
	}, func(e *evidence, d *debt) { d.told = e.floodedDeadline(d.since) })),

	long(each("isolation: in a flood, each validator pushes a rollback's notice to a sequencer within 10 s", floodedPushes, func(_ *evidence, p *push) finding {
		return demand(p.Received-p.Sent <= cascadeBound, "notice %d came late, or never", p.notice)
	}, func(_ *evidence, p *push) { p.Received = p.Sent + cascadeBound + 1 })),

	long(each("isolation: a flood causes no retry for a sequencer with its key", checks, func(e *evidence, c *record.Check) finding {
		if !c.Keyed {
			return irrelevant
		}
		return e.owedValid(c, record.Flood)
	}, decline)),
}

func floods(e *evidence) []record.Nuisance {
	return slices.DeleteFunc(slices.Clone(e.Nuisances), func(n record.Nuisance) bool { return n.Kind != record.Flood })
}

// rollbacks lists the lowest block of each rollback of the first chain.
//
// No notice is owed for a block that came and went before any validator had reported it. The chains that consumed from it
// must be told all the same, and with no flood that would have been at once. So their blocks are listed in its place.
func rollbacks(e *evidence) (all []debt) {
	owed := debts(e)
	for i, v := range e.Views[1:] {
		var lowest *truth.Block
		for b := e.Views[i].Canonical[record.FirstChain]; !v.Canonical.Covers(b); b = b.Below() {
			lowest = b
		}
		if lowest == nil {
			continue
		}
		if d := e.debt(lowest, v); d.told != record.Never || e.reported(lowest) {
			all = append(all, d)
		} else {
			all = append(all, slices.DeleteFunc(slices.Clone(owed), func(d debt) bool { return d.since != v.At })...)
		}
	}
	return all
}

// reported tells whether any answer ever had a block, or one built on it, at some level.
func (e *evidence) reported(b *truth.Block) bool {
	builtOn := func(other *truth.Block) bool { return other != nil && other.Covers(b) }
	return slices.ContainsFunc(e.claims, func(c claim) bool { return builtOn(c.block) }) ||
		slices.ContainsFunc(e.Checks, func(c record.Check) bool { return c.Verdict == record.Valid && e.anyMessage(&c, builtOn) })
}

// push lasts from a rollback until one validator's subscriber, who has a key, got its notice.
type push struct {
	record.Call
	notice hexutil.Uint64
}

func floodedPushes(e *evidence) (all []push) {
	for _, n := range e.notices {
		b := e.block(n.Fault.Block)
		if b == nil || n.Cause != "rollback" || n.of(b.Chain).FirstReplaced != b.Ref() || !e.amid(record.Call{Sent: b.RolledBack, Received: b.RolledBack}, record.Flood) {
			continue
		}
		for _, name := range e.Validators {
			p := push{record.Call{Validator: name, Sent: b.RolledBack, Received: record.Never}, n.Number}
			if i := slices.IndexFunc(e.Pages, func(p record.Page) bool { return p.Pushed && p.Validator == name && p.Notices[0].Number == n.Number }); i >= 0 {
				p.Received = e.Pages[i].Received
			}
			all = append(all, p)
		}
	}
	return all
}

func oversize(b *truth.Block) bool { return len(b.Logs) > record.MaxBlockLogs }

// alerts gives the oversize block, which one scene publishes, with the statuses from while it stood.
func alerts(e *evidence) []alert {
	b := e.anyBlock(oversize)
	if b == nil {
		return nil
	}
	return []alert{{b, slices.DeleteFunc(slices.Clone(e.Statuses), func(s record.Status) bool { return s.Received < b.Published || s.Sent > b.RolledBack })}}
}

type alert struct {
	*truth.Block
	statuses []record.Status
}

func raised(_ *evidence, a *alert) finding {
	return demand(slices.ContainsFunc(a.statuses, func(s record.Status) bool {
		return slices.ContainsFunc(s.Chains, func(c record.ChainStatus) bool {
			return c.ChainID == a.Chain && slices.Contains(c.Problems, record.Problem{Kind: "oversize"})
		})
	}), "none of %d statuses had that problem", len(a.statuses))
}
