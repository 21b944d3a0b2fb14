package diagnosis

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

// A chain is stalled if one of its blocks is held now, and has been held by the same chain at stallLooks of the
// last looksKept surveys. The block that waits is timed, and not the cause, as a chain can make thousands of
// short causes. The surveys need not be in a row, or it could let go for a moment every few seconds.
const (
	stallLooks = 11 // over 10 s, at one a second
	looksKept  = 60
)

// look is a chain's hold at one survey.
type look struct {
	at time.Time
	*Hold
	// head is the chain's local-unsafe one, and readTo is as in [Survey].
	head, readTo uint64
}

// looks are a chain's latest, oldest first. Copies share them, so they are never changed in place.
type looks []look

// observe returns the looks after one more. What has fallen no longer waits, so its successor starts afresh.
func (l looks) observe(next look, fell func(api.Block) bool) looks {
	kept := slices.Clone(l[max(0, len(l)-looksKept+1):])
	for k := range kept {
		if kept[k].Hold != nil && fell(kept[k].First) {
			kept[k].Hold = nil
		}
	}
	return append(kept, next)
}

// hold returns the hold at the latest survey, or nil.
func (l looks) hold() *Hold {
	if len(l) == 0 {
		return nil
	}
	return l[len(l)-1].Hold
}

// stalledSince returns the zero time unless the chain is stalled.
func (l looks) stalledSince() time.Time {
	now := l.hold()
	if now == nil {
		return time.Time{}
	}
	same := slices.DeleteFunc(slices.Clone(l), func(old look) bool {
		return old.Hold == nil || !now.continues(old.Hold)
	})
	if len(same) < stallLooks {
		return time.Time{}
	}
	return same[0].at
}

// continues reports whether the block that is held now was held then too, by the same chain, and the block at fault
// was there already. Otherwise a chain could have a healthy one blamed, by always naming the block that it is about to build.
func (h *Hold) continues(old *Hold) bool {
	wasHeld := old.First.Number <= h.First.Number && h.First.Number <= old.Last
	return wasHeld && h.Root == old.Root && h.Number <= old.RootTop
}

// stall is a cause that has kept some chains waiting for too long. One command frees them all.
type stall struct {
	Cause
	since   time.Time
	waiting []message.ChainID
}

// noteStall adds a chain to the stall that has its way out, which may be a new one.
func noteStall(stalls []stall, id message.ChainID, cause Cause, since time.Time) []stall {
	k := slices.IndexFunc(stalls, func(s stall) bool { return s.Root == cause.Root && s.Void == cause.Void })
	if k < 0 {
		return append(stalls, stall{cause, since, []message.ChainID{id}})
	}
	stalls[k].waiting = append(stalls[k].waiting, id)
	return stalls
}

// addTo tells of the stall, and of its way out. If its root has another trouble, that is likely the reason, and they go together.
func (s stall) addTo(all []api.Trouble, status api.Status, h *Timeline) []api.Trouble {
	text, first, command := s.words(status)
	needsAbandon := s.Void == api.ChainBlock{}
	switch {
	case h.short():
		first, command = shortageAdvice, ""
	case h.blind(status), needsAbandon && slices.Contains(h.derived, s.Root), h.passes(s, status):
		command = ""
	}
	quoted := "`" + command + "`"
	wayOut := quoted + " ends the wait of " + s.whoWaits(status)
	if k := slices.IndexFunc(all, func(t api.Trouble) bool { return command != "" && strings.Contains(t.Advice, quoted) }); k >= 0 {
		all[k].Advice = strings.Replace(all[k].Advice, quoted, wayOut+", and", 1)
		return all
	}
	k := slices.IndexFunc(all, func(t api.Trouble) bool { return t.ChainID == s.Root && !t.Warning && t.Kind != api.TroubleHalted })
	if k < 0 {
		k, all = len(all), append(all, api.Trouble{Kind: api.TroubleStalled, ChainID: s.Root, Since: s.since, Advice: first})
	}
	if !strings.Contains(all[k].Text, text) { // Several stalls may have one root.
		all[k].Text = strings.TrimSpace(all[k].Text + " " + text)
	}
	if command != "" {
		all[k].Advice += " Failing that, and if the other validators say the same, " + wayOut + "."
	}
	return all
}

func (s stall) whoWaits(status api.Status) string {
	first := namesIn(status)(s.waiting[0])
	if len(s.waiting) == 1 {
		return first
	}
	return fmt.Sprintf("%s and %d more", first, len(s.waiting)-1)
}

// words says what is wrong, what to try first, and the command that ends the wait. None ends a wait for settlement.
func (s stall) words(status api.Status) (text, first, command string) {
	name := namesIn(status)
	switch s.Lacks {
	case Standing:
		text = "has been in doubt for over 10 s: too few nodes bear it out, or what has been posted is not yet read"
		first = "`belay nodes` shows what each node holds."
	case Receipts:
		text = "has been awaited for over 10 s, and has not been read"
		first = "If the validators are catching up or overloaded, that passes. `belay doctor` tests the nodes."
	case Place:
		text = "has been kept out for over 10 s, though its nodes show it: it was undone, or was announced as dropped"
		first = "Have its sequencer build a rival of it, or post it. If a derived chain has posted it, it waits for its sources' next blocks."
	case Match:
		text = fmt.Sprintf("has waited for over 10 s for a log of block %d of %s, which may not exist", s.Source.Number, name(s.Source.ChainID))
		first = "If that block is about to be built, wait. If it is old, add a node that still has it."
		if s.Compared {
			text = fmt.Sprintf("has waited for over 10 s for a log that block %d of %s seems to lack", s.Source.Number, name(s.Source.ChainID))
			first = "It becomes invalid once that chain has built a block of the present time, or has posted that one."
		} else if s.Tied {
			text = fmt.Sprintf("has waited for over 10 s for block %d of %s, which is posted and waits for it in turn. "+
				"A later batch may replace that block, and have the log", s.Source.Number, name(s.Source.ChainID))
			first = "Add nodes that serve the blocks of both chains' later batches. One of the two blocks may be sound, " +
				"so void the one that is forged, if either is."
		}
	}
	switch {
	case s.Root == status.Settlement.ChainID:
	case s.Void != api.ChainBlock{}:
		command = voidCommand(s.Void.ChainID, s.Void.Block)
	default:
		command = abandonCommand(s.Root, true) // A plain one can be refused.
	}
	return sentence("block %d of %s %s", s.Number, name(s.Root), text), first, command
}
