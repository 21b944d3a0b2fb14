package stories

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/test/known"
)

// In these stories the old voters have truly stopped when the operator says so. They start again later.

func (v *node) takesNoWordForItsTakeover() {
	v.t.Helper()
	err := v.admin.ConfirmChains(v.t.Context(), votersStopped)
	if _, asks := takeoverAskedBy(err); !asks || !v.status().AwaitsConfirmation {
		v.t.Fatalf("with no takeover on settlement, the confirmation gives %v", err)
	}
}

func TestTakeover_AVoterThatHadStoppedSaysNothingValidWhenItStartsAgain(t *testing.T) {
	n, old := alone(t)
	final, backup := old.finalizeAndBackUp()
	old.stop()
	heir := n.elsewhere()
	heir.takeOver(backup, copyVariable+"=none")
	heir.start().takesNoWordForItsTakeover()
	must(t, heir.vouch(votersStopped))
	// The takeover is neither old nor final.
	must(t, heir.admin.Call(t.Context(), nil, "admin_halt", api.HaltRequest{Key: "theft", Reason: "a theft"}))
	old.launch()
	old.neverValid(final)
	old.awaitTakenOver()
}

// The first restore has made a voter's machine of the new one, and the old one is as it was.
func TestTakeover_ASecondRestoreOnTheNewMachineStillNeedsIt(t *testing.T) {
	n, old := alone(t)
	_, backup := old.finalizeAndBackUp()
	old.stop()
	heir := n.elsewhere()
	for _, starts := range []bool{false, true, true} {
		if heir.takeOver(backup, copyVariable+"=none"); starts {
			heir.start().takesNoWordForItsTakeover()
			heir.stop()
		}
	}
	heir.mustRecover("")
	heir.start().takesNoWordForItsTakeover()
	heir.confirm()
	heir.stop()

	heir.mustRecover("")
	must(t, heir.start().admin.ConfirmChains(t.Context(), votersStopped))
}

// The others replace a voter while it is down, and then stop. Its disk is all that the operator can find.
func TestTakeover_ARecoveryOnAMachineThatMissedItsRemovalNeedsIt(t *testing.T) {
	n, voters := threeVoters(t)
	removed, next := voters[2], n.configure("validator-3").start()
	a1, _ := removed.startWithPair()
	removed.stop()
	request := api.VoterRequest{Name: next.config.Name, Replaces: removed.config.Name, DiskLost: true}
	voters[0].replaces(request)
	old := []*node{voters[0], voters[1], next}
	stopAll(old...)
	for _, v := range old {
		v.config.Voters = append(n.voters[:2:2], config.Voter{Name: next.config.Name, Peer: next.config.Listen.Peer})
	}

	removed.config.Voters = n.voters[2:]
	removed.mustRecover("")
	removed.start().takesNoWordForItsTakeover()
	must(t, removed.vouch(votersStopped))
	removed.halt("by the heir")
	launchAll(old...)
	old[0].neverValid(a1)
	old[0].awaitTakenOver()
}

// The heir on another machine has stopped too, and the operator goes back to the first.
func TestTakeover_ARestoreOnAMachineThatMissedAnotherNeedsIt(t *testing.T) {
	n, first := alone(t)
	final, backup := first.finalizeAndBackUp()
	first.stop()
	heir := n.elsewhere()
	heir.takeOver(backup, copyVariable+"=none")
	heir.start().confirm()
	heir.stop()
	n.S.Add()

	first.takeOver(backup, copyVariable+"=none")
	first.start().takesNoWordForItsTakeover()
	must(t, first.vouch(votersStopped))
	first.halt("on the first machine")
	heir.launch()
	heir.neverValid(final)
	heir.awaitTakenOver()
}

func TestTakeover_OneThatWasVouchedForIsAskedForAgainIfSettlementDropsIt(t *testing.T) {
	n, old := alone(t)
	_, backup := old.finalizeAndBackUp()
	old.stop()
	heir := n.elsewhere()
	posted := n.S.Add(takeoverIn(t, heir.takeOver(backup, copyVariable+"=none")))
	heir.start()
	waitFor(t, "the confirmation", func() bool { return heir.admin.ConfirmChains(t.Context(), votersStopped) == nil })
	halt := func() error {
		return heir.admin.Call(t.Context(), nil, "admin_halt", api.HaltRequest{Key: "theft", Reason: "a theft"})
	}
	replaceBranch(posted)
	waitFor(t, "the drop to be seen", func() bool { return heir.status().AwaitsTakeover })
	wantCode(t, halt(), api.CodeRetry)
	must(t, heir.vouch(votersStopped))
	must(t, halt())
}

// heirWithNoTakeover is confirmed with another secret than the backup's cluster heeds, and has acknowledged a halt.
func (n *network) heirWithNoTakeover(backup string, archive *config.Archive) {
	heir := n.elsewhere().withAnotherSecret()
	heir.config.Archive = archive
	heir.replaceSecret(backup)
	heir.start().confirm()
	heir.halt("by the heir")
}

func TestTakeover_TheArchiveStopsAnOldVoterWhoseCopyWasDeleted(t *testing.T) {
	old, store, backup := backedUpWithStore(t)
	old.stop()
	old.heirWithNoTakeover(backup, old.config.Archive)
	folders, _ := filepath.Glob(filepath.Join(store.Folder(), "agreed-log", "*", "key-*", "0"))
	if len(folders) != 1 {
		t.Fatalf("the old cluster's copies are %v", folders)
	}
	must(t, os.RemoveAll(folders[0]))
	old.launch()
	old.refusesToServe("If a restore on other machines has taken over")
}

// The old voter starts between the operator's look at it and the confirmation.
func TestTakeover_TheArchiveHaltsAnOldVoterThatRuns(t *testing.T) {
	old, _, backup := backedUpWithStore(t)
	a1, heir := old.A.Add(hello), old.elsewhere().withAnotherSecret()
	heir.config.Archive = old.config.Archive
	old.stop()
	heir.replaceSecret(backup)
	old.start().says(a1.Message(0), "valid cross-unsafe")
	heir.start().confirm()
	old.haltsAsGivenUp()
	old.neverValid(a1)
}

func TestTakeover_WithNeitherItNorAnArchiveAVoterThatHadStoppedSaysNothingValid(t *testing.T) {
	if known.Bug(t, "old-voters-return", `says valid .* though a halt was acknowledged`) {
		return
	}
	n, old := alone(t)
	final, backup := old.finalizeAndBackUp()
	old.stop()
	n.heirWithNoTakeover(backup, nil)
	old.start().says(final.Message(0), "valid finalized")
	old.neverValid(final)
}
