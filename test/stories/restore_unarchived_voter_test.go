package stories

import (
	"net/http"
	"os"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/notes"
	"github.com/meridian-network/belay/test/s3test"
)

// namesTheVoterWithNoArchive waits for that warning. An operator's look at the settings then has the archive agreed.
func (v *node) namesTheVoterWithNoArchive(lacking *node) {
	v.t.Helper()
	v.listsTrouble(api.TroubleSettingsDiffer, "there is none at "+lacking.config.Name)
	must(v.t, v.admin.Call(v.t.Context(), nil, "admin_settings"))
}

func TestRestore_ARecoveryAtAVoterWhoseFileLacksTheArchiveLosesNoHalt(t *testing.T) {
	voters := newNetwork(t).found(3)
	store, lacking := shareStore(voters[:2]...), voters[2]
	start(voters...)
	lacking.namesTheVoterWithNoArchive(lacking)
	lacking.stop()
	voters[0].halt("an exploit")
	stopAll(voters[:2]...)

	lacking.config.Voters = lacking.config.Voters[2:]
	if said, err := lacking.tryRecover(""); err == nil || !strings.Contains(said, "copied its log to an archive") {
		t.Fatalf("the recovery ends with %v, having said: %s", err, said)
	}
	lacking.config.Archive = &store.Archive
	lacking.mustRecover("")
	if !lacking.start().hasHalt("an exploit") {
		t.Error("the halt is lost")
	}
}

func TestRestore_AVoterWhoseFileLacksTheArchiveAcknowledgesNoHaltThatItHasYetToTake(t *testing.T) {
	voters := newNetwork(t).found(3)
	var holds atomic.Bool
	released := make(chan struct{})
	behindGateway(s3test.Start(t), voters[:2], func(_ http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodPut && holds.Load() {
			<-released
		}
		return false
	})
	start(voters...)
	lacking := voters[2]
	lacking.namesTheVoterWithNoArchive(lacking)
	holds.Store(true)
	err := lacking.admin.Call(t.Context(), nil, "admin_halt", api.HaltRequest{Key: "theft", Reason: "a theft"})
	close(released)
	wantCode(t, err, api.CodeRetry)
	lacking.halt("theft")
}

func TestMember_NoVoterIsAddedThatLacksTheArchive(t *testing.T) {
	n := newNetwork(t)
	voters := n.found(3)
	store, next := shareStore(voters...), n.configure("validator-3")
	start(append(voters, next)...)
	v := voters[0]
	must(t, v.admin.Call(t.Context(), nil, "admin_settings"))
	add := func() error {
		return v.admin.Call(t.Context(), nil, "admin_addVoter", api.VoterRequest{Name: next.config.Name})
	}
	waitFor(t, "the refusal", func() bool {
		err := add()
		if err == nil {
			t.Fatal("a voter with no archive is added")
		}
		return strings.Contains(err.Error(), "validator-3 has none")
	})
	next.stop()
	next.config.Archive = &store.Archive
	next.start()
	waitFor(t, "the addition", func() bool { return add() == nil })
}

func TestRestore_ARecoveryNeedsNoArchiveOnceEveryVoterHasGivenItUp(t *testing.T) {
	v, _, _ := backedUpWithStore(t)
	must(t, v.admin.Call(t.Context(), nil, "admin_settings"))
	v.stop()
	v.config.Archive = nil
	must(t, v.start().admin.Call(t.Context(), nil, "admin_settings"))
	v.stop()
	v.mustRecover("")
}

// The voter has acknowledged a halt with no archive, and a rival's copy is then named by mistake.
func TestRestore_ARecoveryFromANamedCopyKeepsTheDisksOwnLog(t *testing.T) {
	v, store, backup := backedUpWithStore(t)
	v.stop()
	rival := v.elsewhere()
	rival.config.Archive = v.config.Archive
	rival.takeOver(backup)
	rival.start().saveBackup(backup) // That waits for its copy.
	rival.stop()
	v.config.Archive = nil
	v.start().halt("only on the disk")
	v.stop()

	v.config.Archive = &store.Archive
	said, err := v.tryRecover("")
	offered := regexp.MustCompile(`--copy (\w+), .* never confirmed`).FindStringSubmatch(said)
	if err == nil || offered == nil {
		t.Fatalf("the recovery ends with %v, having said: %s", err, said)
	}
	v.mustRecover(offered[1])
	kept := notes.Of(v.config).PassedOver().Files("")
	if len(kept) != 1 {
		t.Fatalf("the disk's own log is kept in %v", kept)
	}
	must(t, os.Rename(string(kept[0]), backup))
	v.restoreCopy(backup, "none")
	if !v.start().hasHalt("only on the disk") {
		t.Error("the log that was kept lacks the halt")
	}
}
