package stories

import (
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
)

// fillsBacklog is as many hashes as the core holds for one chain.
const fillsBacklog = 16384

func TestJunkHidesNoBatchFromARollback(t *testing.T) {
	n, v := alone(t)
	a1, a2 := n.A.Add(hello), n.A.Add(hello)
	b1 := n.B.Add(consume(a2.Message(0)))
	v.shows("cross-unsafe", b1)
	n.S.Add(post(a1), junk(a2.Child(), fillsBacklog))
	v.shows("cross-safe", a1)
	n.S.Add(post(a2), post(b1))
	must(t, v.sequencerOf(n.A).AnnounceRewind(t.Context(), n.A.ID, a2.Block, a2.Block))
	replace(a2)
	v.told("settlement-conflict A2': A2")
	v.keeps("cross-safe", a2, b1)
}

// A1 needs B1, which needs A2, so nothing is final until the batch behind the junk is read.
func TestJunkHidesNoBatchThatFinalityNeeds(t *testing.T) {
	n, v := alone(t)
	a1 := n.A.Add(consume(n.B.Head().Foresee(0, hello)))
	a2 := n.A.Move(a1.ChildAt(a1.Time, hello))
	b1 := n.B.Add(hello, consume(a2.Message(0)))
	v.shows("cross-unsafe", a1, a2, b1)
	n.S.Add(post(a1), junk(a2.Child(), fillsBacklog))
	n.S.Finalize(n.S.Add(post(a2), post(b1)))
	v.shows("finalized", a1, a2, b1)
}

