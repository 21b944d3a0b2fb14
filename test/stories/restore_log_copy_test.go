package stories

import (
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/recovery"
	"github.com/meridian-network/belay/test/s3test"
)

func TestRestoreTakesWhatTheArchiveHadASecondBeforeEveryDiskWasLost(t *testing.T) {
	voters, backup := newNetwork(t).found(3), filepath.Join(t.TempDir(), "backup")
	shareStore(voters...)
	start(voters...)
	v := voters[0]
	v.saveBackup(backup)
	killAll(voters...) // The copy is then of a later history than the backup.
	start(voters...)
	var keys []string
	for _, key := range []string{"before a restore", "between two restores"} {
		v.halt(key)
		keys = append(keys, key)
		time.Sleep(copyTime)
		killAll(voters...)
		for _, other := range voters[1:] {
			must(t, os.RemoveAll(other.config.DataDir))
		}
		_, err := v.tryRestore(backup, "")
		must(t, err)
		start(voters...)
		v.confirm()
		if lost := slices.DeleteFunc(slices.Clone(keys), v.hasHalt); len(lost) > 0 {
			t.Fatalf("the halts %q are lost", lost)
		}
	}
}

func TestRestore_ARecoveryFromAnOldDiskTakesTheArchivesCopy(t *testing.T) {
	voters := newNetwork(t).found(3)
	shareStore(voters...)
	start(voters...)
	survivor := voters[2]
	survivor.status()
	survivor.stop()
	voters[0].halt("held by the lost voters")
	time.Sleep(copyTime)
	killAll(voters[:2]...)
	survivor.recoverAsOnlyVoter()
	if !survivor.start().hasHalt("held by the lost voters") {
		t.Error("the halt is lost")
	}
}

func TestRestore_ABackupThatIsLaterThanTheArchivesCopyIsTaken(t *testing.T) {
	v, store, backup := backedUpWithStore(t)
	time.Sleep(copyTime)
	store.Kill()
	v.halt("only in the backup")
	v.saveBackup(backup)
	v.kill()
	store.Restart()
	_, err := v.tryRestore(backup, "")
	if must(t, err); !v.start().hasHalt("only in the backup") {
		t.Error("the halt is lost")
	}
}

func TestRestore_OnlyAStartAndAConfirmationWaitForAnArchiveThatIsDown(t *testing.T) {
	v, store, backup := backedUpWithStore(t)
	store.Kill()
	v.cascadeOnB()
	v.resume(v.halt("an incident"))
	v.logs("cannot copy the agreed log")
	v.stop()
	v.launch()
	v.logs("waiting for the archive")
	store.Restart()
	v.cascadeOnB()
	v.stop()
	store.Kill()

	if said, err := v.tryRestore(backup, ""); err == nil || !strings.Contains(said, "--copy none") {
		t.Fatalf("a restore that cannot look for a later copy ends with %v, having said: %s", err, said)
	}
	_, err := v.tryRestore(backup, recovery.NoCopy)
	must(t, err)
	v.start().status()
	wantCode(t, v.admin.Call(t.Context(), nil, "admin_confirmChains", api.ConfirmRequest{VotersStopped: true}), api.CodeRetry)
	store.Restart()
	v.confirm()
}

// The operator has not said that it is a drill, and it has the real cluster's prefix.
func TestRestore_ADrillSpoilsNothingOfTheRealClustersCopy(t *testing.T) {
	withAndWithout(t, "given-up", rehearsesBesideTheRealCopy)
}

func rehearsesBesideTheRealCopy(t *testing.T, givesUp bool) {
	v, store, backup := backedUpWithStore(t)
	drill := v.configure("validator-0").clonedFrom(v)
	if drill.config.Archive = &store.Archive; !givesUp {
		drill.config.Archive = givingNobodyUp(t, store)
	}
	drill.takeOverUnseen(backup, v)
	if drill.start().confirm(); givesUp {
		v.haltsAsGivenUp()
	}
	v.halt("real")
	time.Sleep(copyTime)
	v.kill()
	for range 2 {
		drill.stop()
		drill.start().halt("rehearsed")
	}
	drill.stop()

	said, err := v.tryRestore(backup, "")
	offered := regexp.MustCompile(`--copy (\w+), .* by ` + regexp.QuoteMeta(v.config.Listen.Peer)).FindStringSubmatch(said)
	if err == nil || offered == nil {
		t.Fatalf("the restore ends with %v, having said: %s", err, said)
	}
	_, err = v.tryRestore(backup, offered[1])
	if must(t, err); !v.start().hasHalt("real") || v.hasHalt("rehearsed") {
		t.Errorf("the halts are %+v", v.status().Halts)
	}
}

