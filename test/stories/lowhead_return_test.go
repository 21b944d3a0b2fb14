package stories

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/test/chaintest"
	"github.com/meridian-network/belay/test/known"
)

// The node restarts between two polls, and has lost its last block. Only its cut connection shows that.
func TestLowHead_AQuickRestartOntoALowerHeadIsOnlyADoubt(t *testing.T) {
	eachCase(t, []string{"it gets the block back", "the chain builds a rival"}, func(t *testing.T, then string) {
		n, v := alone(t)
		a1, b1 := n.pair()
		a2, b2 := n.pair()
		v.shows("cross-unsafe", b2)

		node := v.endpoints[n.A]
		refusesAll(node) // No poll may see the head come down before the restart.
		node.Lag(a1)
		node.Restart(n.A)
		v.outlasts(12*time.Second, b2)
		v.withholds(a2.Message(0), b2.Message(0))
		v.says(a1.Message(0), "valid cross-unsafe")
		v.says(b1.Message(0), "valid cross-unsafe")
		v.told()

		if then == "it gets the block back" {
			node.Lag(nil)
			v.shows("cross-unsafe", b2)
			v.told()
			return
		}
		replaceBranch(a2)
		node.Lag(nil)
		v.reachesIn(cascadeTime, "invalid", b2)
		v.told("rollback A2: A1 B1")
		v.says(a2.Message(0), "invalid rolled-back")
		v.shows("cross-unsafe", b1, n.A.Add(hello))
	})
}

// The sequencer's node answers every poll, and the chain has dropped nothing.
func TestLowHead_ANodeThatReturnsFromALongLowHeadUndoesNoConsumer(t *testing.T) {
	if known.Bug(t, "low-head-returns", `sound B1 is invalid for ever`) {
		return
	}
	n, v := alone(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)

	v.endpoints[n.A].Lag(a1.Parent)
	v.outlasts(30*time.Second, b1)
	v.endpoints[n.A].Lag(nil)
	n.A.Add()
	v.shows("cross-unsafe", b1)
}

// The node restarts between two polls, and has lost its last block. Its proxy keeps every connection open, and only
// answers a few polls with an error.
func TestLowHead_ARestartBehindAProxyIsOnlyADoubt(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)

	node := v.endpoints[n.A]
	node.Tamper(chaintest.Heads, func(string) string {
		return `{"jsonrpc":"2.0","id":null,"error":{"code":-32603,"message":"upstream connect error"}}`
	})
	node.Lag(a1.Parent)
	for node.Faulted() < 2 {
		time.Sleep(lookPace)
	}
	node.Heal()
	v.outlasts(30*time.Second, b1)
	v.withholds(a1.Message(0), b1.Message(0))
	node.Lag(nil)
	n.A.Add()
	v.shows("cross-unsafe", b1)
	v.told()
}

// The same, but the restart is so quick that only one validator's polls meet it.
func TestLowHead_AnErrorThatOneValidatorHadMakesItADoubtForAll(t *testing.T) {
	n := newNetwork(t)
	voters := n.found(3)
	start(voters...)
	a1, b1 := n.pair()
	for _, v := range voters {
		v.says(b1.Message(0), "valid cross-unsafe")
	}

	erring := voters[0].endpoints[n.A]
	erring.Tamper(chaintest.Heads, func(string) string {
		return `{"jsonrpc":"2.0","id":null,"error":{"code":-32603,"message":"upstream connect error"}}`
	})
	waitFor(t, "a poll to get the error", func() bool { return erring.Faulted() >= 2 })
	for _, v := range voters {
		v.endpoints[n.A].Lag(a1.Parent)
	}
	erring.Heal()
	voters[1].outlasts(15*time.Second, b1)
	voters[1].withholds(a1.Message(0), b1.Message(0))
	for _, v := range voters {
		v.endpoints[n.A].Lag(nil)
	}
	n.A.Add()
	voters[1].shows("cross-unsafe", b1)
	voters[1].told()
}
