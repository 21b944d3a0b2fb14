package stories

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/recovery"
	"github.com/meridian-network/belay/test/known"
	"github.com/meridian-network/belay/test/s3test"
)

// wholeLogs returns the files of a store that each hold a whole log.
func wholeLogs(store *s3test.Server) []string {
	isOther := func(path string) bool { return !regexp.MustCompile(`/key-.*/0-\d+$`).MatchString(path) }
	return slices.DeleteFunc(store.LogCopy(), isOther)
}

// haltAndStop returns the whole logs that the validator has written since it started.
func (v *node) haltAndStop(key string, store *s3test.Server, earlier ...string) (written []string) {
	v.halt(key)
	waitFor(v.t, "a whole log", func() bool {
		written = slices.DeleteFunc(wholeLogs(store), func(path string) bool { return slices.Contains(earlier, path) })
		return len(written) > 0
	})
	time.Sleep(copyTime)
	v.stop()
	return written
}

func (v *node) mustRestore(backup, copyName string) {
	v.t.Helper()
	if v.config.Archive == nil && copyName == "" {
		copyName = recovery.NoCopy
	}
	if said, err := v.tryRestore(backup, copyName); err != nil {
		v.t.Fatalf("%v: %s", err, said)
	}
}

// isOffered demands that a restore refuses to choose, and names the copy that has some file. It returns that name.
func (v *node) isOffered(backup, file string) string {
	v.t.Helper()
	name := filepath.Base(filepath.Dir(file))
	if said, err := v.tryRestore(backup, ""); err == nil || !strings.Contains(said, "--copy "+name) {
		v.t.Fatalf("the restore ends with %v, and does not offer %s: %s", err, name, said)
	}
	return name
}

func TestRestoredClusterIsConfirmedThoughItsArchiveIsSlow(t *testing.T) {
	v, store, backup := backedUpWithStore(t)
	v.stop()
	archive, slow := slowArchive(t, store, 1600*time.Millisecond)
	v.config.Archive = archive
	v.mustRestore(backup, "")
	slow.Store(true)
	v.start().confirm()
}

func TestRestore_DamageToACopyFromBeforeARestartHindersNoRestore(t *testing.T) {
	v, store, backup := backedUpWithStore(t)
	earlier := v.haltAndStop("before the restart", store)
	v.start().haltAndStop("after it", store, earlier...)
	for _, file := range earlier {
		must(t, os.Truncate(file, 100))
	}
	if v.mustRestore(backup, ""); !v.start().hasHalt("after it") {
		t.Error("the halt is lost")
	}
}

// The validator runs for three audits after the damage, and has all that the store has lost.
func TestRestore_DamageInsideTheCopyIsMendedWhileTheClusterRuns(t *testing.T) {
	if known.Bug(t, "damaged-copy", `the damage was not mended`) {
		return
	}
	v, store, backup := backedUpWithStore(t)
	v.halt("before the damage")
	waitFor(t, "a whole log", func() bool { return len(wholeLogs(store)) > 0 })
	time.Sleep(copyTime)
	for _, file := range store.LogCopy() {
		_ = os.Truncate(file, 100) // It may just have been replaced.
	}
	time.Sleep(35 * time.Second)
	v.stop()
	if said, err := v.tryRestore(backup, ""); err != nil || !v.start().hasHalt("before the damage") {
		t.Errorf("the damage was not mended: %s", said)
	}
}

func TestRestoreOffersTheCopyBeforeOneThatCannotBeRead(t *testing.T) {
	t.Parallel()
	damage := func(file string) error { return os.Truncate(file, 100) }
	for how, spoil := range map[string]func(string) error{"damaged": damage, "missing": os.Remove} {
		t.Run(how, func(t *testing.T) {
			v, store, backup := backedUpWithStore(t)
			earlier := v.haltAndStop("before the restart", store)
			for _, file := range v.start().haltAndStop("after it", store, earlier...) {
				must(t, spoil(file))
			}
			if v.mustRestore(backup, v.isOffered(backup, earlier[0])); !v.start().hasHalt("before the restart") {
				t.Error("the halt is lost")
			}
		})
	}
}

// A drill has made the operator name a copy, and the backup has more of the same cluster.
func TestRestore_NamingACopyLosesNothingOfALaterBackupOfItsCluster(t *testing.T) {
	v, store, backup := backedUpWithStore(t)
	waitFor(t, "a whole log", func() bool { return len(wholeLogs(store)) > 0 })
	earlier, drill := wholeLogs(store), v.configure("validator-0").clonedFrom(v)
	drill.config.Archive = &store.Archive
	drill.takeOverUnseen(backup, v)
	v.halt("before the drill")
	realLog := slices.DeleteFunc(wholeLogs(store), func(path string) bool { return slices.Contains(earlier, path) })[0]
	drill.start().confirm()
	drill.stop()
	v.halt("in the archive")
	time.Sleep(copyTime)
	store.Kill()
	v.halt("only in the backup")
	v.saveBackup(backup)
	v.kill()
	store.Restart()
	if v.mustRestore(backup, v.isOffered(backup, realLog)); !v.start().hasHalt("only in the backup") {
		t.Error("the halt is lost")
	}
}

// The archive was down at the first restore. It is back before the confirmation, so the operator restores again.
func TestRestoreThatSkippedTheArchiveReplacesItsCopyOnlyOnceConfirmed(t *testing.T) {
	v, store, backup := backedUpWithStore(t)
	lost := v.haltAndStop("only in the archive", store)
	store.Kill()
	v.mustRestore(backup, recovery.NoCopy)
	v.start().status()
	wantCode(t, v.admin.Call(t.Context(), nil, "admin_confirmChains", votersStopped), api.CodeRetry)
	store.Restart()
	waitFor(t, "its whole log", func() bool { return len(wholeLogs(store)) > len(lost) })
	time.Sleep(copyTime)
	v.stop()
	if v.mustRestore(backup, v.isOffered(backup, lost[0])); !v.start().hasHalt("only in the archive") {
		t.Error("the halt is lost")
	}
	v.stop()

	v.mustRestore(backup, recovery.NoCopy)
	v.start().confirm()
	v.haltAndStop("after the confirmation", store)
	if v.mustRestore(backup, ""); !v.start().hasHalt("after the confirmation") {
		t.Error("the halt is lost")
	}
}
