package stories

import (
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/known"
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
	const activation = genesisTime + 1
	n, v := alone(t, func(v *node) { v.follows(v.A).Activation = activation })
	first := n.A.Move(n.A.Head().ChildAt(activation, hello))
	second := n.A.Move(first.ChildAt(activation, hello))
	v.shows("cross-unsafe", second)
	v.says(first.Message(0), "invalid not-activated")
	v.says(second.Message(0), "valid cross-unsafe")
	v.shows("cross-unsafe", n.B.Add(consume(second.Message(0))))
	v.shows("cross-unsafe", n.A.Move(second.ChildAt(activation, consume(n.C.Add(hello).Message(0)))))
}

func TestOPStack_NoMessageExecutesBeforeItsChainsActivation(t *testing.T) {
	const activation = genesisTime + 10
	n, v := alone(t, func(v *node) { v.follows(v.B).Activation = activation })
	m := n.A.Add(hello).Message(0)
	check := checkOf(m, api.CrossUnsafe)
	check.Executing.ChainID = n.B.ID
	v.answers(check, "valid cross-unsafe")
	check.Executing.Timestamp = activation
	v.answers(check, "invalid not-activated")
	v.shows("invalid", n.B.Add(consume(m)))
}

func TestOPStack_NoMessageExecutesInAnActivationBlockThatComesAfterItsTime(t *testing.T) {
	if known.Bug(t, "executed-at-activation", `the activation block stands`) {
		return
	}
	const activation = genesisTime + 1
	n, v := alone(t, func(v *node) { v.follows(v.B).Activation = activation })
	b1 := n.B.Move(n.B.Head().ChildAt(activation+1, consume(n.A.Add(hello).Message(0))))
	var report api.BlockReport
	waitFor(t, "its judgment", func() bool {
		report, _ = v.client.BlockByHash(t.Context(), n.B.ID, b1.Hash)
		return report.Standing == api.InvalidBlock || report.Level >= api.CrossUnsafe
	})
	if report.Standing != api.InvalidBlock {
		t.Error("the activation block stands")
	}
}
