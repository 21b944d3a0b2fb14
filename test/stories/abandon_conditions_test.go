package stories

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/test/chaintest"
	"github.com/meridian-network/belay/test/known"
)

func (v *node) refusesToAbandon(c *chain, why string) {
	v.t.Helper()
	waitFor(v.t, "a refusal, as "+why, func() bool {
		err := v.abandon(c)
		if err == nil {
			v.t.Fatalf("%s was abandoned", c.Name)
		}
		return strings.Contains(err.Error(), why)
	})
}

func TestAbandon_AChainIsAbandonedOnlyIfNoVoterHearsItThoughSettlementIsHeard(t *testing.T) {
	n, voters := threeVoters(t)
	v := voters[0]
	a1, b1 := n.pair()
	for _, voter := range voters {
		voter.says(b1.Message(0), "valid cross-unsafe")
	}
	silence := func(v *node, c *chain) {
		v.endpoints[c].Hold(chaintest.Everything)
		v.sees(c, "unreachable; silent")
	}
	silence(voters[0], n.A)
	silence(voters[1], n.A)
	silence(v, n.S)
	v.refusesToAbandon(n.A, "validator-2 hears it")
	silence(voters[2], n.A)
	v.refusesToAbandon(n.A, "yet to read settlement")

	v.endpoints[n.S].Heal()
	succeeds(t, "the abandon", func() error { return v.abandon(n.A) })
	v.told("abandoned A1: B0")
	v.says(a1.Message(0), "invalid rolled-back")
	v.says(n.B.Move(b1.Parent.Child(hello)).Message(0), "valid cross-unsafe")
}

// The validators lose every node for longer than abandon_after. No chain is ever at fault.
func TestAbandon_AnOutageOfAllNodesAbandonsNoChain(t *testing.T) {
	const abandonAfter = 5 * time.Second
	n := newNetwork(t)
	voters := n.found(3)
	for _, v := range voters {
		v.config.AbandonAfter = abandonAfter
	}
	start(voters...)
	_, b1 := n.pair()
	each := func(do func(*chaintest.Endpoint), chains ...*chain) {
		for _, v := range voters {
			for _, c := range chains {
				do(v.endpoints[c])
			}
		}
	}
	voters[0].shows("cross-unsafe", b1)
	each(func(e *chaintest.Endpoint) { e.Tamper(chaintest.Everything, half) }, n.S, n.A, n.B, n.C)
	time.Sleep(abandonAfter + 2*time.Second)
	each((*chaintest.Endpoint).Heal, n.S)
	time.Sleep(300 * time.Millisecond)
	each((*chaintest.Endpoint).Heal, n.A, n.B, n.C)
	voters[0].keeps("cross-unsafe", b1)
	voters[0].told()
}

// A's node is healthy all along, and 150 ms away.
func TestAbandon_APausedValidatorAbandonsNoChainAsItWakes(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	v.config.AbandonAfter = 5 * time.Second
	v.endpoints[n.A].Tamper(chaintest.Everything, func(reply string) string { time.Sleep(150 * time.Millisecond); return reply })
	_, b1 := n.pair()
	v.start().shows("cross-unsafe", b1)
	v.pause()
	time.Sleep(v.config.AbandonAfter + time.Second)
	v.wake()
	if v.abandon(n.A) == nil {
		t.Error("an operator has abandoned it")
	}
	v.keeps("cross-unsafe", b1)
	v.told()
}

// A's node gives its head at once. The blocks under it take long to read, as they do behind a slow link.
func TestAbandon_AChainIsNotSilentWhileItsNewBlocksAreRead(t *testing.T) {
	n, v := alone(t)
	_, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	v.endpoints[n.A].Hold(`ByHash`)
	building, stop := context.WithCancel(t.Context())
	var builder sync.WaitGroup
	builder.Go(func() {
		for ok := true; ok; ok = sleep.For(building, 250*time.Millisecond) {
			n.A.Move(n.A.Head().Child(hello).Child(hello))
		}
	})
	v.sees(n.A, "unreachable; silent")
	v.refusesToAbandon(n.A, "validator-0 hears it")

	stop()
	builder.Wait()
	v.endpoints[n.A].Heal()
	v.shows("cross-unsafe", b1, n.A.Head())
	v.told()
}

