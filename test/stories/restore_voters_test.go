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
	"github.com/meridian-network/belay/test/chaintest"
)

// shrunkAndRestored grows a cluster to three voters, backs it up, shrinks it to its first, and restores the backup
// for the second. Every file names all three, who are the present voters. All are left stopped.
func shrunkAndRestored(t *testing.T, revoked bool) (voters []*node, a1 *block) {
	n, voters := threeVoters(t)
	a1 = n.A.Add(hello)
	path := filepath.Join(t.TempDir(), "backup")
	voters[0].saveBackup(path)
	for _, v := range voters[1:] {
		must(t, voters[0].admin.Call(t.Context(), nil, "admin_removeMember", v.config.Name))
	}
	for _, v := range voters[1:] {
		if v.kill(); revoked { // as `belay members remove` does to a voter that is down
			must(t, voters[0].admin.Call(t.Context(), nil, "admin_revokeMember", v.config.Name))
		}
	}
	voters[0].resume(voters[0].halt("a drill"))
	voters[0].says(a1.Message(0), "valid cross-unsafe")
	killAll(voters...)
	voters[1].restoreFrom(path)
	return voters, a1
}

// One disk is old, its file names the present voters, and the two that hold the halt are only paused.
func TestRestore_ADiskFromBeforeARestoreWaitsForTheVotersThatItTakesForRemoved(t *testing.T) {
	voters, a1 := shrunkAndRestored(t, false)
	putBack, notePath := keepDisks(t, voters[0]), voters[0].configPath+".memory.voters"
	note, err := os.ReadFile(notePath)
	must(t, err)
	startGivingUpLaterLogs(voters...)
	voters[0].confirm()
	voters[0].halt("held by all three")
	voters[0].kill()
	putBack()
	voters[1].pause()
	voters[2].pause()
	voters[0].launch()
	voters[0].neverValid(a1)

	voters[0].kill()
	must(t, os.WriteFile(notePath, note, 0o600)) // as with a snapshot of its whole machine
	voters[0].launch()
	voters[0].neverValid(a1)
}

// Every file names the present voters. With an archive, even that is not needed.
func TestRestore_SnapshotsOfTheVotersThatHadRemainedWaitForOneThatWasBroughtBack(t *testing.T) {
	eachCase(t, []string{"removed", "replaced", "removed-archive", "replaced-archive-old-file"}, startsSnapshotsAfterARestore)
}

// The newcomer's file is as it was when it joined. So only the takeover tells this from a stop of every voter.
func TestRestore_WithNoArchiveSnapshotsOfEveryVoterAndItsFileLoseNoHalt(t *testing.T) {
	eachCase(t, []string{"replaced-old-file", "replaced-old-file-at-one-that-remained"}, startsSnapshotsAfterARestore)
}

// startsSnapshotsAfterARestore has a voter that a restore has brought back hold a halt, and be down.
// All that had remained without it then start from snapshots.
func startsSnapshotsAfterARestore(t *testing.T, how string) {
	n, backup := newNetwork(t), filepath.Join(t.TempDir(), "backup")
	voters, next := n.found(3), n.configure("validator-3")
	remained, back := slices.Clone(voters[:2]), voters[2]
	if strings.Contains(how, "archive") {
		shareStore(voters[0], voters[1], back, next)
	}
	if strings.Contains(how, "old-file") {
		next.config.Voters = append(n.voters[:2:2], config.Voter{Name: next.config.Name, Peer: next.config.Listen.Peer})
	}
	start(voters...)
	a1 := n.A.Add(hello)
	voters[0].saveBackup(backup)
	method, param := "admin_removeMember", any(back.config.Name)
	if strings.HasPrefix(how, "replaced") {
		remained = append(remained, next.start())
		method, param = "admin_addVoter", inPlaceOf(back, next.config.Name).VoterRequest
	}
	succeeds(t, "the change", func() error { return voters[0].admin.Call(t.Context(), nil, method, param) })
	for _, v := range remained {
		v.says(a1.Message(0), "valid cross-unsafe")
	}
	stopAll(append(remained, back)...)
	putBack := keepMachines(t, remained...)

	for _, v := range voters {
		v.moveLogAway()
	}
	restoring := back
	if strings.HasSuffix(how, "one-that-remained") {
		restoring = voters[0]
	}
	restoring.restoreCopy(backup, "none")
	start(voters...)
	back.confirm()
	back.halt("by the restored cluster")
	stopAll(voters...)
	putBack()
	launchAll(remained...)
	voters[0].neverValid(a1)
}

// keepMachines is [keepFolders] with the memory files. What it puts back shows no sign of being a copy.
func keepMachines(t *testing.T, nodes ...*node) (putBack func()) {
	putFoldersBack, kept := keepDisks(t, nodes...), map[string][]byte{}
	for _, v := range nodes {
		for _, note := range []string{".memory", ".memory.voters"} {
			text, err := os.ReadFile(v.configPath + note)
			must(t, err)
			kept[v.configPath+note] = text
		}
	}
	return func() {
		putFoldersBack()
		for path, text := range kept {
			must(t, os.WriteFile(path, text, 0o600))
		}
	}
}

