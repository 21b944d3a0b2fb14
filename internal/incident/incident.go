// Package incident remembers how each recent cascade went at one validator: its first doubt, the troubles that its
// notice waited through, and when each chain rebuilt. The agreed log has none of that, and a restart loses it.
//
// It is passive, and no answer to a check depends on it. The validator shows it each record's states, and each survey's
// troubles.
package incident

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/diagnosis"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/internal/verdict"
	"github.com/meridian-network/belay/message"
)

const (
	keptNotices, keptTroubles = 1024, 4096
	// settling is how long after its start a validator may take an old doubt for a new one.
	settling = 2 * time.Second
	// surveySlack covers the second to which a trouble is dated, and the one until it is surveyed.
	surveySlack = 2 * time.Second
	// A validator that applies a notice over awayAfter past its time was paused or cut off. Clocks differ by less.
	awayAfter = 4 * time.Second
)

// Recorder is safe for concurrent use. Its zero value has seen nothing.
type Recorder struct {
	mu sync.Mutex
	// began is when it was first shown a record.
	began  time.Time
	chains []chainSigns
	// notices and ended are oldest first. forgottenUntil is when the last trouble ended that has made room.
	notices        []*notice
	present        []api.Trouble
	ended          []api.IncidentWait
	forgottenUntil time.Time
}

// chainSigns has what the agreed state has shown of one chain. A time is zero unless its sign is present.
type chainSigns struct {
	inDoubtSince time.Time
	// unmatchedSince is since when the block at the height unmatched has been the next to become cross-unsafe.
	unmatched      uint64
	unmatchedSince time.Time
	// awaited has the rebuilds that are not yet cross-unsafe.
	awaited []*api.IncidentRebuild
}

type notice struct {
	number   uint64
	fault    api.ChainBlock
	at       time.Time
	doubt    *api.IncidentDoubt
	rebuilds []*api.IncidentRebuild
}

// Delay is how long the first notice of a cascade came after its doubt.
type Delay struct {
	Cause api.Cause
	Took  time.Duration
}

// Observe takes the states before and after a record. The readings must not yet have followed the later one.
// It returns the delay of each cascade that the record has begun, unless an operator caused it.
func (r *Recorder) Observe(now time.Time, before, after *safety.State, readings Readings) (delays []Delay) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.began = cmp.Or(r.began, now)
	for len(r.chains) < len(after.Network().Chains) {
		r.chains = append(r.chains, chainSigns{})
	}
	notices, _ := after.Notices(before.LatestNotice())
	for _, given := range notices {
		n := &notice{number: uint64(given.Number), fault: given.Fault, at: now}
		isDecree := given.Cause == api.CauseVoided || given.Cause == api.CauseAbandoned
		if !isDecree && isFirst(before, given) {
			n.doubt = r.firstDoubt(before, given, readings)
			delays = append(delays, Delay{given.Cause, now.Sub(cmp.Or(n.doubt, &api.IncidentDoubt{At: now}).At)})
		}
		r.keep(n, after, given.Chains)
	}
	for i := range after.Network().Chains {
		r.chains[i].observe(now, after.Chain(i))
	}
	return delays
}

// Readings returns the nodes of the chain with an index, or of [verdict.OfSettlement]. It is nil if there are none yet.
type Readings func(chain int) *verdict.Nodes

// isFirst reports whether no earlier notice has undone the block at fault.
func isFirst(before *safety.State, given api.Notice) bool {
	i, isChain := before.IndexOf(given.Fault.ChainID)
	return !isChain || before.Chain(i).UndoneBy(given.Fault.Block) == 0
}

func (r *Recorder) firstDoubt(before *safety.State, given api.Notice, readings Readings) (first *api.IncidentDoubt) {
	consider := func(at time.Time, sign api.DoubtSign) {
		if !at.IsZero() && (first == nil || at.Before(first.At)) {
			first = &api.IncidentDoubt{At: at, Sign: sign}
		}
	}
	i, isChain := before.IndexOf(given.Fault.ChainID)
	switch {
	case !isChain:
		i = verdict.OfSettlement
	case given.Cause != api.CauseInvalidMessage && given.Cause != api.CauseCycle:
		consider(r.chains[i].inDoubtSince, api.SignRecord)
	case r.chains[i].unmatched == given.Fault.Block.Number:
		consider(r.chains[i].unmatchedSince, api.SignUnmatched)
	}
	if nodes := readings(i); nodes != nil {
		consider(nodes.LeftAt(given.Fault.Block), api.SignNodes)
	}
	return first
}

func (r *Recorder) keep(n *notice, state *safety.State, falls []api.Fall) {
	for _, fall := range falls {
		if i, known := state.IndexOf(fall.ChainID); known && fall.RebuildOn != nil {
			rebuild := &api.IncidentRebuild{ChainID: fall.ChainID, RebuildOn: *fall.RebuildOn}
			n.rebuilds, r.chains[i].awaited = append(n.rebuilds, rebuild), lastOf(append(r.chains[i].awaited, rebuild), keptNotices)
		}
	}
	r.notices = lastOf(append(r.notices, n), keptNotices)
}

