//go:build crashpoints

package raftlog

import (
	"context"
	"io/fs"
	"os"
	"slices"
	"testing"

	"github.com/meridian-network/belay/internal/base/crashpoint"
)

func arm(point string) string { return crashpoint.Variable + "=" + point }

func TestCrashWhileSavingACheckpoint(t *testing.T) {
	for _, point := range []string{"checkpoint-partly-written:2", "log-drafted:2", "log-replaced:2"} { // the first log is the bootstrap's
		t.Run(point, func(t *testing.T) {
			all := newProcesses(t, 1, 1)
			voter, late := all[0], all[1]
			voter.start(arm(point))
			var l ledger
			l.append(voter, "a")
			_, _ = tell[uint64](context.Background(), voter, "checkpoint", largeBytes)
			eventually(t, "it crashes", voter.crashed)
			voter.start()
			l.append(voter, "b")
			late.start()
			l.audit(all...)
			if files, _ := fs.Glob(os.DirFS(voter.Dir), "*"); !slices.Equal(files, []string{"log", "origin", "reserve", "state"}) {
				t.Errorf("the voter keeps %v", files)
			}
		})
	}
}

// heldByTwo returns running voters, of which only the first two hold the last write. The third is down.
func heldByTwo(t *testing.T) ([]*process, *ledger) {
	all, l := newProcesses(t, 3, 0), &ledger{}
	launch(all...)
	l.audit(all...)
	kill(all[2])
	l.append(all[0], "halt")
	return all, l
}

// The voter that crashes has the only other copy of a write, so it must lose neither log.
func TestCrashWhileRejoining(t *testing.T) {
	for _, point := range []string{"log-drafted", "log-replaced"} {
		t.Run(point, func(t *testing.T) {
			all, l := heldByTwo(t)
			kill(all...)
			lagging := copyDisk(t, all[2].Dir)
			launch(all...)
			l.audit(all...)
			kill(all[1])
			all[1].start(arm(point))
			eventually(t, "it crashes", all[1].crashed)
			kill(all...)
			swapDisk(t, all[0].Dir, "")
			swapDisk(t, all[2].Dir, lagging)
			launch(all...)
			l.audit(all...)
		})
	}
}

// Any voter may be the one to reach these, so all are armed, and the first to crash is restarted.
func TestCrashWhileBootstrapping(t *testing.T) {
	for _, point := range []string{"state-written", "log-drafted", "log-replaced"} {
		for _, founding := range []bool{true, false} {
			t.Run(point+map[bool]string{true: " at the founding"}[founding], func(t *testing.T) {
				all, l := newProcesses(t, 3, 0), &ledger{}
				if !founding {
					all, l = heldByTwo(t)
					kill(all...)
				}
				for _, p := range all {
					p.start(arm(point))
				}
				eventually(t, "one crashes", func() bool { return all[0].crashed() || all[1].crashed() || all[2].crashed() })
				kill(all...)
				launch(all...)
				l.append(all[2], "after")
				l.audit(all...)
			})
		}
	}
}
