package stories

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
)

// B1 fell with A1, whose log has reappeared. Its rival and C1 were finalized. The restore sees none of that, as settlement's node is behind.
func TestNoAbandonChoosesBetweenRivalsThatARestoreMissed(t *testing.T) {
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
func TestARestoreNeedsNoOperatorForAMisplacedBatch(t *testing.T) {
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
func TestAForgedRivalNeedsNoOperatorThoughTheBackupLacksItsParent(t *testing.T) {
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
