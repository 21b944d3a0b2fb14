package stories

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meridian-network/belay/test/known"
)

// The store answers no write, so it is down, and the notice is told without it.
func TestRestoreHasANoticeThatWasToldWhileTheStoreWasDown(t *testing.T) {
	if known.Bug(t, "no-archive", `the notice is lost`) {
		return
	}
	var slow atomic.Bool
	v, backup := backedUpBehindGateway(t, func(_ http.ResponseWriter, r *http.Request) bool {
		if !slow.Load() || r.Method != http.MethodPut {
			return false
		}
		<-t.Context().Done()
		return true
	})
	slow.Store(true)
	v.cascadeOnB()
	v.told("rollback A1: A0 B0")
	time.Sleep(copyTime)
	v.kill()
	slow.Store(false)
	v.mustRestore(backup, "")
	v.start().status()
	if former, err := v.client.FormerNotices(t.Context(), 0); err == nil && len(former) == 0 {
		t.Error("the notice is lost")
	}
}

// The voters take a halt after a snapshot of their machines, which then all go back to it. There is no archive.
func TestDisk_NoHaltIsLostWithSnapshotsOfTheVotersMachines(t *testing.T) {
	if known.Bug(t, "cloned-machines", `the halt is lost`) {
		return
	}
	_, voters := threeVoters(t)
	goBack := snapshotOf(t, keepDisks, voters...)
	voters[0].halt("an incident")
	goBack()
	if start(voters...); !voters[0].hasHalt("an incident") {
		t.Error("the halt is lost")
	}
}

func TestRestoreWithNoArchiveKeepsWhatCameAfterItsBackup(t *testing.T) {
	if known.Bug(t, "no-archive", `the halt is lost`) {
		return
	}
	_, v := alone(t)
	restore := v.backUp()
	v.halt("an incident")
	if restore(); !v.hasHalt("an incident") {
		t.Error("the halt is lost")
	}
}
