package raftlog

import (
	"context"
	"strings"
	"testing"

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
