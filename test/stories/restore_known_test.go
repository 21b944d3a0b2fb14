package stories

import (
	"errors"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/test/known"
)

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

// The voters take a halt after a snapshot of their machines, which then all go back to it.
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

// The voter has no takeover secret of its own, as after an upgrade. A former operator has a backup and the first admin secret.
func TestTakeover_AnAdminSecretThatWasRotatedStopsNoCluster(t *testing.T) {
	if known.Bug(t, "first-admin-secret", `has taken over`) {
		return
	}
	n, v := alone(t)
	final, backup := v.finalizeAndBackUp()
	must(t, os.WriteFile(v.config.JWTSecretFile, []byte(strings.Repeat("77", 32)), 0o600))
	waitFor(t, "the first secret to be refused", func() bool {
		_, err := v.admin.Admins(t.Context())
		return errors.Is(err, client.ErrUnauthorized)
	})
	v.outlives(final, takeoverIn(t, n.elsewhere().takeOverUnseen(backup, v)))
}
