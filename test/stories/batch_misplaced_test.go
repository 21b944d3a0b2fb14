package stories

import (
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/meridian-network/belay/test/chaintest"
)

// Reading their headers would take over an hour.
func TestBatch_AStreamOfMisplacedBatchesHidesNoRollback(t *testing.T) {
	n, v := alone(heavy(t))
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	v.endpoints[n.A].Tamper("eth_getBlockByHash", func(reply string) string {
		time.Sleep(250 * time.Millisecond)
		return reply
	})
	var batches []chaintest.Log
	for misplaced := a1.Child(); len(batches) < 16000; {
		batches = append(batches, misnumbered(a1.Parent, misplaced))
	}
	n.S.Add(batches...)
	replace(a1)
	v.shows("invalid", b1)
}

// Its header is withheld. Belay must not advise a void of that hash, which would undo the real block.
func TestBatch_AHashThatIsPostedAgainHigherUpIsMisplaced(t *testing.T) {
	n, v := alone(t)
	a1, a2 := n.A.Add(hello), n.A.Add(hello)
	n.S.Add(post(a1, a2))
	v.shows("cross-safe", a2)
	v.endpoints[n.A].Tamper(chaintest.Calls(a1.Hash.Hex()), func(string) string { return `{"jsonrpc":"2.0","id":1,"result":null}` })
	v.stop()
	v.start()
	a3 := a2.Child(hello)
	n.S.Add(misnumbered(a2, a1), post(a3))
	n.A.Move(a3)
	v.shows("cross-safe", a3, a1)
}

// The node has forgotten the branch that it left, but Belay has read where that hash belongs.
func TestBatch_TheHashOfAFallenBlockAtAnotherHeightDisplacesNothing(t *testing.T) {
	n, v := alone(t)
	a1, a2 := n.A.Add(hello), n.A.Add(hello)
	v.shows("cross-unsafe", a2)
	rival := n.A.Move(a1.Parent.Child(emit("other")))
	n.A.Add()
	v.shows("cross-unsafe", rival)
	v.endpoints[n.A].Tamper(chaintest.Calls(a2.Hash.Hex()), func(string) string { return `{"jsonrpc":"2.0","id":1,"result":null}` })
	v.stop()
	v.start()
	n.S.Add(misnumbered(a1.Parent, a2), post(rival))
	v.shows("cross-safe", rival)
	v.told("rollback A1: A0")
}

// X consumes a log of its true ancestor, which the branch that the batch puts it on does not have.
func TestBatch_NoBlockIsRefutedAboveOneThatMayBeMisplaced(t *testing.T) {
	n, v := alone(t)
	a1 := n.A.Add(hello)
	v.shows("cross-unsafe", a1)
	z := a1.Parent.Child(emit("other"))
	y := z.Child()
	x := y.Child(consume(z.Message(0)))
	v.endpoints[n.A].Hold(chaintest.Calls(y.Hash.Hex()))
	before := n.S.Head()
	n.S.Add(post(a1), misnumbered(a1, y, x))
	v.keeps("needs receipts A2", x)
	v.endpoints[n.A].Heal()
	n.S.Move(before.Child().Child())
	n.A.Move(x)
	v.shows("cross-unsafe", x)
}

// X is read while it stands on its real parent. That proves misplaced, and in the same step the next batch puts X on another.
func TestBatch_ABlockThatABatchMovesToAWrongParentIsNotRefuted(t *testing.T) {
	n, v := alone(t)
	a1 := n.A.Add(hello)
	v.shows("cross-unsafe", a1)
	z := a1.Parent.Child(emit("other"))
	y, a2 := z.Child(), a1.Child()
	x := y.Child(consume(z.Message(0)))
	v.endpoints[n.A].Hold(chaintest.Calls(y.Hash.Hex()))
	n.S.Add(post(a1), misnumbered(a1, y, x), misnumbered(a1, a2, x))
	v.keeps("needs receipts A2", x)
	v.endpoints[n.A].Heal()
	v.shows("cross-safe", a2)
	v.shows("unknown", x)
	v.told()
}

func TestBatch_APauseDoesNotUseUpTheWaitForAMisplacedBlocksHeader(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	skipped := a1.Child()
	v.endpoints[n.A].Tamper(chaintest.Calls(skipped.Hash.Hex()), func(string) string {
		v.signal(syscall.SIGSTOP)
		return "" // The first request fails as the pause begins, so there must be a second.
	})
	n.S.Add(misnumbered(a1.Parent, skipped))
	v.meetsFault(n.A, 1)
	v.pause()
	v.endpoints[n.A].Heal()
	time.Sleep(5 * time.Second)
	v.wake()
	v.keeps("cross-unsafe", b1)
	v.told()
}

// The batcher skips a block by mistake, and then posts the right batch. Every node serves every block.
func TestBatchThatIsOffByOneIsSkipped(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	a2 := n.A.Add(hello)
	v.shows("cross-unsafe", b1, a2)
	n.S.Add(misnumbered(a1.Parent, a2))
	n.S.Finalize(n.S.Add(post(a1, a2), post(b1)))
	v.shows("finalized", a2, b1)
	v.told()
}

// None of these blocks may be fetched again and again.
func TestBatchOfOldHashesAtNewHeightsEnds(t *testing.T) {
	n, v := alone(t)
	old := grow(n.A, 128)
	n.S.Add(post(old...))
	v.shows("cross-safe", n.A.Head())

	n.S.Add(misnumbered(n.A.Head(), old...))
	next := n.A.Head().Child(hello)
	n.S.Finalize(n.S.Add(post(next)))
	v.shows("finalized", next)
	v.told()
}

// The digester must not take the second for the first, whose place it has already refused.
func TestBatch_AHashThatIsMisplacedTwiceStopsNothing(t *testing.T) {
	n, v := alone(t)
	a := grow(n.A, 2)
	v.shows("cross-unsafe", a[1])
	next := a[1].Child(hello)
	n.S.Add(post(a...), misnumbered(a[1], a[0], a[1]), misnumbered(a[1], a[1]), misnumbered(a[1], next.Child(), next), post(next))
	v.shows("cross-safe", next)
	v.told()
}

// The misplaced block is so new that the chain's node does not serve it yet.
func TestBatchThatIsOffByOneWaitsForANodeThatTrails(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	a2, first := a1.Child(hello), new(atomic.Bool)
	v.endpoints[n.A].Tamper(chaintest.Calls(a2.Hash.Hex()), func(reply string) string {
		if first.CompareAndSwap(false, true) {
			return half(reply)
		}
		return reply
	})
	n.S.Add(misnumbered(a1.Parent, a2), post(a1, a2))
	v.shows("cross-safe", a2)
	v.told()
}
