package safety_test

import (
	"testing"

	"github.com/meridian-network/belay/test/known"
)

// A backup of de916af3 has no key. Its heir takes that of the restoring voter, who has another secret than the cluster had.
func TestTheHeirOfABackupWithNoKeyHeedsTheTakeoverOfALaterBackup(t *testing.T) {
	if known.Bug(t, "keyless-backup", `ignores a takeover`) {
		return
	}
	first, second := operatorKey(1), operatorKey(2)
	live := restoredAt(t, foundedWith(t, 1), second, 100, 5000)
	live = mustApply(t, live, live.Confirmation())
	if !settle(t, live, takeoverOf(t, restoredAt(t, foundedWith(t, 1, first), first, 200, 6000), first)).TakenOver() {
		t.Error("the running cluster ignores a takeover that the restore would wait out")
	}
}
