package stories

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/recovery"
	"github.com/meridian-network/belay/test/s3test"
)

// backedUpBehindGateway is [backedUpWithStore], with a gateway that may answer a request itself.
func backedUpBehindGateway(t *testing.T, answers func(http.ResponseWriter, *http.Request) bool) (v *node, backup string) {
	v, backup = newNetwork(t).configure("validator-0"), filepath.Join(t.TempDir(), "backup")
	behindGateway(s3test.Start(t), []*node{v}, answers)
	v.start().saveBackup(backup)
	return v, backup
}

// restoresHalt demands that a stopped voter which has lost its disk gets a halt back from the archive, unasked.
func (v *node) restoresHalt(backup, key string) {
	v.t.Helper()
	if v.mustRestore(backup, ""); !v.start().hasHalt(key) {
		v.t.Error("the halt is lost")
	}
}

// restoreAsksFor demands that a restore is refused in some words.
func (v *node) restoreAsksFor(backup, words string) {
	v.t.Helper()
	if said, err := v.tryRestore(backup, ""); err == nil || !strings.Contains(said, words) {
		v.t.Fatalf("the restore was to ask for %s, and ends with %v, having said: %s", words, err, said)
	}
}

func TestRestore_AnAcknowledgedHaltIsInASlowStore(t *testing.T) {
	eachCase(t, []string{"slow from a start", "slow later"}, func(t *testing.T, how string) {
		var slow atomic.Bool
		v, backup := backedUpBehindGateway(t, func(_ http.ResponseWriter, r *http.Request) bool {
			if !slow.Load() || r.Method != http.MethodPut {
				return false
			}
			time.Sleep(1500 * time.Millisecond)
			return !slow.Load() // What was on its way is lost with its sender.
		})
		v.halt("earlier")
		if how == "slow from a start" {
			v.stop()
			slow.Store(true)
			v.start()
		}
		slow.Store(true)
		v.halt("acknowledged")
		v.kill()
		slow.Store(false)
		v.restoresHalt(backup, "acknowledged")
	})
}

func TestRestore_TheLogIsCopiedAgainToAStoreThatComesBackEmpty(t *testing.T) {
	v, store, backup := backedUpWithStore(t)
	v.halt("earlier")
	waitFor(t, "a whole log", func() bool { return len(wholeLogs(store)) > 0 })
	store.Kill()
	must(t, os.RemoveAll(store.Folder()))
	v.halt("during the outage")
	v.logs("cannot copy the agreed log")
	store.Restart()
	v.logs("copying the agreed log to the archive again")
	v.halt("acknowledged")
	v.kill()
	v.restoresHalt(backup, "acknowledged")
}

func TestRestore_AGatewaysPageIsNoWrite(t *testing.T) {
	var pages atomic.Int32
	v, backup := backedUpBehindGateway(t, func(w http.ResponseWriter, r *http.Request) bool {
		if r.Method != http.MethodPut || pages.Add(-1) < 0 {
			return false
		}
		_, _ = io.Copy(io.Discard, r.Body)
		fmt.Fprint(w, "<html>Back soon</html>")
		return true
	})
	time.Sleep(copyTime)
	pages.Store(1)
	v.halt("met by the page")
	v.halt("acknowledged")
	v.stop()
	v.restoresHalt(backup, "acknowledged")
}

// A versioned bucket passes over its delete markers before it gives a name.
func TestRestore_ASlowListingHoldsUpNoWriteAndFailsNoRestore(t *testing.T) {
	var slow atomic.Bool
	v, backup := backedUpBehindGateway(t, func(_ http.ResponseWriter, r *http.Request) bool {
		if slow.Load() && strings.Contains(r.URL.Query().Get("prefix"), "/key-") {
			select {
			case <-r.Context().Done():
			case <-time.After(12 * time.Second):
			}
		}
		return false
	})
	v.stop()
	slow.Store(true)
	v.start().halt("acknowledged")
	v.kill()
	v.mustRestore(backup, "")
	if slow.Store(false); !v.start().hasHalt("acknowledged") {
		t.Error("the halt is lost")
	}
}

func TestRestoreOutlastsAStoreThatSaysSlowDown(t *testing.T) {
	var busy atomic.Bool
	var requests atomic.Int32
	v, backup := backedUpBehindGateway(t, func(w http.ResponseWriter, _ *http.Request) bool {
		return busy.Load() && requests.Add(1)%2 == 1 && slowDown(w)
	})
	v.halt("acknowledged")
	v.stop()
	busy.Store(true)
	v.restoresHalt(backup, "acknowledged")
}

func TestRestoreAsksBeforeItGivesUpWhatIsBeyondAMissingTail(t *testing.T) {
	v, store, backup := backedUpWithStore(t)
	v.halt("kept")
	time.Sleep(copyTime)
	kept := store.LogCopy()
	v.halt("in the missing tail")
	time.Sleep(copyTime)
	missing := slices.DeleteFunc(store.LogCopy(), func(file string) bool { return slices.Contains(kept, file) })
	v.halt("beyond it")
	v.stop()
	for _, file := range missing {
		must(t, os.Remove(file))
	}
	if v.mustRestore(backup, v.isOffered(backup, wholeLogs(store)[0])); !v.start().hasHalt("kept") {
		t.Error("the halt is lost")
	}
}

