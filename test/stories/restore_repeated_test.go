package stories

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/meridian-network/belay/api"
)

// The first restore stands for the move from an earlier version. Every clock is right.
func TestRestore_ABackupOfARestoredClusterThatIsRestoredTwiceUsesNoNoticeNumberAgain(t *testing.T) {
	_, v := alone(t)
	v.backUp()()
	v.confirm()
	restore := v.backUp()

	restore()
	v.confirm()
	cursor := v.cascadeOnB()

	restore()
	v.confirm()
	v.wantNoGap(cursor, v.cascadeOnB())
}

// An operator restores, and takes a fresh backup at once. That one is then needed twice.
func TestRestore_ASecondRestoreOfAFreshBackupTakesEffect(t *testing.T) {
	_, voters := threeVoters(t)
	v, dir := voters[0], t.TempDir()
	restore := func(name string) {
		killAll(voters...)
		v.restoreFrom(filepath.Join(dir, name))
		start(voters...)
	}
	goOn := func() {
		v.confirm()
		v.resume(api.ResumeRequest{Halt: v.status().Halt.Number})
	}
	v.saveBackup(filepath.Join(dir, "old"))
	restore("old")
	goOn()
	v.saveBackup(filepath.Join(dir, "fresh"))
	restore("fresh")
	goOn()

	killAll(voters...)
	v.restoreFrom(filepath.Join(dir, "fresh"))
	startGivingUpLaterLogs(voters...)
	if status := v.status(); !status.AwaitsConfirmation || len(status.Halts) == 0 {
		t.Errorf("the restore succeeded, and the cluster came up on the log that it had: halts %v, awaiting confirmation %v", status.Halts, status.AwaitsConfirmation)
	}
}

func TestRestore_ACursorGetsAnErrorAfterASecondRestoreOfAFreshBackup(t *testing.T) {
	n, v := alone(t)
	goOn := func() {
		v.confirm()
		n.S.Add()
	}
	rollBack := func(c *chain) uint64 {
		b := c.Add(hello)
		v.shows("cross-unsafe", b)
		v.shows("cross-unsafe", replace(b))
		v.shows("rolled-back", b)
		return uint64(v.status().Notice)
	}
	v.backUp()()
	goOn()
	restoreFresh := v.backUp()
	restoreFresh()
	goOn()
	cursor := rollBack(n.A)

	restoreFresh()
	goOn()
	missed, _ := rollBack(n.B), rollBack(n.C)
	if notices, err := v.client.Notices(t.Context(), cursor); err == nil {
		t.Errorf("the cursor %d from before the restore gets %d notices and no error, and so never B's, which is number %d", cursor, len(notices), missed)
	}
}

// A voter comes back on a disk from the history that a restore gave up.
func TestRestore_AHaltAfterAThirdRestoreOutlivesAnOldDisk(t *testing.T) {
	_, voters := threeVoters(t)
	v, dir := voters[0], t.TempDir()
	restore := func(name string) {
		for _, other := range voters {
			must(t, os.RemoveAll(other.config.DataDir))
		}
		v.restoreFrom(filepath.Join(dir, name))
		start(voters...)
		v.confirm()
		v.resume(api.ResumeRequest{Halt: v.status().Halt.Number})
	}
	v.saveBackup(filepath.Join(dir, "old"))
	killAll(voters...)
	restore("old")
	v.saveBackup(filepath.Join(dir, "fresh"))
	killAll(voters...)
	restore("fresh")
	killAll(voters...)
	putBack := keepDisks(t, voters[2])
	restore("old")
	v.halt("held by two disks")

	killAll(voters...)
	putBack()
	start(voters...)
	if halts := v.status().Halts; len(halts) != 1 {
		t.Errorf("a halt was acknowledged, and two of the three disks held it, but the halts in force are %v", halts)
	}
}

// The later backup knows that B1 drew on A1. The cluster from the earlier one finds the same log in A1's rival.
func TestRestore_ASecondRestoreUndoesNothingThatTheFirstFinalized(t *testing.T) {
	n, v := alone(t)
	earlier := v.backUp()
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	later := v.backUp()
	earlier()
	rival := n.A.Move(a1.Parent.Child(hello))
	n.S.Finalize(n.S.Add(post(rival), post(b1)))
	v.confirm()
	v.shows("finalized", rival, b1)
	later()
	v.confirm()
	v.neverShowsLess(rival, b1)
}
