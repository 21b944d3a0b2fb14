package stories

import (
	"cmp"
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/validator"
	"github.com/meridian-network/belay/test/chaintest"
)

// restoreVariable makes the test binary act as `belay restore FILE --config FILE`. That needs a
// process of its own, as the children that other stories start would inherit its locks.
const restoreVariable = "BELAY_STORY_RESTORE"

func restore(backupPath, configPath string) error {
	cfg, err := config.Load(configPath)
	if err != nil {
		return err
	}
	backup, err := os.Open(backupPath)
	if err != nil {
		return err
	}
	defer backup.Close()
	return validator.Restore(context.Background(), cfg, backup, "a story")
}

// backUp returns a function that takes the validator back to its present state.
func (v *node) backUp() func() {
	v.status()
	backup, err := os.Create(filepath.Join(v.t.TempDir(), "backup"))
	must(v.t, err)
	must(v.t, errors.Join(v.admin.Backup(v.t.Context(), backup), backup.Close()))
	return func() {
		v.stop()
		must(v.t, os.Rename(v.config.DataDir, v.config.DataDir+".lost"))
		restore := exec.Command(cmp.Or(os.Getenv("BELAY_BIN"), os.Args[0]), "restore", backup.Name(), "--config", v.configPath)
		restore.Env = []string{restoreVariable + "=1"}
		if said, err := restore.CombinedOutput(); err != nil {
			v.t.Fatalf("%v: %s", err, said)
		}
		v.start()
	}
}

// An ordinary cascade invalidates B1, which was already posted. Everyone obeys, and all is
// finalized. The cluster then replays that from an earlier backup, and must come to the same end.
func TestAReplayFromABackupFinalizesTheSameBlocks(t *testing.T) {
	for name, how := range map[string]struct{ slow, dropped, reappears, orphansInBackup, returns bool }{
		"the nodes keep the orphans":                   {},
		"the nodes are slow to serve them":             {slow: true},
		"the nodes have dropped them":                  {dropped: true},
		"the lost log has reappeared":                  {reappears: true},
		"the backup has the orphans":                   {orphansInBackup: true},
		"the backup has them, and the log reappeared":  {orphansInBackup: true, reappears: true},
		"the backup has them, and the source returned": {orphansInBackup: true, returns: true},
	} {
		t.Run(name, func(t *testing.T) {
			n, v := alone(t)
			restore := v.backUp()
			a1, b1 := n.pair()
			n.S.Add(post(b1))
			v.shows("cross-unsafe", b1)
			waitFor(t, "the batch", func() bool { head := v.status().Settlement.Head; return head != nil && *head == n.S.Head().Block })
			if how.orphansInBackup {
				restore = v.backUp()
			}

			log := emit("other")
			if how.reappears {
				log = hello
			}
			a := []*block{n.A.Move(a1.Parent.Child(log))}
			v.shows("invalid", b1)
			if how.returns {
				a = []*block{a1, n.A.Move(a1.Child())}
			}
			rebuilt := n.B.Move(b1.Parent.Child(emit("rebuilt")))
			b2 := n.B.Add(consume(a[0].Message(0)))
			c1 := n.C.Add(consume(a[0].Message(0)))
			c2 := n.C.Add(consume(rebuilt.Message(0)))
			v.shows("cross-unsafe", a[0])
			n.S.Finalize(n.S.Add(post(a...), post(rebuilt, b2), post(c1, c2)))
			v.shows("finalized", a[0], rebuilt, b2, c2)

			if how.dropped {
				n.A.Forget(a1)
				n.B.Forget(b1)
			}
			slowly := func(reply string) string { time.Sleep(200 * time.Millisecond); return reply }
			if how.slow {
				v.endpoints[n.B].Tamper(chaintest.Calls(b1.Hash.Hex()), slowly)
			}
			if how.orphansInBackup {
				v.endpoints[n.S].Tamper(chaintest.Receipts, slowly) // C's new blocks come while the orphans are still live.
			}
			restore()
			v.shows("finalized", c2, b2, rebuilt, a[0])
			v.owes(n.B, "nothing")
		})
	}
}
