package stories

import (
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
)

// The OP Stack counts no log of the activation block, the first at or after the activation time, as a message.
func TestOPStack_ALogOfTheActivationBlockIsNoMessage(t *testing.T) {
	cases := []string{"at the block", "between blocks", "between final blocks", "between blocks below the anchor"}
	eachCase(t, cases, func(t *testing.T, when string) {
		n := newNetwork(t)
		a1 := n.A.Move(n.A.Add().ChildAt(genesisTime+3, hello))
		a2, a3 := n.A.Add(hello), n.A.Add()
		if when != "between blocks below the anchor" {
			n.anchors = map[*chain]*block{n.A: a1.Parent, n.B: n.B.Head(), n.C: n.C.Head(), n.S: n.S.Head()}
		}
		v := n.configure("validator-0")
		if v.follows(n.A).Activation = a1.Time - 1; when == "at the block" {
			v.follows(n.A).Activation = a1.Time
		}
		if v.start(); when == "between final blocks" {
			n.S.Finalize(n.S.Add(post(a1, a2, a3)))
			v.shows("finalized", a3)
		}

		v.says(a1.Message(0), "invalid not-activated")
		v.shows("cross-unsafe", n.B.Add(consume(a2.Message(0))))
		v.shows("invalid", n.B.Add(consume(a1.Message(0))))
	})
}

func TestOPStack_ABlockThatSharesTheActivationBlocksTimestampSendsMessages(t *testing.T) {
	activation := genesisTime + 1
	n, v := alone(t, countSeconds, func(v *node) { v.follows(v.A).Activation = activation })
	first := n.A.Move(n.A.Head().ChildAt(activation, hello))
	second := n.A.Move(first.ChildAt(activation, hello))
	v.shows("cross-unsafe", second)
	v.says(first.Message(0), "invalid not-activated")
	v.says(second.Message(0), "valid cross-unsafe")
	v.shows("cross-unsafe", n.B.Add(consume(second.Message(0))))
	v.shows("cross-unsafe", n.A.Move(second.ChildAt(activation, consume(n.C.Add(hello).Message(0)))))
}

func TestOPStack_NoMessageExecutesBeforeItsChainsActivation(t *testing.T) {
	activation := genesisTime + 10
	n, v := alone(t, countSeconds, func(v *node) { v.follows(v.B).Activation = activation })
	m := n.A.Add(hello).Message(0)
	check := checkOf(m, api.CrossUnsafe)
	check.Executing.ChainID = n.B.ID
	v.answers(check, "valid cross-unsafe")
	check.Executing.Timestamp = hexutil.Uint64(activation)
	v.answers(check, "invalid not-activated")
	v.shows("invalid", n.B.Add(consume(m)))
}

func TestOPStack_NoMessageExecutesInAnActivationBlockThatComesAfterItsTime(t *testing.T) {
	activation := genesisTime + 1
	n, v := alone(t, countSeconds, func(v *node) { v.follows(v.B).Activation = activation })
	genesis, a1 := n.B.Head(), n.A.Add(hello)
	v.shows("cross-unsafe", a1)
	check := checkOf(a1.Message(0), api.CrossUnsafe)
	check.Executing.ChainID, check.Executing.Timestamp = n.B.ID, hexutil.Uint64(activation+2)
	v.answers(check, "retry not-seen")
	v.shows("invalid", n.B.Move(genesis.ChildAt(activation+2, consume(a1.Message(0)))))

	v.shows("cross-unsafe", n.B.Move(genesis.ChildAt(activation+1)))
	v.answers(check, "valid cross-unsafe")
	v.shows("cross-unsafe", n.B.Add(consume(a1.Message(0))))
}
