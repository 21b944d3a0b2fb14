package stories

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
	"github.com/meridian-network/belay/test/known"
)

// One voter matches B1 with A1, and is paused before it has reported that. The others cannot read B1. Meanwhile
// A1 is rolled back, and A is finalized so far beyond it that the core forgets A1.
func TestCascade_AMatchFromBeforeALongPauseFinalizesNoConsumerOfARolledBackLog(t *testing.T) {
	n, voters := threeVoters(heavy(t))
	awake, sleeper := voters[0], voters[2]
	a1 := n.A.Add(hello)
	sleeper.says(a1.Message(0), "valid cross-unsafe")
	for _, v := range voters[:2] {
		v.endpoints[n.B].Tamper(chaintest.Receipts, half)
	}
	// B1 also waits for C1, so its links are held back for 300 ms. Its receipts go out once every voter has the block.
	c1 := n.C.Head().Child(hello)
	sleeper.endpoints[n.B].Hold(chaintest.Receipts)
	b1 := n.B.Add(consume(a1.Message(0)), consume(c1.Message(0)))
	sleeper.meetsFault(n.B, 1)
	sleeper.shows("needs receipts B1", b1)
	sleeper.endpoints[n.B].Heal()
	time.Sleep(150 * time.Millisecond)
	sleeper.pause()

	later := append([]*block{replace(a1)}, grow(n.A, 2060)...)
	awake.shows("rolled-back", a1) // B1 stays, as nobody who is awake has read it.
	n.S.Finalize(n.S.Add(post(later...), post(n.C.Move(c1)), post(b1)))
	awake.shows("finalized", later[2060], c1)
	awake.says(a1.Message(0), "invalid no-such-log")

	sleeper.wake()
	n.A.KeepFilling(t)
	eventually(t, "B1", "invalid", func() string {
		standing := awake.standing(b1)
		if standing == "finalized" {
			t.Fatalf("B1 is finalized, though of the message that it consumes the same validator says: %s", awake.ask(checkOf(a1.Message(0), api.LocalUnsafe)))
		}
		return standing
	})
}

// The twin has the same log, and is named by a notice, but was never live. The real source's receipts are slow.
func TestCascade_NoConsumerFallsWithABlockThatWasOnlyOffBranch(t *testing.T) {
	n, v := alone(t)
	a1 := n.A.Head().Child(hello)
	v.endpoints[n.A].Hold(chaintest.Calls(`Receipts","params":["` + a1.Hash.Hex()))
	n.S.Add(post(n.A.Move(a1)))
	b1 := n.B.Add(consume(a1.Message(0)))
	v.shows("needs source A1", b1)
	n.A.Move(a1.Parent.Child(hello))
	v.keeps("needs source A1", b1)
	v.endpoints[n.A].Heal()
	v.told("settlement-conflict A1': A1")
	n.A.Move(a1)
	v.shows("cross-unsafe", b1)
}

// dropsUnread has A publish a block with some log, and rewind before anyone has read that. Its node then no longer serves the block.
// B consumes hello from that height, which A has in twin.
func dropsUnread(t *testing.T, log chaintest.Log) (n *network, v *node, twin, b1 *block) {
	n, v = alone(t)
	v.endpoints[n.A].Tamper(chaintest.Receipts, func(string) string { return "" })
	a1 := n.A.Add(log)
	twin = a1.Parent.Child(hello)
	b1 = n.B.Add(consume(twin.Message(0)))
	v.shows("needs receipts A1", a1)
	n.A.Move(a1.Parent)
	n.A.Forget(a1)
	must(t, v.sequencerOf(n.A).AnnounceRewind(t.Context(), n.A.ID, a1.Block, a1.End()))
	v.shows("rolled-back", a1)
	v.endpoints[n.A].Heal()
	return n, v, twin, b1
}

func TestCascade_AConsumerFallsWithASourceThatWasDroppedBeforeItWasRead(t *testing.T) {
	if known.Bug(t, "C-unread-source", `10 s after the rollback, B1 is needs source A1`) {
		return
	}
	_, v, _, b1 := dropsUnread(t, hello)
	if time.Sleep(10 * time.Second); v.standing(b1) != "invalid" {
		t.Errorf("10 s after the rollback, %v is %s", b1, v.standing(b1))
	}
}

// The other world. The dropped block did not have the log, and the next one of that timestamp does.
func TestCascade_AConsumerStandsIfItsLogComesAfterAnUnreadBlockWasDropped(t *testing.T) {
	n, v, twin, b1 := dropsUnread(t, emit("another"))
	v.outlasts(2*time.Second, b1)
	n.A.Move(twin)
	v.shows("cross-unsafe", b1)
}

func TestCascade_AWaitingBlockFallsWithItsOtherSource(t *testing.T) {
	n, v := alone(t)
	a1 := n.A.Add(hello)
	v.shows("cross-unsafe", a1)
	b1 := n.B.Add(consume(a1.Message(0)), consume(n.C.Head().Foresee(0, hello)))
	v.shows("needs source C1", b1)

	replace(a1)
	v.told("rollback A1: A0 B0")
}

func TestCascade_ABlockNumberFarBeyondTheHeadDoesNotWaitForEver(t *testing.T) {
	n, v := alone(t, countSeconds)
	n.A.Pause()
	far := n.A.Head().Foresee(0, hello)
	far.Identifier.BlockNumber = 1 << 62
	b1 := n.B.Add(consume(far))
	v.keeps("needs source A4611686018427387904", b1)

	// More blocks may share the message's timestamp. Once the source has passed that, none can have it.
	n.A.Add()
	v.keeps("needs source A4611686018427387904", b1)
	n.A.Resume()
	n.A.Add()
	v.told("invalid-message B1: B0")
	v.says(far, "invalid no-such-log")
}
