package stories

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
)

func TestCheck_AWokenValidatorSaysValidToNothingStale(t *testing.T) {
	n, voters := threeVoters(t)
	for k, sleeper := range voters { // One of them is the leader.
		awake := voters[(k+1)%len(voters)]
		source, consumer := n.pair()
		sleeper.says(consumer.Message(0), "valid cross-unsafe")

		sleeper.pause()
		halt := awake.halt(sleeper.config.Name)
		sleeper.wakeInto(func() { sleeper.says(consumer.Message(0), "retry halted") })
		awake.resume(halt)
		sleeper.says(consumer.Message(0), "valid cross-unsafe")

		sleeper.pause()
		replace(source)
		awake.shows("invalid", consumer)
		sleeper.wakeInto(func() { sleeper.says(consumer.Message(0), "invalid invalid-block") })
		n.B.Move(consumer.Parent)
	}
}

func TestCheck_ARebuiltBlocksLogIsNotInvalidWhileReplicasKeepTheOldOne(t *testing.T) {
	n, v, nodes := replicated(t)
	a1, b1 := n.A.Add(hello), n.B.Add(hello)
	a2 := n.A.Add(consume(b1.Message(0)))
	v.shows("cross-unsafe", a2)
	replace(b1)
	v.told("rollback B1: A1 B0")
	rewind(nodes, a2, a1)
	rebuilt := n.A.Add(hello)
	v.withholds(rebuilt.Message(0))
	v.sees(n.A, "healthy healthy healthy; in-doubt")
	v.says(forged(a1.Message(0)), "invalid no-such-log")
	nodes[1].Lag(nil)
	v.says(rebuilt.Message(0), "valid cross-unsafe")
}

// The replicas keep the dropped block, and are not frozen. No notice can come, but checks must say retry.
func TestCheck_NothingStaysValidAfterARewindThatNoValidatorHears(t *testing.T) {
	for _, blockTime := range []time.Duration{0, 12 * time.Second} {
		for _, restart := range []bool{false, true} {
			t.Run(fmt.Sprint("blocks every ", blockTime, ", restart ", restart), func(t *testing.T) {
				n := newNetwork(t)
				v := n.configure("validator-0")
				nodes := n.threeNodes(n.A, v)
				v.follows(n.A).BlockTime = blockTime
				v.start().hears(n.A)
				a1, b1 := n.pair()
				v.shows("cross-unsafe", b1)
				if !restart {
					nodes[0].Hold(chaintest.Everything)
				}
				rewind(nodes, a1, a1.Parent)
				due := time.Now().Add(10 * time.Second)
				if restart {
					time.Sleep(6 * time.Second)
					v.kill()
					nodes[0].Hold(chaintest.Everything)
					v.start()
				}
				time.Sleep(time.Until(due))
				v.withholds(a1.Message(0), b1.Message(0))
				v.explains(api.ProblemInDoubt, "sequencer's node is not heard")
			})
		}
	}
}

// These stories sleep for an allowance, and then demand retry. A slow machine only makes the silence longer.

func TestCheck_AnUnpostedLogOfASilentChainIsNotValidAfterASecond(t *testing.T) {
	n, v := alone(t)
	a1, c1 := n.A.Add(hello), n.C.Add(hello)
	v.says(a1.Message(0), "valid cross-unsafe")

	v.endpoints[n.A].Hold(chaintest.Everything)
	time.Sleep(time.Second)
	v.withholds(a1.Message(0))
	v.says(c1.Message(0), "valid cross-unsafe")
	if a := v.status().Chains[0]; !a.Silent || a.Heads.LocalUnsafe != nil || a.Heads.CrossUnsafe != nil || a.Heads.Finalized == nil {
		t.Errorf("the silent chain's status is %+v", a)
	}

	v.endpoints[n.A].Heal()
	v.says(a1.Message(0), "valid cross-unsafe")
}

// inASilence silences a chain, and plays a scene that reports whether something was still valid. A slow
// machine may let the allowance run out first, so the chain is heard and silenced again until it does not.
func (v *node) inASilence(c *chain, scene func() (stillValid bool)) {
	v.t.Helper()
	waitFor(v.t, "a valid answer in a silence of "+c.Name, func() bool {
		v.endpoints[c].Heal()
		v.hears(c)
		v.endpoints[c].Hold(chaintest.Everything)
		return scene()
	})
}

func (v *node) saysCrossUnsafe(b *block) bool {
	return v.ask(checkOf(b.Message(0), api.CrossUnsafe)) == "valid cross-unsafe"
}

