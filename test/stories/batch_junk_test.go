package stories

import (
	"encoding/binary"
	"flag"
	"testing"

	"github.com/meridian-network/belay/api"
)

// fillsBacklog is as many hashes as the core holds for one chain.
const fillsBacklog = 16384

func TestBatch_JunkHidesNoBatchFromARollback(t *testing.T) {
	n, v := alone(t)
	a1, a2 := n.A.Add(hello), n.A.Add(hello)
	b1 := n.B.Add(consume(a2.Message(0)))
	v.shows("cross-unsafe", b1)
	n.S.Add(post(a1), junk(a2.Child(), fillsBacklog))
	v.shows("cross-safe", a1)
	n.S.Add(post(a2), post(b1))
	must(t, v.sequencerOf(n.A).AnnounceRewind(t.Context(), n.A.ID, a2.Block, a2.End()))
	replace(a2)
	v.told("settlement-conflict A2': A2")
	v.keeps("cross-safe", a2, b1)
}

// A1 needs B1, which needs A2, so nothing is final until the batch behind the junk is read.
func TestBatch_JunkHidesNoBatchThatFinalityNeeds(t *testing.T) {
	n, v := alone(t, countSeconds)
	a1 := n.A.Add(consume(n.B.Head().Foresee(0, hello)))
	a2 := n.A.Move(a1.ChildAt(a1.Time, hello))
	b1 := n.B.Add(hello, consume(a2.Message(0)))
	v.shows("cross-unsafe", a1, a2, b1)
	n.S.Add(post(a1), junk(a2.Child(), fillsBacklog))
	n.S.Finalize(n.S.Add(post(a2), post(b1)))
	v.shows("finalized", a1, a2, b1)
}

func TestBatchThatWasShedWithJunkCountsOnceItsRivalIsVoided(t *testing.T) {
	n, v := alone(t)
	a1 := n.A.Add(hello)
	rival := a1.Child(hello)
	a2 := n.A.Add(emit("the first"))
	n.S.Add(post(a1), post(a2), junk(a2.Child(), fillsBacklog), post(rival))
	b1 := n.B.Add(hello)
	n.S.Add(post(b1))
	v.shows("cross-safe", a2, b1)
	_, err := v.admin.VoidBlock(t.Context(), api.VoidRequest{ChainID: n.A.ID, Hash: a2.Hash, Reason: "a test"})
	must(t, err)
	n.A.Move(rival)
	v.shows("cross-safe", rival, a1)
}

func TestBatch_AHugeBatchOfJunkStopsNoChain(t *testing.T) {
	n, v := alone(heavy(t))
	a1, b1 := n.A.Add(hello), n.B.Add(hello)
	v.shows("cross-unsafe", a1, b1)

	// The junk extends nothing, so A's real batch behind it counts too.
	n.S.Add(junk(a1.Child().Child(), 140_000), post(a1), post(b1))
	v.shows("cross-safe", b1, a1)
	v.told()
}

func TestBatch_JunkThatExtendsItsChainStopsNoOther(t *testing.T) {
	n, v := alone(heavy(t))
	a1 := n.A.Add(hello)
	v.shows("cross-unsafe", a1)
	n.S.Add(post(a1), junk(a1, 140_000))
	v.shows("cross-safe", a1)

	b1 := n.B.Add(consume(a1.Message(0)))
	n.S.Finalize(n.S.Add(post(b1)))
	v.shows("finalized", a1, b1)
	v.has(n.A, api.ProblemBacklog)
}

var vastHashes = flag.Uint64("vast-hashes", 1<<18+1, "the length of a vast batch")

// The junk extends nothing, so no chain has any use for it. The validator has too little memory to decode it.
func TestBatch_AVastBatchOfJunkStopsNoChain(t *testing.T) {
	n := newNetwork(heavy(t))
	v := n.configure("validator-0")
	v.config.Limits.MemoryMB = 256
	v.start()
	a1, b1 := n.A.Add(hello), n.B.Add(hello)
	v.shows("cross-unsafe", a1, b1)

	vast := post(a1.Child().Child())
	vast.Data = append(binary.BigEndian.AppendUint64(vast.Data[:120], *vastHashes), make([]byte, 32**vastHashes)...)
	n.S.Add(vast, post(a1))
	n.S.Add(post(b1))
	v.shows("cross-safe", b1, a1)
	v.says(n.B.Add(hello).Message(0), "valid cross-unsafe")
	v.told()
}

// A's batcher once posts a hash of zeros. The cluster skips it, and finalizes A's real blocks. A restore then voids
// that hash, as it does whatever was posted and left. From then on anyone may ask about that height.
func TestBatch_AskingAboutAHeightAtWhichAZeroHashWasPostedCrashesNothing(t *testing.T) {
	n, v := alone(t)
	restore := v.backUp()
	a := grow(n.A, 2)
	v.shows("cross-unsafe", a...)
	zero := &block{Chain: n.A, Parent: a[0].Parent, Block: api.Block{Number: a[0].Number}}
	n.S.Add(post(zero))
	n.S.Finalize(n.S.Add(post(a...)))
	v.shows("finalized", a[1])

	restore(zero)
	v.confirm()
	v.shows("finalized", a[1])
	waitFor(t, "a report of the final block, by its number", func() bool {
		report, err := v.client.BlockByNumber(t.Context(), n.A.ID, a[0].Number)
		select {
		case <-v.exited:
			t.Fatal("one call of belay_block, with no key, has crashed the validator")
		default:
		}
		return err == nil && report.Block == a[0].Block && report.Level == api.Finalized
	})
}
