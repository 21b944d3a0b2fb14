//go:build twoworlds

// The tag "twoworlds", here and on other files, adds stories in which the same replies could need opposite answers. It
// is off in a plain `go test`. Turn it on for any full run of the stories, as `make test` does. See journal/gate.md and
// journal/bugs/b9-just-frozen.md.

package stories

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/test/chaintest"
)

// A1 is older than the batch. A2, and its consumer B1, are built after the batch was dropped. No moment has both the batch and B1.
func TestConflict_TwoWorldsABatchWasDroppedBeforeTheLastBlockThatItDisplacesWasBuilt(t *testing.T) {
	begin := func(t *testing.T) (*network, *node, *block) {
		n, v := withSlowBlocks(t, func(n *network) []*chain { return []*chain{n.S} })
		rival := n.A.Head().Child(emit("never published"))
		v.shows("cross-unsafe", n.A.Add(emit("older")))
		time.Sleep(2 * time.Second)
		return n, v, rival
	}
	t.Run("slow receipts", func(t *testing.T) {
		n, v, rival := begin(t)
		v.endpoints[n.S].Hold(chaintest.Receipts)
		batch := n.S.Add(post(rival))
		v.endpoints[n.S].Lag(batch)
		replace(batch)
		time.Sleep(1500 * time.Millisecond)
		_, b1 := n.pair()
		v.shows("cross-unsafe", b1)
		v.endpoints[n.S].Heal()
		v.outlasts(6*time.Second, b1)
		v.endpoints[n.S].Lag(nil)
		v.keeps("cross-unsafe", b1)
	})
	t.Run("a node that trails by under a second, and then freezes", func(t *testing.T) {
		n, v, rival := begin(t)
		v.endpoints[n.S].Lag(n.S.Head())
		batch := n.S.Add(post(rival))
		replace(batch)
		time.Sleep(200 * time.Millisecond)
		_, b1 := n.pair()
		v.shows("cross-unsafe", b1)
		time.Sleep(300 * time.Millisecond)
		v.endpoints[n.S].Lag(batch)
		v.outlasts(6*time.Second, b1)
		v.endpoints[n.S].Lag(nil)
		v.keeps("cross-unsafe", b1)
	})
}

// The displaced block is older than the batch, and only its consumer is newer than the drop.
func TestConflict_TwoWorldsABatchWasDroppedBeforeTheConsumerWasBuilt(t *testing.T) {
	n, v := withSlowBlocks(t, func(n *network) []*chain { return []*chain{n.S} })
	rival := n.A.Head().Child(emit("never published"))
	a1 := n.A.Add(hello)
	v.shows("cross-unsafe", a1)
	time.Sleep(2 * time.Second)
	v.endpoints[n.S].Hold(chaintest.Receipts)
	batch := n.S.Add(post(rival))
	v.endpoints[n.S].Lag(batch)
	replace(batch)
	time.Sleep(1500 * time.Millisecond)
	b1 := n.B.Add(consume(a1.Message(0)))
	v.shows("cross-unsafe", b1)
	v.endpoints[n.S].Heal()
	v.outlasts(6*time.Second, b1)
}

// In each of these stories all nodes of a source have only just frozen, and B1 is sound. Each has a twin with the same replies, in which a notice is due
// before the source's next block. See journal/gate.md. They pass only if Belay waits for that block, and is late in the twin.

func withSlowBlocks(t *testing.T, slow func(*network) []*chain) (*network, *node) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	for _, c := range slow(n) {
		v.follows(c).BlockTime = 12 * time.Second
	}
	v.start().seesMove(n.S)
	v.hears(n.A)
	return n, v
}

func TestConflict_TwoWorldsABatchWasDroppedBeforeTheBlockThatItDisplacesWasBuilt(t *testing.T) {
	n, v := withSlowBlocks(t, func(n *network) []*chain { return []*chain{n.S} })
	v.endpoints[n.S].Hold(chaintest.Receipts)
	batch := n.S.Add(post(n.A.Head().Child(emit("never published"))))
	v.endpoints[n.S].Lag(batch)
	replace(batch)
	time.Sleep(1500 * time.Millisecond)
	_, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	v.endpoints[n.S].Heal()
	v.outlasts(6*time.Second, b1)
	v.endpoints[n.S].Lag(nil)
	v.keeps("cross-unsafe", b1)
}

func TestConflict_TwoWorldsASlowChainAndSettlementBothFrozeAcrossAReorganization(t *testing.T) {
	n, v := withSlowBlocks(t, func(n *network) []*chain { return []*chain{n.S, n.A} })
	a1 := n.A.Add(hello)
	batch := n.S.Add(post(a1))
	v.shows("cross-safe", a1)
	v.endpoints[n.S].Lag(batch)
	v.endpoints[n.A].Lag(a1)
	replace(batch)
	b1 := n.B.Add(consume(n.A.Move(a1.Parent.Child(emit("new"))).Message(0)))
	v.outlasts(6*time.Second, b1)
	v.endpoints[n.S].Lag(nil)
	v.endpoints[n.A].Lag(nil)
	v.hears(n.S)
	defer n.keepProducing(n.S, 12*time.Second)() // Its new branch proves nothing until it grows.
	defer n.keepProducing(n.A, 12*time.Second)()
	v.shows("cross-unsafe", b1)
}

func TestConflict_TwoWorldsASlowChainFrozeBeforeItFollowedABatchThatIsDropped(t *testing.T) {
	n, v := withSlowBlocks(t, func(n *network) []*chain { return []*chain{n.S, n.A} })
	posted := n.A.Head().Child(hello)
	batch := n.S.Add(post(posted))
	b1 := n.B.Add(consume(posted.Message(0)))
	v.shows("cross-unsafe", b1)
	v.endpoints[n.A].Lag(n.A.Add(emit("its own")))
	n.A.Move(posted)
	replace(batch)
	v.outlasts(6*time.Second, b1)
	v.endpoints[n.A].Lag(nil)
	v.keeps("cross-unsafe", b1)
}
