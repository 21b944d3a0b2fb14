package rules

import (
	"slices"

	"github.com/meridian-network/belay/audit/record"
	"github.com/meridian-network/belay/audit/truth"
)

// The cascade of a decree is judged like any other. These rules judge its own notice, and what follows its acknowledgement.
var operator = []rule{
	each("nodes: an abandon's notice takes every unposted block, and asks no rebuild", decrees(record.Abandon), abandoned, misnumber),

	each("nodes: never valid for an unposted log while its chain is abandoned", checks, func(e *evidence, c *record.Check) finding {
		if !slices.ContainsFunc(decrees(record.Abandon)(e), func(d record.Decree) bool {
			return d.Received < c.Sent && e.anyMessage(c, func(b *truth.Block) bool {
				return b.Chain == d.Chain && !e.ever(d.Received, c.Received, func(v *truth.View) bool {
					return !slices.Contains(v.Abandoned, d.Chain) || v.Posted(b)
				})
			})
		}) {
			return irrelevant
		}
		return notValid(c)
	}, approve),

	long(each("nodes: a void's notice replaces that block, and blames it", decrees(record.Void), voided, misnumber)),

	long(neverValid("nodes: never valid for a block once its void is acknowledged", func(e *evidence, c *record.Check) bool {
		return slices.ContainsFunc(e.Decrees, func(d record.Decree) bool {
			return d.Method == record.Void && d.Received < c.Sent && e.anyMessage(c, func(b *truth.Block) bool { return b.Covers(e.Blocks[d.Block]) })
		})
	})),
}

func decrees(method string) func(*evidence) []record.Decree {
	return func(e *evidence) []record.Decree {
		return slices.DeleteFunc(slices.Clone(e.Decrees), func(d record.Decree) bool { return d.Method != method })
	}
}

func misnumber(_ *evidence, d *record.Decree) { d.Notice-- }

// noticeOf gives the notice whose number a decree was given, or one that says nothing.
func (e *evidence) noticeOf(d *record.Decree) notice {
	if i := slices.IndexFunc(e.notices, func(n notice) bool { return n.Number == d.Notice }); i >= 0 {
		return e.notices[i]
	}
	return notice{}
}

func abandoned(e *evidence, d *record.Decree) finding {
	n, settled := e.noticeOf(d), e.During(d.Sent, d.Sent)[0].Settled[d.Chain]
	fall := n.of(d.Chain)
	first := e.block(fall.FirstReplaced)
	return demand(n.Cause == "abandoned" && first != nil && first.Below() == settled && fall.RebuildOn.Null(),
		"notice %d (%s) replaces from %v and rebuilds on %v, with %v settled", d.Notice, n.Cause, first, e.block(fall.RebuildOn), settled)
}

func voided(e *evidence, d *record.Decree) finding {
	n := e.noticeOf(d)
	first := n.of(d.Chain).FirstReplaced
	// A block that no node serves has displaced nothing, so there may be nothing to replace.
	replaced := first.Hash == d.Block || (first.Null() && e.Blocks[d.Block].Unserved)
	return demand(n.Cause == "voided" && n.Fault.Block.Hash == d.Block && replaced,
		"notice %d (%s at %v) replaces from %v, for %v", d.Notice, n.Cause, e.block(n.Fault.Block), e.block(first), e.Blocks[d.Block])
}