// The real cluster has no archive until its restore, so the drill's copy is the only one.
func TestRestore_ADrillsCopyIsNotTakenInPlaceOfALaterBackup(t *testing.T) {
	n, v := alone(t)
	drill, backup := n.configure("validator-0"), filepath.Join(t.TempDir(), "backup")
	v.saveBackup(backup)
	store := shareStore(drill.clonedFrom(v))
	whileDown([]*node{v}, func() { drill.mustRestore(backup, recovery.NoCopy) })
	v.config.Archive = &store.Archive
	drill.start().confirm()
	v.halt("real")
	v.saveBackup(backup)
	v.kill()
	if said, err := v.tryRestore(backup, ""); err == nil || !strings.Contains(said, "side by side") {
		t.Errorf("the restore ends with %v, having said: %s", err, said)
	}
}

func TestRestore_ADrillThatSaysSoWritesNoCopy(t *testing.T) {
	v, store, backup := backedUpWithStore(t)
	v.stop()
	before := store.LogCopy()
	_, err := v.tryRestore(backup, "", drillVariable+"=1")
	must(t, err)
	v.start().confirm()
	v.cascadeOnB()
	if v.stop(); !slices.Equal(store.LogCopy(), before) {
		t.Errorf("the objects were %v, and are %v", before, store.LogCopy())
	}
}

func TestRestore_AClusterThatWasTakenOverIsNoRivalThoughItWroteLast(t *testing.T) {
	old, store, backup := backedUpWithStore(t)
	fresh := old.elsewhere().clonedFrom(old)
	fresh.config.Archive = &store.Archive
	takeover := takeoverIn(t, fresh.takeOverUnseen(backup, old))
	fresh.start().confirm()
	fresh.halt("real")
	fresh.stop()
	old.halt("given up")
	old.S.Add(takeover)
	old.awaitTakenOver()
	time.Sleep(copyTime)
	old.kill()

	if said, err := fresh.tryRestore(backup, ""); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	if !fresh.start().hasHalt("real") || fresh.hasHalt("given up") {
		t.Errorf("the halts are %+v", fresh.status().Halts)
	}
}

func TestRestore_AValidatorTellsAndStopsThoughItsArchiveHangs(t *testing.T) {
	var hangs atomic.Bool
	v := newNetwork(t).configure("validator-0")
	behindGateway(s3test.Start(t), []*node{v}, func(_ http.ResponseWriter, r *http.Request) bool { return hangs.Load() && stalls(r) })
	hangs.Store(true)
	v.launch()
	v.logs("waiting for the archive")
	hangs.Store(false)
	v.status()
	hangs.Store(true)
	v.cascadeOnB()
	v.told("rollback A1: A0 B0")
	v.halt("an incident")
	v.logs("cannot copy the agreed log")
	v.stop()
}

// The client asks for a key only once, as a second request would find its name taken.
func TestRestore_AKeyIsIssuedThoughTheArchiveHasJustBegunToHang(t *testing.T) {
	var hangs atomic.Bool
	n := newNetwork(t)
	voters := n.found(3)
	behindGateway(s3test.Start(t), voters, func(_ http.ResponseWriter, r *http.Request) bool { return hangs.Load() && stalls(r) })
	start(voters...)
	voters[0].issueKey("before", n.A.ID)
	hangs.Store(true)
	voters[0].issueKey("after", n.A.ID)
}

func TestRestore_AnArchiveMakesNoGapAtARestartThatLosesNothing(t *testing.T) {
	_, v := alone(t, withStore)
	v.cascadeOnB()
	time.Sleep(copyTime)
	v.kill()
	v.start().cascadeOnB()
	v.readOn(0, 2)
}
