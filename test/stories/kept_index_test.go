package stories

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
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
