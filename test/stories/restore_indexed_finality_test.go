package stories

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
)

// loseTheLogAndA restores a backup with A's node dead, and leaves the index in place.
func (v *node) loseTheLogAndA(backup string) {
	v.stop()
	v.endpoints[v.A].Tamper(chaintest.Everything, func(string) string { return "" })
	v.moveLogAway()
	v.restoreSkippingA(backup)
	v.start().confirm()
	v.resumeEveryHalt()
}

func (v *node) restoreSkippingA(backup string) {
	restore := exec.Command(os.Args[0], backup, v.configPath)
	restore.Env = []string{skipVariable + "=1"}
	if said, err := outputOf(restore); err != nil {
		v.t.Fatalf("%v: %s", err, said)
	}
}

// finalizeAPair returns A's block and its consumer, and a later block of A that is posted and not finalized.
func (v *node) finalizeAPair() (a1, b1, a2 *block) {
	a1, b1 = v.pair()
	a2 = v.A.Add(hello)
	v.S.Finalize(v.S.Add(post(a1), post(b1)))
	v.S.Add(post(a2))
	v.shows("finalized", a1, b1)
	v.shows("cross-safe", a2)
	return a1, b1, a2
}

func (v *node) voidAsAdvised(b *block) error {
	_, err := v.admin.VoidBlock(v.t.Context(), api.VoidRequest{ChainID: b.Chain.ID, Hash: b.Hash, Reason: "as advised"})
	return err
}

func TestRestore_WithNoArchiveTheIndexGivesADeadChainItsFinalityBack(t *testing.T) {
	n, v := alone(t)
	backup := filepath.Join(t.TempDir(), "backup")
	v.saveBackup(backup)
	a1, b1, a2 := v.finalizeAPair()
	v.loseTheLogAndA(backup)
	v.listsTrouble(api.TroubleKind(api.ProblemUnreadable), "cannot be read")
	if err := v.voidAsAdvised(a1); err == nil || !strings.Contains(err.Error(), "was finalized before the restore") {
		t.Fatalf("the void of a finalized block gives %v", err)
	}
	waitFor(t, "the abandon", func() bool { return v.abandon(n.A) == nil })
	v.says(a1.Message(0), "valid finalized")
	v.shows("finalized", a1, b1)

	// Nothing shows what the later block consumed.
	n.S.Finalize(n.S.Head())
	v.hasFinalized(n.S.Head())
	v.withholds(a2.Message(0))
	must(t, v.voidAsAdvised(a2))
	v.neverShowsLess(a1, b1)
}

func TestRestore_ADrillsIndexGivesNoFinalityBack(t *testing.T) {
	n, v := alone(t)
	backup := filepath.Join(t.TempDir(), "backup")
	v.saveBackup(backup)
	v.stop()
	v.takeOver(backup, drillVariable+"=1")
	v.start().confirm()
	v.resumeEveryHalt()
	a1, _, _ := v.finalizeAPair()
	v.loseTheLogAndA(backup)
	waitFor(t, "the abandon", func() bool { return v.abandon(n.A) == nil })
	v.listsTrouble(api.TroubleKind(api.ProblemUnreadable), "cannot be read")
	v.neverValid(a1)
}
