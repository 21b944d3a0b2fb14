package rules

import (
	"maps"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/audit/record"
	"github.com/meridian-network/belay/audit/truth"
)

const maxPage = 64 // notices

var wire = []rule{
	each("wire: a notice's cause is true of the block at fault", notices, func(e *evidence, n *notice) finding {
		b := e.block(n.Fault.Block)
		return demand(b != nil && b.Chain == n.Fault.ChainID && e.isCause(b, n.Cause, n.Received), "notice %d: %s at %v", n.Number, n.Cause, b)
	}, func(_ *evidence, n *notice) { n.Cause = "cycle" }),

	each("wire: a notice has a time, in RFC 3339, between its cause and its receipt", notices, func(e *evidence, n *notice) finding {
		const slack = time.Second // A time may be rounded, and a wall clock is adjusted.
		stamp, err := time.Parse(time.RFC3339, n.Time)
		at, b := stamp.Sub(e.Began), e.block(n.Fault.Block)
		return demand(err == nil && b != nil && b.Published-slack <= at && at <= n.Received+slack, "notice %d has the time %q", n.Number, n.Time)
	}, func(e *evidence, n *notice) { n.Time = e.Began.Format(time.RFC3339) }),

	each("wire: a notice's range, heads and lost messages add up", notices, func(e *evidence, n *notice) finding {
		for _, fall := range n.Chains {
			if f := e.addsUp(fall); f != fine {
				return demand(false, "notice %d: %s", n.Number, f.wrong)
			}
		}
		return fine
	}, func(_ *evidence, n *notice) {
		n.Chains = slices.Clone(n.Chains)
		for i := range n.Chains {
			n.Chains[i].MessagesLost++
		}
	}),

	each("wire: an invalid block's path follows real dependencies to a real cause", reports, func(e *evidence, r *record.BlockReport) finding {
		if r.Status != "invalid" {
			return irrelevant
		}
		b := e.Blocks[r.Asked]
		for i, place := range r.Path {
			next := e.block(place.Block)
			if i == 0 && next != b || i > 0 && !dependsOn(b, next) {
				return demand(false, "step %d of %v's path goes from %v to %v", i, e.Blocks[r.Asked], b, next)
			}
			b = next
		}
		return demand(len(r.Path) > 0 && e.isCause(b, r.Cause, r.Received), "%v's path of %d ends in %s at %v", e.Blocks[r.Asked], len(r.Path), r.Cause, b)
	}, func(_ *evidence, r *record.BlockReport) { r.Path = r.Path[:len(r.Path)-1] }),

	each("wire: a live block that is not final says what it waits for", reports, func(e *evidence, r *record.BlockReport) finding {
		if r.Status != "live" {
			return irrelevant
		}
		return demand((r.Waiting.For == "") == (r.Level == record.Finalized), "%v is %v, waiting for %q", e.Blocks[r.Asked], r.Level, r.Waiting.For)
	}, func(_ *evidence, r *record.BlockReport) { r.Waiting.For = "" }),

	each("wire: an exposure is exactly what a rollback would undo", func(e *evidence) []record.Exposure { return e.Exposures },
		exposed, func(_ *evidence, x *record.Exposure) { x.Chains = x.Chains[1:] }),

	each("wire: a gate names the latest notice that touches a block's source", gates, func(e *evidence, g *record.Gate) finding {
		var latest hexutil.Uint64
		for _, n := range e.notices {
			if n.Number <= g.Notice && n.of(g.Source).ChainID == g.Source {
				latest = n.Number
			}
		}
		return demand(g.SourcesNotice == latest, "%d for chain %d at notice %d, not %d", g.SourcesNotice, g.Source, g.Notice, latest)
	}, func(_ *evidence, g *record.Gate) { g.SourcesNotice = g.Notice }),

	each("wire: supervisor methods name true posted and settlement heads", func(e *evidence) []record.Head { return e.Heads },
		func(e *evidence, h *record.Head) finding {
			b := e.block(h.Block)
			switch {
			case h.Method == "supervisor_finalizedL1":
				return demand(e.ever(h.Sent, h.Received, func(v *truth.View) bool { return v.Final.Covers(b) }), "%s is %v", h.Method, b)
			case h.Posted && !h.Block.Null():
				return demand(b != nil && b.Posted <= h.Received, "%s has %v local-safe", h.Method, b)
			}
			return irrelevant
		}, func(e *evidence, h *record.Head) { h.Block = e.Now().Published[record.FirstChain].Ref() }),

	each("wire: each error code is the documented one for its case", checks, func(e *evidence, c *record.Check) finding {
		unknown := !c.Chain.Configured() || slices.ContainsFunc(c.Messages, func(m record.Message) bool { return !m.Chain.Configured() })
		allowed := map[int]bool{
			0: !c.OPStack || c.Verdict == record.Valid, -321401: true, -320602: c.OPStack,
			-32602: c.OPStack && c.Malformed, -320501: c.OPStack && unknown, -320600: c.OPStack && !c.Malformed && !unknown,
		}
		known := c.Verdict == record.Valid || c.Reason != "" && (c.Verdict == record.Invalid || c.Verdict == record.Retry)
		if allowed[c.Code] && known {
			return fine
		}
		return demand(false, "%q, code %d (%s): %v", c.Verdict, c.Code, c.Reason, c.Question)
	}, func(_ *evidence, c *record.Check) { c.Code = -32000 }),

	each("wire: a reason belongs to its verdict, and one that blames the check is true", checks, func(_ *evidence, c *record.Check) finding {
		if c.Verdict == record.Valid || c.Code != 0 {
			return irrelevant
		}
		return demand(reasonFits(c), "%s (%s): %v", c.Verdict, c.Reason, c.Question)
	}, func(_ *evidence, c *record.Check) { c.Reason = "expired" }),

	each("wire: a page has at most 64 notices", pages, func(_ *evidence, p *record.Page) finding {
		return demand(len(p.Notices) <= maxPage, "%d notices", len(p.Notices))
	}, func(_ *evidence, p *record.Page) { p.Notices = make([]record.Notice, maxPage+1) }),

	each("wire: admin needs its secret, the failsafe works, and misuse gets its code", func(e *evidence) []record.Exchange { return e.Exchanges },
		func(_ *evidence, x *record.Exchange) finding {
			return demand(x.Got == x.Want, "%s: got %s, want %s", x.Name, x.Got, x.Want)
		}, func(_ *evidence, x *record.Exchange) { x.Got = "-32000" }),

	each("wire: every answer has the documented shape", func(e *evidence) [][]string { return [][]string{e.Garbled} }, none, blemish),
}

