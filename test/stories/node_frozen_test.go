package stories

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

// As TestNodeThatHasJustFrozenRefutesNothing, but the source's block time is over 4 s.
func TestNodeThatHasJustFrozenRefutesNothingOnASlowChain(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	v.follows(n.A).BlockTime = 5 * time.Second
	v.start().hears(n.A)
	a1 := n.A.Add(hello)
	v.shows("cross-unsafe", a1)

	v.endpoints[n.A].Lag(a1)
	b1 := n.B.Add(consume(n.A.Move(a1.Parent.Child(emit("new"))).Message(0)))
	time.Sleep(4 * time.Second)
	v.endpoints[n.A].Lag(nil)
	v.shows("cross-unsafe", n.A.Head())
	v.shows("cross-unsafe", b1)
}

// Settlement's block time is Ethereum's. Its node freezes for 4 s, and misses a reorganization that A follows.
func TestNode_ASettlementNodeThatHasJustFrozenSendsNoChainBack(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	v.follows(n.S).BlockTime = 12 * time.Second
	v.start().hears(n.S)
	a1 := n.A.Add(hello)
	batch := n.S.Add(post(a1))
	v.shows("cross-safe", a1)

	v.endpoints[n.S].Lag(batch)
	replace(batch)
	b1 := n.B.Add(consume(n.A.Move(a1.Parent.Child(emit("new"))).Message(0)))
	time.Sleep(4 * time.Second)
	v.endpoints[n.S].Lag(nil)
	v.hears(n.S)
	defer n.keepProducing(n.S, time.Second)()
	n.A.Add()
	v.shows("cross-unsafe", n.A.Head())
	v.shows("cross-unsafe", b1)
}

// notesMoves waits until the validator has written a note that it began after it had heard a chain's present head.
func (v *node) notesMoves(c *chain) {
	v.hears(c)
	path := filepath.Join(v.config.DataDir, "moves")
	for range 2 {
		last, _ := os.Stat(path)
		waitFor(v.t, "a note of moves", func() bool {
			next, err := os.Stat(path)
			return err == nil && (last == nil || !next.ModTime().Equal(last.ModTime()))
		})
	}
}

// No peer can tell it. Its note keeps a frozen node valid no longer than if it had gone on running.
func TestNode_AValidatorThatRestartsKnowsWhenTheNodesLastMoved(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	v.follows(n.S).BlockTime = 4 * time.Second
	a1 := n.A.Add(hello)
	v.start().hears(n.S)
	stop := n.keepProducing(n.S, time.Second)
	n.S.Add(post(a1))
	v.says(a1.Message(0), "valid cross-safe")
	stop()
	moved := time.Now()
	v.notesMoves(n.S)
	v.kill()
	v.start().says(a1.Message(0), "valid cross-safe")
	v.kill()
	time.Sleep(time.Until(moved.Add(17 * time.Second)))
	v.start().withholds(a1.Message(0))
}

// Settlement makes no block meanwhile, and the validator has not seen its node move.
func TestNode_AValidatorThatRestartsTakesAVotersWordThatNodesAreNotFrozen(t *testing.T) {
	n := newNetwork(t)
	voters := n.found(3)
	for _, v := range voters {
		v.follows(n.S).BlockTime = time.Hour
	}
	start(voters...)
	a1 := n.A.Add(hello)
	n.S.Add(post(a1))
	for _, v := range voters {
		v.says(a1.Message(0), "valid cross-safe")
	}
	voters[0].reboot()
	voters[0].start().says(a1.Message(0), "valid cross-safe")

	// With no voter to ask, each waits for the node's next block.
	for _, v := range voters {
		v.reboot()
	}
	start(voters...)
	voters[0].withholds(a1.Message(0))
	n.S.Add()
	voters[0].says(a1.Message(0), "valid cross-safe")
}

func TestNode_AValidatorThatRestartsDoesNotTakeASilentChainForHeard(t *testing.T) {
	n := newNetwork(t)
	voter, reader := n.found(1)[0], n.configure("reader")
	voter.follows(n.A).BlockTime, reader.follows(n.A).BlockTime = 250*time.Millisecond, time.Hour
	voter.start().sees(n.A, "frozen; silent")
	reader.start().hears(n.A)
	if !reader.status().Chains[0].Silent {
		t.Error("it says that the chain is heard")
	}
}

func TestNode_AFrozenNodeKeepsNothingValid(t *testing.T) {
	const blockTime = 500 * time.Millisecond
	for _, frozen := range []string{"chain", "settlement"} {
		t.Run(frozen, func(t *testing.T) {
			n := newNetwork(t)
			v, c, level := n.configure("validator-0"), n.A, "valid cross-unsafe"
			a1, b1 := n.pair()
			if frozen == "settlement" {
				c, level = n.S, "valid cross-safe"
				n.S.Add(post(a1), post(b1))
			}
			v.follows(c).BlockTime = blockTime
			n.keepProducing(c, blockTime)
			v.start().says(b1.Message(0), level)

			v.endpoints[c].Lag(c.Head())
			v.hears(c)
			time.Sleep(8 * time.Second)
			v.withholds(a1.Message(0), b1.Message(0))
			v.sees(c, "frozen; silent")

			// A validator that starts afresh does not take the node for newly heard.
			v.kill()
			v.start().withholds(a1.Message(0), b1.Message(0))

			v.endpoints[c].Lag(nil)
			v.says(b1.Message(0), level)
			v.told()
		})
	}
}

func TestNodeThatHasJustFrozenRefutesNothing(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	v.follows(n.A).BlockTime = 4 * time.Second
	v.start().hears(n.A)
	a1 := n.A.Add(hello)
	v.shows("cross-unsafe", a1)

	v.endpoints[n.A].Lag(a1)
	other := n.A.Move(a1.Parent.Child(emit("other")))
	b1 := n.B.Add(consume(other.Message(0)))
	v.keeps("needs source A1", b1)

	v.endpoints[n.A].Lag(nil)
	v.shows("cross-unsafe", b1)
}

// As TestNode_ASettlementNodeThatHasJustFrozenSendsNoChainBack, but no node of A has shown the posted block.
func TestNode_ASettlementNodeThatHasJustFrozenSendsNoChainToABlockThatItNeverShowed(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	v.follows(n.S).BlockTime = 12 * time.Second
	v.start().hears(n.S)
	posted := n.A.Head().Child(hello)
	batch := n.S.Add(post(posted))
	v.shows("cross-safe", posted)

	v.endpoints[n.S].Lag(batch)
	replace(batch)
	n.A.Add(emit("new"))
	waitFor(t, "the validator to have had its chance", v.hadItsChance())
	v.owes(n.A, "nothing")
	v.endpoints[n.S].Lag(nil)
	v.hears(n.S)
	defer n.keepProducing(n.S, time.Second)()
	v.shows("cross-unsafe", n.A.Head())
}
