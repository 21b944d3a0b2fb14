package e2e

import (
	"errors"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/optest"
)

func noFault() func() { return func() {} }

// awaitRecord returns the first record of a block's rebuild that is in one of some stages.
func (r *faultyRebuild) awaitRecord(invalid api.Block, stages ...api.RebuildStage) (record api.RebuildRecord) {
	r.t.Helper()
	r.until(func() (err error) {
		record, err = r.belay.RebuildRecord(r.t.Context(), r.two.id)
		for _, stage := range stages {
			if err == nil && record.FirstReplaced == invalid && record.Stage == stage {
				return nil
			}
		}
		return errors.Join(fmt.Errorf("the record is %+v", record), err)
	})
	return record
}

func TestABatchThatLandsAfterTheSequencersStartUndoesNoSoundBlock(t *testing.T) {
	t.Parallel()
	r := newFaultyRebuild(t, true)
	r.mu.Lock()
	r.batchesAreLate = true
	r.mu.Unlock()
	invalid := r.awaitRest()
	r.voidWith(invalid, stepNamed("flushing the batcher"), noFault)
	replacement := r.awaitRecord(invalid, api.StageRunning, api.StageResuming, api.StageClosed).Replacement
	time.Sleep(outage) // The sequencer tries to seal four times.

	for _, h := range r.hosts {
		r.until(func() error { return h.rollup.Derive(invalid) })
	}
	for _, b := range r.published() {
		if b.Parent == replacement.Hash {
			t.Fatalf("the batch has undone the sound block %v", b.Block())
		}
	}
	r.command(0, "is closed … stays: it is posted", "rebuild", 902)
	r.until(r.atRest)
}

func TestStopsThatComeLateAreUndoneThoughTheirAgentIsLost(t *testing.T) {
	t.Parallel()
	r := newFaultyRebuild(t, true)
	_, standby := r.leader()
	invalid := r.awaitRest()
	r.batchers.signal.Store(int32(syscall.SIGSTOP)) // So the rebuild waits until both agents take part.
	r.voidWith(invalid, recording(api.StageStopping), noFault)
	r.until(func() error {
		return shows(fmt.Sprint(len(r.awaitRecord(invalid, api.StageStopping).Agents)), "2")
	})
	stopWith(syscall.SIGSTOP, standby.agent)
	r.batchers.signal.Store(0)
	r.awaitRecord(invalid, api.StageResuming, api.StageClosed)
	time.Sleep(7 * time.Second)

	t.Log("the standby's calls arrive, and its agent dies")
	must(t, optest.Dial(t, r.batcher.URL).Call(nil, "admin_stopBatcher"))
	must(t, optest.Dial(t, r.witness.URL).Call(nil, "conductor_pause"))
	stopWith(syscall.SIGKILL, standby.agent)
	r.until(func() error {
		running, _ := r.batcher.State()
		if paused, _ := r.witness.Look(); paused || !running {
			return fmt.Errorf("the batcher runs: %t; the conductor is paused: %t", running, paused)
		}
		return nil
	})
	lost := r.awaitRecord(invalid, api.StageResuming).Agents
	r.command(0, "until these agents have seen that: "+lost[0], "rebuild", 902)
	r.command(0, "is resuming", "rebuild", "forget", 902, lost[0])
	r.until(r.atRest)
}

// With --l2.follow.source, op-node derives nothing.
func TestAChainWhoseRollupNodesIgnoreTheResetIsRebuilt(t *testing.T) {
	t.Parallel()
	r := newFaultyRebuild(t, true)
	for _, h := range r.hosts {
		h.rollup.FollowSource()
	}
	r.rebuildWith(stepNamed("resetting"), noFault)
	t.Log("the leader's conductor fails too")
	r.leading, r.standby = r.leader()
	r.rebuildWith(stepNamed("resetting"), func() func() { return r.failConductor(syscall.SIGKILL) })
}

func TestARebuildGoesBackFurtherThanGethDoesInOneCall(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	n.startCluster("--settlement", n.settlement.wsURL(), "--sequencer", n.one.wsURL(), "--sequencer", n.two.wsURL())
	invalid := n.seal(n.one, send(n.two, "voided"))
	n.reaches(api.CrossUnsafe, invalid.messages[0])
	for range 70 {
		n.seal(n.one)
	}
	agent := n.obey(n.one)
	n.command(0, "is void", "void", 901, invalid.Hash, "--reason", "a drill", "--yes")
	agent.says(t, "replaced="+invalid.String())
}
