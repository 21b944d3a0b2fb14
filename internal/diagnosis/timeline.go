// Package diagnosis turns a validator's status into what an operator wants to know first:
// what is wrong, since when, which chain or node causes it, who is held up, and what to do.
//
// It is passive, and no answer to a check depends on it. The validator shows it a
// [Survey] about once a second, and asks the resulting [Timeline] to explain each status.
package diagnosis

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

// Survey is what a validator knows at one moment, with or without a quorum.
type Survey struct {
	// Status has every agreed head, whether or not the validator could vouch for it.
	Status api.Status
	// Self is what the validator knows of itself and its peers.
	Self api.Node
	// Restoring is set while a restored cluster may have yet to finalize all that it had.
	Restoring bool
	// Busy is set while the validator has more checks or hashing than it can do, and so may be slow to read blocks.
	Busy bool
	// ReadTo has, for each chain, the highest live block up to which all have been read.
	ReadTo []uint64
	// CommitsSlowly is set while the validator's records take seconds to be agreed.
	CommitsSlowly bool
	// WaitsFor says what keeps the head of the chain with an index from rising at a level, if anything.
	WaitsFor func(chain int, level api.Level) *api.Wait
	// Holds has what [Trace] finds for each chain. It is only called for a survey that is observed.
	Holds func() []*Hold
	// Fell reports whether a block of the chain with an index has been rolled back, or is invalid.
	Fell func(chain int, b api.Block) bool
	// NeverPosted has the chains that have posted nothing above their anchors.
	NeverPosted []message.ChainID
	// Derived has the chains that are derived, and so cannot be abandoned.
	Derived []message.ChainID
	// Reported has the troubles that other parts of the validator have found.
	Reported []api.Trouble
	// Present has those that the validator finds anew for each status, and gives to [Timeline.Explain].
	Present []api.Trouble
}

// Timeline is what one status cannot show: how long things have been as they are. It is
// immutable, and its zero value has seen nothing.
type Timeline struct {
	self       api.Node
	restoring  bool
	settlement settlementRead
	chains     []progress
	derived    []message.ChainID
	finality   pace
	// overdue has the troubles that only time shows.
	overdue   []api.Trouble
	stalls    []stall
	reported  []api.Trouble
	since     map[troubleKey]time.Time
	slowSince map[string]time.Time
	// slowSurveys counts the last surveys in a row that found commits slow.
	slowSurveys int
	// busyFor counts the surveys for which the validator is still taken to be busy.
	busyFor int
}

// progress follows one chain.
type progress struct {
	looks  looks
	posted pace
	// isDenied is set if every node says that it lacks a block which is to be read.
	isDenied bool
	// waitsFor is set if another chain, or settlement, has kept it waiting for too long, or does so and has a problem.
	waitsFor *api.Wait
}

type troubleKey struct {
	kind  api.TroubleKind
	chain message.ChainID
	name  string
	halt  hexutil.Uint64
}

func keyOf(t api.Trouble) troubleKey { return troubleKey{t.Kind, t.ChainID, t.Name, t.Halt} }

// ObserveValidators is [Timeline.Observe] for a survey with no status, by a validator that has no agreed state yet.
func (h *Timeline) ObserveValidators(now time.Time, s Survey) *Timeline {
	next := &Timeline{self: s.Self, restoring: s.Restoring, reported: s.Reported, since: map[troubleKey]time.Time{}}
	next.noteSlow(now, h)
	next.noteCommits(s, h)
	next.noteBusy(s, h)
	for _, t := range next.ofValidators(s.Present) {
		next.since[keyOf(t)] = h.began(t, now)
	}
	return next
}

// HeardSince takes the members as they are now, and returns the timeline without those that are alive.
// The last survey may be a second old, and a peer that has been heard since must not be called down.
func (h *Timeline) HeardSince(members []api.Member) *Timeline {
	now := *h
	now.self.Members = slices.DeleteFunc(slices.Clone(h.self.Members), func(then api.Member) bool {
		return slices.ContainsFunc(members, func(m api.Member) bool { return m.Name == then.Name && m.Alive })
	})
	return &now
}

