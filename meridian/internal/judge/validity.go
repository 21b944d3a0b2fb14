package judge

import (
	"fmt"
	"slices"

	"github.com/meridian-network/belay/meridian/internal/history"
)

// leastOffered is the share of the stated load that a valid run offers.
const leastOffered = 0.99

func (t *trial) reportValidity(r *Report, found *findings) {
	r.InvalidBecause = []string{}
	demand := func(ok bool, format string, args ...any) {
		if !ok {
			r.InvalidBecause = append(r.InvalidBecause, fmt.Sprintf(format, args...))
		}
	}
	r.ChecksOffered = t.offeredShare("checks", t.run.ChecksPerSecond, func(o history.Offered) int { return o.Checks })
	r.MessagesOffered = t.offeredShare("messages", t.run.MessagesPerSecond, func(o history.Offered) int { return o.Messages })
	demand(r.ChecksOffered >= leastOffered, "only %.2f%% of the stated checks were offered in time", 100*r.ChecksOffered)
	demand(r.MessagesOffered >= leastOffered, "only %.2f%% of the stated messages were offered in time", 100*r.MessagesOffered)
	demand(t.end != 0, "the run was interrupted")
	demand(t.end == 0 || !t.recoveryCutShort(found), "the recovery period was too short to judge")
	fired := 0
	for _, e := range t.events {
		if e.Unplanned {
			demand(e.TookEffect, "unplanned %s at %s: %s", label(e), t.clock(e.Start), e.Detail)
		} else {
			demand(e.TookEffect, "%s at %s was not seen to take effect: %s", label(e), t.clock(e.Start), e.Detail)
			fired++
		}
	}
	demand(fired >= t.run.Events, "only %d of %d events were fired", fired, t.run.Events)
	recorded := found.timing.recorded
	demand(float64(recorded) >= leastOffered*float64(t.owedChecks), "only %d of the %d checks offered are in the history", recorded, t.owedChecks)
	shown := t.shown.latest.before(t.lastMoment() - cascadeBound).value
	demand(shown == 0 || t.notices[shown] != nil, "notice %d was shown, but nobody recorded it", shown)
	for _, b := range t.rebuilt {
		demand(b.Mismatch == "", "%s built block %s wrongly: %s", b.Node, b.Block, b.Mismatch)
	}
	r.ValidRun = len(r.InvalidBecause) == 0
}

// killedSoonAfter reports whether a check made at that moment may have died unrecorded with its entry point.
func (f *facts) killedSoonAfter(entry string, at moment) bool {
	return slices.ContainsFunc(f.events, func(e *history.Event) bool {
		return e.Do == doKill && e.Node == entry && e.Start-longestCheck <= at && at <= e.End
	})
}

// offeredShare returns the share of a stated load that was offered. A node answers
// only for the time that it was running: its count is scaled up to the whole run.
func (t *trial) offeredShare(of string, perSecond float64, count func(history.Offered) int) float64 {
	if perSecond == 0 {
		return 1
	}
	var share float64
	for node, offered := range t.offered {
		if running := t.loadSeconds(of, node); running > 0 {
			share += float64(count(offered)) / (perSecond * running)
		}
	}
	return share
}

// loadSeconds is for how long a node was running, with bursts weighted by their factor.
func (t *trial) loadSeconds(of, node string) (total float64) {
	span := func(e *history.Event) window {
		if e.Do == doBurst && e.Applied != 0 && e.Lifted != 0 {
			return window{e.Applied, e.Lifted}
		}
		if i := slices.IndexFunc(t.chains, func(c *chain) bool { return c.name == e.Node }); i >= 0 {
			// A block carries the load of the block time before it is due, so a chain loses whole blocks.
			lastDue := func(at moment) moment { return at - (at-t.run.Start)%t.chains[i].BlockTime }
			return window{lastDue(e.Start), lastDue(e.End)}
		}
		return window{e.Start, e.End}
	}
	for at, next := t.run.Start, moment(0); at < t.run.Stop; at = next {
		weight := 1.0
		next = t.run.Stop
		for _, e := range t.events {
			switch w := span(e); {
			case w.from > at:
				next = min(next, w.from)
				continue
			case w.to <= at:
				continue
			case e.Do == doBurst && e.Of == of:
				weight *= e.Factor
			case (e.Do == doKill || e.Do == doPause) && e.Node == node:
				weight = 0
			}
			next = min(next, span(e).to)
		}
		total += weight * seconds(next-at)
	}
	return total
}

// outsidePromises lists the times at which agree nodes of one source lied together. Belay promises no
// right answer then. The judge counts wrong ones all the same, so a workload should not do this.
func (t *trial) outsidePromises() []string {
	notes := []string{}
	for _, c := range t.sources() {
		at := t.maybe.first(window{0, never}, func(e *epoch) bool {
			return count(c.nodes, func(n *node) bool {
				return slices.ContainsFunc(e.faults, func(f *history.Event) bool { return f.Do == doLie && f.Node == n.name })
			}) >= c.agree
		})
		if at != never {
			notes = append(notes, fmt.Sprintf("from %s, enough nodes of %s lied to be believed", t.clock(at), c.name))
		}
	}
	return notes
}
