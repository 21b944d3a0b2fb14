package stories

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
)

// The sequencer's node comes back one block lower, and stays there for longer than a dip. Both replicas keep rising.
func TestNode_ASequencersNodeThatStaysBehindCausesNoRetry(t *testing.T) {
	n, v, nodes := replicated(t)
	a := grow(n.A, 2)
	v.shows("cross-unsafe", a[1])
	v.hears(n.A)
	nodes[0].Lag(a[0])
	defer n.keepProducing(n.A, time.Second)()
	b1 := n.B.Add(consume(a[1].Message(0)))
	time.Sleep(10 * time.Second)
	inARow := 0 // A moment of valid answers after each new block is not enough.
	waitFor(t, "a second of valid answers", func() bool {
		if inARow++; v.ask(checkOf(b1.Message(0), api.LocalUnsafe)) != "valid cross-unsafe" {
			inARow = 0
		}
		return inARow >= int(time.Second/lookPace)
	})
	v.told()
}

// The chain is on A1 again, and both replicas show it.
func TestNode_ASequencersNodeThatRestartsBehindShowsNoLogAbsent(t *testing.T) {
	n, v, nodes, a1, _ := wentBack(t)
	nodes[0].Lag(a1.Parent)
	v.hears(n.A)
	v.withholds(a1.Message(0))
}

func TestNodeThatRestartsBehindShowsNoRollback(t *testing.T) {
	for name, back := range map[string]int{"two blocks": 2, "below finality": 6} {
		t.Run(name, func(t *testing.T) {
			n, v := alone(t)
			a := append([]*block{n.A.Head()}, grow(n.A, 6)...)
			n.S.Finalize(n.S.Add(post(a[1:4]...)))
			b1 := n.B.Add(consume(a[6].Message(0)))
			c1 := n.C.Add(consume(b1.Message(0)))
			v.shows("finalized", a[3])
			v.shows("cross-unsafe", c1)

			// Meanwhile its blocks are in doubt, and so is all that depends on them.
			for _, head := range a[6-back : 6] {
				v.endpoints[n.A].Lag(head)
				v.hears(n.A)
			}
			v.withholds(a[6].Message(0), b1.Message(0), c1.Message(0))

			v.endpoints[n.A].Lag(nil)
			v.says(c1.Message(0), "valid cross-unsafe")
			v.told()
		})
	}
}

func TestNode_ARewindThatOnlyTheSequencersNodeShowsIsReportedThoughNoRivalComes(t *testing.T) {
	n, v, nodes := replicated(t)
	nodes[2].Hold(chaintest.Everything) // So that the block is agreed only once the sequencer's node has shown it.
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	nodes[2].Heal()

	rewind(nodes, a1, a1.Parent)
	v.told("rollback A1: A0 B0")
	c1 := n.C.Add(consume(a1.Message(0)))
	v.withholds(a1.Message(0), c1.Message(0)) // The replicas still show it, and the sequencer's node may only be behind.
	nodes[1].Lag(nil)
	v.says(a1.Message(0), "invalid rolled-back")
	n.A.Add()
	v.shows("invalid", c1)
}

func TestNode_ObeyingANoticeWhileReplicasTrailIsNoSecondRollback(t *testing.T) {
	n, v, nodes := replicated(t)
	a1, b1 := n.A.Add(hello), n.B.Add(hello)
	a2 := n.A.Add(consume(b1.Message(0)))
	v.shows("cross-unsafe", a2)
	replace(b1)
	v.told("rollback B1: A1 B0")

	rewind(nodes, a2, a1)
	v.keeps("cross-unsafe", a1)
	a2 = n.A.Add(hello)
	v.keeps("cross-unsafe", a1)
	nodes[2].Lag(nil)
	v.shows("cross-unsafe", a2)
	v.owes(n.A, "nothing")
	v.told("rollback B1: A1 B0")
}
