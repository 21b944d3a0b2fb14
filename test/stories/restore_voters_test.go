package stories

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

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
	putBack := keepDisks(t, voters[0])
	startGivingUpLaterLogs(voters...)
	voters[0].confirm()
	voters[0].halt("held by all three")
	voters[0].kill()
	putBack()
	voters[1].pause()
	voters[2].pause()
	voters[0].launch()
	voters[0].neverValid(a1)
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
