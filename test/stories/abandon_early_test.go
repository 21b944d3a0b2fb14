package stories

import (
	"testing"
	"time"
)

// A's head goes up and comes back, and then stands still. So its node is frozen 8 s later, and not before.
func TestAbandon_AHeadDoesNotCountAsStillWhileNobodyWatchesIt(t *testing.T) {
	const frozenAfter, abandonAfter = 8 * time.Second, 5 * time.Second
	n, v := alone(t, func(v *node) { v.follows(v.A).BlockTime, v.config.AbandonAfter = 2*time.Second, abandonAfter })
	stop := n.keepProducing(n.A, 500*time.Millisecond)
	v.shows("cross-unsafe", n.A.Add(hello))
	stop()
	last := n.A.Add(hello)
	v.shows("cross-unsafe", last)

	refusesAll(v.endpoints[n.A])
	time.Sleep(3 * time.Second)
	n.A.Add()
	time.Sleep(time.Second / 2)
	moved := time.Now()
	n.A.Move(last)
	v.endpoints[n.A].Heal()

	v.logs("abandoned a silent chain")
	if silent := time.Since(moved) - frozenAfter; silent < abandonAfter-time.Second/4 {
		t.Errorf("A is abandoned after %.1f s of silence, and abandon_after is %v", silent.Seconds(), abandonAfter)
	}
}

// abandon_after counts only the time in which settlement was heard.
func TestAbandon_TimeWithoutSettlementDoesNotCountHoweverOftenItIsCut(t *testing.T) {
	const after, heardFor, cutFor = 10 * time.Second, 400 * time.Millisecond, 1600 * time.Millisecond
	n, v := alone(t, func(v *node) { v.config.AbandonAfter = after })
	v.keeps("cross-unsafe", n.A.Add(hello))
	began, cut := time.Now(), time.Duration(0)
	refusesAll(v.endpoints[n.A])
	for range 7 {
		refusesAll(v.endpoints[n.S])
		from := time.Now()
		time.Sleep(cutFor)
		cut += time.Since(from)
		v.endpoints[n.S].Heal()
		time.Sleep(heardFor)
	}
	waitFor(t, "the abandon", func() bool { return v.status().Chains[0].Abandoned })
	if heard := (time.Since(began) - cut).Round(100 * time.Millisecond); heard < after {
		t.Errorf("A is abandoned after %v with settlement, and abandon_after is %v", heard, after)
	}
}
