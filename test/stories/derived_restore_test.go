package stories

import (
	"path/filepath"
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
)

// The backup has B1 invalid. The lost log judged it afresh, and finalized it with its consumer, whose chain is not
// derived. Their source is slow to be read again.
func TestDerived_WhatWasJudgedAfreshAndFinalizedSinceABackupStandsAfterARestore(t *testing.T) {
	n, v, _ := withOpNode(t, chainB)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	v.shows("cross-unsafe", replace(a1))
	restore := v.backUp()
	again := n.A.Move(a1.Parent.Child(hello))
	n.S.Finalize(n.derive(b1))
	n.B.Finalize(b1)
	v.comesBack("cross-unsafe", b1)
	c1 := n.C.Add(consume(b1.Message(0)))
	n.S.Finalize(n.S.Add(post(again), post(c1)))
	v.shows("finalized", c1)

	restore()
	v.endpoints[n.A].Hold(chaintest.Everything)
	n.ticks(n.S)
	v.confirm()
	for range 2 { // One chance is to hear B's safe head, and the other to draw conclusions.
		waitFor(t, "the validator to have had its chance", v.hadItsChance())
	}
	if head := v.status().Chains[1].Heads.Finalized; head != nil {
		t.Errorf("B's finalized head is %v, and was B1", head)
	}
	v.endpoints[n.A].Heal()
	v.neverShowsLess(again, b1, c1)
}

// The backup holds B1 invalid. Until B's nodes say how far it is safe, nobody knows that it has stood since.
func TestDerived_ADeclaredLinkToABackupsInvalidBlockWaitsForItsChainsSafeHead(t *testing.T) {
	n, v, _ := withOpNode(t, chainB)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	v.shows("cross-unsafe", n.A.Move(a1.Parent.Child(hello)))
	v.shows("invalid", b1)
	restore := v.backUp()

	n.B.MakeSafe(nil)
	restore()
	v.confirm()
	v.endpoints[n.B].Hold(chaintest.Receipts) // With B2's logs, C1 would be judged by its message alone.
	b2 := n.B.Add(hello)
	c1 := n.C.Add(consume(b2.Message(0)))
	v.shows("invalid", b2)
	v.shows("needs source B2", c1)
	v.declares(c1, b2)
	v.keeps("needs source B2", c1)

	v.endpoints[n.B].Heal()
	n.B.MakeSafe(b1)
	v.shows("cross-unsafe", c1)
}

// The lost log finalized A1 and its consumer. Only A's nodes knew that A1 was posted, and they are gone.
func TestDerived_RetiringADeadChainAfterARestoreUndoesNoConsumer(t *testing.T) {
	for name, hasA1 := range map[string]bool{"the backup has the source": true, "the backup lacks it": false} {
		t.Run(name, func(t *testing.T) {
			n, v, _ := withOpNode(t, chainA)
			backup := filepath.Join(t.TempDir(), "backup")
			if !hasA1 {
				v.saveBackup(backup)
			}
			a1, b1 := n.pair()
			v.shows("cross-unsafe", b1)
			if hasA1 {
				v.saveBackup(backup)
			}
			n.S.Finalize(n.derive(a1))
			n.A.Finalize(a1)
			v.shows("finalized", a1)
			n.S.Finalize(n.S.Add(post(b1)))
			v.shows("finalized", b1)

			v.restoreAndRetireA(backup)
			v.waitsForAVoid(b1)
			if head := v.status().Chains[0].Heads.Finalized; head != nil {
				t.Errorf("A's finalized head is %v, and was A1", head)
			}

			rebuilt := replace(b1)
			v.shows("cross-unsafe", rebuilt)
			n.S.Finalize(n.S.Add(post(rebuilt)))
			v.answers(checkOf(rebuilt.Chain.Add(hello).Message(0), api.CrossUnsafe), "valid cross-unsafe")
			v.shows("finalized", rebuilt)
		})
	}
}
