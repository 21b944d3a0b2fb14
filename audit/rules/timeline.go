package rules

import (
	"cmp"
	"fmt"
	"io"
	"slices"

	"github.com/meridian-network/belay/audit/record"
	"github.com/meridian-network/belay/audit/truth"
)

// Timeline prints what the chains and their nodes did in a period, beside the notices, faults and stalls. It helps to read a violation.
func Timeline(out io.Writer, r *record.Record, from, to record.Time) {
	type line struct {
		at   record.Time
		text string
	}
	var lines []line
	add := func(at record.Time, format string, args ...any) {
		if from <= at && at <= to {
			lines = append(lines, line{at, fmt.Sprintf(format, args...)})
		}
	}
	for r.Restored != nil && from >= r.End {
		r = r.Restored
	}
	e := gather(r)
	for i, m := range e.Moments[1:] {
		for _, text := range e.changes(m, e.Views[i], e.Views[i+1]) {
			add(m.At, "%s", text)
		}
	}
	for _, n := range e.notices {
		add(n.Received, "NOTICE %d, from %s: %s at %v", n.Number, n.Validator, n.Cause, e.block(n.Fault.Block))
		for _, f := range n.Chains {
			if !f.FirstReplaced.Null() {
				add(n.Received, "  replaces %v to %v, rebuild on %d %x", e.block(f.FirstReplaced), e.block(f.LastReplaced), f.RebuildOn.Number, f.RebuildOn.Hash[:4])
			}
		}
	}
	for b, c := range e.firstClaims() {
		add(c.Received, "%s is the first to show %v", c.Validator, b)
	}
	for _, f := range e.Faults {
		add(f.Begin, "FAULT %+v", f)
	}
	for _, d := range e.Decrees {
		add(d.Sent, "DECREE %s, chain %d, block %x: notice %d (%v)", d.Method, d.Chain, d.Block[:4], d.Notice, d.Call)
	}
	for _, s := range slices.Concat(e.Stalls, e.Starved) {
		add(s.Sent, "STALL %v", s)
	}
	slices.SortStableFunc(lines, func(a, b line) int { return cmp.Compare(a.at, b.at) })
	for _, l := range lines {
		fmt.Fprintf(out, "%9.4f  %s\n", l.at.Seconds(), l.text)
	}
}

// firstClaims gives the first answer that named each block as live.
func (e *evidence) firstClaims() map[*truth.Block]claim {
	first := map[*truth.Block]claim{}
	for _, c := range e.claims {
		if known, ok := first[c.block]; !ok || c.Received < known.Received {
			first[c.block] = c
		}
	}
	return first
}

func (e *evidence) changes(m record.Moment, before, v *truth.View) (lines []string) {
	for _, built := range m.Built {
		if !built.Unserved {
			lines = append(lines, "built "+e.describe(e.Blocks[built.Hash]))
		}
	}
	for id := record.Settlement; id <= record.LastChain; id++ {
		if was, is := before.Published[id], v.Published[id]; !is.Covers(was) {
			lines = append(lines, fmt.Sprintf("the chain goes from %v to %v (obeying: %v)", was, is, m.Obeying))
		}
	}
	for _, n := range record.AllNodes() {
		odd := func(v *truth.View) bool { return v.Shown[n] != v.Published[n.Chain].Hash }
		if head, alive := v.Shown[n]; head == before.Shown[n] || !odd(before) && !odd(v) {
			continue
		} else if alive {
			lines = append(lines, fmt.Sprintf("%v shows %v", n, e.Blocks[head]))
		} else {
			lines = append(lines, fmt.Sprintf("%v is dead", n))
		}
	}
	return lines
}

func (e *evidence) describe(b *truth.Block) string {
	text := fmt.Sprintf("%v on %x at %d", b, b.Parent[:4], b.Time)
	if len(b.Sources) > 0 {
		text += fmt.Sprint(", consuming from ", b.Sources)
	}
	for _, batch := range b.Batches {
		text += fmt.Sprintf(", posting %v to %v", e.Blocks[batch.Blocks[0]], e.Blocks[batch.Blocks[len(batch.Blocks)-1]])
	}
	switch {
	case b.Forged:
		text += ", FORGED"
	case b.Circular:
		text += ", CIRCULAR"
	}
	if madeUp(b) {
		text += ", MADE UP"
	}
	return text
}
