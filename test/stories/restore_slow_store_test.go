package stories

import (
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/s3test"
)

// slowWrites gives some validators a store on which each write takes some time, while slow is set.
// A write that is under way when that is cleared is lost, as it would be with its sender.
func slowWrites(t *testing.T, delay time.Duration, nodes ...*node) (slow *atomic.Bool) {
	slow = new(atomic.Bool)
	behindGateway(s3test.Start(t), nodes, func(_ http.ResponseWriter, r *http.Request) bool {
		if !slow.Load() || r.Method != http.MethodPut {
			return false
		}
		time.Sleep(delay)
		return !slow.Load()
	})
	return slow
}

func TestRestoreHasANoticeThatWasToldThoughTheStoreIsSlow(t *testing.T) {
	eachCase(t, []string{"by a voter", "by a reader"}, func(t *testing.T, how string) {
		n, backup := newNetwork(t), filepath.Join(t.TempDir(), "backup")
		voters, reader := n.found(3), n.configure("a-reader")
		reader.config.Voters = n.voters
		all := append([]*node{reader}, voters...)
		slow := slowWrites(t, 3*time.Second, all...)
		start(all...)
		v, teller := voters[0], map[string]*node{"by a voter": voters[1], "by a reader": reader}[how]
		v.saveBackup(backup)
		teller.status()

		slow.Store(true)
		teller.cascadeOnB()
		teller.told("rollback A1: A0 B0")
		slow.Store(false)
		killAll(all...)
		for _, one := range all {
			must(t, os.RemoveAll(one.config.DataDir))
		}
		v.mustRestore(backup, "")
		start(voters...)
		v.status()
		v.hasAFormerNotice()
	})
}

func TestRestoreHasAResumeThatWasAcknowledgedThoughTheStoreIsSlow(t *testing.T) {
	v, backup := newNetwork(t).configure("validator-0"), filepath.Join(t.TempDir(), "backup")
	slow := slowWrites(t, 3*time.Second, v)
	v.start().saveBackup(backup)
	halt := v.halt("an incident")
	defer v.keepProducing(v.A, 50*time.Millisecond)()
	slow.Store(true)
	v.resume(halt)
	slow.Store(false)
	v.kill()
	if v.mustRestore(backup, ""); v.start().hasHalt("an incident") {
		t.Error("the resume is lost")
	}
}

// The log moves on all the time, so another write is always under way when a notice comes.
func TestRestore_ANoticeWaitsForOnlyOneWrite(t *testing.T) {
	const write, slack = 3 * time.Second, time.Second
	v := newNetwork(t).configure("validator-0")
	slow := slowWrites(t, write, v)
	v.start().halt("so that the copy has begun")
	defer v.keepProducing(v.C, 50*time.Millisecond)()
	slow.Store(true)
	defer slow.Store(false)
	for round := range 3 { // Each meets that write at another moment.
		time.Sleep(write / 3)
		b := v.A.Add(hello)
		v.shows("cross-unsafe", b)
		voided := make(chan error, 1)
		go func() {
			_, err := v.admin.VoidBlock(t.Context(), api.VoidRequest{ChainID: v.A.ID, Hash: b.Hash, Reason: "a story"})
			voided <- err
		}()
		v.shows("invalid", b)
		made := time.Now()
		waitFor(t, "the notice", func() bool {
			notices, _ := v.client.Notices(t.Context(), uint64(round))
			return len(notices) > 0
		})
		if waited := time.Since(made); waited > write+slack {
			t.Errorf("notice %d waited for %v", round+1, waited)
		}
		<-voided // The call may have timed out first.
		v.A.Move(b.Parent)
	}
}

// withOneVotersWritesRefused has the store refuse one voter's writes, and take 3 s over each of the others'.
// That voter then tells something, and every disk is lost at once. It returns a voter of the restored cluster.
func withOneVotersWritesRefused(t *testing.T, tell func(teller *node, peers []*node, source *block)) *node {
	voters, backup := newNetwork(t).found(3), filepath.Join(t.TempDir(), "backup")
	v, teller, store := voters[0], voters[1], s3test.Start(t)
	var faulty, lost atomic.Bool
	for _, one := range voters {
		one.config.Archive = gatewayTo(t, store, func(w http.ResponseWriter, r *http.Request) bool {
			if !faulty.Load() || r.Method != http.MethodPut {
				return false
			} else if one == teller || lost.Load() {
				return slowDown(w)
			}
			time.Sleep(3 * time.Second)
			return lost.Load() && slowDown(w)
		})
	}
	start(voters...)
	v.saveBackup(backup)
	source, consumer := v.pair()
	teller.shows("cross-unsafe", consumer)
	faulty.Store(true)
	defer v.keepProducing(v.C, 200*time.Millisecond)()
	time.Sleep(2 * time.Second) // The teller's writes have now failed for over a second.
	tell(teller, []*node{v, voters[2]}, source)
	lost.Store(true) // No write that is under way, or that a stop makes, arrives.
	for _, one := range voters {
		one.stop()
		must(t, os.RemoveAll(one.config.DataDir))
	}
	time.Sleep(4 * time.Second)
	faulty.Store(false)
	v.mustRestore(backup, "")
	start(voters...)
	v.status()
	return v
}

func TestRestoreHasANoticeThatWasToldByAVoterWhoseOwnWritesFail(t *testing.T) {
	v := withOneVotersWritesRefused(t, func(teller *node, _ []*node, source *block) {
		replace(source)
		teller.told("rollback A1: A0 B0")
	})
	v.hasAFormerNotice()
}

func TestRestoreHasANoticeThatWasToldByAVoterWhoseOwnWritesFailAndWhosePeersFellSilent(t *testing.T) {
	v := withOneVotersWritesRefused(t, func(teller *node, peers []*node, source *block) {
		replace(source)
		teller.shows("rolled-back", source)
		for _, peer := range peers {
			peer.pause()
		}
		time.Sleep(1500 * time.Millisecond) // Their writes are still under way after that.
		for _, peer := range peers {
			peer.wake()
		}
		teller.told("rollback A1: A0 B0")
	})
	v.hasAFormerNotice()
}

func (v *node) hasAFormerNotice() {
	v.t.Helper()
	if former, err := v.client.FormerNotices(v.t.Context(), 0); len(former) == 0 {
		v.t.Errorf("the notice is lost: %v", err)
	}
}

func TestRestoreHasAHaltThatWasAcknowledgedByAVoterWhoseOwnWritesFail(t *testing.T) {
	v := withOneVotersWritesRefused(t, func(teller *node, _ []*node, _ *block) { teller.halt("an incident") })
	if !v.hasHalt("an incident") {
		t.Error("the halt is lost")
	}
}