func lastOf[T any](all []T, most int) []T { return all[max(0, len(all)-most):] }

func (s *chainSigns) observe(now time.Time, c safety.Chain) {
	live, crossUnsafe := c.Height(api.LocalUnsafe), c.Height(api.CrossUnsafe)
	if s.inDoubtSince = cmp.Or(s.inDoubtSince, now); !c.InDoubt(live) {
		s.inDoubtSince = time.Time{}
	}
	switch {
	case live == crossUnsafe:
		s.unmatched, s.unmatchedSince = 0, time.Time{}
	case s.unmatched != crossUnsafe+1:
		s.unmatched, s.unmatchedSince = crossUnsafe+1, now
	}
	if c.Owed() != nil {
		return
	}
	s.awaited = slices.DeleteFunc(s.awaited, func(rebuild *api.IncidentRebuild) bool {
		if live > rebuild.RebuildOn.Number {
			rebuild.RebuiltAt = cmp.Or(rebuild.RebuiltAt, now)
		}
		if crossUnsafe > rebuild.RebuildOn.Number {
			rebuild.CrossUnsafeAt = now
		}
		return !rebuild.CrossUnsafeAt.IsZero()
	})
}

// Survey takes the troubles that there are now.
func (r *Recorder) Survey(now time.Time, troubles []api.Trouble) {
	r.mu.Lock()
	defer r.mu.Unlock()
	_, ended := diagnosis.Changes(r.present, troubles)
	for _, t := range ended {
		r.ended = append(r.ended, waitOf(t, now))
	}
	if over := len(r.ended) - keptTroubles; over > 0 {
		r.forgottenUntil, r.ended = r.ended[over-1].Until, r.ended[over:]
	}
	r.present = troubles
}

func waitOf(t api.Trouble, until time.Time) api.IncidentWait {
	return api.IncidentWait{Kind: t.Kind, ChainID: t.ChainID, Text: t.Text, Since: t.Since, Until: until}
}

// Incident adds what it remembers to some notices, which have one block at fault.
func (r *Recorder) Incident(notices []api.Notice, settlement message.ChainID) api.Incident {
	r.mu.Lock()
	defer r.mu.Unlock()
	incident := api.Incident{Notices: notices, Waits: []api.IncidentWait{}, Rebuilds: []api.IncidentRebuild{}}
	first := r.find(notices[0])
	if first == nil || first.missedDoubt(notices[0]) {
		incident.Lost = []api.IncidentPart{api.PartDoubt, api.PartWaits}
	} else {
		incident.Doubt, incident.NoticedAt = first.doubt, first.at
		from := cmp.Or(first.doubt, &api.IncidentDoubt{At: first.at}).At
		incident.Waits = r.waits(from, first.at, first.fault.ChainID, settlement)
		if from.Sub(r.began) < settling {
			incident.Lost = []api.IncidentPart{api.PartDoubt, api.PartWaits}
		} else if !from.After(r.forgottenUntil) {
			incident.Lost = []api.IncidentPart{api.PartWaits}
		}
	}
	lacksRebuilds := false
	for _, given := range notices {
		n := r.find(given)
		if n == nil || n.cameLate(given) {
			lacksRebuilds = true
			continue
		}
		for _, rebuild := range n.rebuilds {
			incident.Rebuilds = append(incident.Rebuilds, *rebuild)
		}
	}
	if lacksRebuilds {
		incident.Lost = append(incident.Lost, api.PartRebuilds)
	}
	return incident
}

// cameLate is true if the validator was catching up. Its times for what followed the notice are then only those of that.
func (n *notice) cameLate(given api.Notice) bool {
	return !given.Time.IsZero() && n.at.Sub(given.Time) > awayAfter
}

// missedDoubt is true if the validator was away before it saw any sign of the cascade.
func (n *notice) missedDoubt(given api.Notice) bool {
	return n.cameLate(given) && (n.doubt == nil || n.doubt.At.After(given.Time))
}

func (r *Recorder) find(given api.Notice) *notice {
	for _, n := range slices.Backward(r.notices) {
		if n.number == uint64(given.Number) && n.fault == given.Fault {
			return n
		}
	}
	return nil
}

// waits returns the troubles between two times that are of either of two chains, or of no chain.
func (r *Recorder) waits(from, until time.Time, chain, settlement message.ChainID) []api.IncidentWait {
	all := append([]api.IncidentWait{}, r.ended...)
	for _, t := range r.present {
		all = append(all, waitOf(t, time.Time{}))
	}
	all = slices.DeleteFunc(all, func(w api.IncidentWait) bool {
		concerns := w.ChainID == chain || w.ChainID == settlement || w.ChainID == message.ChainID{}
		endedBefore := !w.Until.IsZero() && w.Until.Before(from.Add(-surveySlack))
		followsNotice := w.Kind == api.TroubleRebuildOwed || w.Kind == api.TroubleHalted
		return !concerns || endedBefore || followsNotice || w.Since.After(until)
	})
	slices.SortStableFunc(all, func(a, b api.IncidentWait) int { return a.Since.Compare(b.Since) })
	return all
}
