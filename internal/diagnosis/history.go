// Package diagnosis turns a validator's status into what an operator wants to know first:
// what is wrong, since when, which chain or node causes it, who is held up, and what to do.
//
// It is passive, and no answer to a check depends on it. The validator shows it a
// [Survey] about once a second, and asks the resulting [History] to explain each status.
package diagnosis

import (
	"math"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

// stallPatience is how long a new block may take to become cross-unsafe. A second is usual.
const stallPatience = 10 * time.Second

// Survey is what a validator knows at one moment, with or without a quorum.
type Survey struct {
	// Status has every agreed head, whether or not the validator could vouch for it.
	Status api.Status
	// Self is what the validator knows of itself and its peers.
	Self api.Node
	// WaitsFor says what keeps the head of the chain with an index from rising at a level, if anything.
	WaitsFor func(chain int, level api.Level) *api.Wait
}

// History is what one status cannot show: how long things have been as they are. It is
// immutable, and its zero value has seen nothing.
type History struct {
	self     api.Node
	chains   []progress
	finality pace
	// overdue has the troubles that only time shows.
	overdue []api.Trouble
	since   map[troubleKey]time.Time
}

// progress follows one chain.
type progress struct {
	crossUnsafe, posted pace
	// waitsFor is set if another chain, or settlement, has kept it waiting for too long.
	waitsFor *api.Wait
}

type troubleKey struct {
	kind  api.TroubleKind
	chain message.ChainID
	name  string
}

func keyOf(t api.Trouble) troubleKey { return troubleKey{t.Kind, t.ChainID, t.Name} }

// Observe returns the history after one more survey.
func (h *History) Observe(now time.Time, s Survey) *History {
	next := &History{self: s.Self, chains: make([]progress, len(s.Status.Chains)), since: map[troubleKey]time.Time{}}
	copy(next.chains, h.chains)
	settlement := s.Status.Settlement
	next.finality = h.finality.observe(now, settlement.Finalized.Number, settlement.Head.Number > settlement.Finalized.Number)
	for i, c := range s.Status.Chains {
		p, newest := &next.chains[i], c.Heads.LocalUnsafe.Number
		p.crossUnsafe = p.crossUnsafe.observe(now, c.Heads.CrossUnsafe.Number, !c.Abandoned && newest > c.Heads.CrossUnsafe.Number)
		p.posted = p.posted.observe(now, c.Posted.Number, !c.Abandoned && newest > c.Posted.Number)
	}
	next.findOverdue(now, s)
	for _, t := range next.troubles(s.Status) {
		next.since[keyOf(t)] = h.began(t, now)
	}
	return next
}

// findOverdue notes each step that is late, and which chains wait for another's.
func (h *History) findOverdue(now time.Time, s Survey) {
	status, name := s.Status, namesIn(s.Status)
	if h.finality.overdue(now) {
		h.overdue = append(h.overdue, notFinalizing(status.Settlement, h.finality))
	}
	late := map[message.ChainID]bool{}
	for i, c := range status.Chains {
		if late[c.ChainID] = h.chains[i].posted.overdue(now); late[c.ChainID] {
			h.overdue = append(h.overdue, notPosting(name, c, h.chains[i].posted))
		}
	}
	anyLate := len(h.overdue) > 0
	for i, c := range status.Chains {
		p := &h.chains[i]
		p.waitsFor = nil
		if p.crossUnsafe.longerThan(stallPatience, now) {
			p.waitsFor = s.WaitsFor(i, api.CrossUnsafe)
			if p.waitsFor != nil && !h.explained(status, p.waitsFor.ChainID) {
				trouble := stalled(name, c, *p.waitsFor, p.crossUnsafe)
				if by := p.waitsFor.NamedBy; by != nil && !hasBlock(status, *p.waitsFor) {
					// The source is heard and has nothing wrong, so it is not to blame for being named.
					trouble = namesUnbuilt(name, *p.waitsFor, p.crossUnsafe)
					p.waitsFor = &api.Wait{For: api.NeedSource, ChainID: by.ChainID, Number: hexutil.Uint64(by.Block.Number)}
				}
				if !h.explained(status, trouble.ChainID) {
					h.overdue = append(h.overdue, trouble)
				}
			}
		}
		if p.waitsFor == nil && anyLate {
			if wait := s.WaitsFor(i, api.CrossSafe); wait != nil && late[wait.ChainID] {
				p.waitsFor = wait
			} else if h.finality.overdue(now) && c.Heads.CrossSafe.Number > c.Heads.Finalized.Number {
				p.waitsFor = &api.Wait{For: api.NeedFinality, ChainID: status.Settlement.ChainID, Number: hexutil.Uint64(status.Settlement.Finalized.Number + 1)}
			}
		}
		if p.waitsFor != nil && p.waitsFor.ChainID == c.ChainID {
			p.waitsFor = nil
		}
	}
}

// hasBlock reports whether the chain that is awaited has reached that height.
func hasBlock(status api.Status, wait api.Wait) bool {
	return slices.ContainsFunc(status.Chains, func(c api.ChainStatus) bool {
		return c.ChainID == wait.ChainID && (c.Heads.LocalUnsafe == nil || c.Heads.LocalUnsafe.Number >= uint64(wait.Number))
	})
}

// explained reports whether a chain already has a trouble that says why its blocks do not come.
func (h *History) explained(status api.Status, id message.ChainID) bool {
	return slices.ContainsFunc(h.overdue, func(t api.Trouble) bool { return t.Kind == api.TroubleStalled && t.ChainID == id }) ||
		slices.ContainsFunc(status.Chains, func(c api.ChainStatus) bool { return c.ChainID == id && (len(c.Problems) > 0 || c.Rebuild != nil) })
}

func (h *History) began(t api.Trouble, now time.Time) time.Time {
	if !t.Since.IsZero() {
		return t.Since
	}
	if since, seen := h.since[keyOf(t)]; seen {
		return since
	}
	return now
}

// Explain fills in a status's diagnosis, gravest first, and says what each chain that has been held up waits for.
func (h *History) Explain(now time.Time, status *api.Status) {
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
	troubles := h.troubles(*status)
	for i := range troubles {
		t := &troubles[i]
		t.Since = h.began(*t, now).UTC().Truncate(time.Second)
		if !t.Warning && t.Kind != api.TroubleHalted {
			t.HoldsUp, waiting[t.ChainID] = waiting[t.ChainID], nil // A chain's first trouble is its likeliest cause.
		}
	}
	slices.SortStableFunc(troubles, func(a, b api.Trouble) int { return gravity(b) - gravity(a) })
	status.Diagnosis = troubles
}

func gravity(t api.Trouble) int {
	switch {
	case t.Kind == api.TroubleHalted:
		return math.MaxInt32
	case t.Warning:
		return -1
	}
	return len(t.HoldsUp)
}
