package raftlog

import (
	"context"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// A limit of 0 on the size of files makes every write fail, as a full disk does.
func TestFullDiskEndsNoVoterAndLosesNothing(t *testing.T) {
	all := newProcesses(t, 3, 0)
	launch(all...)
	var l ledger
	l.append(all[0], "before")
	l.audit(all...)
	full := all[0] // the leader, most likely
	limitFiles := func(bytes uint64) {
		must(t, unix.Prlimit(full.cmd.Process.Pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: bytes, Max: unix.RLIM_INFINITY}, nil))
	}
	limitFiles(0)
	l.append(full, "during")
	l.append(all[1], "after")
	eventually(t, "the voter says that its disk is full", func() bool {
		problem, _ := tell[string](context.Background(), full, "problem", "")
		return strings.Contains(problem, "disk is full")
	})
	limitFiles(unix.RLIM_INFINITY)
	kill(all[1])
	l.append(full, "helped")
	l.audit(full, all[2])
	// Only the disk that was full has every record now.
	kill(full, all[2])
	swapDisk(t, all[2].Dir, "")
	launch(all...)
	l.audit(all...)
}

// The log's descriptor is made to name this process's memory at address 0, where each write fails with EIO.
func TestAnIOErrorEndsNoVoterAndLosesNothing(t *testing.T) {
	only := startCluster(t, 1)[0]
	only.append("a")
	failing, err := os.OpenFile("/proc/self/mem", os.O_WRONLY, 0)
	must(t, err)
	defer failing.Close()
	must(t, unix.Dup3(int(failing.Fd()), descriptorOf(t, filepath.Join(only.cfg.Dir, "log")), unix.O_CLOEXEC))
	only.append("b")
	stop(only)
	start(only)
	wantRecords("a b", only)
}

func descriptorOf(t *testing.T, path string) int {
	file, err := os.Stat(path)
	must(t, err)
	all, _ := filepath.Glob("/proc/self/fd/*")
	for _, link := range all {
		if open, err := os.Stat(link); err == nil && os.SameFile(open, file) {
			descriptor, err := strconv.Atoi(filepath.Base(link))
			must(t, err)
			return descriptor
		}
	}
	t.Fatalf("%s is not open", path)
	return 0
}

// A voter whose disk was full must open a new file for its log, and can open none.
func TestRunningOutOfOpenFilesEndsNoVoterAndLosesNothing(t *testing.T) {
	all := newProcesses(t, 3, 0)
	launch(all...)
	var l ledger
	l.append(all[0], "before")
	l.audit(all...)
	short := all[0]
	forbid := func(resource int) (allow func()) {
		var usual unix.Rlimit
		must(t, unix.Prlimit(short.cmd.Process.Pid, resource, nil, &usual))
		must(t, unix.Prlimit(short.cmd.Process.Pid, resource, &unix.Rlimit{Max: usual.Max}, nil))
		return func() { must(t, unix.Prlimit(short.cmd.Process.Pid, resource, &usual, nil)) }
	}
	allowWrites := forbid(unix.RLIMIT_FSIZE)
	l.append(all[1], "during")
	eventually(t, "the voter cannot write its log", func() bool {
		problem, _ := tell[string](context.Background(), short, "problem", "")
		return strings.Contains(problem, "out of open files")
	})
	allowFiles := forbid(unix.RLIMIT_NOFILE)
	allowWrites()
	select {
	case <-short.exited:
		t.Fatal("the voter has ended")
	case <-time.After(2 * time.Second): // It tries again several times meanwhile.
	}
	allowFiles()
	kill(all[1])
	l.append(short, "helped")
	l.audit(short, all[2])
}