// Two voters have only ever heard that the third is gone, and they have the latest log. With no archive, they wait too.
func TestRestoreWaitsForVotersThatHaveRemovedItsOwnAndTakesEffectOnceTheirLogsAreMoved(t *testing.T) {
	n, voters := threeVoters(t)
	a1, path, removed := n.A.Add(hello), filepath.Join(t.TempDir(), "backup"), voters[2]
	voters[0].saveBackup(path)
	must(t, voters[0].admin.Call(t.Context(), nil, "admin_removeMember", removed.config.Name))
	removed.kill()
	must(t, voters[0].admin.Call(t.Context(), nil, "admin_revokeMember", removed.config.Name))
	voters[0].says(a1.Message(0), "valid cross-unsafe")
	voters[1].says(a1.Message(0), "valid cross-unsafe")
	stopAll(voters[:2]...)
	removed.restoreFrom(path)
	launchAll(voters...)
	voters[0].logs("move `log` out of")
	voters[0].neverValid(a1)
	removed.neverValid(a1)
	killAll(voters...)
	for _, v := range voters[:2] {
		must(t, os.RemoveAll(v.config.LogDir()))
	}
	start(voters...)
	voters[0].neverValid(a1)
	if !voters[0].status().AwaitsConfirmation {
		t.Error("the restore has not taken effect")
	}
}

// With an archive they go on as the cluster that they were, as it shows that no restore has been confirmed.
func TestRestore_AVoterBesideThoseThatServeWithoutItSaysWhatEndsItsWait(t *testing.T) {
	n, path := newNetwork(t), filepath.Join(t.TempDir(), "backup")
	voters := n.found(3)
	shareStore(voters...)
	start(voters...)
	a1, removed := n.A.Add(hello), voters[2]
	voters[0].saveBackup(path)
	must(t, voters[0].admin.Call(t.Context(), nil, "admin_removeMember", removed.config.Name))
	removed.stop()
	must(t, voters[0].admin.Call(t.Context(), nil, "admin_revokeMember", removed.config.Name))
	voters[1].says(a1.Message(0), "valid cross-unsafe")
	stopAll(voters[:2]...)
	removed.restoreCopy(path, "none")
	launchAll(voters...)
	voters[0].says(a1.Message(0), "valid cross-unsafe")
	voters[0].halt("by the cluster that serves")
	waitFor(t, "the restored voter to say what ends its wait", func() bool {
		about, _ := removed.client.Node(t.Context())
		if about.Ready {
			t.Fatal("two clusters serve")
		}
		return strings.Contains(about.Problem, "move `log` out of")
	})
	removed.neverValid(a1)
}

// The first voter had removed the others, and the restore leaves it out. Its file names the restored voters, and its note has them as removed.
func TestRestore_AVoterThatIsLeftOutDoesNotGoOnBesideThoseThatItHadRemoved(t *testing.T) {
	n, voters := threeVoters(t)
	a1, path := n.A.Add(hello), filepath.Join(t.TempDir(), "backup")
	leftOut, restored := voters[0], voters[1:]
	leftOut.saveBackup(path)
	for _, v := range restored {
		must(t, leftOut.admin.Call(t.Context(), nil, "admin_removeMember", v.config.Name))
	}
	leftOut.says(a1.Message(0), "valid cross-unsafe")
	for _, v := range voters {
		v.config.Voters = n.voters[1:]
		v.writeConfig()
	}
	leftOut.listsTrouble(api.TroubleListedInVain, "the cluster waits for it")
	stopAll(voters...)
	restored[0].restoreFrom(path)
	restored[1].moveLogAway()
	start(restored...)
	restored[0].confirm()
	restored[0].halt("by the restored cluster")
	leftOut.launch()
	leftOut.neverValid(a1)
}

// No disk is swapped, nothing is paused, and all three are started together, as the documents say.
func TestRestoreTakesEffectThoughItsVotersWereRemovedWhileTheyWereDown(t *testing.T) {
	voters, a1 := shrunkAndRestored(t, true)
	for _, v := range voters {
		v.launch()
	}
	voters[0].neverValid(a1)
}

// The voter's machine is lost with its notes, so only a reader knows that D was added after the backup. It is paused, and later dies.
func TestRestore_AConfirmationWaitsForAReaderThatIsPaused(t *testing.T) {
	n := newNetwork(t)
	v := n.found(1)[0].start()
	reader := n.configure("reader").start()
	defer n.keepProducing(n.S, 300*time.Millisecond)()
	d, backup := chaintest.New("D", 4, genesisTime-1), filepath.Join(t.TempDir(), "backup")
	v.saveBackup(backup)
	must(t, v.addChain(d, d.Serve(t)))
	d.SetMode(chaintest.LiveRollup)
	d.KeepFilling(t)
	reader.shows("cross-unsafe", n.B.Add(consume(d.Add(hello).Message(0))))
	v.kill()
	reader.stop()
	notes, _ := filepath.Glob(v.configPath + ".memory*")
	for _, path := range notes {
		must(t, os.Remove(path))
	}
	v.restoreFrom(backup)
	start(v, reader)
	reader.status() // It has joined.
	confirm := func() error { return v.admin.ConfirmChains(t.Context(), votersStopped) }
	waitFor(t, "the reader's word", func() bool { return strings.Contains(fmt.Sprint(confirm()), "reader knows of chain") })
	reader.pause()
	time.Sleep(time.Second)
	if err := confirm(); err == nil || !v.status().AwaitsConfirmation {
		t.Fatalf("the chains are confirmed without D: %v", err)
	}
	reader.kill()
	must(t, v.admin.Call(t.Context(), nil, "admin_revokeMember", "reader"))
	v.confirm()
}
