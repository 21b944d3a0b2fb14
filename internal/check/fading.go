package check

import (
	"slices"
	"time"

	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/internal/verdict"
	"github.com/meridian-network/belay/message"
)

// A check that is unconfirmed waits while the nodes that it needs are fading, and is then decided afresh. It gets
// retry only once they count as frozen. See [verdict.Nodes.Fading].

// fadePace is how often such checks look whether the nodes have moved.
const fadePace = 25 * time.Millisecond

// fade is the sources whose nodes are fading, and the event for one batch's checks that need them.
type fade struct {
	sources []int
	// spared has the blocks that need none of them. It is nil if settlement is among them.
	spared safety.Cut
	event  *Event
}

// fadingSoon returns the sources whose nodes may be fading just after some time. There are nearly always none.
func fadingSoon(state *safety.State, readings verdict.Readings, at time.Time) (sources []int) {
	for i := verdict.OfSettlement; i < len(state.Network().Chains); i++ {
		if readings.Nodes(i).MayFadeSoon(at) {
			sources = append(sources, i)
		}
	}
	return sources
}

func (e *Evidence) findFade() *fade {
	f := new(fade)
	for _, i := range e.support().fadingSoon() {
		if e.Readings.Nodes(i).Fading(time.Now()) {
			f.sources = append(f.sources, i)
		}
	}
	if len(f.sources) > 0 && f.sources[0] != verdict.OfSettlement {
		observed := allObserved(e.State)
		for _, i := range f.sources {
			observed[i].Through = e.State.Chain(i).Firm()
		}
		f.spared = e.State.Vouch(observed)
	}
	return f
}

// needsFadingNodes reports whether a check that is unconfirmed may be so only because some nodes are fading.
func (e *Evidence) needsFadingNodes(q *Question) bool {
	f := e.fade.get(e.findFade)
	if len(f.sources) == 0 || f.spared == nil {
		return len(f.sources) > 0
	}
	return slices.ContainsFunc(q.Claims, func(claim message.Claim) bool {
		i, known := e.State.IndexOf(claim.ChainID)
		return known && min(claim.BlockNumber, e.State.Chain(i).Top()) > f.spared[i]
	})
}

// awaitFade returns the event for such a check. It happens once those nodes have each moved or frozen.
// Nodes that fade in turn get no longer than one does.
func (c *Checker) awaitFade(e *Evidence) *Event {
	f := e.fade.value
	if f.event != nil {
		return f.event
	}
	f.event = &Event{round: new(Round), polls: true}
	readings, began := e.Readings, time.Now()
	go func() {
		for _, i := range f.sources {
			for time.Since(began) < verdict.MaxFade && readings.Nodes(i).Fading(time.Now()) {
				time.Sleep(fadePace)
			}
		}
		*f.event.round = c.Begin()
		f.event.round.awaitedFade = true
		f.event.Happen()
	}()
	return f.event
}
