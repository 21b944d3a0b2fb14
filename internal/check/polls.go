package check

import (
	"context"
	"slices"
	"time"

	"github.com/meridian-network/belay/internal/verdict"
)

// poll is the event that some sources have been read, for some checks of one batch.
type poll struct {
	Event
	wanted []int
	// late has, for each of those, when the nodes that were asked first are late.
	late []time.Time
}

// polls has one for each chain that a batch wants, so that a slow node delays only the checks that need it.
// Checks that want several chains share one, which bounds their number.
type polls []*poll

func (all *polls) join(round *Round, wanted []int) *Event {
	k := slices.IndexFunc(*all, func(p *poll) bool {
		return slices.Equal(p.wanted, wanted) || (severalChains(wanted) && severalChains(p.wanted))
	})
	if k < 0 {
		k, *all = len(*all), append(*all, &poll{Event: Event{round: new(*round), polls: true}})
	}
	p := (*all)[k]
	for _, source := range wanted {
		if !slices.Contains(p.wanted, source) {
			p.wanted = append(p.wanted, source)
		}
	}
	return &p.Event
}

func severalChains(sources []int) bool {
	return len(sources) > 2 || (len(sources) == 2 && !slices.Contains(sources, verdict.OfSettlement))
}

// await has each poll made, and then happen. Each of its waits has its own bound.
func (c *Checker) await(all polls, keyed bool) {
	if len(all) > 0 && all[0].round.asksEnough(keyed) {
		go func() { c.awaitTogether(all) }()
		return
	}
	for _, p := range all {
		go func() {
			c.goOn(context.Background(), p.round, p.wanted, keyed)
			p.Happen()
		}()
	}
}

// awaitTogether makes the first wait of all a batch's polls. Their requests leave together, and nearly always return
// together, so one goroutine does. It waits only for nodes that were quick until now, and only until they are late.
func (c *Checker) awaitTogether(all polls) {
	ctx, sources, since := context.Background(), c.Sources(), all[0].round.fresh()
	for _, p := range all {
		p.round.polls++
		p.late = askEnough(sources, p.wanted, since)
	}
	slices.SortFunc(all, func(a, b *poll) int { return a.latest().Compare(b.latest()) })
	for _, p := range all {
		inTime := true
		for k := 0; inTime && k < len(p.wanted); k++ {
			inTime = sources.Watcher(p.wanted[k]).AwaitFirst(ctx, since, p.late[k])
		}
		if inTime {
			p.round.noteReplies(sources, p.wanted)
			p.Happen()
			continue
		}
		go func() {
			c.awaitEnough(ctx, p.round, p.wanted, p.late)
			p.Happen()
		}()
	}
}

func (p *poll) latest() time.Time { return slices.MaxFunc(p.late, time.Time.Compare) }
