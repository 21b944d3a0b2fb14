package stories

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/recovery"
	"github.com/meridian-network/belay/test/losses"
)

// haltOnTwoStoppedVoters takes the third voter back to before their halt, and starts all three.
func haltOnTwoStoppedVoters(t *testing.T, command string) (restored *node, holders, all []*node) {
	_, all = threeVoters(t)
	restored, holders = all[0], all[1:]
	backup := filepath.Join(t.TempDir(), "backup")
	restored.saveBackup(backup)
	restored.kill()
	holders[0].halt("an incident")
	if killAll(holders...); command == "restore" {
		restored.mustRestore(backup, "")
	} else {
		restored.mustRecover("")
	}
	launchAll(all...)
	problem := restored.refusesToServe("admin_halt")
	if got := losses.Holders(problem); !slices.Equal(got, []string{"validator-1", "validator-2"}) {
		t.Fatalf("it names %q: %s", got, problem)
	}
	killAll(all...)
	return restored, holders, all
}

func TestRestore_StoppedVotersLaterLogsOutlastIt(t *testing.T) {
	for _, command := range []string{"restore", "recover"} {
		t.Run(command, func(t *testing.T) {
			restored, _, all := haltOnTwoStoppedVoters(t, command)
			restored.moveLogAway()
			if start(all...); !restored.hasHalt("an incident") {
				t.Error("the halt is lost")
			}
		})
	}
}

func TestRestore_GoesOnOnceTheLaterLogsAreMovedAway(t *testing.T) {
	restored, holders, all := haltOnTwoStoppedVoters(t, "restore")
	for _, v := range holders {
		v.moveLogAway()
	}
	start(all...)
	restored.confirm()
}

// A voter that seemed lost returns before the recovered one starts. So the cluster serves again, and takes a halt.
func TestRestore_ARecoveryThatWasOvertakenLosesNoLaterHalt(t *testing.T) {
	for name, fault := range map[string]func(*node){
		"restart": func(v *node) { v.stop(); v.start() },
		"pause":   func(v *node) { v.pause(); time.Sleep(2 * time.Second); v.wake() },
	} {
		t.Run(name, func(t *testing.T) {
			_, voters := threeVoters(t)
			voters = leaderFirst(voters)
			recovered, survivor, far := voters[0], voters[1], voters[2]
			far.pause()
			far.silence()
			recovered.kill()
			for _, v := range voters[:2] {
				isFar := func(c config.Voter) bool { return c.Name == far.config.Name }
				v.config.Voters = slices.DeleteFunc(slices.Clone(v.voters), isFar)
				v.writeConfig()
			}
			survivor.pause() // Its log may be the later, and the command would then refuse.
			survivor.silence()
			recovered.mustRecover("")
			survivor.wake()
			far.wake()
			agreed := survivor.A.Add(hello)
			survivor.shows("cross-unsafe", agreed)
			far.shows("cross-unsafe", agreed)
			// Until they have acknowledged something, the recovery would rightly take their place whenever they had no leader.
			survivor.halt("a drill")
			recovered.launch()
			recovered.refusesToServe("leads a cluster that lacks this voter's restore")
			survivor.halt("an incident")
			fault(far)
			time.Sleep(3 * time.Second)
			if !survivor.hasHalt("a drill") || !survivor.hasHalt("an incident") {
				t.Error("a halt is lost")
			}
		})
	}
}

// The disk is older than the store's copy, but has since begun a history of its own.
func TestRestore_ASecondRecoveryOffersWhatOnlyTheStoreHas(t *testing.T) {
	v, store, _ := backedUpWithStore(t)
	goBack := snapshotOf(t, keepFolders, v)
	v.haltAndStop("an incident", store)
	goBack()
	v.mustRecover(recovery.NoCopy)
	if v.mustRecover(v.copyWithMore(v.tryRecover(""))); !v.start().hasHalt("an incident") {
		t.Error("the halt is lost")
	}
}

func TestRestore_ARecoveryFromADrillsDiskOffersWhatOnlyTheStoreHas(t *testing.T) {
	v, store, backup := backedUpWithStore(t)
	standby := v.elsewhere()
	standby.takeOver(backup, drillVariable+"=1")
	standby.start().confirm()
	standby.stop()
	v.haltAndStop("an incident", store)
	standby.config.Archive = &store.Archive
	standby.copyWithMore(standby.tryRecover(""))
}

func TestRestore_ATakeoverWithNoConfirmationGivesUpNoCopy(t *testing.T) {
	old, store, backup := backedUpWithStore(t)
	old.halt("an incident")
	fresh := old.elsewhere()
	fresh.config.Archive = &store.Archive
	old.stop()
	said, err := fresh.tryRestore(backup, recovery.NoCopy)
	must(t, err)
	old.start()
	fresh.start().status()
	old.S.Add(takeoverIn(t, said))
	old.awaitTakenOver()
	waitFor(t, "a whole log of each start", func() bool { return len(wholeLogs(store)) > 2 })
	old.stop()
	fresh.stop()
	fresh.copyWithMore(fresh.tryRestore(backup, ""))
}

// listsALostHalt demands that the confirmation is refused for that, and returns the request that accepts the loss.
func (v *node) listsALostHalt(request api.ConfirmRequest) api.ConfirmRequest {
	v.t.Helper()
	var err error
	waitFor(v.t, "the confirmation's answer", func() bool {
		err = v.admin.ConfirmChains(v.t.Context(), request)
		return !isRetry(err)
	})
	if !strings.Contains(fmt.Sprint(err), "admin_halt") {
		v.t.Fatalf("the confirmation lists no halt, and ends with %v", err)
	}
	request.GiveUp = losses.Codes(err)
	return request
}

// The old voters come back after the restore. The operator's word for one halt does not cover the next.
func TestRestore_AConfirmationListsWhatTheOldVotersAcknowledgedSince(t *testing.T) {
	old, store, backup := backedUpWithStore(t)
	old.stop()
	fresh := old.elsewhere().clonedFrom(old)
	fresh.config.Archive = &store.Archive
	fresh.mustRestore(backup, "")
	fresh.start().status()
	old.start().haltAndStop("the first", store)
	request := fresh.listsALostHalt(votersStopped)
	old.start().haltAndStop("the second", store)
	request = fresh.listsALostHalt(request)
	succeeds(t, "the confirmation", func() error { return fresh.admin.ConfirmChains(t.Context(), request) })
	fresh.stop()
	old.launch()
	old.refusesToServe("a restore has given this cluster up")

	// An heir that 12f1ce31 has confirmed leaves only its copy.
	old.kill()
	marks, _ := filepath.Glob(filepath.Join(store.Folder(), "agreed-log", "*", "given-up"))
	must(t, os.RemoveAll(marks[0]))
	old.launch()
	old.refusesToServe("the archive has the later copy")
}

func TestRestore_AConfirmationListsWhatAFormerVoterHolds(t *testing.T) {
	_, voters := threeVoters(t)
	survivor, former := voters[2], voters[0]
	survivor.status()
	survivor.kill()
	former.halt("an incident")
	killAll(voters...)
	survivor.recoverAsOnlyVoter()
	survivor.start()
	former.config.Voters = survivor.config.Voters
	former.start()
	if err := survivor.vouch(votersStopped); err == nil { // It has left voters out, so it needs its takeover first.
		t.Fatal("the confirmation lists no loss")
	}
	survivor.listsALostHalt(votersStopped)
}
