package raftlog

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
)

func (n *node) diskLog() *diskLog { return diskLogOf(n.t, n.cfg) }

func diskLogOf(t testing.TB, cfg Config) *diskLog {
	log, err := (&folder{path: cfg.Dir}).bestLog(cfg.withDefaults())
	must(t, err)
	return log
}

// startUnguarded restarts etcd on its folder, as etcd itself would.
func startUnguarded(nodes ...*node) {
	for _, n := range nodes {
		m, err := startMember(n.cfg.withDefaults(), n.diskLog().path, n.seat.Raft, false)
		must(n.t, err)
		n.Log = logAt(n.cfg, m.route)
		n.stop = func() { m.stop(); n.stop = func() {} }
	}
}

// holdByTwoAndSwapOne has a write acknowledged by v0 and v1 alone, and then
// starts v1 on an older disk, beside v2. It returns the write's index.
func holdByTwoAndSwapOne(t *testing.T, start func(...*node)) ([]*node, uint64) {
	nodes := startCluster(t, 3)
	nodes[0].append("early")
	for _, n := range nodes {
		n.caughtUp()
	}
	stop(nodes...)
	old := copyDisk(t, nodes[1].cfg.Dir)
	start(nodes...)
	for _, n := range nodes {
		n.append("early")
	}
	stop(nodes[2])
	index := nodes[0].append("halt")
	stop(nodes[0], nodes[1])
	swapDisk(t, nodes[1].cfg.Dir, old)
	start(nodes[1], nodes[2])
	return nodes, index
}

func TestWithoutTheGuardAnOldDiskLosesAnAcknowledgedWrite(t *testing.T) {
	nodes, _ := holdByTwoAndSwapOne(t, startUnguarded)
	b, err := nodes[1].collect(deadline(t))
	must(t, err)
	if got := string(bytes.Join(b.Records, nil)); !strings.Contains(got, "early") || strings.Contains(got, "halt") {
		t.Fatalf("etcd serves %q; if it now keeps the write, the guard may no longer be needed", got)
	}
}

func TestWriteHeldByTwoSurvivesAnOldDisk(t *testing.T) {
	nodes, index := holdByTwoAndSwapOne(t, start)
	reader := newReader(t, "r", nodes)
	start(reader)
	nodes[1].awaitProblem("a report from v0")
	nodes[2].awaitProblem("a report from v0")
	answersNothing(nodes[1], nodes[2], reader)

	start(nodes[0])
	wantRecords("early halt", append(nodes, reader)...)
	if got := nodes[1].caughtUp().records[index-1]; got != "halt" {
		t.Fatalf("entry %d is %q", index, got)
	}
}

// answersNothing waits longer than raft would need to elect a leader among them.
func answersNothing(nodes ...*node) {
	ctx, cancel := context.WithTimeout(context.Background(), 2*raftTimeoutFactor*DefaultElectionTimeout+500*time.Millisecond)
	defer cancel()
	errs := make(chan error)
	for _, n := range nodes {
		go func() { _, err := n.Latest(ctx); errs <- err }()
	}
	for _, n := range nodes {
		if err := <-errs; !errors.Is(err, context.DeadlineExceeded) {
			n.t.Errorf("a read gave %v, want no answer", err)
		}
	}
}

// damage flips a bit in every file of a folder that holds the text.
func damage(t testing.TB, dir, suffix, text string) {
	hits := 0
	must(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || !strings.HasSuffix(path, suffix) {
			return err
		}
		data, err := os.ReadFile(path)
		hits += bytes.Count(data, []byte(text))
		return errors.Join(err, os.WriteFile(path, bytes.ReplaceAll(data, []byte(text), []byte(string(text[0]^1)+text[1:])), 0o600))
	}))
	if hits == 0 {
		t.Fatalf("no %s file holds %q", suffix, text)
	}
}

func TestWrongDisks(t *testing.T) {
	for name, spoil := range map[string]func(t *testing.T, dir, marked string){
		"empty":             func(t *testing.T, dir, _ string) { swapDisk(t, dir, "") },
		"founding mark":     func(t *testing.T, dir, marked string) { swapDisk(t, dir, marked) },
		"damaged log":       func(t *testing.T, dir, _ string) { damage(t, dir, ".wal", "precious") },
		"damaged database":  func(t *testing.T, dir, _ string) { damage(t, dir, "db", "precious") },
		"damaged seat file": func(t *testing.T, dir, _ string) { damage(t, dir, stateFile, "Cluster") },
	} {
		t.Run(name, func(t *testing.T) {
			nodes := newCluster(t, 3)
			first := nodes[0] // it would win a tie
			marked := copyDisk(t, first.cfg.Dir)
			start(nodes...)
			awaitServing(nodes...)
			first.append("precious")

			stop(first)
			spoil(t, first.cfg.Dir, marked)
			start(first)
			wantRecords("precious", first)

			stop(nodes[2])
			first.append("later")
			stop(nodes[1], first)
			spoil(t, first.cfg.Dir, marked)
			start(nodes...)
			wantRecords("precious later", nodes...)
			if logs, _ := first.folder.logs(); len(logs) != 1 {
				t.Fatalf("the voter keeps %v", logs)
			}
		})
	}
}

func TestFoundingNeedsEveryMark(t *testing.T) {
	nodes := newCluster(t, 3)
	swapDisk(t, nodes[2].cfg.Dir, "")
	start(nodes...)
	for _, n := range nodes {
		n.awaitProblem("no voter has a log")
	}
}