func TestABatchThatWasShedWithJunkCountsOnceItsRivalIsVoided(t *testing.T) {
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

func TestABacklogHoldsNoOtherChainBackAfterARestore(t *testing.T) {
	n, v := alone(heavy(t))
	restore := v.backUp()
	b1 := n.B.Add(hello)
	n.S.Finalize(n.S.Add(post(b1), junk(n.A.Head(), 40000)))
	v.shows("finalized", b1)
	restore()
	v.confirm()
	for _, halt := range v.status().Halts {
		v.resume(api.ResumeRequest{Halt: halt.Number})
	}
	v.says(n.B.Add(hello).Message(0), "valid cross-unsafe")
}

// Reading their headers would take over an hour.
func TestAStreamOfMisplacedBatchesHidesNoRollback(t *testing.T) {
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

// Its header is withheld, so the advice used to be to void that hash, which undid the real block.
func TestAHashThatIsPostedAgainHigherUpIsMisplaced(t *testing.T) {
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
func TestTheHashOfAFallenBlockAtAnotherHeightDisplacesNothing(t *testing.T) {
	n, v := alone(t)
	a1, a2 := n.A.Add(hello), n.A.Add(hello)
	v.shows("cross-unsafe", a2)
	rival := n.A.Move(a1.Parent.Child(emit("other")))
	v.shows("cross-unsafe", rival)
	v.endpoints[n.A].Tamper(chaintest.Calls(a2.Hash.Hex()), func(string) string { return `{"jsonrpc":"2.0","id":1,"result":null}` })
	v.stop()
	v.start()
	n.S.Add(misnumbered(a1.Parent, a2), post(rival))
	v.shows("cross-safe", rival)
	v.told("rollback A1: A0")
}

func TestTheDiagnosisBlamesTheBlockThatNamesAnUnbuiltSource(t *testing.T) {
	n, v := alone(t)
	m := n.C.Add(hello).Message(0)
	m.Identifier.BlockNumber, m.Identifier.Timestamp = 1_000_000, genesisTime+40_000
	a1 := n.A.Add(hello, consume(m))
	n.B.Add(consume(a1.Message(0)))
	var troubles []api.Trouble
	waitFor(t, "a stall", func() bool {
		troubles = v.status().Diagnosis
		return len(troubles) > 0 && troubles[0].Kind == api.TroubleStalled
	})
	if got := troubles[0]; len(troubles) > 1 || got.ChainID != n.A.ID || !strings.Contains(got.Advice, a1.Hash.Hex()) {
		t.Fatalf("the diagnosis is %+v", troubles)
	}
}

// X consumes a log of its true ancestor, which the branch that the batch puts it on does not have.
func TestNoBlockIsRefutedAboveOneThatMayBeMisplaced(t *testing.T) {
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
func TestABlockThatABatchMovesToAWrongParentIsNotRefuted(t *testing.T) {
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

// Every announcement undoes one more block from the top, faster than the node answers. Each ends at a block that
// Belay has never seen, since one whose last block has fallen already is taken for a late one, and does nothing.
func TestAStreamOfAnnouncementsHidesNoDeeperRollback(t *testing.T) {
	for _, to := range []string{"a rival", "a branch that it had left", "a rival of a posted block", "a lower head"} {
		t.Run(to, func(t *testing.T) {
			n, v := alone(t)
			a1 := n.A.Add(hello)
			n.S.Add(post(a1))
			left := n.A.Add(emit("left"))
			v.shows("cross-unsafe", left)
			n.A.Move(a1)
			_, b1 := n.pair()
			a := grow(n.A, 1400)
			v.shows("cross-unsafe", b1, n.A.Head())
			v.endpoints[n.A].Tamper(chaintest.Heads, func(reply string) string {
				time.Sleep(30 * time.Millisecond)
				return reply
			})
			heads := map[string]*block{"a rival": a1.Child(), "a branch that it had left": left.Child(), "a rival of a posted block": a1.Parent.Child(), "a lower head": a1}
			sequencer, tick := v.sequencerOf(n.A), time.Tick(22*time.Millisecond)
			var calls sync.WaitGroup
			defer calls.Wait()
			for k := len(a) - 1; v.standing(b1) != "invalid"; k-- {
				if <-tick; k == len(a)-10 {
					n.A.Move(heads[to])
				} else if k == 0 {
					t.Fatal("the rollback was hidden until the announcements ran out")
				}
				calls.Go(func() {
					params := announcement(n.A, a[k].Block, api.Block{Number: 5000, Hash: a[k].Hash}, uint64(len(a)-k))
					_ = sequencer.Call(t.Context(), nil, "belay_announceRewind", params...)
				})
			}
		})
	}
}

// The twin has the same log, and is named by a notice, but was never live. The real source's receipts are slow.
func TestNoConsumerFallsWithABlockThatWasOnlyAstray(t *testing.T) {
	n, v := alone(t)
	a1 := n.A.Head().Child(hello)
	v.endpoints[n.A].Hold(chaintest.Calls(`Receipts","params":["` + a1.Hash.Hex()))
	n.S.Add(post(n.A.Move(a1)))
	b1 := n.B.Add(consume(a1.Message(0)))
	v.shows("needs source A1", b1)
	n.A.Move(a1.Parent.Child(hello))
	v.told("settlement-conflict A1': A1")
	v.keeps("needs source A1", b1)
	v.endpoints[n.A].Heal()
	n.A.Move(a1)
	v.shows("cross-unsafe", b1)
}

// Each forgery once had the source block read again, all at once, which swamped the source's node.
func TestManyForgeriesOfOneChainHaveTheirSourceReadOnlyAFewTimes(t *testing.T) {
	n, v := alone(t)
	a1 := n.A.Head().Child(hello)
	var reads atomic.Int64
	v.endpoints[n.A].Tamper(chaintest.Receipts, func(reply string) string {
		if strings.Contains(reply, a1.Hash.Hex()) {
			reads.Add(1)
			time.Sleep(500 * time.Millisecond)
		}
		return reply
	})
	forgers := []*block{n.B.Head()}
	for k := range 300 {
		forgers = append(forgers, forgers[k].ChildAt(a1.Time, consume(forged(a1.Message(0)))))
	}
	n.B.Move(forgers[300])
	v.keeps("needs source A1", forgers[1])
	n.A.Move(a1)
	v.shows("invalid", forgers[1])
	if reads.Load() > 60 {
		t.Errorf("the source was read %d times", reads.Load())
	}
}

func TestAPauseDoesNotUseUpTheWaitForAMisplacedBlocksHeader(t *testing.T) {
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

// The chain stays on the block, whose logs are never read.
func TestAVoidEndsTheWaitForAPublishedBlockThatCannotBeRead(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	v.config.Tuning.MaxBlockLogs = 2
	v.start()
	a1 := n.A.Add(hello, hello, hello)
	b1 := n.B.Add(consume(a1.Message(0)))
	v.voidsAsAdvised(a1)
	v.shows("invalid", b1)
	for _, trouble := range v.status().Diagnosis {
		if strings.Contains(trouble.Advice, "belay void") {
			t.Errorf("the advice is still %q", trouble.Advice)
		}
	}
}

// The request for the receipts is never answered, and would time out only after a minute.
func TestAFetchThatWasLostInAPartitionIsRepeatedOnceItHeals(t *testing.T) {
	n, v := alone(t)
	v.hears(n.A)
	e := v.endpoints[n.A]
	e.Tamper(chaintest.Receipts, func(reply string) string {
		<-t.Context().Done()
		return reply
	})
	a1 := n.A.Add(hello)
	v.shows("needs receipts A1", a1)
	v.meetsFault(n.A, 1)
	e.Hold(chaintest.Heads)
	v.has(n.A, api.ProblemSilent)
	e.Heal()
	healed := time.Now()
	if v.shows("cross-unsafe", a1); time.Since(healed) > 20*time.Second {
		t.Errorf("recovery took %v", time.Since(healed))
	}
}