func TestCheck_InvalidNeedsAWitnessWithNoAllowance(t *testing.T) {
	n, v := alone(t)
	a1 := n.A.Add(hello)
	v.says(forged(a1.Message(0)), "invalid no-such-log")

	v.inASilence(n.A, func() bool {
		valid := v.saysCrossUnsafe(a1)
		v.withholds(forged(a1.Message(0)))
		return valid
	})
}

func TestCheck_AConsumerOfASilentChainIsNotValidAfterEightSeconds(t *testing.T) {
	n, v := alone(t)
	_, b1 := n.pair()
	c1 := n.C.Add(consume(b1.Message(0)))
	v.says(c1.Message(0), "valid cross-unsafe")

	v.endpoints[n.A].Hold(chaintest.Everything)
	time.Sleep(8 * time.Second)
	v.withholds(b1.Message(0), c1.Message(0))

	v.endpoints[n.A].Heal()
	v.says(c1.Message(0), "valid cross-unsafe")
}

func TestCheck_AConsumerOutlastsTheSilenceOfItsSourceWithinTheAllowance(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	v.says(b1.Message(0), "valid cross-unsafe")

	v.inASilence(n.A, func() bool {
		time.Sleep(time.Second)
		v.withholds(a1.Message(0))
		return v.saysCrossUnsafe(b1)
	})
}

func TestCheck_ABlockThatWaitsForASilentChainIsNotValid(t *testing.T) {
	n, v := alone(t)
	v.seesMove(n.A)
	v.seesMove(n.B)
	b1 := n.B.Add(consume(n.A.Head().Foresee(0, hello)))
	v.says(b1.Message(0), "valid local-unsafe")

	v.endpoints[n.A].Hold(chaintest.Everything)
	time.Sleep(8 * time.Second)
	v.withholds(b1.Message(0))
}

func TestCheck_SettlementWitnessesThePostedBlocksOfASilentChain(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	a1, b1 := n.pair()
	n.S.Add(post(a1))
	v.start().says(a1.Message(0), "valid cross-safe")

	v.endpoints[n.A].Hold(chaintest.Heads)
	time.Sleep(8 * time.Second)
	v.says(a1.Message(0), "valid cross-safe")
	v.says(forged(a1.Message(0)), "invalid no-such-log")
	v.says(b1.Message(0), "valid cross-unsafe")
}

func TestCheck_SilentSettlementStopsCrossSafeAtOnce(t *testing.T) {
	n, v := alone(t)
	a := grow(n.A, 3)
	n.S.Finalize(n.S.Add(post(a[0])))
	n.S.Add(post(a[1]))
	v.shows("finalized", a[0])
	v.says(a[1].Message(0), "valid cross-safe")

	// Though asked only for local-unsafe, it does not name a lower level instead.
	v.inASilence(n.S, func() bool {
		v.withholds(a[1].Message(0))
		return v.saysCrossUnsafe(a[2])
	})
	v.says(a[0].Message(0), "valid finalized")
	if status := v.status(); status.Settlement.Head != nil || status.Chains[0].Heads.CrossSafe != nil {
		t.Errorf("the status is %+v", status)
	}
}

func TestCheck_AValidatorCutOffFromTheQuorumAnswersNothing(t *testing.T) {
	n, voters := threeVoters(t)
	reader := n.configure("reader").start()
	a1 := n.A.Add(hello)
	n.S.Finalize(n.S.Add(post(a1)))
	left := []*node{voters[0], reader}
	for _, v := range left {
		v.says(a1.Message(0), "valid finalized")
	}

	voters[1].pause()
	voters[2].pause()
	for _, v := range left {
		v.withholds(a1.Message(0), forged(a1.Message(0)))
		_, err := v.client.Gate(t.Context(), n.A.ID)
		wantCode(t, err, api.CodeRetry)
		_, err = v.client.Notices(t.Context(), 0)
		wantCode(t, err, api.CodeRetry)
	}

	voters[1].wake()
	for _, v := range left {
		v.says(a1.Message(0), "valid finalized")
	}
}

func TestCheck_ARivalOnUnheardSettlementIsNotCalledInvalid(t *testing.T) {
	n, v := alone(t)
	a1 := n.A.Add(hello)
	v.shows("cross-unsafe", a1)

	// The chain's node goes on showing the block that the batch displaces.
	v.endpoints[n.S].Hold(chaintest.Everything)
	rival := a1.Parent.Child(emit("other"))
	n.S.Add(post(rival))
	b1 := n.B.Add(consume(rival.Message(0)))
	v.withholds(rival.Message(0))
	v.keeps("needs source A1", b1)

	v.endpoints[n.S].Heal()
	v.shows("cross-unsafe", b1)
	v.told("settlement-conflict A1: A1'")
}

