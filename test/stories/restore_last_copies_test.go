package stories

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
	"github.com/meridian-network/belay/test/known"
)

// restoredWithOneIndex finalizes some blocks after the backup. A then dies, and only holder keeps its index.
func restoredWithOneIndex(t *testing.T, finalize func(*node) []*block) (n *network, v, holder *node, final []*block) {
	n, voters := threeVoters(t)
	v, holder, backup := voters[0], voters[2], filepath.Join(t.TempDir(), "backup")
	v.saveBackup(backup)
	final = finalize(v)
	holder.shows("finalized", final...)
	holder.hasFilled()
	stopAll(voters...)
	for _, voter := range voters {
		voter.endpoints[n.A].Tamper(chaintest.Everything, func(string) string { return "" })
		voter.moveLogAway()
	}
	for _, voter := range voters[:2] {
		must(t, os.RemoveAll(voter.config.DataDir))
	}
	v.restoreSkippingA(backup)
	start(voters...)
	v.confirm()
	v.resumeEveryHalt()
	return n, v, holder, final
}

func TestRestore_NoVoterLeavesWithTheOnlyIndexThatShowsTheLostFinality(t *testing.T) {
	n, v, holder, final := restoredWithOneIndex(t, func(v *node) []*block {
		a1, b1, _ := v.finalizeAPair()
		return []*block{a1, b1}
	})
	remove := func() error { return v.admin.Call(t.Context(), nil, "admin_removeMember", holder.config.Name) }
	isNotLetGo(t, remove)
	node, err := v.client.Node(t.Context())
	if must(t, err); !slices.ContainsFunc(node.Backfill, func(b api.Backfill) bool { return b.ChainID == n.A.ID }) {
		t.Error("a new disk says that it is done, and so that the next may be replaced")
	}

	waitFor(t, "the abandon", func() bool { return v.abandon(n.A) == nil })
	succeeds(t, "the removal", remove)
	holder.stop()
	v.hasNotLost(final[0].Message(0))
}

// A1 has no consumer, so no other chain waits. The holder is stopped, so that the retirement gives nothing back yet.
func TestRestore_NoVoterLeavesWithTheLostFinalityOfARetiredChain(t *testing.T) {
	n, v, holder, final := restoredWithOneIndex(t, func(v *node) []*block { return v.finalize(1, hello) })
	v.shows("cross-unsafe", n.B.Add(hello), n.C.Add(hello))
	holder.stop()
	v.retires(n.A)
	remove := func() error { return v.admin.Call(t.Context(), nil, "admin_removeMember", holder.config.Name) }
	isNotLetGo(t, remove)

	holder.start()
	succeeds(t, "the removal", remove)
	holder.stop()
	v.hasNotLost(final[0].Message(0))
}

// No index shows A1, so A never catches up.
func TestRestore_ARetiredChainThatNoIndexShowsHoldsUpNoVoter(t *testing.T) {
	n, v, holder, _ := restoredWithOneIndex(t, func(v *node) []*block { return v.finalize(1, hello) })
	holder.stop()
	must(t, os.RemoveAll(filepath.Join(holder.config.DataDir, "index")))
	holder.start()
	v.retires(n.A)
	v.hasFilled()
	succeeds(t, "the removal", func() error { return v.admin.Call(t.Context(), nil, "admin_removeMember", holder.config.Name) })
}

// The only disk takes none of A's logs, though it is not low.
func TestRestore_NoBlockIsFinalizedThatNoDiskHasTaken(t *testing.T) {
	if known.Bug(t, "unsaved-after-a-restore", `A1 is finalized`) {
		return
	}
	_, voters, _, source, _ := withNoRoomAnywhere(t, 1)
	v, backup := voters[0], filepath.Join(t.TempDir(), "backup")
	v.saveBackup(backup)
	v.stop()
	v.moveLogAway()
	v.restoreSkippingA(backup) // Unlike the others, it leaves the index as it is.
	v.launch()
	v.confirm()
	v.neverShows(20*time.Second, "finalized", source)
}

// A1 was voided after the backup, and its rival was finalized. The operator names the wrong one.
func TestRestore_TheRivalThatAnIndexShowsAsFinalizedIsNeverVoided(t *testing.T) {
	n, v := alone(t)
	a1, backup := n.A.Add(hello), filepath.Join(t.TempDir(), "backup")
	n.S.Add(post(a1))
	v.shows("cross-safe", a1)
	v.saveBackup(backup)
	must(t, v.voidAsAdvised(a1))
	rival := replace(a1)
	n.S.Finalize(n.S.Add(post(rival)))
	v.shows("finalized", rival)
	v.hasFilled()
	v.stop()
	v.endpoints[n.A].Tamper(chaintest.Everything, func(string) string { return "" })
	v.moveLogAway()
	v.restoreSkippingA(backup)
	v.start().confirm()
	v.listsTrouble(api.TroubleRestored, rival.Hash.Hex())
	v.refusesToVoidAsFinal(rival)
	v.endpoints[n.A].Heal()
	succeeds(t, "the right void", func() error { return v.voidAsAdvised(a1) })
	v.neverShowsLess(rival)
}

// While the cluster is down, a sequencer comes back on an old disk, and posts a rival of a finalized block.
func TestRestore_ItsOwnQuestionVoidsNoBlockThatTheIndexShowsAsFinalized(t *testing.T) {
	n, v := alone(t)
	backup := filepath.Join(t.TempDir(), "backup")
	v.saveBackup(backup)
	final := n.finalize(1, hello)[0]
	v.shows("finalized", final)
	v.hasFilled()
	v.stop()
	v.moveLogAway()
	n.S.Add(post(replace(final)))
	defer n.A.KeepFilling(t)() // A restore voids nothing by nodes that may be frozen.
	restore := exec.Command(os.Args[0], "restore", backup, "--config", v.configPath)
	restore.Env = []string{restoreVariable + "=1", copyVariable + "=none"}
	if said, err := outputOf(restore); err == nil || !strings.Contains(string(said), "index shows that it was finalized") {
		t.Errorf("the restore ends with %v, having said: %s", err, said)
	}
}
