package stories

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
)

func TestAccess_AFloodOfUnknownHashesReachesANodeAtASetRate(t *testing.T) {
	const perSecond = 20 // the default, of which a second's worth may come at once
	n, v := alone(t)
	unknown := common.Hash{0xfe, 0xed, 0xfa, 0xce}
	count(v.endpoints[n.A], "0xfeedface")
	began := time.Now()
	for k := range 1000 {
		unknown[30], unknown[31] = byte(k>>8), byte(k)
		if report, err := v.client.BlockByHash(t.Context(), n.A.ID, unknown); err == nil && report.Standing != api.Unknown {
			t.Fatalf("an unknown block is %s", report.Standing)
		}
	}
	asked, allowed := v.endpoints[n.A].Faulted(), perSecond*(1+time.Since(began).Seconds())
	if asked == 0 || float64(asked) > allowed+2 { // The last read may be of two requests.
		t.Errorf("the node was asked %d times, where %.0f are allowed", asked, allowed)
	}
	v.shows("cross-unsafe", n.A.Add(hello))
}

func TestAccess_NoNumberOfChecksPollsANodeFasterThanItsRate(t *testing.T) {
	const rate, burst, checks = 10, 20, 200
	n := newNetwork(t)
	v := n.configure("validator-0")
	v.config.Tuning.HeadPollsPerSecond = rate
	a1 := n.A.Add(hello)
	v.start().says(forged(a1.Message(0)), "invalid no-such-log")

	// Each of these wants a reading of A and of settlement that is newer than itself.
	began, before := time.Now(), map[*chain]int64{n.A: v.endpoints[n.A].Polls(), n.S: v.endpoints[n.S].Polls()}
	var clients sync.WaitGroup
	for range 4 {
		clients.Go(func() {
			for range checks / 4 {
				v.ask(checkOf(forged(a1.Message(0)), api.LocalUnsafe))
			}
		})
	}
	clients.Wait()
	for c, polls := range before {
		if polls = v.endpoints[c].Polls() - polls; polls > burst+int64(rate*time.Since(began).Seconds()) {
			t.Errorf("%s was polled %d times in %v", c.Name, polls, time.Since(began))
		}
	}
}

// Each of these questions wants a reading of settlement that is newer than itself.
func TestAccess_RationBoundsThePollsThatStrangersCauseAndRefusesThemNothing(t *testing.T) {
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

func TestAccess_RationHoldsBackNoPollForAClientWithAKey(t *testing.T) {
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