// OfValidators is the diagnosis of a validator that has no agreed state to show.
func (h *Timeline) OfValidators(now time.Time, present []api.Trouble) []api.Trouble {
	all := h.ofValidators(present)
	for k, t := range all {
		all[k].Since = h.began(t, now).UTC().Truncate(time.Second)
	}
	return all
}

// Observe returns the timeline after one more survey.
func (h *Timeline) Observe(now time.Time, s Survey) *Timeline {
	next := h.ObserveValidators(now, s)
	next.chains = make([]progress, len(s.Status.Chains))
	copy(next.chains, h.chains)
	next.derived = s.Derived
	settlement := s.Status.Settlement
	next.settlement = h.settlement.observe(now, settlement)
	next.finality = h.finality.observe(now, settlement.Finalized.Number, min(settlement.Head.Number, settlement.Finalized.Number+1))
	for i, hold := range s.Holds() {
		c, p := s.Status.Chains[i], &next.chains[i]
		seen := look{at: now, Hold: hold, head: c.Heads.LocalUnsafe.Number, readTo: c.Heads.LocalUnsafe.Number}
		if i < len(s.ReadTo) {
			seen.readTo = s.ReadTo[i]
		}
		p.looks = p.looks.observe(seen, func(b api.Block) bool { return s.Fell(i, b) })
		p.isDenied = slices.ContainsFunc(c.Problems, func(p api.Problem) bool { return p.Denied })
		p.posted = p.posted.observe(now, c.Posted.Number, c.Heads.LocalUnsafe.Number) // An abandoned chain has nothing unposted.
		p.waitsFor = next.noteHold(c.ChainID, p.looks, s.Status)
	}
	next.findOverdue(now, s)
	for _, t := range next.troubles(s.Status, s.Present) {
		next.since[keyOf(t)] = h.began(t, now)
	}
	return next
}

// noteHold notes a chain's stall, if it has one, and returns what it waits for, if that is worth telling.
func (h *Timeline) noteHold(id message.ChainID, l looks, status api.Status) *api.Wait {
	hold, since := l.hold(), l.stalledSince()
	if !since.IsZero() {
		h.stalls = noteStall(h.stalls, id, hold.Cause, since)
	} else if hold == nil || len(problemsOf(status, hold.Root)) == 0 {
		return nil
	}
	return &api.Wait{For: api.NeedSource, ChainID: hold.Root, Number: hexutil.Uint64(hold.Number)}
}

func problemsOf(status api.Status, id message.ChainID) []api.Problem {
	if k := slices.IndexFunc(status.Chains, func(c api.ChainStatus) bool { return c.ChainID == id }); k >= 0 {
		return status.Chains[k].Problems
	}
	return status.Settlement.Problems
}