func reasonFits(c *record.Check) bool {
	if c.Verdict == record.Retry {
		return slices.Contains([]string{"not-seen", "below-level", "too-young", "halted", "fetching", "no-quorum", "unconfirmed", "not-indexed", "overloaded"}, c.Reason)
	}
	return slices.ContainsFunc(c.Messages, func(m record.Message) bool {
		return map[string]bool{
			"malformed":     c.Malformed,
			"unknown-chain": !m.Chain.Configured() || !c.Chain.Configured(),
			"expired":       expired(c, m),
			"before-source": m.Time > c.Time,
			"no-such-log":   true, "rolled-back": true, "invalid-block": true,
		}[c.Reason]
	})
}

// dependsOn tells whether next is an ancestor of b, or a block that b consumed from, or an ancestor of that.
// On a cycle, a path may go straight to the member that the notice blames.
func dependsOn(b, next *truth.Block) bool {
	if next != nil && next != b && b.Circular && next.Circular && drawsOn(b, next) && drawsOn(next, b) {
		return true
	}
	return next != b && (b.Covers(next) || slices.ContainsFunc(b.Sources, func(s *truth.Block) bool { return s.Covers(next) }))
}

// drawsOn tells whether messages and parents of one timestamp lead from source to b, at any distance.
func drawsOn(b, source *truth.Block) bool {
	reached := []*truth.Block{b}
	for i := 0; i < len(reached); i++ {
		for _, s := range append(slices.Clip(reached[i].Sources), reached[i].Below()) {
			if s != nil && s.Time == b.Time && !slices.Contains(reached, s) {
				reached = append(reached, s)
			}
		}
	}
	return slices.Contains(reached, source)
}

func (e *evidence) addsUp(fall record.Fall) finding {
	if fall.Old[record.Finalized] != fall.New[record.Finalized] {
		if old, now := e.block(fall.Old[record.Finalized]), e.block(fall.New[record.Finalized]); now == nil || !now.Covers(old) {
			return demand(false, "finalized goes from %v to %v", old, now)
		}
	}
	if fall.FirstReplaced.Null() {
		return demand(fall.MessagesLost == 0, "%d messages are lost with no block", fall.MessagesLost)
	}
	first, last := e.block(fall.FirstReplaced), e.block(fall.LastReplaced)
	if last == nil || !last.Covers(first) || first.Chain != fall.ChainID {
		return demand(false, "replaces from %v to %v", first, last)
	}
	for level, head := range fall.New {
		if b := e.block(head); b == nil || b.Covers(first) {
			return demand(false, "the new %v head is %v, though %v is replaced", level, b, first)
		}
	}
	// A block that had not been read yet counts for nothing, so only a cross-unsafe range is known exactly.
	most, least := consumed(last, first), hexutil.Uint64(0)
	if sure := e.block(fall.Old[record.CrossUnsafe]); sure != nil && last.Covers(sure) {
		least = consumed(sure, first)
	}
	return demand(least <= fall.MessagesLost && fall.MessagesLost <= most, "%d messages lost from %v to %v, not %d to %d", fall.MessagesLost, first, last, least, most)
}

func consumed(last, first *truth.Block) (n hexutil.Uint64) {
	for _, b := range last.Above(first.Number - 1) {
		for _, log := range b.Logs {
			if log.Consumes != nil {
				n++
			}
		}
	}
	return n
}

func exposed(e *evidence, x *record.Exposure) finding {
	b, v := e.Blocks[x.Asked], e.During(x.Sent, x.Sent)[0]
	ceiling := maps.Clone(v.Canonical)
	ceiling[b.Chain] = b.Below()
	want, got := map[record.ChainID]record.Ref{}, map[record.ChainID]record.Ref{}
	for chain, survivor := range e.Consistent(ceiling) {
		if survivor != v.Canonical[chain] {
			want[chain] = survivor.Ref()
		}
	}
	for _, fall := range x.Chains {
		if f := e.addsUp(fall); f != fine {
			return f
		}
		if !fall.RebuildOn.Null() {
			got[fall.ChainID] = fall.RebuildOn
		}
	}
	return demand(maps.Equal(got, want), "without %v the chains would rebuild on %v, not %v", b, want, got)
}
