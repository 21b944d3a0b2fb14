package stories

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
)

// Only the voter's index has a retired chain's logs. The operator moves the whole data folder away for a restore, and is told to put the index back.
func TestARestoreSaysThatTheIndexHasARetiredChainsLogs(t *testing.T) {
	n, v := alone(t)
	defer n.keepProducing(n.S, 500*time.Millisecond)()
	a := n.finalize(5, hello)
	v.shows("finalized", a[4])
	refusesAll(v.endpoints[n.A])
	waitFor(t, "the retirement", func() bool {
		_, err := v.admin.AbandonChain(t.Context(), api.AbandonRequest{ChainID: n.A.ID, Reason: "for good", Retire: true})
		return err == nil
	})
	backup, away := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "away")
	v.saveBackup(backup)
	v.stop()
	must(t, os.Rename(v.config.DataDir, away))
	restore := exec.Command(os.Args[0], "restore", backup, "--config", v.configPath, "--yes")
	restore.Env = []string{restoreVariable + "=1"}
	if said, err := restore.CombinedOutput(); err != nil || !strings.Contains(string(said), "put an old index back") {
		t.Fatalf("the restore ended with %v, and said nothing of the index: %s", err, said)
	}
	must(t, os.Rename(filepath.Join(away, "index"), filepath.Join(v.config.DataDir, "index")))
	v.start().confirm()
	v.resume(api.ResumeRequest{Halt: v.status().Halt.Number})
	v.shows("cross-unsafe", n.B.Add(consume(a[1].Message(0))))
}

// The voter's machine is lost with its notes, so only a reader knows that D was added after the backup. It is paused, and later dies.
func TestAConfirmationWaitsForAReaderThatIsPaused(t *testing.T) {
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
