package safety_test

import (
	"fmt"
	"strings"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
)

func describeChains(state *safety.State) (lines []string) {
	for i := range state.Network().Chains {
		lines = append(lines, describeChain(state.Chain(i)))
	}
	return lines
}

// describeChain gives a chain's highest block at each level that holds any.
func describeChain(c safety.Chain) string {
	name := func(number uint64) string { return nameOf(c.At(number).Hash) }
	var parts []string
	for level := api.Finalized; level >= api.LocalUnsafe; level-- {
		if level == api.Finalized && c.Height(level) > 0 || level < api.Finalized && c.Height(level) > c.Height(level+1) {
			parts = append(parts, fmt.Sprintf("%s %v", name(c.Height(level)), level))
		}
	}
	if live := c.Height(api.LocalUnsafe); c.Top() > live {
		parts = append(parts, span(c.At(live+1).Block, c.At(c.Top()).Block)+" invalid")
	}
	if len(parts) == 0 {
		parts = append(parts, "at its anchor")
	}
	text := letterOf(c.ID()) + ": " + strings.Join(parts, ", ")
	if c.Posted() > c.Height(api.CrossSafe) {
		text += "; posted to " + name(c.Posted())
	}
	if c.Known() < c.Top() {
		text += "; unread from " + name(c.Known()+1)
	}
	if posted, _ := c.Conflict(); posted != (api.Block{}) {
		text += "; in conflict with " + nameOf(posted.Hash)
	} else if c.Pending() {
		text += "; batches missing"
	}
	switch {
	case c.Retired():
		text += "; retired"
	case c.Forced():
		text += "; abandoned by force"
	case c.Abandoned():
		text += "; abandoned"
	}
	if c.Stale() {
		text += "; stale"
	}
	if c.Behind() {
		text += "; behind"
	}
	if owed := c.Owed(); owed != nil {
		text += fmt.Sprintf("; owes a rebuild on %s (notice %d)", nameOf(owed.RebuildOn.Hash), owed.Notice)
	}
	return text
}

func span(first, last api.Block) string {
	if first == last {
		return nameOf(first.Hash)
	}
	return nameOf(first.Hash) + ".." + nameOf(last.Hash)
}

func describeNotices(notices []api.Notice) (text string) {
	for _, n := range notices {
		text += fmt.Sprintf("notice %d: %s at %s\n%s", n.Number, n.Cause, nameOf(n.Fault.Block.Hash), describeFalls(n.Chains))
	}
	return text
}

func describeFalls(falls []api.Fall) (text string) {
	for _, fall := range falls {
		var parts []string
		if fall.FirstReplaced != nil {
			parts = append(parts, "replace "+span(*fall.FirstReplaced, *fall.LastReplaced))
			if fall.Via != nil {
				parts[0] += " (via " + nameOf(fall.Via.Block.Hash) + ")"
			}
		}
		if fall.RebuildOn != nil {
			parts = append(parts, "rebuild on "+nameOf(fall.RebuildOn.Hash))
		}
		if fall.MessagesLost > 0 {
			parts = append(parts, fmt.Sprintf("messages lost %d", fall.MessagesLost))
		}
		if old, now := fall.Old.CrossSafe, fall.New.CrossSafe; *old != *now {
			parts = append(parts, fmt.Sprintf("cross-safe from %s to %s", nameOf(old.Hash), nameOf(now.Hash)))
		}
		text += fmt.Sprintf("  %s: %s\n", letterOf(fall.ChainID), strings.Join(parts, ", "))
	}
	return text
}

func describeReport(r api.BlockReport) string {
	text := nameOf(r.Block.Hash) + " is " + string(r.Standing)
	if r.Standing == api.Live {
		text = nameOf(r.Block.Hash) + " is " + r.Level.String()
	}
	if r.Settlement != nil {
		text += ", by " + nameOf(r.Settlement.Hash)
	}
	if w := r.Waiting; w != nil {
		text += fmt.Sprintf("; waits for %s: %s%d", w.For, letterOf(w.ChainID), w.Number)
	}
	if r.Cause != "" {
		text += "; cause " + string(r.Cause)
	}
	for k, step := range r.Path {
		text += [...]string{"; path ", " -> "}[min(k, 1)] + nameOf(step.Block.Hash)
	}
	if r.Detail != "" {
		text += "; " + r.Detail
	}
	return text
}

// describeBlocks lists the blocks that consume anything, much as a script would.
func (w *world) describeBlocks() (text string) {
	for _, b := range w.blocks {
		if b.messages() == 0 {
			continue
		}
		text += fmt.Sprintf("%v on=%v at=%d", b, b.parent, b.time)
		for _, msg := range b.logs {
			switch {
			case msg == nil:
				text += " emit"
			case msg.forged:
				text += fmt.Sprintf(" forged:%v.%d", msg.from, msg.log)
			default:
				text += fmt.Sprintf(" %v.%d", msg.from, msg.log)
			}
		}
		text += "\n"
	}
	return text
}
