package stories

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
)

// Each of these questions wants a reading of settlement that is newer than itself.
func TestRationBoundsThePollsThatStrangersCauseAndRefusesThemNothing(t *testing.T) {
	n, v := alone(t)
	a1 := n.A.Add(hello)
	n.S.Add(post(a1))
	v.says(a1.Message(0), "valid cross-safe")
	before, began := v.endpoints[n.S].Polls(), time.Now()
	var strangers sync.WaitGroup
	for _, ask := range []func(){
		func() { v.ask(checkOf(forged(a1.Message(0)), api.LocalUnsafe)) },
		func() { _, _ = v.client.Status(t.Context()) },
		func() { v.standing(a1) },
	} {
		strangers.Go(func() {
			for time.Since(began) < 5*time.Second {
				ask()
			}
		})
	}
	for time.Since(began) < 5*time.Second {
		asked := time.Now()
		// A node that takes a second, as on a stalled machine, counts as unheard.
		if got := v.ask(checkOf(a1.Message(0), api.CrossSafe)); got != "valid cross-safe" && time.Since(asked) < time.Second {
			t.Errorf("an honest check got %s", got)
		}
	}
	strangers.Wait()
	// An idle validator sends 13 a second. Clients may cause 20 more, and 10 at once.
	if rate := float64(v.endpoints[n.S].Polls()-before) / time.Since(began).Seconds(); rate > 35 {
		t.Errorf("clients with no key made settlement's node answer %.0f polls a second", rate)
	}
}

func TestRationHoldsBackNoPollForAClientWithAKey(t *testing.T) {
	const checks = 40
	n := newNetwork(t)
	v := n.configure("validator-0")
	v.config.Tuning.ClientReadsPerSecond = 1
	a1 := n.A.Add(hello)
	n.S.Add(post(a1))
	v.start().says(a1.Message(0), "valid cross-safe")
	sequencer, took := v.sequencerOf(n.B), make([]time.Duration, checks)
	for k := range took {
		began := time.Now()
		_, err := sequencer.Check(t.Context(), checkOf(a1.Message(0), api.CrossSafe))
		must(t, err)
		took[k] = time.Since(began)
	}
	// Within that ration, nearly every check would wait 100 ms or more for the next regular poll.
	if slices.Sort(took); took[checks/2] > 90*time.Millisecond {
		t.Errorf("the checks took %v", took)
	}
}
