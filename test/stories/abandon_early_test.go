package stories

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/test/known"
)

// abandon_after counts only the time in which settlement was heard.
func TestAbandon_TimeWithoutSettlementDoesNotCountHoweverOftenItIsCut(t *testing.T) {
	if known.Bug(t, "early-abandon", `A is abandoned after`) {
		return
	}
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
