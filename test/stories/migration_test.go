package stories

import (
	"context"
	"errors"
	"flag"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
)

// -remake-backup writes a story's saved backup anew. No gain was measured. It is off by default, as it needs an earlier build.
// Give it after changing what the old cluster does in a story. No journal entry or document covers the flag.
var remakeBackup = flag.Bool("remake-backup", false, "make a story's backup again, with the earlier build that BELAY_BIN names")

// past is the life of a cluster of an earlier version. Its backup is kept, with a checkpoint and records
// after it. The chains are built alike on every run, and the old cluster follows them only when the backup is made again.
type past struct {
	*network
	voters []*node
	backup string
	// folder, if set, keeps the first voter's log too.
	folder string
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
		if v.kill(); p.folder != "" {
			must(p.t, errors.Join(os.RemoveAll(p.folder), os.CopyFS(p.folder, os.DirFS(filepath.Join(v.config.DataDir, "log")))))
		}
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
	old := past{network: n, voters: voters, backup: "testdata/d5541dd.backup"}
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
	old := past{n, voters, "testdata/aadf8e7.backup", "testdata/aadf8e7.folder"}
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

// movedFromBaa0000 gives a cluster that has just moved, and the finalized heads that it had. Both before and after
// the old one's checkpoint there is a cascade, and keys and halts come and go. B has yet to obey the second notice.
func movedFromBaa0000(t *testing.T) (old past, finalized []*block, fallen *block) {
	n := newNetwork(t)
	old = past{n, n.found(3), "testdata/baa0000.backup", "testdata/baa0000.folder"}
	cascade := func() (consumer *block) {
		source, consumer := n.pair()
		old.then(func(v *node) { v.shows("cross-unsafe", consumer) })
		replace(source)
		old.then(func(v *node) { v.shows("invalid", consumer) })
		return consumer
	}
	old.then(func(v *node) {
		start(old.voters...)
		v.issueKey("kept", n.A.ID)
		v.issueKey("revoked", n.B.ID)
		v.resume(v.halt("lifted"))
	})
	b1 := replace(cascade())
	old.fillACheckpoint()
	finalized = []*block{n.A.Head(), b1, n.C.Head()}
	n.S.Finalize(n.S.Add(post(finalized[0]), post(b1)))
	old.then(func(v *node) { v.shows("finalized", finalized...) })
	fallen = cascade()
	old.then(func(v *node) {
		must(t, v.admin.RevokeKey(t.Context(), api.KeyRequest{Name: "revoked"}))
		v.issueKey("late", n.C.ID)
		v.halt("in force")
	})
	old.move()
	return old, finalized, fallen
}

// baa0000 was the last release whose histories had no names. This one would make something else of some of its records.
func TestAClusterMovesFromBaa0000ByBackupAndRestore(t *testing.T) {
	old, finalized, fallen := movedFromBaa0000(t)
	for _, v := range old.voters {
		v.neverShowsLess(finalized...)
		v.says(finalized[2].Message(0), "retry halted")
		v.shows("invalid", fallen)
		v.owes(old.B, "B1'")
	}
	v := old.voters[0]
	keys, err := v.admin.Keys(t.Context())
	if must(t, err); len(keys) != 3 || keys[0].Revoked != nil || keys[1].Revoked == nil || keys[2].Name != "late" {
		t.Errorf("the keys are %+v", keys)
	}
	old.resumeBoth()
	v.says(finalized[2].Message(0), "valid finalized")

	v.shows("cross-unsafe", replace(fallen))
	next := v.cascadeOnB()
	for cursor := range uint64(3) {
		v.wantNoGap(v.readOn(cursor, 2), next)
	}
}

// readOn demands the notices after a cursor up to a number, in order, and returns that number.
func (v *node) readOn(cursor, last uint64) uint64 {
	v.t.Helper()
	for cursor < last {
		notices, err := v.client.Notices(v.t.Context(), cursor)
		if len(notices) == 0 {
			v.t.Fatalf("the cursor %d gives no notice, and %v", cursor, err)
		}
		for _, notice := range notices {
			if cursor++; uint64(notice.Number) != cursor || cursor > last {
				v.t.Fatalf("notice %d comes after %d, and the last was %d", notice.Number, cursor-1, last)
			}
		}
	}
	return cursor
}

func TestAClusterThatMovesFromBaa0000StillServesItsNotices(t *testing.T) {
	old, _, _ := movedFromBaa0000(t)
	if notices, err := old.voters[0].client.Notices(t.Context(), 0); len(notices) < 2 {
		t.Fatalf("the old cluster's two notices are now %v (%v)", notices, err)
	}
	// The old cluster may have gone on after its backup, so a follower must be told that it cannot.
	ctx, stop := context.WithTimeout(t.Context(), patience)
	defer stop()
	for cursor := range uint64(3) {
		wantCode(t, old.voters[1].client.FollowNotices(ctx, cursor, func(api.Notice) {}), api.CodeCursorTooOld)
	}
}

func filesIn(t *testing.T, dir string) map[string]string {
	files := map[string]string{}
	must(t, fs.WalkDir(os.DirFS(dir), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			var content []byte
			content, err = os.ReadFile(filepath.Join(dir, path))
			files[path] = string(content)
		}
		return err
	}))
	return files
}

// The two others would make a cluster with it. The earlier version must still be able to take the backup.
func TestAFolderOfAnEarlierVersionIsRefusedBeforeItIsTouched(t *testing.T) {
	for _, version := range []string{"aadf8e7", "baa0000"} {
		t.Run(version, func(t *testing.T) {
			voters := newNetwork(t).found(3)
			v := voters[0]
			must(t, os.RemoveAll(v.config.DataDir))
			must(t, os.CopyFS(filepath.Join(v.config.DataDir, "log"), os.DirFS("testdata/"+version+".folder")))
			before := filesIn(t, v.config.DataDir)
			for _, one := range voters {
				one.launch()
			}
			if v.exitCode() == 0 || !strings.Contains(v.said.String(), "Run `belay backup` with that version") {
				t.Error("it does not say how to move the cluster")
			}
			if !maps.Equal(filesIn(t, v.config.DataDir), before) {
				t.Error("the folder has changed")
			}
		})
	}
}