// `belay init member` knows nothing of an archive that was set up later, on the voters' own machines.
func TestRestoreAsksBeforeItGoesOnWithoutTheClustersArchive(t *testing.T) {
	eachCase(t, []string{"none is configured", "the prefix is wrong"}, func(t *testing.T, how string) {
		v, store, backup := backedUpWithStore(t)
		v.halt("only in the archive")
		v.stop()
		wrong := store.Archive
		wrong.URL += "-other"
		if v.config.Archive = &wrong; how == "none is configured" {
			v.config.Archive = nil
		}
		v.restoreAsksFor(backup, "--copy none")
		v.mustRestore(backup, recovery.NoCopy)
	})
}

// stalls keeps a request until its sender gives it up.
func stalls(r *http.Request) (answered bool) {
	_, _ = io.Copy(io.Discard, r.Body) // Only then does the server notice a closed connection.
	<-r.Context().Done()
	return true
}

// haltsWithin demands that one request for a halt is acknowledged in some time.
func (v *node) haltsWithin(limit time.Duration, key string) {
	v.t.Helper()
	ctx, cancel := context.WithTimeout(v.t.Context(), limit)
	defer cancel()
	_, err := v.admin.Halt(ctx, api.HaltRequest{Reason: "a story", Key: key})
	must(v.t, err)
}

func TestRestore_AHaltIsAcknowledgedAfterAFailedWriteThoughListingsHang(t *testing.T) {
	var ailing, refused atomic.Bool
	v, backup := backedUpBehindGateway(t, func(w http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodPut {
			return ailing.Load() && !refused.Swap(true) && slowDown(w)
		}
		return ailing.Load() && stalls(r)
	})
	ailing.Store(true)
	v.haltsWithin(20*time.Second, "acknowledged")
	v.kill()
	ailing.Store(false)
	v.restoresHalt(backup, "acknowledged")
}

// A write takes longer than the client gives one copy of its call, and the log moves on between the copies.
func TestRestore_AHaltIsAcknowledgedThoughEachWriteOutlastsItsCall(t *testing.T) {
	var slow atomic.Bool
	v, _ := backedUpBehindGateway(t, func(_ http.ResponseWriter, r *http.Request) bool {
		if slow.Load() && r.Method == http.MethodPut {
			time.Sleep(3 * time.Second)
		}
		return false
	})
	defer v.keepProducing(v.A, 50*time.Millisecond)()
	slow.Store(true)
	defer slow.Store(false)
	v.haltsWithin(20*time.Second, "acknowledged")
}

func TestRestore_NoHaltOrRouteIsAcknowledgedForOneRefusedWrite(t *testing.T) {
	var ailing, refused atomic.Bool
	v, _ := backedUpBehindGateway(t, func(w http.ResponseWriter, r *http.Request) bool {
		if !ailing.Load() || r.Method != http.MethodPut {
			return false
		}
		return (!refused.Swap(true) && slowDown(w)) || stalls(r)
	})
	time.Sleep(copyTime)
	began := time.Now()
	ailing.Store(true)
	defer ailing.Store(false)
	for method, request := range map[string]any{
		"admin_halt":     api.HaltRequest{Reason: "a story"},
		"admin_setRoute": api.RouteRequest{From: v.A.ID, To: v.B.ID, MinLevel: api.Finalized, Reason: "a story"},
	} {
		// Once a second write has timed out, the store is down.
		if err := v.admin.Call(t.Context(), nil, method, request); time.Since(began) < 5*time.Second {
			wantCode(t, err, api.CodeRetry)
		}
	}
}

func TestRestoreAsksForAnArchiveThatWasSetUpAfterItsBackup(t *testing.T) {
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

func TestRestoreSoonSaysThatTheStoreIsSilent(t *testing.T) {
	var silent atomic.Bool
	v, backup := backedUpBehindGateway(t, func(_ http.ResponseWriter, r *http.Request) bool {
		if silent.Load() && r.Method == http.MethodGet {
			<-r.Context().Done()
		}
		return silent.Load()
	})
	v.kill()
	silent.Store(true)
	if said, err := v.tryRestore(backup, ""); err == nil || !strings.Contains(said, "has not answered in 10s") {
		t.Errorf("it ends with %v, having said: %s", err, said)
	}
}

// Somebody has a backup and the store's credentials, but no secret of the voters.
func TestRestoreAsksBeforeItTakesACopyThatNoVoterSigned(t *testing.T) {
	v, _, backup := backedUpWithStore(t)
	v.stop()
	forger := v.elsewhere().withAnotherSecret()
	forger.config.Archive = v.config.Archive
	forger.mustRestore(backup, "")
	forger.start().confirm()
	forger.halt("forged")
	forger.stop()
	v.restoreAsksFor(backup, "is not all signed")
}