func TestRestartBesideADeadVoterWaitsForAll(t *testing.T) {
	nodes := startCluster(t, 3)
	nodes[0].append("a")
	stop(nodes[0], nodes[1])
	start(nodes[1])
	nodes[1].awaitProblem("a report from v0")
	nodes[2].awaitProblem("no quorum")
	start(nodes[0]) // v2 is still running, and must now stop of itself
	wantRecords("a", nodes...)
}

// A follower acknowledges an entry before it learns that the entry is committed.
func TestRefoundingKeepsEntriesAboveTheKnownCommit(t *testing.T) {
	n := startCluster(t, 1)[0]
	n.append("a")
	stop(n)
	before, old := n.diskLog(), copyDisk(t, n.cfg.Dir)
	startUnguarded(n)
	n.append("b")
	stop(n)

	later, err := wal.OpenForRead(zap.NewNop(), datadir.ToWALDir(before.path), before.snapshot)
	must(t, err)
	defer later.Close()
	_, state, entries, err := later.ReadAll()
	must(t, err)
	swapDisk(t, n.cfg.Dir, old)
	w, err := before.openToWrite()
	must(t, err)
	unsure := &raftpb.HardState{Term: state.Term, Commit: &before.last.Index}
	must(t, errors.Join(w.Save(unsure, entries[before.last.Index:]), w.Close()))

	start(n)
	wantRecords("a b", n)
}

// v0 refounds and gets nowhere; a copy of that disk comes back after v1 has refounded and served.
func TestAbandonedRefoundingCannotWinLater(t *testing.T) {
	nodes := startCluster(t, 3)
	nodes[0].append("a")
	stop(nodes...)
	var term uint64
	for _, n := range nodes {
		term = max(term, n.diskLog().term+termLeap)
	}
	for _, n := range nodes {
		f, err := openFolder(n.cfg)
		must(t, err)
		s := &seat{cfg: n.cfg, folder: f}
		waiting, err := s.beginWait()
		must(t, err)
		_, err = s.promise(deadline(t), promiseRequest{waiting.id + 1, term})
		wantError(t, err, "out of date")
		_, err = s.promise(deadline(t), promiseRequest{waiting.id, term})
		must(t, err)
		if reported := s.describe().Term; reported != term {
			t.Fatalf("%s reports term %d after promising %d", n.cfg.Name, reported, term)
		}
		must(t, f.close())
	}
	must(t, nodes[0].diskLog().commitAll(term+10)) // as if it had held some elections
	abandoned := copyDisk(t, nodes[0].cfg.Dir)
	swapDisk(t, nodes[0].cfg.Dir, "")
	start(nodes...)
	awaitServing(nodes...)
	nodes[1].append("b")
	stop(nodes...)
	swapDisk(t, nodes[0].cfg.Dir, abandoned)
	start(nodes...)
	wantRecords("a b", nodes...)
}

// The voter that refounds has a quorum of one, until others rejoin.
func TestRefoundedVoterServesNothingAlone(t *testing.T) {
	nodes := startCluster(t, 3)
	nodes[0].append("a")
	stop(nodes[2])
	nodes[0].append("b")
	stop(nodes[1], nodes[0])
	var unblock []func() error
	for _, n := range nodes[1:] {
		unblock = append(unblock, occupy(t, n.seat.Raft))
	}
	must(t, nodes[0].diskLog().commitAll(nodes[1].diskLog().term+1))
	reader := newReader(t, "r", nodes)
	start(append(nodes, reader)...)
	nodes[0].awaitProblem("a majority of the voters")
	answersNothing(nodes[0], reader)
	must(t, unblock[0]())
	wantRecords("a b", nodes[0], nodes[1], reader)
}

func TestDelayedAdmissionRemovesNobody(t *testing.T) {
	leader, rest := byRole(startCluster(t, 3))
	name, old := rest[0].cfg.Name, rest[0].member().id()
	stop(rest[0])
	start(rest[0])
	awaitServing(rest[0])
	eventually(t, "the leader refuses", func() bool {
		leader, _ := byRole(append(rest, leader))
		_, err := leader.Log.seat.admit(deadline(t), admission{Name: name, ID: newID(), Replaces: old})
		if err == nil {
			t.Fatal("the request was granted")
		}
		return strings.Contains(err.Error(), "another member by now")
	})
}

func TestFollowerNoticesALogThatWentBack(t *testing.T) {
	nodes := startCluster(t, 1)
	voter := nodes[0]
	stop(voter)
	old := copyDisk(t, voter.cfg.Dir)
	start(voter)
	index := voter.append("a")
	machine, failed := &tape{}, make(chan error, 1)
	_, stopReader, err := serve(newReader(t, "r", nodes).cfg, machine, func(err error) { failed <- err })
	must(t, err)
	defer stopReader()
	eventually(t, "the reader has a", func() bool { return machine.copy().index >= index })
	stop(voter)
	swapDisk(t, voter.cfg.Dir, old)
	start(voter)
	eventually(t, "the reader fails", func() bool { return len(failed) > 0 })
	if err := <-failed; !errors.Is(err, ErrWentBack) {
		t.Fatal(err)
	}
}

func TestAuditReadsTheValuesOfRemovedMembers(t *testing.T) {
	var a audit
	if !a.pair("members_removed", []byte("ab"), []byte("removed")) || a.pair("members_removed", []byte("ab"), []byte("removed, and on")) {
		t.Fatal("the audit does not tell a value's damaged length")
	}
}
