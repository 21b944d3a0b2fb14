package stories

import (
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
)

// snapshotOf restarts some voters, and returns what kills them and takes their disks back to that moment.
func snapshotOf(t *testing.T, keep func(*testing.T, ...*node) func(), voters ...*node) (goBack func()) {
	voters[0].status()
	killAll(voters...)
	putBack := keep(t, voters...)
	start(voters...)
	return func() {
		killAll(voters...)
		putBack()
	}
}

func TestDisk_VotersThatRememberALostHaltWaitForARecovery(t *testing.T) {
	_, voters := threeVoters(t)
	goBack := snapshotOf(t, keepFolders, voters...)
	voters[0].halt("an incident")
	goBack()
	recoverAsAsked(voters...)
	killAll(voters...)
	start(voters...) // That loss is settled.
}

func TestDisk_OldDisksUndoNoConsumerOfAnAddedChain(t *testing.T) {
	n, voters := threeVoters(t)
	v, goBack := voters[0], snapshotOf(t, keepFolders, voters...)
	d := chaintest.New("D", 4, genesisTime)
	must(t, v.addChain(d, d.Serve(t)))
	d1 := d.Add(hello)
	a1 := n.A.Add(chaintest.Consume(d1.Message(0)))
	n.S.Finalize(n.S.Add(post(d1), post(a1)))
	v.shows("finalized", a1)
	goBack()
	launchAll(voters...)
	v.refusesToServe(asksForRecovery)
}

func TestDisk_OldDisksFinalizeNoRivalOfAFinalizedBlock(t *testing.T) {
	for _, count := range []int{1, 3} {
		t.Run(fmt.Sprint(count), func(t *testing.T) {
			n := newNetwork(t)
			voters := n.found(count)
			shareStore(voters...)
			start(voters...)
			v, goBack := voters[0], snapshotOf(t, keepFolders, voters...)
			a1 := n.A.Add(hello)
			n.S.Add(post(a1))
			v.shows("cross-safe", a1)
			must(t, v.admin.Call(t.Context(), nil, "admin_voidBlock",
				api.VoidRequest{ChainID: n.A.ID, Hash: a1.Hash, Reason: "a story"}))
			rival := replace(a1)
			n.S.Finalize(n.S.Add(post(rival)))
			v.shows("finalized", rival)
			time.Sleep(copyTime)
			goBack()
			recoverAsAsked(voters...)
			v.neverShowsLess(rival)
		})
	}
}

// The memory files have gone back too, and the store refuses the first request of each voter.
func TestDisk_ABusyStoreStillShowsThatEveryMachineWentBack(t *testing.T) {
	voters := newNetwork(t).found(3)
	var toRefuse atomic.Int64
	behindGateway(shareStore(voters...), voters, func(w http.ResponseWriter, _ *http.Request) bool {
		return toRefuse.Add(-1) >= 0 && slowDown(w)
	})
	start(voters...)
	v, goBack := voters[0], snapshotOf(t, keepDisks, voters...)
	cursor := v.cascadeOnB()
	time.Sleep(copyTime)
	goBack()
	toRefuse.Store(int64(len(voters)))
	recoverAsAsked(voters...)
	v.S.Add()
	v.wantNoGap(cursor, v.cascadeOnB())
}

func TestDisk_SnapshotsOfTheVotersMachinesWaitForAnArchiveThatIsDown(t *testing.T) {
	voters := newNetwork(t).found(3)
	store := shareStore(voters...)
	start(voters...)
	goBack := snapshotOf(t, keepDisks, voters...)
	voters[0].halt("an incident")
	goBack()
	store.Kill()
	launchAll(voters...)
	for began := time.Now(); time.Since(began) < 12*time.Second; time.Sleep(lookPace) {
		if status, err := voters[0].client.Status(t.Context()); err == nil && len(status.Halts) == 0 {
			t.Fatal("WRONG: it serves without the halt")
		}
	}
	store.Restart()
	for _, v := range voters {
		v.refusesToServe("the archive has the later copy")
	}
}

// startWithoutTheStore takes the archive out of a validator's file for one start, as an operator may while it is down.
func (v *node) startWithoutTheStore() {
	archive := v.config.Archive
	v.config.Archive = nil
	v.start().status()
	v.stop()
	v.config.Archive = archive
	v.start()
}

// Nothing shows the loss at the start. The store then comes back.
func TestDisk_AClusterHaltsWhenTheStoreShowsALossAndKeepsThatCopy(t *testing.T) {
	v, store, backup := backedUpWithStore(t)
	goBack := snapshotOf(t, keepDisks, v)
	v.haltAndStop("an incident", store)
	goBack()
	v.startWithoutTheStore()
	waitFor(t, "a halt for the loss", func() bool {
		return slices.ContainsFunc(v.status().Halts, func(h api.Halt) bool { return strings.HasPrefix(h.Key, "lost-") })
	})
	v.stop()
	if v.mustRestore(backup, v.copyWithMore(v.tryRestore(backup, ""))); !v.start().hasHalt("an incident") {
		t.Error("the halt is lost")
	}
}

// The folders are from an image that was taken before the first start.
func TestDisk_VotersThatRememberAClusterFoundNoSecondOne(t *testing.T) {
	voters, backup := newNetwork(t).found(3), filepath.Join(t.TempDir(), "backup")
	putBack := keepFolders(t, voters...)
	start(voters...)
	voters[0].halt("an incident")
	voters[0].saveBackup(backup)
	killAll(voters...)
	putBack()
	launchAll(voters...)
	for _, v := range voters {
		v.refusesToServe("restore a backup there")
	}
	killAll(voters...)
	voters[0].mustRestore(backup, "")
	if start(voters...); !voters[1].hasHalt("an incident") {
		t.Error("the halt is lost")
	}
}

// No act and no notice is lost. But a cluster that served would show a lower finalized head, and take a void of A1.
func TestDisk_VotersThatRememberAHigherFinalizedHeadWaitForARecovery(t *testing.T) {
	n, voters := threeVoters(t)
	v, goBack := voters[0], snapshotOf(t, keepFolders, voters...)
	a1 := n.finalize(1, hello)[0]
	v.shows("finalized", a1)
	goBack()
	recoverAsAsked(voters...)
	defer n.keepProducing(n.S, 300*time.Millisecond)()
	v.neverShowsLess(a1)
}

func TestDisk_NoticesLeapOnceTheStoreShowsALoss(t *testing.T) {
	v, store, _ := backedUpWithStore(t)
	goBack := snapshotOf(t, keepDisks, v)
	cursor := v.cascadeOnB()
	v.haltAndStop("an incident", store)
	goBack()
	v.startWithoutTheStore()
	waitFor(t, "a halt for the loss", func() bool { return len(v.status().Halts) > 0 })
	v.wantNoGap(cursor, v.cascadeOnB())
}