func TestCheck_NoUnpostedLogIsValidOnceSettlementIsLongUnheard(t *testing.T) {
	for name, unheard := range map[string]chaintest.Calls{"its head": chaintest.Heads, "its batches": chaintest.Receipts} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t)
			v := n.configure("validator-0")
			a1, b1 := n.pair()
			v.start().says(b1.Message(0), "valid cross-unsafe")

			v.endpoints[n.S].Hold(unheard)
			n.S.Add(post(a1.Parent.Child(emit("other"))))
			time.Sleep(8 * time.Second)
			v.withholds(a1.Message(0), b1.Message(0))

			v.endpoints[n.S].Heal()
			v.says(b1.Message(0), "invalid invalid-block")
		})
	}
}

// Belay never saw the block that B consumed from, and cannot read B again to refute it.
// C's block must not be valid meanwhile.
func TestCheck_NothingIsVouchedForOnABlockThatWaitsForASourceBlockWhichHasCome(t *testing.T) {
	n, v := alone(t)
	v.seesMove(n.A)
	v.seesMove(n.B)
	unseen := n.A.Head().Child(hello)
	b1 := n.B.Add(consume(unseen.Message(0)))
	c1 := n.C.Add(consume(b1.Message(0)))
	v.says(c1.Message(0), "valid local-unsafe")

	v.endpoints[n.B].Hold(chaintest.Receipts)
	v.shows("cross-unsafe", n.A.Add(emit("another")))
	v.withholds(c1.Message(0))
}

// The source block may have come and gone while this validator was not looking.
func TestCheck_ABlockThatHasLongWaitedForItsSourceIsNotValid(t *testing.T) {
	n, v := alone(t)
	v.hears(n.B)
	b1 := n.B.Add(consume(n.A.Head().Foresee(0, hello)))
	v.shows("needs source A1", b1)
	time.Sleep(8 * time.Second)
	v.withholds(b1.Message(0))

	v.kill()
	v.start().withholds(b1.Message(0))
	n.A.Add(hello)
	v.says(b1.Message(0), "valid cross-unsafe")
}

func TestCheckOnAnUnknownChainIsNeverValid(t *testing.T) {
	n, v := alone(t)
	check := checkOf(n.A.Add(hello).Message(0), api.CrossUnsafe)
	v.answers(check, "valid cross-unsafe")
	check.Executing.ChainID = chaintest.New("D", 9020, genesisTime).ID
	v.answers(check, "invalid unknown-chain")
}

// Nobody has read the voided block, so Belay cannot tell that a log is from it.
func TestCheck_ARebuiltBlocksLogIsNotInvalidForAnUnreadBlockThatWasVoided(t *testing.T) {
	n, v, nodes := replicated(t)
	a1 := n.A.Add(hello)
	v.shows("cross-unsafe", a1)
	for _, node := range nodes {
		node.Hold(chaintest.Receipts)
	}
	a2 := n.A.Add(hello)
	waitFor(t, "the void", func() bool {
		request := api.VoidRequest{ChainID: n.A.ID, Hash: a2.Hash, Reason: "a story"}
		_, err := v.admin.VoidBlock(t.Context(), request)
		return err == nil
	})
	v.owes(n.A, "A1")
	rewind(nodes, a2, a1)
	rebuilt := n.A.Move(a1.ChildAt(a2.Time, emit("other")))
	v.withholds(rebuilt.Message(0))
}

// A sole voter that was suspended, clocks and all, wakes to just this: by its clocks the last poll was a moment ago.
func TestCheck_ASoleVoterAsksTheNodesBeforeItSaysValid(t *testing.T) {
	eachCase(t, []string{"the dropped log", "its consumer"}, func(t *testing.T, name string) {
		n := newNetwork(t)
		v := n.configure("alone")
		source, consumer := n.startWithPair(v)
		m := consumer.Message(0)
		if name == "the dropped log" {
			m = source.Message(0)
		}
		v.says(m, "valid cross-unsafe")

		replace(source)
		if got := v.ask(checkOf(m, api.LocalUnsafe)); strings.HasPrefix(got, "valid") {
			t.Errorf("it says %s", got)
		}
	})
}
