package stories

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/losses"
)

func (v *node) revokeKey(name string) {
	v.t.Helper()
	succeeds(v.t, "the revocation", func() error { return v.admin.RevokeKey(v.t.Context(), api.KeyRequest{Name: name}) })
}

func (v *node) hasRevoked(name string) bool {
	keys, _ := v.admin.Keys(v.t.Context())
	return slices.ContainsFunc(keys, func(k api.Key) bool { return k.Name == name && k.Revoked != nil })
}

func TestRestoreIsNotConfirmedUntilItsKeysAreVouchedFor(t *testing.T) {
	n, v := alone(t)
	v.issueKey("stolen", n.A.ID)
	for k := range 20 { // The refusal must name the newest too.
		v.issueKey(fmt.Sprint("key-", k), n.C.ID)
	}
	v.issueKey("kept", n.B.ID)
	restore := v.backUp()
	v.revokeKey("stolen")
	restore()
	v.status()

	request := votersStopped
	refusal := func() []string {
		t.Helper()
		err := v.admin.ConfirmChains(t.Context(), request)
		if err == nil || !strings.Contains(err.Error(), `"kept"`) {
			t.Fatalf("with a key that may have been revoked, the confirmation gives %v", err)
		}
		return losses.Codes(err)
	}
	request.GiveUp = refusal()
	v.revokeKey("stolen")
	request.GiveUp = refusal() // A code is only for the keys that came with it.
	must(t, v.admin.ConfirmChains(t.Context(), request))
	if !v.hasRevoked("stolen") || v.hasRevoked("kept") {
		t.Error("the keys are not as they were before the restore")
	}
}

func TestRestore_AnAcknowledgedRevocationIsInASlowStore(t *testing.T) {
	var slow atomic.Bool
	v, backup := backedUpBehindGateway(t, func(_ http.ResponseWriter, r *http.Request) bool {
		if !slow.Load() || r.Method != http.MethodPut {
			return false
		}
		time.Sleep(time.Second)
		return !slow.Load() // A write that is under way is lost with the voter.
	})
	v.issueKey("stolen", v.A.ID)
	v.saveBackup(backup)
	slow.Store(true)
	v.revokeKey("stolen")
	v.kill()
	slow.Store(false)
	v.mustRestore(backup, "")
	v.start()
	waitFor(t, "the key to be revoked still", func() bool { return v.hasRevoked("stolen") })
}

// Two machines go back to snapshots. The third, which is skipped, has a revocation that follows many other acts.
func TestDisk_AReturningVoterLogsEveryLostActAndRevokesItsKeysAgain(t *testing.T) {
	n := newNetwork(t)
	voters := n.found(3)
	startArchived(voters...).Store(true)
	holder := voters[2]
	holder.status()
	holder.issueKey("stolen", n.A.ID)
	var putBack func()
	whileDown(voters, func() { putBack = keepDisks(t, voters[:2]...) })
	voters[1].kill() // So the acts need the holder's disk.
	holder.halt("an incident")
	for k := range 20 {
		holder.issueKey(fmt.Sprint("key-", k), n.B.ID)
	}
	holder.revokeKey("stolen")
	killAll(voters[0], holder)
	putBack()
	startSkipping(holder, voters[:2]...)
	holder.start()
	waitFor(t, "the key to be revoked again", func() bool { return voters[0].hasRevoked("stolen") })
	waitFor(t, "the lost revocation to be logged", func() bool {
		return slices.ContainsFunc(strings.Split(holder.said.String(), "\n"), func(line string) bool {
			return strings.Contains(line, "once held") && strings.Contains(line, "admin_revokeKey")
		})
	})
}
