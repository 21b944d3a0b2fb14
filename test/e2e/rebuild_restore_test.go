package e2e

import (
	"os"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/config"
)

// The backup has the order, and none of the record. Every program is stopped as the cluster is lost.
func TestARebuildOutlastsARestoreOfBelay(t *testing.T) {
	t.Parallel()
	r := newFaultyRebuild(t, true)
	invalid, backup := r.awaitRest(), filepath.Join(t.TempDir(), "backup")
	for _, h := range r.hosts {
		stopWith(syscall.SIGSTOP, h.agent)
	}
	r.void(invalid)
	r.command(0, "The backup is in", "backup", backup)
	r.failBefore(stepNamed("building"), func() func() {
		for _, validator := range r.serving {
			stopWith(syscall.SIGKILL, validator.process)
		}
		return noFault()
	})
	for _, h := range r.hosts {
		must(t, h.agent.Signal(syscall.SIGCONT))
	}
	r.awaitFault()
	r.restore(backup)
	r.awaitRecord(invalid, api.StageClosed)
	r.awaitRest()
	r.wantNoSoundBlockUndone()
}

// restore follows docs/running/recovery.md, once every validator has stopped and lost its log.
func (n *network) restore(backup string) {
	for i, validator := range n.serving {
		validator.stop()
		must(n.t, os.RemoveAll(filepath.Join(sure(config.Load(n.config(i))).DataDir, "log")))
	}
	sure(run(n.program("belay", "restore", backup, "--copy", "none", "--config", n.config(0))))
	for i := range n.serving {
		n.serving[i] = start(n.t, n.program("belay", "serve", "--config", n.config(i)))
	}
	confirm := []any{"chains", "confirm", "--voters-stopped", "--yes", "--config", n.config(0)}
	var giveUp []any
	n.until(func() error {
		said, err := run(n.program("belay", append(confirm, giveUp...)...))
		if code := regexp.MustCompile(`--give-up (\w+)`).FindStringSubmatch(said); code != nil {
			giveUp = []any{"--give-up", code[1]} // The agents' keys are in force.
		}
		return err
	})
	n.meanwhile = func() { n.tick(n.one); n.settlement.finalize(n.settlement.blockAt("latest")) }
}
