package digest

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common/lru"

	"github.com/meridian-network/belay/internal/base/intake"
	"github.com/meridian-network/belay/internal/cluster"
	"github.com/meridian-network/belay/internal/ethrpc"
)

var tightLink = intake.State{Full: true, Rate: 20 << 20}

func TestOnATightLinkAFetchCountsUntilItEnds(t *testing.T) {
	w := heavyWorld(t, 2)
	w.validators[0].link = tightLink
	w.publish(0, 20)
	w.publish(1, 20)
	w.pass(10 * largeFetchFor)
	w.wantRunning(maxLargeFetches, "however long they take")
}

func TestATightLinkTakesFewSmallBlocksAtOnce(t *testing.T) {
	const chains = 5
	w := newWorld(t, 1, chains+1)
	w.validators[0].link = tightLink
	for chain := range chains {
		w.publish(chain, 20)
	}
	w.pass(time.Second)
	w.wantRunning(tightFetches*maxLargeFetches, "with a backlog")
	w.publish(chains, 1)
	w.pass(time.Millisecond)
	w.wantRunning(tightFetches*maxLargeFetches+1, "once a chain that is level has a new block")
}

func TestALateValidatorIsSlowOnlyBesideWiderLinks(t *testing.T) {
	for name, c := range map[string]struct {
		others intake.State
		slow   []int
	}{
		"the others' are as narrow":   {intake.State{Rate: tightLink.Rate}, nil},
		"they are ten times as wide":  {intake.State{Rate: 10 * tightLink.Rate}, []int{1}},
		"they have never been filled": {intake.State{}, []int{1}},
	} {
		r := newRace(t, 3, 24)
		for _, v := range r.validators {
			v.link = c.others
		}
		r.validators[1].link, r.takes[1] = tightLink, 5*time.Second
		if worst := r.rounds(1); (worst < time.Second) != (c.slow != nil) || worst > maxReadTime+time.Second {
			t.Errorf("if %s, the round takes %v", name, worst)
		}
		r.wantSlow("if "+name, c.slow...)
	}
}

func TestValidatorsOnTightLinksRepeatNothing(t *testing.T) {
	r := newRace(t, 3, 24)
	for _, v := range r.validators {
		v.link = tightLink
	}
	r.takes[1], r.reads = 5*time.Second, 0
	if r.rounds(3); r.reads != 3*24 {
		t.Errorf("%d blocks were read %d times", 3*24, r.reads)
	}
}

// Twelve chains are too few for the others ever to have maxBusyChains waiting.
func TestNoLinkIdlesWhileTheOthersAreShort(t *testing.T) {
	r := newRace(t, 3, 12)
	r.takes[1] = 5 * time.Second
	r.rounds(1)
	r.wantSlow("after it was overtaken", 1)
	for k, v := range r.validators {
		v.link, r.takes[k] = tightLink, time.Hour
	}
	for chain := range r.chains {
		r.publish(chain, 10)
	}
	for range (longWait + overloadedAfter + 4*beat) / beat {
		r.step()
	}
	if short := r.validators[0].shortage; short != intake.OfLink {
		t.Errorf("another's shortage is %v", short)
	}
	r.wantSlow("once the others are short")
}

func TestAThinLinkTakesFewerStill(t *testing.T) {
	w := newWorld(t, 1, 1)
	w.validators[0].link = intake.State{Full: true, Rate: rateOfFetch}
	w.publish(0, 20)
	w.pass(time.Second)
	w.wantRunning(2, "on a thin link")
}

func TestOnlyLateBlocksOfSeveralChainsTakeAllOfATightLink(t *testing.T) {
	w := newWorld(t, 1, 2)
	for chain, want := range []bool{false, true} {
		w.publish(chain, 2)
		w.pass(2 * time.Second)
		p := &w.validators[0].planner
		takesAll := func(link intake.State) bool {
			late := p.lateFetches(view{state: w.state, now: w.now, link: link})
			return late.takeAllOf(link)
		}
		if takesAll(tightLink) != want || takesAll(intake.State{}) {
			t.Errorf("with %d chains late, that work which can wait is held back is not %v, or the link makes no difference", chain+1, want)
		}
	}
}

// narrowLink must be called on a fake clock.
func narrowLink(t *testing.T) *intake.Link {
	link := new(intake.Link)
	for reply := link.Begin().On(t.Context(), nil); !link.State().Narrow(); time.Sleep(5 * time.Millisecond) {
		reply.Count(100_000)
	}
	return link
}

func TestPollsThatAreLateOnANarrowLinkCallForNoCopy(t *testing.T) {
	d, _ := digesterAlone(t, nil)
	synctest.Test(t, func(t *testing.T) {
		if !d.needsCopy(0, new(ethrpc.Progress)) {
			t.Error("a validator that hears no node on an idle link asks for none")
		}
		if d.Link = narrowLink(t); d.needsCopy(0, new(ethrpc.Progress)) {
			t.Error("it asks for one on a narrow link")
		}
	})
}

func TestANarrowLinkCarriesNoDraftOfAChainThatTrails(t *testing.T) {
	d, _ := digesterAlone(t, nil)
	w := newWorld(t, 1, 2)
	w.publish(0, 2*trailsAfter)
	d.Replica.Store(&cluster.Snapshot{State: w.state})
	d.planner.reads = []time.Duration{beat}
	wanted := func() [2]bool {
		return [2]bool{d.WillBeFirst(0, 2*trailsAfter+1, 2*trailsAfter+1), d.WillBeFirst(1, 1, 2*trailsAfter+1)}
	}
	synctest.Test(t, func(t *testing.T) {
		if wanted() != [2]bool{true, true} {
			t.Errorf("on an idle link, the drafts that are wanted are %v", wanted())
		}
		if d.Link = narrowLink(t); wanted() != [2]bool{false, true} {
			t.Errorf("on a narrow link they are %v", wanted())
		}
	})
}

func TestNoAuditBeginsWhileBlocksWaitForAFullLink(t *testing.T) {
	d, _ := digesterAlone(t, nil)
	synctest.Test(t, func(t *testing.T) {
		d.Link, d.planner.crowded = narrowLink(t), true
		audited := lru.NewBasicLRU[question, time.Time](1)
		if _, wasDue := d.auditIfDue(t.Context(), question{Block: blockOf(0, 1)}, &audited); wasDue {
			t.Error("it was made")
		}
	})
}
