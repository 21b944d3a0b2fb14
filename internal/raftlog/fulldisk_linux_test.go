package raftlog

import (
	"context"
	"testing"

	"golang.org/x/sys/unix"
)

// A limit of 0 on the size of files makes every write fail, as a full disk does.
func TestFullDiskEndsTheVoterAndLosesNothing(t *testing.T) {
	all := newProcesses(t, 3, 0)
	launch(all...)
	var l ledger
	l.append(all[0], "before")
	l.audit(all...)
	full := all[0] // the leader, most likely
	must(t, unix.Prlimit(full.cmd.Process.Pid, unix.RLIMIT_FSIZE, &unix.Rlimit{}, nil))
	if index, err := tell[uint64](context.Background(), full, "append", "during"); err == nil {
		l.add(t, index, "during")
	}
	l.append(all[1], "after")
	eventually(t, "the voter ends", full.crashed)
	full.start()
	l.audit(all...)
}
