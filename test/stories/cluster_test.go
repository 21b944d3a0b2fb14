package stories

import (
	"sync"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
)

func TestAWokenValidatorSaysValidToNothingStale(t *testing.T) {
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

// wakeInto wakes a paused validator once a question is already waiting at its door.
func (v *node) wakeInto(ask func()) {
	v.t.Helper()
	var waking sync.WaitGroup
	defer waking.Wait()
	waking.Go(func() { time.Sleep(5 * lookPace); v.wake() })
	ask()
}

func TestADelayedResumeLeavesANewerHaltInForce(t *testing.T) {
	n, v := alone(t)
	a1 := n.A.Add(hello)
	first := v.halt("first")
	v.resume(first)
	v.says(a1.Message(0), "valid cross-unsafe")

	v.halt("second")
	v.resume(first)
	v.says(a1.Message(0), "retry halted")
}

func TestAHaltOutlivesARestartOfEveryValidator(t *testing.T) {
	n, voters := threeVoters(t)
	a1 := n.A.Add(hello)
	halt := voters[0].halt("through a restart")
	for _, v := range voters {
		v.kill()
	}
	b1 := n.B.Add(consume(a1.Message(0)))
	start(voters...)
	for _, v := range voters {
		v.shows("cross-unsafe", b1) // Following goes on.
		v.says(a1.Message(0), "retry halted")
	}

	voters[2].resume(halt)
	_, b2 := n.pair()
	for _, v := range voters {
		v.says(b2.Message(0), "valid cross-unsafe")
	}
}

func TestAHaltOfOneChainCoversMessagesFromAndToIt(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.A.Add(hello), n.B.Add(hello)
	_, err := v.admin.Halt(t.Context(), api.HaltRequest{Reason: "only A", ChainID: n.A.ID})
	must(t, err)
	to := func(c *chain, source *block) api.Check {
		check := checkOf(source.Message(0), api.CrossUnsafe)
		check.Executing.ChainID = c.ID
		return check
	}
	v.answers(to(n.C, b1), "valid cross-unsafe")
	v.answers(to(n.C, a1), "retry halted")
	v.answers(to(n.A, b1), "retry halted")
}

// Every stop demands it. This one comes while fetches, a subscription and a waiting block are under way.
func TestAShutdownLeavesNoGoroutine(t *testing.T) {
	n, voters := threeVoters(t)
	reader := n.configure("reader").start()
	all := append([]*node{reader}, voters...)
	for _, v := range all {
		v.endpoints[n.A].Hold(chaintest.Receipts)
		v.subscribe()
	}
	_, b1 := n.pair()
	reader.shows("needs source A1", b1)
	for _, v := range all {
		v.stop()
	}
}
