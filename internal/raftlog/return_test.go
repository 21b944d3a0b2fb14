package raftlog

import (
	"bytes"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/meridian-network/belay/internal/raftlog/protocol"
)

// diskLogOf reads a stopped validator's log.
func diskLogOf(t testing.TB, cfg Config) *protocol.Log {
	cfg.Logger = slog.New(slog.DiscardHandler)
	folder, err := cfg.openFolder()
	must(t, err)
	log, err := folder.Load()
	must(t, errors.Join(err, folder.Close()))
	return log
}

// A link to itself cannot be opened, even by root. It stands for a wrong owner, or no file descriptors.
func TestALogOutOfReachIsNotTakenForLost(t *testing.T) {
	nodes := startCluster(t, 3)
	stop(nodes[1])
	old := copyDisk(t, nodes[1].cfg.Dir)
	start(nodes[1])
	awaitServing(nodes...)
	stop(nodes[2])
	nodes[0].append("halt")
	stop(nodes...)
	swapDisk(t, nodes[1].cfg.Dir, old)
	path, aside := filepath.Join(nodes[0].cfg.Dir, "log"), filepath.Join(t.TempDir(), "aside")
	must(t, errors.Join(os.Rename(path, aside), os.Symlink(path, path)))
	start(nodes...)
	nodes[0].awaitProblem("cannot read " + path)
	nodes[1].awaitProblem("a report from v0")
	must(t, os.Rename(aside, path))
	wantRecords("halt", nodes...)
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
		"empty":              func(t *testing.T, dir, _ string) { swapDisk(t, dir, "") },
		"founding mark":      func(t *testing.T, dir, marked string) { swapDisk(t, dir, marked) },
		"damaged log":        func(t *testing.T, dir, _ string) { damage(t, dir, "log", "precious") },
		"damaged state file": func(t *testing.T, dir, _ string) { damage(t, dir, "state", "Cluster") },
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
		})
	}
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

func TestCleanRestartBesideADeadVoter(t *testing.T) {
	nodes := startCluster(t, 3)
	stop(nodes[0])
	for _, n := range nodes[1:] {
		n.append(n.cfg.Name)
		stop(n)
		start(n)
	}
	wantRecords("v1 v2", nodes[1:]...)
}
