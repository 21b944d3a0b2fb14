package stories

import (
	"bytes"
	"flag"
	"os"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/validator"
)

// etcdBackup was made by d5541dd, the last release that kept the log in etcd. It has a checkpoint, and records after it.
const etcdBackup = "testdata/d5541dd.backup"

var remakeBackup = flag.Bool("remake-backup", false, "make "+etcdBackup+" again, with the build that BELAY_BIN names")

func TestAClusterMovesFromEtcdByBackupAndRestore(t *testing.T) {
	n := newNetwork(t)
	voters := n.found(3) // Their files still give raft and etcd addresses.
	old := func(step func(v *node)) {
		if *remakeBackup {
			step(voters[0])
		}
	}
	old(func(*node) { start(voters...) })
	a1, b1 := n.pair()
	old(func(v *node) { v.shows("cross-unsafe", b1) })
	replace(a1)
	old(func(v *node) { v.told("rollback A1: A0 B0"); v.resume(v.halt("lifted")) })
	replace(b1)
	for range 13 { // enough for a checkpoint
		c := grow(n.C, 400)
		old(func(v *node) { v.shows("cross-unsafe", c[399]) })
		n.S.Finalize(n.S.Add(post(c...)))
		old(func(v *node) { v.shows("finalized", c[399]) })
	}
	old(func(*node) { time.Sleep(3 * time.Second) }) // for it to be saved
	a2 := n.A.Add(hello)
	b2 := n.B.Add(consume(forged(a2.Message(0))))
	old(func(v *node) {
		v.told("rollback A1: A0 B0", "invalid-message B2: B1'")
		v.halt("in force")
		var file bytes.Buffer
		must(t, v.admin.Backup(t.Context(), &file))
		must(t, os.WriteFile(etcdBackup, file.Bytes(), 0o644))
		t.Fatal("the backup is made; now run the test without the flag")
	})

	file, err := os.ReadFile(etcdBackup)
	must(t, err)
	for _, v := range voters {
		must(t, os.RemoveAll(v.config.DataDir))
	}
	must(t, validator.Restore(t.Context(), voters[1].config, bytes.NewReader(file), "the story"))
	start(voters...)
	for _, v := range voters {
		v.told("rollback A1: A0 B0", "invalid-message B2: B1'")
		v.shows("invalid", b2)
		v.says(a2.Message(0), "retry halted")
	}
	if halts := voters[0].status().Halts; len(halts) != 2 || halts[0].Number != 2 {
		t.Fatalf("want the old cluster's second halt and the restore's, got %+v", halts)
	}
	voters[0].resume(api.ResumeRequest{Halt: 2})
	voters[0].resume(api.ResumeRequest{Halt: 3})
	voters[2].says(a2.Message(0), "valid cross-unsafe")
	voters[2].says(n.C.Head().Message(0), "valid finalized")
}
