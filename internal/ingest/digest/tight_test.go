package digest

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/base/intake"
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
