package stories

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/verdict"
	"github.com/meridian-network/belay/test/chaintest"
	"github.com/meridian-network/belay/test/known"
)

func TestNode_OneFaultyNodeOfThreeChangesNothing(t *testing.T) {
	for name, fault := range map[string]struct {
		begin func(e *chaintest.Endpoint, head *block)
		state string
	}{
		"dead":   {func(e *chaintest.Endpoint, _ *block) { e.Hold(chaintest.Everything) }, "unreachable"},
		"stuck":  {func(e *chaintest.Endpoint, head *block) { e.Lag(head) }, "behind"},
		"lower":  {func(e *chaintest.Endpoint, head *block) { e.Lag(head.Parent) }, "behind"},
		"forked": {func(e *chaintest.Endpoint, head *block) { e.Lag(head.Parent.Child(emit("made up")).Child().Child()) }, "dissenting"},
	} {
		for k := range 2 {
			t.Run(fmt.Sprint(name, " node ", k), func(t *testing.T) {
				n, v, nodes := replicated(t)
				v.endpoints[n.A] = nodes[2]
				a1, b1 := n.pair()
				v.shows("cross-unsafe", b1)

				fault.begin(nodes[k], a1)
				a2, b2 := n.pair()
				v.keeps("cross-unsafe", a1, b1, b2)
				v.says(a1.Parent.Foresee(0, emit("made up")), "invalid no-such-log")
				states := []string{"healthy", "healthy", "healthy"}
				states[k] = fault.state
				v.sees(n.A, strings.Join(states, " "))
				v.told()

				replace(a2)
				v.says(n.A.Add(hello).Message(0), "valid cross-unsafe")
				v.told(fmt.Sprintf("rollback %v: A1 B1", a2))
			})
		}
	}
}

// Two healthy nodes are enough, and one that is late by under a second is healthy.
func TestNode_ALateReplyBesideADeadNodeCausesNoRetry(t *testing.T) {
	n, v, nodes := replicated(t)
	a1 := n.A.Add(hello)
	v.shows("cross-unsafe", n.A.Add())
	nodes[2].Hold(chaintest.Everything)

	// This answer needs a new reading of both nodes, so it shows when they were last heard.
	const want = "invalid no-such-log"
	check, heard := checkOf(forged(a1.Message(0)), api.LocalUnsafe), time.Time{}
	eventually(t, "the answer", want, func() string { heard = time.Now(); return v.ask(check) })

	nodes[1].Hold(chaintest.Heads)
	time.AfterFunc(verdict.MaxLag*6/10, nodes[1].Heal)
	if got := v.ask(check); got != want && time.Since(heard) < verdict.MaxLag {
		t.Fatalf("%s, only %v after both nodes were heard", got, time.Since(heard))
	}
	v.answers(check, want)
}

func TestNode_ALiarBesideADeadNodeMakesNothingValid(t *testing.T) {
	n, v, nodes := replicated(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)

	fork := a1.Parent.Child(emit("made up"))
	nodes[1].Lag(fork.Child())
	nodes[2].Hold(chaintest.Everything)
	v.sees(n.A, "healthy dissenting unreachable; no-agreement")
	c1 := n.C.Add(consume(fork.Message(0)))
	v.withholds(fork.Message(0), a1.Message(0))
	v.keeps("needs source A1", c1)
	if waits := v.status().Chains[1].WaitsFor; waits == nil || waits.ChainID != n.A.ID {
		t.Errorf("B waits for %v", waits)
	}

	nodes[2].Heal()
	v.says(b1.Message(0), "valid cross-unsafe")
	v.told("invalid-message C1: C0")
}

func TestNode_EachValidatorMayReachADifferentTwoOfThree(t *testing.T) {
	n := newNetwork(t)
	voters := n.found(3)
	for k, v := range voters {
		n.threeNodes(n.A, v)[k].Hold(chaintest.Everything)
	}
	start(voters...)
	a1, b1 := n.pair()
	for _, v := range voters {
		v.says(b1.Message(0), "valid cross-unsafe")
	}
	replace(a1)
	for _, v := range voters {
		v.told("rollback A1: A0 B0")
	}
}

func TestNode_OneNodesWordFinalizesNothing(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	nodes := n.threeNodes(n.S, v)
	a1 := n.A.Add(hello)
	s1 := n.S.Add(post(a1))
	nodes[1].CallFinal(s1)
	v.start().keeps("cross-safe", a1)
	v.sees(n.S, "healthy dissenting healthy")

	nodes[2].CallFinal(s1)
	v.shows("finalized", a1)
}

// The sequencer's node comes back one block lower, and dies. The chain has dropped nothing, and is idle.
func TestNode_ALowNodeThatDiesCausesNoRetryBesideTwoHealthyReplicas(t *testing.T) {
	if known.Bug(t, "C14", `with two healthy replicas, it says retry`) {
		return
	}
	n, v, nodes := replicated(t)
	a := grow(n.A, 2)
	v.says(a[1].Message(0), "valid cross-unsafe")
	v.hears(n.A)
	nodes[0].Lag(a[0])
	v.hears(n.A)
	nodes[0].Hold(chaintest.Everything)
	time.Sleep(dipLasts + time.Second)
	var got string
	for began := time.Now(); time.Since(began) < 2*time.Second; time.Sleep(lookPace) {
		if got = v.ask(checkOf(a[1].Message(0), api.LocalUnsafe)); got == "valid cross-unsafe" {
			return
		}
	}
	t.Errorf("with two healthy replicas, it says %s", got)
}