// findOverdue notes each batch, or step of finality, that is late, and which chains wait for another's.
func (h *Timeline) findOverdue(now time.Time, s Survey) {
	status, name := s.Status, namesIn(s.Status)
	// While the agreed log stands still, nothing that it lacks is settlement's fault.
	finalityLate := h.finality.overdue(now) && !status.AwaitsConfirmation && h.self.Problem == ""
	if finalityLate {
		h.overdue = append(h.overdue, notFinalizing(status.Settlement, h.finality))
	}
	late := map[message.ChainID]bool{}
	for i, c := range status.Chains {
		// A batch is late only by the time up to which settlement has been read.
		posted, deadline, trouble := h.chains[i].posted, h.chains[i].posted.deadline(), notPosting
		if slices.Contains(s.NeverPosted, c.ChainID) {
			deadline, trouble = minDeadline, neverPosted
		}
		if slices.ContainsFunc(c.Problems, func(p api.Problem) bool { return p.Kind == api.ProblemNoSafeHead }) {
			deadline = 0
		}
		hidden := h.blind(status) || slices.ContainsFunc(c.Problems, isBacklog)
		if late[c.ChainID] = posted.hasTaken(deadline, h.settlement.readTo) && !hidden; late[c.ChainID] {
			h.overdue = append(h.overdue, trouble(name, c, posted))
		}
	}
	anyLate := len(h.overdue) > 0
	for i, c := range status.Chains {
		p := &h.chains[i]
		if p.waitsFor == nil && anyLate {
			if wait := s.WaitsFor(i, api.CrossSafe); wait != nil && late[wait.ChainID] {
				p.waitsFor = wait
			} else if finalityLate && c.Heads.CrossSafe.Number > c.Heads.Finalized.Number {
				p.waitsFor = &api.Wait{For: api.NeedFinality, ChainID: status.Settlement.ChainID, Number: hexutil.Uint64(status.Settlement.Finalized.Number + 1)}
			}
		}
		if p.waitsFor != nil && p.waitsFor.ChainID == c.ChainID {
			p.waitsFor = nil
		}
	}
	// An abandon is of use only to a chain that waits, and has posted its own blocks in time.
	for k, t := range h.overdue {
		if slices.Contains(h.derived, t.ChainID) || h.short() {
			continue
		}
		for i, c := range status.Chains {
			if wait := h.chains[i].waitsFor; late[t.ChainID] && !late[c.ChainID] && wait != nil && wait.ChainID == t.ChainID {
				h.overdue[k].Advice += " " + sentence("failing that, `%s` frees those that wait for it", abandonCommand(t.ChainID, true))
				break
			}
		}
	}
}

func isBacklog(p api.Problem) bool { return p.Kind == api.ProblemBacklog }

func (h *Timeline) began(t api.Trouble, now time.Time) time.Time {
	since, seen := h.since[keyOf(t)]
	if seen && (t.Since.IsZero() || t.Kind == api.TroubleStalled) { // A stall may be older than the looks that are kept.
		return since
	}
	return cmp.Or(t.Since, now)
}

// Explain fills in a status's diagnosis, gravest first, and says what each chain that has been held up waits for.
func (h *Timeline) Explain(now time.Time, status *api.Status, present ...api.Trouble) {
	waiting := map[message.ChainID][]message.ChainID{}
	for i := range status.Chains {
		c := &status.Chains[i]
		if c.WaitsFor == nil && i < len(h.chains) {
			c.WaitsFor = h.chains[i].waitsFor
		}
		if c.WaitsFor != nil && c.WaitsFor.ChainID != c.ChainID {
			waiting[c.WaitsFor.ChainID] = append(waiting[c.WaitsFor.ChainID], c.ChainID)
		}
	}
	troubles := h.troubles(*status, present)
	for i := range troubles {
		t := &troubles[i]
		t.Since = h.began(*t, now).UTC().Truncate(time.Second)
		if h.restoring && strings.Contains(t.Advice, "`belay void ") {
			t.Advice += " Take care: that block may have been finalized before the restore. " +
				"If its chain is dead, abandon that first: the blocks that an index shows as finalized then come back."
		}
		if !t.Warning && t.Kind != api.TroubleHalted && t.Kind != api.TroubleIgnoresHalt {
			t.HoldsUp, waiting[t.ChainID] = waiting[t.ChainID], nil // A chain's first trouble is its likeliest cause.
		}
	}
	slices.SortStableFunc(troubles, func(a, b api.Trouble) int { return gravity(b) - gravity(a) })
	status.Diagnosis = troubles
}

func gravity(t api.Trouble) int {
	switch {
	case t.Kind == api.TroubleNoQuorum, t.Kind == api.TroubleSlowCommits:
		return math.MaxInt32
	case t.Kind == api.TroubleHalted, t.Kind == api.TroubleIgnoresHalt:
		return math.MaxInt32 - 1
	case t.Kind == api.TroubleFallingBehind: // It explains the stalls.
		return math.MaxInt32 - 2
	case t.Warning:
		return -1
	}
	return len(t.HoldsUp) + len(t.Chains)
}
