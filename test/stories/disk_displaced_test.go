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

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/notes"
	"github.com/meridian-network/belay/test/s3test"
)

func (v *node) displacedLogs() []notes.File {
	return notes.Place{Log: v.config.LogDir()}.Displaced().Files("")
}

// startArchived starts some voters with an archive, and waits until a skip could rest on that. Once lags is set, the store
// takes no more of the log.
func startArchived(voters ...*node) (lags *atomic.Bool) {
	store, lags := s3test.Start(voters[0].t), new(atomic.Bool)
	behindGateway(store, voters, func(w http.ResponseWriter, r *http.Request) bool {
		return lags.Load() && r.Method == http.MethodPut && !strings.Contains(r.URL.Path, "/skips/") && slowDown(w)
	})
	start(voters...)
	awaitFirstCopy(voters[0].t, store)
	return lags
}

func awaitFirstCopy(t testing.TB, store *s3test.Server) {
	t.Helper()
	isPart := regexp.MustCompile(`/key-[^/]+/\d+/`).MatchString
	waitFor(t, "the log's first copy", func() bool { return slices.ContainsFunc(store.LogCopy(), isPart) })
}

// startSkipping starts some stopped voters without another.
func startSkipping(skipped *node, voters ...*node) {
	launchAll(voters...)
	waitFor(skipped.t, "the skip", func() bool {
		return voters[0].admin.Call(skipped.t.Context(), nil, "admin_skipVoters", []string{skipped.config.Name}) == nil
	})
	voters[0].status()
}

// Two machines go back to snapshots, with their memory files. The third has the halt, and is skipped.
// The archive lacks the halt too.
func TestDisk_ASkippedVoterErasesNoHaltAsItRejoins(t *testing.T) {
	voters := newNetwork(t).found(3)
	startArchived(voters...).Store(true)
	voters[0].status()
	var putBack func()
	whileDown(voters, func() { putBack = keepDisks(t, voters[:2]...) })
	holder := voters[2]
	voters[1].kill() // So the halt needs the holder's disk.
	holder.halt("an incident")
	killAll(voters[0], holder)
	putBack()
	startSkipping(holder, voters[:2]...)
	holder.start()
	waitFor(t, "the halt to be back", func() bool { return voters[0].hasHalt("an incident") })
	if !slices.ContainsFunc(holder.status().Halts, func(h api.Halt) bool { return strings.HasPrefix(h.Key, "lost-") }) {
		t.Error("no halt tells of the loss")
	}

	killAll(voters...)
	backup := filepath.Join(t.TempDir(), "backup")
	must(t, os.Rename(string(holder.displacedLogs()[0]), backup))
	holder.mustRestore(backup, "none")
	startGivingUpLaterLogs(voters...)
	if !holder.hasHalt("an incident") {
		t.Error("the log that was kept lacks the halt")
	}
}

func TestDisk_ASkippedVoterThatHoldsNothingMoreHaltsNothing(t *testing.T) {
	voters := newNetwork(t).found(3)
	startArchived(voters...)
	skipped := voters[2]
	skipped.halt("an incident")
	skipped.kill()
	voters[0].resumeEveryHalt()
	killAll(voters[:2]...)
	startSkipping(skipped, voters[:2]...)
	skipped.start()
	waitFor(t, "its old log to go", func() bool { return len(skipped.displacedLogs()) == 0 })
	if halts := skipped.status().Halts; len(halts) > 0 {
		t.Errorf("the halts are %v", halts)
	}
}
