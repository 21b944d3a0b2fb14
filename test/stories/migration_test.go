package stories

import (
	"flag"
	"os"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
)

var remakeBackup = flag.Bool("remake-backup", false, "make a story's backup again, with the earlier build that BELAY_BIN names")

// past is the life of a cluster of an earlier version. Its backup is kept, with a checkpoint and records
// after it. The chains are built alike on every run, and the old cluster follows them only when the backup is made again.
type past struct {
	*network
	voters []*node
	backup string
}

func (p past) then(step func(v *node)) {
	if *remakeBackup {
		step(p.voters[0])
	}
}

func (p past) fillACheckpoint() {
	for range 13 {
		c := grow(p.C, 400)
		p.then(func(v *node) { v.shows("cross-unsafe", c[399]) })
		p.S.Finalize(p.S.Add(post(c...)))
		p.then(func(v *node) { v.shows("finalized", c[399]) })
	}
	p.then(func(*node) { time.Sleep(3 * time.Second) }) // for it to be saved
}

// move starts the present version from the old cluster's backup, and confirms its chains.
func (p past) move(voided ...*block) {
	p.then(func(v *node) {
		v.saveBackup(p.backup)
		p.t.Fatal("the backup is made; now run the test without the flag")
	})
	for _, v := range p.voters {
		must(p.t, os.RemoveAll(v.config.DataDir))
	}
	p.voters[1].restoreFrom(p.backup, voided...)
	start(p.voters...)
	p.voters[2].confirm()
}

// resumeBoth demands that the old cluster's second halt is in force beside the restore's, and lifts them.
func (p past) resumeBoth() {
	halts := p.voters[0].status().Halts
	if len(halts) != 2 || halts[0].Number != 2 {
		p.t.Fatalf("want the old cluster's second halt and the restore's, got %+v", halts)
	}
	p.voters[0].resume(api.ResumeRequest{Halt: 2})
	p.voters[0].resume(api.ResumeRequest{Halt: halts[1].Number})
}

// d5541dd was the last release that kept the log in etcd.
func TestAClusterMovesFromEtcdByBackupAndRestore(t *testing.T) {
	n := newNetwork(t)
	voters := n.found(3) // Their files still give raft and etcd addresses.
	old := past{n, voters, "testdata/d5541dd.backup"}
	old.then(func(*node) { start(voters...) })
	a1, b1 := n.pair()
	old.then(func(v *node) { v.shows("cross-unsafe", b1) })
	replace(a1)
	old.then(func(v *node) { v.told("rollback A1: A0 B0"); v.resume(v.halt("lifted")) })
	replace(b1)
	old.fillACheckpoint()
	a2 := n.A.Add(hello)
	b2 := n.B.Add(consume(forged(a2.Message(0))))
	old.then(func(v *node) { v.told("rollback A1: A0 B0", "invalid-message B2: B1'"); v.halt("in force") })

	old.move()
	for _, v := range voters {
		v.shows("invalid", b1, b2)
		v.owes(n.B, "B1'")
		v.says(a2.Message(0), "retry halted")
	}
	old.resumeBoth()
	voters[2].says(a2.Message(0), "valid cross-unsafe")
	voters[2].says(n.C.Head().Message(0), "valid finalized")
}

// aadf8e7 was the last release with trials of batches. This one cannot apply what it observed. Both before
// and after its checkpoint, a posted block falls and is skipped, and keys and halts come and go.
func TestAClusterMovesFromTrialsByBackupAndRestore(t *testing.T) {
	n := newNetwork(t)
	voters := n.found(3)
	old := past{n, voters, "testdata/aadf8e7.backup"}
	skipABatch := func() (skipped *block, replacements [2]*block) {
		source, consumer := n.pair()
		n.S.Add(post(consumer))
		old.then(func(v *node) { v.shows("cross-unsafe", consumer) })
		again := n.A.Move(source.Parent.Child(hello)) // The log reappears, so the consumer now looks sound.
		old.then(func(v *node) { v.shows("invalid", consumer) })
		return consumer, [2]*block{again, replace(consumer)}
	}
	issue := func(v *node, name string) {
		_, err := v.admin.IssueKey(t.Context(), api.KeyRequest{Name: name})
		must(t, err)
	}
	old.then(func(v *node) { start(voters...); issue(v, "kept"); issue(v, "revoked"); v.resume(v.halt("lifted")) })
	_, first := skipABatch() // Its replacement is not posted yet, so the skipped batch is still in the checkpoint.
	old.fillACheckpoint()
	b2, second := skipABatch()
	n.S.Finalize(n.S.Add(post(first[0], second[0]), post(first[1], second[1])))
	old.then(func(v *node) {
		v.shows("finalized", second[:]...)
		must(t, v.admin.RevokeKey(t.Context(), api.KeyRequest{Name: "revoked"}))
		issue(v, "late")
		v.halt("in force")
	})

	old.move(b2)
	for _, v := range voters {
		v.neverShowsLess(second[0], second[1], n.C.Head())
		v.says(second[0].Message(0), "retry halted")
		v.owes(n.B, "nothing")
	}
	keys, err := voters[0].admin.Keys(t.Context())
	if must(t, err); len(keys) != 3 || keys[0].Revoked != nil || keys[1].Revoked == nil || keys[2].Name != "late" {
		t.Errorf("the keys are %+v", keys)
	}
	old.resumeBoth()
	voters[2].says(second[0].Message(0), "valid finalized")

	source, consumer := n.pair()
	voters[0].shows("cross-unsafe", consumer)
	replace(source)
	voters[1].owes(n.B, "B2'")
}
