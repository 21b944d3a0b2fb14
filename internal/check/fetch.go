package check

import (
	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/logindex/fill"
)

// fetches lets a check wait for the logs that its decision has asked for, and then go on in a copy of its round. So it
// need not matter to a client which validator holds an old log. The wait ends [fill.MaxWait] after the check came.
type fetches struct {
	round    *Round
	evidence *Evidence
	// wait joins the fetches of the check that is being decided. It is nil if the round has had its wait.
	wait *fill.Wait
}

// awaitFetches comes before a round's checks are decided on some evidence.
func (r *Round) awaitFetches(e *Evidence) fetches {
	f := fetches{round: r, evidence: e}
	if !r.awaitedLogs {
		f.renew()
	}
	return f
}

func (f *fetches) renew() {
	f.wait = new(fill.Wait)
	f.evidence.Logs.Asker = f.evidence.Logs.Asker.Awaiting(f.wait)
}

// eventFor follows each decision. It returns nil unless the check lacks only logs that are on their way.
func (f *fetches) eventFor(answer *api.Answer) *Event {
	if answer.Verdict == api.Valid || f.wait == nil || !f.wait.Joined() {
		return nil
	}
	defer f.renew()
	if answer.Reason != api.ReasonFetching && answer.Reason != api.ReasonNotIndexed {
		return nil
	}
	event := &Event{round: new(*f.round)}
	event.round.awaitedLogs = true
	f.wait.Then(f.round.Arrived.Add(fill.MaxWait), event.Happen)
	return event
}
