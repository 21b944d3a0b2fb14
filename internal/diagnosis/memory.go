package diagnosis

import (
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

// Paces are what a [Timeline] has learned of how soon each chain posts, and settlement finalizes. A validator saves them.
// Otherwise each restart would give a chain that is late half an hour more, and look like a cure.
type Paces []Pace

// Pace is that of one chain.
type Pace struct {
	Chain message.ChainID
	Goal  uint64
	// Waited is how long the present step was seen to take. The time until the next run counts against no chain.
	Waited time.Duration
	Waits  []time.Duration
}

// Paces returns the timeline's, or nil until it has observed a status. Any status gives the chains.
func (h *Timeline) Paces(now time.Time, status api.Status) Paces {
	if h.chains == nil {
		return nil
	}
	all := Paces{h.finality.saved(status.Settlement.ChainID, now)}
	for i, c := range status.Chains[:min(len(status.Chains), len(h.chains))] {
		all = append(all, h.chains[i].posted.saved(c.ChainID, h.settlement.readTo))
	}
	return all
}

func (p pace) saved(id message.ChainID, seenTo time.Time) Pace {
	if p.since.IsZero() {
		return Pace{Chain: id, Waits: p.waits}
	}
	return Pace{id, p.goal, max(0, seenTo.Sub(p.since)), p.waits}
}

// Recall returns the timeline with the paces of an earlier run. It must have observed no status, and this is the first.
func (h *Timeline) Recall(now time.Time, saved Paces, s Survey) *Timeline {
	status := s.Status
	if s.Restoring || status.AwaitsConfirmation { // The heights have gone back.
		return h
	}
	byChain := map[message.ChainID]Pace{}
	for _, p := range saved {
		byChain[p.Chain] = p
	}
	next := *h
	next.finality = byChain[status.Settlement.ChainID].resumed(now, status.Settlement.Finalized.Number)
	next.chains = make([]progress, len(status.Chains))
	for i, c := range status.Chains {
		next.chains[i].posted = byChain[c.ChainID].resumed(now, c.Posted.Number)
	}
	return &next
}

// resumed leaves out a step that has ended meanwhile, as nobody saw how long it took.
func (p Pace) resumed(now time.Time, height uint64) pace {
	if height >= p.Goal {
		return pace{waits: p.Waits}
	}
	return pace{goal: p.Goal, since: now.Add(-p.Waited), waits: p.Waits}
}
