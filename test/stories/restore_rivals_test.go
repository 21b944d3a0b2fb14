package stories

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
)

// finalWithItsSourcesRival demands a standing of B1, which is cross-unsafe in a backup. Its source is then replaced by one
// with the same log, and both batches are final by the time that the restore is confirmed.
func finalWithItsSourcesRival(t *testing.T, want string, options ...func(*node)) {
	n, v := alone(t, options...)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	v.backUp()()
	rival := n.A.Move(a1.Parent.Child(hello))
	n.S.Finalize(n.S.Add(post(rival), post(b1)))
	v.confirm()
	v.shows("finalized", rival)
	var got string
	waitFor(t, "B1 to be judged", func() bool { got = v.standing(b1); return got == "invalid" || got == "finalized" })
	if got != want {
		t.Errorf("B1 is %s, and not %s", got, want)
	}
}

// The archive shows that no other restore came between.
func TestRestore_AConsumerInTheBackupFallsThoughItIsFinalWithItsSourcesRival(t *testing.T) {
	finalWithItsSourcesRival(t, "invalid", withStore)
}

// Had another restore finalized B1 meanwhile, as in TestRestore_ASecondRestoreUndoesNothingThatTheFirstFinalized,
// the backup and the chains would be just the same.
func TestRestore_WithNoArchiveAConsumerInTheBackupStandsIfItIsFinalWithItsSourcesRival(t *testing.T) {
	finalWithItsSourcesRival(t, "finalized")
}

// B1 fell with A1, whose log has reappeared. Its rival and C1 were finalized. The restore sees none of that, as settlement's node is behind.
func TestRestore_NoAbandonChoosesBetweenRivalsThatARestoreMissed(t *testing.T) {
	n, v := alone(t)
	backup, atBackup := filepath.Join(t.TempDir(), "backup"), n.S.Head()
	v.saveBackup(backup)
	a1, b1 := n.pair()
	n.S.Add(post(b1))
	v.shows("cross-unsafe", b1)
	a1 = n.A.Move(a1.Parent.Child(hello))
	v.shows("invalid", b1)
	rebuilt := n.B.Move(b1.Parent.Child(emit("rebuilt")))
	c1 := n.C.Add(consume(rebuilt.Message(0)))
	n.S.Finalize(n.S.Add(post(a1), post(rebuilt), post(c1)))
	v.shows("finalized", rebuilt, c1)

	v.stop()
	v.endpoints[n.S].Lag(atBackup)
	v.follows(n.S).BlockTime = noBlockTime // With one, the restore refuses a node that stands still.
	v.restoreFrom(backup)
	v.endpoints[n.S].Lag(nil)
	v.start().confirm()
	v.shows("finalized", a1)
	_, err := v.admin.AbandonChain(t.Context(), api.AbandonRequest{ChainID: n.B.ID, Force: true, Reason: "a story"})
	must(t, err)
	if !slices.ContainsFunc(v.status().Diagnosis, func(t api.Trouble) bool { return strings.Contains(t.Text, rebuilt.Hash.Hex()) }) {
		t.Fatalf("the operator is not asked which block fell: %+v", v.status().Diagnosis)
	}
	_, err = v.admin.VoidBlock(t.Context(), api.VoidRequest{ChainID: n.B.ID, Hash: b1.Hash, Reason: "a story"})
	must(t, err)
	v.neverShowsLess(rebuilt, c1)
}

// A stray batch has a real block's hash in B3's place. The cluster ignores it, and so must one that is restored.
func TestRestoreNeedsNoOperatorForAMisplacedBatch(t *testing.T) {
	n, v := alone(t)
	backup, old := filepath.Join(t.TempDir(), "backup"), grow(n.B, 2)
	n.S.Finalize(n.S.Add(post(old...)))
	v.shows("finalized", old...)
	v.saveBackup(backup)
	b3 := n.B.Add(hello)
	ofFinal, ofOrphan := *b3, *b3
	ofFinal.Hash, ofOrphan.Hash = old[0].Hash, old[0].Child(emit("orphan")).Hash
	c1 := n.C.Add(consume(b3.Message(0)))
	n.S.Finalize(n.S.Add(post(b3), post(&ofFinal), post(&ofOrphan), post(c1)))
	v.shows("finalized", b3, c1)

	v.stop()
	v.restoreFrom(backup)
	v.start().confirm()
	v.neverShowsLess(b3, c1)
}

// B2 has a forged message, and B builds its rival after the restore has run. The backup is older than their parent.
func TestRestore_AForgedRivalNeedsNoOperatorThoughTheBackupLacksItsParent(t *testing.T) {
	n, v := alone(t)
	backup := filepath.Join(t.TempDir(), "backup")
	v.saveBackup(backup)
	a1, b1 := n.A.Add(hello), n.B.Add()
	b2 := n.B.Add(consume(forged(a1.Message(0))))
	n.S.Add(post(a1), post(b1, b2))
	v.shows("invalid", b2)

	v.stop()
	v.restoreFrom(backup)
	rebuilt := n.B.Move(b1.Child(emit("rebuilt")))
	n.S.Finalize(n.S.Add(post(rebuilt)))
	defer n.keepProducing(n.S, time.Second)()
	v.start().confirm()
	v.shows("finalized", rebuilt)
}

// askedAboutRivals returns a restored cluster that waits to be told whether A1 fell. A1 is cross-safe in the backup. It was voided, and its rival was finalized.
func askedAboutRivals(t *testing.T) (v *node, a1, rival *block, void func()) {
	n, v := alone(t)
	a1, backup := n.A.Add(hello), filepath.Join(t.TempDir(), "backup")
	n.S.Add(post(a1))
	v.shows("cross-safe", a1)
	v.saveBackup(backup)
	void = func() {
		_, err := v.admin.VoidBlock(t.Context(), api.VoidRequest{ChainID: n.A.ID, Hash: a1.Hash, Reason: "a story"})
		must(t, err)
	}
	void()
	rival = replace(a1)
	n.S.Finalize(n.S.Add(post(rival)))
	v.shows("finalized", rival)

	v.restoreWithoutA(backup)
	v.endpoints[n.A].Heal()
	waitFor(t, "the question", func() bool {
		status := v.status()
		if head := status.Chains[0].Heads.Finalized; head != nil {
			t.Fatalf("%v was finalized, and now the finalized head is %s", rival, n.A.NameOf(*head))
		}
		return slices.ContainsFunc(status.Diagnosis, func(trouble api.Trouble) bool { return strings.Contains(trouble.Text, rival.Hash.Hex()) })
	})
	return v, a1, rival, void
}

func TestRestoreThatSkipsAChainAsksWhichOfTwoPostedBlocksItKept(t *testing.T) {
	v, _, rival, void := askedAboutRivals(t)
	void()
	v.neverShowsLess(rival)
}

func TestRestore_ASecondRestoreFinalizesNeitherRivalBeforeItHasComparedThem(t *testing.T) {
	v, a1, rival, _ := askedAboutRivals(t)
	v.backUp()(a1)
	v.confirm()
	v.neverShowsLess(rival)
}
