package stories

import (
	"net/http"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meridian-network/belay/test/known"
)

func TestRestoreAsksForAnArchiveThatWasSetUpAfterItsBackup(t *testing.T) {
	if known.Bug(t, "archive-unknown", `the halt is lost`) {
		return
	}
	n, old := alone(t)
	v, backup := n.elsewhere(), filepath.Join(t.TempDir(), "backup")
	old.saveBackup(backup)
	whileDown([]*node{old}, func() { withStore(old) })
	old.halt("only in the archive")
	old.stop()
	if _, err := v.tryRestore(backup, ""); err == nil && !v.start().hasHalt("only in the archive") {
		t.Error("the halt is lost")
	}
}

func TestRestoreHasANoticeThatWasToldOverASecondAgoThoughTheStoreIsSlow(t *testing.T) {
	if known.Bug(t, "slow-copy", `the notice is lost`) {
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
	time.Sleep(copyTime)
	v.kill()
	slow.Store(false)
	v.mustRestore(backup, "")
	v.start().status()
	if former, err := v.client.FormerNotices(t.Context(), 0); err == nil && len(former) == 0 {
		t.Error("the notice is lost")
	}
}

// The originals take a halt after their folders were copied. The copies then start at the same addresses, with no later notes.
func TestDisk_NoHaltIsLostWithCopiesOfTheVotersFolders(t *testing.T) {
	if known.Bug(t, "copied-folders", `the halt is lost`) {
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
