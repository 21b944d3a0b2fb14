package stories

import (
	"encoding/hex"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meridian-network/belay/test/chaintest"
)

func TestNode_BadReceiptsProveNothing(t *testing.T) {
	for name, tamper := range map[string]func(string) string{
		"another log": func(reply string) string {
			return strings.ReplaceAll(reply, hex.EncodeToString([]byte("hello")), hex.EncodeToString([]byte("other")))
		},
		"no receipts":      func(reply string) string { return reply[:strings.Index(reply, `"result"`)] + `"result":[]}` },
		"half a reply":     half,
		"nothing for ever": nil,
	} {
		t.Run(name, func(t *testing.T) {
			n, v := alone(t)
			v.endpoints[n.A].Tamper(chaintest.Receipts, tamper)
			a1, b1 := n.pair()
			v.meetsFault(n.A, 1)
			v.shows("needs source A1", b1)
			v.withholds(a1.Message(0), a1.Parent.Foresee(0, emit("other")))
			v.shows("cross-unsafe", n.C.Add(hello))

			v.endpoints[n.A].Heal()
			v.shows("cross-unsafe", b1)
			v.told()
		})
	}
}

func TestNode_AnotherValidatorDigestsWhatOneCannotRead(t *testing.T) {
	n := newNetwork(t)
	blind := n.found(1)[0].start()
	n.configure("reader").start()
	blind.endpoints[n.A].Hold(chaintest.Receipts)

	// Of so many blocks, some fall to each validator first.
	for range 6 {
		source, consumer := n.pair()
		blind.says(source.Message(0), "valid cross-unsafe")
		blind.shows("cross-unsafe", consumer)
	}
}

func TestNode_AnEndpointThatTurnsIntoAnotherChainIsSilent(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)

	n.C.Add(emit("other"))
	refusesAll(v.endpoints[n.A]) // It is down for a moment, as any node is that restarts.
	v.logs("a node does not answer")
	v.endpoints[n.A].Restart(n.C)
	v.logs("wrong chain")
	v.keeps("not vouched for", a1)

	v.endpoints[n.A].Restart(n.A)
	v.shows("cross-unsafe", a1, b1)
	v.told()
}

func TestNode_HalfAHeadIsNoRollback(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)

	v.endpoints[n.A].Tamper(chaintest.Heads, half)
	v.shows("not vouched for", a1)
	v.endpoints[n.A].Heal()
	v.shows("cross-unsafe", a1, b1)
	v.told()
}

func TestNode_AnEndpointSilentFromTheStartStopsNoOtherChain(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	v.endpoints[n.A].Hold(chaintest.Everything)
	a1, c1 := n.A.Add(hello), n.C.Add(hello)
	n.S.Finalize(n.S.Add(post(c1)))
	v.start().says(c1.Message(0), "valid finalized")
	v.withholds(a1.Message(0))
	v.stop()
}

// Were the next poll to wait its 100 ms after the reply, a node 450 ms away would be unheard once in each round.
func TestNode_ADistantNodeIsPolledAgainAsSoonAsItAnswers(t *testing.T) {
	n, v := alone(t)
	var answered, prompt atomic.Int64
	v.endpoints[n.A].Tamper(chaintest.Heads, func(reply string) string {
		if time.Since(time.Unix(0, answered.Load())) < 90*time.Millisecond {
			prompt.Add(1)
		}
		time.Sleep(150 * time.Millisecond)
		answered.Store(time.Now().UnixNano())
		return reply
	})
	waitFor(t, "polls that follow at once", func() bool { return prompt.Load() >= 10 })
}