// The validator keeps its note of moves, by which settlement's node may have stood still for 8 s.
func TestAbandon_NoChainIsAbandonedByAnOldNoteOfSettlementsMoves(t *testing.T) {
	const blockTime = time.Second
	n := newNetwork(t)
	v := n.configure("validator-0")
	v.follows(n.S).BlockTime, v.config.AbandonAfter = blockTime, 5*time.Second
	v.start().hears(n.S)
	stop := n.keepProducing(n.S, blockTime/4)
	n.S.Add(post(n.B.Add(hello)))
	v.shows("cross-safe", n.B.Head())
	note := filepath.Join(v.config.DataDir, "moves")
	must(t, os.RemoveAll(note))
	waitFor(t, "a new note", func() bool { _, err := os.Stat(note); return err == nil })
	stop()
	v.kill()
	time.Sleep(9 * blockTime)
	v.endpoints[n.A].Hold(chaintest.Everything)
	v.start().refusesToAbandon(n.A, "yet to read settlement")
	defer n.keepProducing(n.S, blockTime/4)()
	v.told("abandoned A0:")
}

// A validator whose machine has just rebooted cannot tell whether settlement's node is frozen, and hides A's batches.
func TestAbandon_NoChainIsAbandonedBeforeSettlementIsSeenToMove(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	v.follows(n.S).BlockTime, v.config.AbandonAfter = time.Hour, 5*time.Second
	v.start().hears(n.S)
	n.S.Add(post(n.B.Add(hello)))
	v.shows("cross-safe", n.B.Head())
	v.reboot()
	v.endpoints[n.A].Hold(chaintest.Everything)
	v.start().refusesToAbandon(n.A, "yet to read settlement")
	n.S.KeepFilling(t)
	v.told("abandoned A0:")
}

// The request waits for settlement. By the time that is heard, so is the chain.
func TestAbandonIsRefusedIfItsChainIsHeardAgainWhileItWaits(t *testing.T) {
	n, v := alone(t)
	for _, c := range []*chain{n.A, n.S} {
		v.endpoints[c].Hold(chaintest.Everything)
		v.sees(c, "unreachable; silent")
	}
	refusal := make(chan error)
	go func() { refusal <- v.abandon(n.A) }()
	time.Sleep(100 * time.Millisecond)
	v.endpoints[n.A].Heal()
	v.sees(n.A, "healthy")
	v.endpoints[n.S].Heal()
	if <-refusal == nil {
		t.Error("it was abandoned")
	}
}

func TestAbandon_AChainWhoseNodeSaysSlowDownIsNotAbandoned(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	v.config.AbandonAfter = 5 * time.Second
	_, b1 := n.pair()
	v.start().shows("cross-unsafe", b1)
	saysSlowDown(v.endpoints[n.A])
	v.outlasts(12*time.Second, b1)
	v.endpoints[n.A].Heal()
	v.shows("cross-unsafe", b1)
}

// Only the third voter hears A, and the first does not reach it.
func TestAbandon_AChainIsNotSilentWhileAVoterTwoHopsAwayHearsIt(t *testing.T) {
	n := newNetwork(t)
	voters, between := n.foundLinked(3, 0)
	n.startWithPair(voters...)
	between.sever(voters[0], voters[2])
	refusesAll(voters[0].endpoints[n.A])
	refusesAll(voters[1].endpoints[n.A])
	voters[0].wouldNotAbandon(n.A, "a validator that validator-1 reaches hears it")
}

// withDeadRival has A die, and post a rival of A1 that no node has shown, and then A1. Nothing can say whether the first batch is misnumbered.
func withDeadRival(t *testing.T) (n *network, v *node, b1 *block) {
	n, v = alone(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	refusesAll(v.endpoints[n.A])
	time.Sleep(1500 * time.Millisecond)
	n.S.Add(post(a1.Parent.Child()), post(a1))
	t.Cleanup(n.keepProducing(n.S, 500*time.Millisecond))
	v.hears(n.S)
	return n, v, b1
}

func TestAbandonThatABatchHoldsUpSaysToUseForce(t *testing.T) {
	n, v, b1 := withDeadRival(t)
	waitFor(t, "the refusal", func() bool { return strings.Contains(fmt.Sprint(v.abandon(n.A)), "yet to be taken") })
	_, err := v.admin.AbandonChain(t.Context(), api.AbandonRequest{ChainID: n.A.ID, Reason: "dead", Force: true})
	must(t, err)
	v.shows("invalid", b1)
}

func TestAbandon_ADeadChainIsAbandonedThoughItHasPostedARivalThatNobodySaw(t *testing.T) {
	if known.Bug(t, "C-dead-rival", `after 10 s, the abandon gives .*yet to be taken`) {
		return
	}
	n, v, _ := withDeadRival(t)
	time.Sleep(10 * time.Second)
	if err := v.abandon(n.A); err != nil {
		t.Errorf("after 10 s, the abandon gives %v", err)
	}
}
