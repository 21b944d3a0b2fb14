package diagnosis

import "github.com/meridian-network/belay/api"

// Validators that are short of CPU or bandwidth leave sound blocks unread. To undo those would only make more work, so
// no void or abandon is advised meanwhile. One chain's nodes may be slow by themselves, but several are rarely so at once.

// lateLooks is for how many surveys a block must have been unread, for its chain to count as late.
const lateLooks = 5

const shortageAdvice = "The validators are behind, or this one is overloaded, so the wait may be its own. " +
	"Give them more cores or bandwidth, or less load. Undoing a block helps only if no node has it."

// readsLate reports whether a block that was there some surveys ago has yet to be read.
func (l looks) readsLate() bool {
	if len(l) <= lateLooks {
		return false
	}
	now, then := l[len(l)-1], l[len(l)-1-lateLooks]
	return now.readTo < min(now.head, then.head)
}

// readsOn reports whether a further block has been read in so many of the last surveys.
func (l looks) readsOn(surveys int) bool {
	return len(l) > 0 && l[len(l)-1].readTo > l[max(0, len(l)-surveys)].readTo
}

// short reports whether the validators may be what holds the chains up. So it is if this one has lately been busy, if
// two chains are being read but late, or if several are late and they are most of all.
func (h *Timeline) short() bool {
	late, slow := 0, 0
	for _, c := range h.chains {
		if c.isDenied { // Its nodes have answered, so the validators have kept up with it.
			continue
		}
		if c.looks.readsLate() {
			late++
		}
		if c.looks.readsLate() && c.looks.readsOn(looksKept) {
			slow++
		}
	}
	mostAreLate := late > 1 && 2*late > len(h.chains)
	return h.busyFor > 0 || slow > 1 || mostAreLate
}

// noteBusy remembers a busy survey for as long as a stall takes to show, since the load comes in waves.
func (h *Timeline) noteBusy(s Survey, last *Timeline) {
	if h.busyFor = max(0, last.busyFor-1); s.Busy {
		h.busyFor = stallLooks
	}
}

// passes reports whether a stall is only for the next block of a chain that is being read. A void of that would be overtaken.
func (h *Timeline) passes(s stall, status api.Status) bool {
	for i, c := range status.Chains[:min(len(status.Chains), len(h.chains))] {
		if s.Lacks == Receipts && c.ChainID == s.Root && s.Void.ChainID == s.Root {
			return h.chains[i].looks.readsOn(stallLooks)
		}
	}
	return false
}
