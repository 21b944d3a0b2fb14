package main

import (
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/meridian-network/belay/test/eventually"
)

func TestAValidatorThatRunsOutOfOpenFilesNamesItsLimitAndBlamesNothingElse(t *testing.T) {
	v := newLone(t)
	var usual unix.Rlimit
	must(t, unix.Prlimit(v.process.Process.Pid, unix.RLIMIT_NOFILE, nil, &usual))
	must(t, unix.Prlimit(v.process.Process.Pid, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: 3, Max: usual.Max}, nil))
	eventually.Succeeds(t, func() error {
		return expect(strings.Contains(v.process.said.String(), "Its limit is 3,"), "the log does not name the limit")
	})
	time.Sleep(2 * time.Second) // Its configuration and its secrets are read several times meanwhile.
	must(t, unix.Prlimit(v.process.Process.Pid, unix.RLIMIT_NOFILE, &usual, nil))

	outcome{exitAttention, "has lately run out of open files"}.eventuallyOf(t, on(v.path)("status")...)
	for _, wrong := range []string{"configuration is ignored", "no longer loads", "a secret of its own", "replace the disk"} {
		if strings.Contains(v.process.said.String(), wrong) {
			t.Errorf("the log says %q", wrong)
		}
	}
}
