package stories

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/chaintest"
	"github.com/meridian-network/belay/test/known"
)

// checkTime is what the promise allows for all but one check in a hundred.
const checkTime = 50 * time.Millisecond

// takes returns how long the validator takes to give an answer.
func (v *node) takes(m message.Message, want string) time.Duration {
	v.t.Helper()
	began := time.Now()
	v.answers(checkOf(m, api.LocalUnsafe), want)
	return time.Since(began)
}

func TestCheckIsQuickThoughTheVotersAreFarApart(t *testing.T) {
	needsRealProcesses("the time that a check takes")
	if known.Bug(t, "E5", `SLOW: the quickest of 20 checks took`) {
		return
	}
	n := newNetwork(t)
	voters, between := n.foundLinked(3, 0)
	source, _ := n.startWithPair(voters...)
	between.slow(checkTime, voters[0], voters[1:]...)

	quickest := patience
	for range 20 {
		quickest = min(quickest, voters[0].takes(source.Message(0), "valid cross-unsafe"))
	}
	if quickest > checkTime {
		t.Errorf("SLOW: the quickest of 20 checks took %v", quickest)
	}
}

// Settlement makes a block just as the node stops answering, so the check must wait for that block to be agreed.
// It is timed on the fake clock, where only waits count.
func TestCheckOfAForgeryIsQuickJustAfterASpareNodeDies(t *testing.T) {
	for _, whose := range []string{"chain", "settlement"} {
		t.Run(whose, func(t *testing.T) {
			var ofSettlement []*chaintest.Endpoint
			n, v, nodes := replicated(t, func(v *node) { ofSettlement = v.threeNodes(v.S, v) })
			if whose == "settlement" {
				nodes = ofSettlement
			}
			forgery := forged(n.A.Add(hello).Message(0))
			for round := range 12 {
				if round == 6 {
					v.client = v.sequencerOf(n.B) // A key's checks ask the nodes in another order.
				}
				v.sees(n.A, "healthy healthy healthy")
				v.sees(n.S, "healthy healthy healthy")
				v.says(forgery, "invalid no-such-log")
				spare := nodes[1+round%2]
				spare.Hold(chaintest.Everything)
				n.S.Add()
				if took := v.takes(forgery, "invalid no-such-log"); took > 2*checkTime {
					t.Fatalf("just after a node died, the check took %v", took)
				}
				spare.Heal()
				polls := spare.Polls()
				waitFor(t, "the node's return", func() bool { return spare.Polls() >= polls+2 })
			}
		})
	}
}

// A check is timed from a second after its answer is certain. The forgery's proof needs a block of A from 2 s after it.
func TestCheckOfAForgersLogIsQuick(t *testing.T) {
	if known.Bug(t, "E5", `SLOW: a second after the forgery, it says retry`) {
		return
	}
	n, voters := threeVoters(t)
	a1 := n.A.Add(hello)
	voters[0].shows("cross-unsafe", a1)
	forger := n.B.Add(hello, consume(forged(a1.Message(0))))
	time.Sleep(time.Second)
	check := checkOf(forger.Message(0), api.CrossUnsafe)
	check.WaitMS = hexutil.Uint64(checkTime.Milliseconds())
	if got := voters[0].ask(check); got != "invalid invalid-block" {
		t.Errorf("SLOW: a second after the forgery, it says %s", got)
	}
}

// One check needs settlement's node, which does not answer. The other, in its batch, needs no node at all.
func TestCheckIsNotHeldUpByAnotherOfItsBatch(t *testing.T) {
	open := known.Table{"JSON": {Bug: "E5", Failure: `SLOW: it waited \S+ for the other`}}
	for _, transport := range []string{"stream", "JSON"} {
		t.Run(transport, func(t *testing.T) {
			if open.Bug(t) {
				return
			}
			n, v := alone(t)
			a1 := n.A.Add(hello)
			n.S.Add(post(a1))
			v.shows("cross-safe", a1)
			belay, err := newClient([]string{"http://" + v.config.Listen.RPC}, client.Options{Timeout: patience, JSON: transport == "JSON"})
			must(t, err)
			t.Cleanup(belay.Close)
			slow, expired := checkOf(a1.Message(0), api.CrossSafe), checkOf(a1.Message(0), api.CrossSafe)
			expired.Executing.Timestamp += expiryWindow
			answered := make(chan string, 1)
			v.endpoints[n.S].Hold(chaintest.Everything)
			began := time.Now()
			belay.SubmitAll([]client.Submission{
				{Check: slow, Done: func(api.Answer, error) {}},
				{Check: expired, Done: func(answer api.Answer, _ error) { answered <- inWords(answer) }},
			})
			if got := <-answered; got != "invalid expired" {
				t.Errorf("it says %s", got)
			} else if took := time.Since(began); took > 10*checkTime {
				t.Errorf("SLOW: it waited %v for the other", took)
			}
		})
	}
}
