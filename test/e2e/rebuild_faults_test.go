package e2e

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/optest"
)

var everyStep = flag.Bool("every-step", false, "fail each program before every step of a rebuild, and not before two")

// rebuildStep is the first call that has some text, once another step has come.
type rebuildStep struct{ name, text, after string }

func recording(stage api.RebuildStage) rebuildStep {
	return rebuildStep{"recording " + string(stage), `"stage":"` + string(stage), ""}
}

var rebuildSteps = []rebuildStep{
	recording(api.StageStopping),
	{"pausing the conductors", `conductor_pause"`, ""},
	{"stopping the batcher", "admin_stopBatcher", ""},
	{"stopping the sequencer", "admin_stopSequencer", ""},
	recording(api.StageReplacing),
	{"rewinding", `"method":"engine_forkchoice`, "recording replacing"},
	{"building", "testing_buildBlock", ""},
	{"recording the replacement", `"replacement":`, "building"},
	{"importing", `"method":"engine_newPayload`, "building"},
	{"adopting", `"method":"engine_forkchoice`, "importing"},
	{"resetting", "admin_resetDerivationPipeline", "adopting"},
	{"starting the sequencer", "admin_startSequencer", "resetting"},
	recording(api.StageRunning),
	{"starting the batcher", "admin_startBatcher", ""},
	{"flushing the batcher", "admin_flushBatcher", "starting the batcher"},
	recording(api.StageResuming),
	{"resuming the conductors", "conductor_resume", "recording resuming"},
	recording(api.StageClosed),
}

func stepNamed(name string) rebuildStep {
	return rebuildSteps[slices.IndexFunc(rebuildSteps, func(s rebuildStep) bool { return s.name == name })]
}

// failure pauses or kills a program, and returns a way to bring it back.
type failure func(r *faultyRebuild, signal syscall.Signal) (back func())

var failures = []struct {
	program string
	fail    failure
}{
	{"the leader's agent", func(r *faultyRebuild, s syscall.Signal) func() { return r.failAgent(r.leading, s) }},
	{"the leader's node", func(r *faultyRebuild, s syscall.Signal) func() { return r.failNode(r.leading, s) }},
	{"the leader's op-node", func(r *faultyRebuild, s syscall.Signal) func() { return r.failRollup(r.leading, s) }},
	{"the leader's conductor", (*faultyRebuild).failConductor},
	{"the leader's host", (*faultyRebuild).failHost},
	{"the standby's agent", func(r *faultyRebuild, s syscall.Signal) func() { return r.failAgent(r.standby, s) }},
	{"the standby's node", func(r *faultyRebuild, s syscall.Signal) func() { return r.failNode(r.standby, s) }},
	{"the standby's op-node", func(r *faultyRebuild, s syscall.Signal) func() { return r.failRollup(r.standby, s) }},
	{"the batcher", func(r *faultyRebuild, s syscall.Signal) func() { return r.batchers.fail(s, r.batcher.Restart) }},
	{"a validator", (*faultyRebuild).failValidator},
}

// In each round an operator voids a block, and one program is paused or killed just before one step of the rebuild.
// `make rebuild-faults` plays every round. Otherwise each program is paused once and killed once, and each step has a fault.
func TestARebuildOutlastsAFaultBeforeAnyStep(t *testing.T) {
	t.Parallel()
	signals := []syscall.Signal{syscall.SIGSTOP, syscall.SIGKILL}
	if !*everyStep {
		r := newFaultyRebuild(t, true)
		for k := range len(failures) * len(signals) {
			r.round(k/2, signals[k%2], rebuildSteps[k*7%len(rebuildSteps)])
		}
		return
	}
	for program := range failures {
		t.Run(failures[program].program, func(t *testing.T) {
			t.Parallel()
			r := newFaultyRebuild(t, true)
			for _, signal := range signals {
				for _, step := range rebuildSteps {
					r.round(program, signal, step)
				}
			}
		})
	}
}

type faultyRebuild struct {
	*conducted
	// leading and standby are as the round began, and saved has the height at which each node last stopped cleanly.
	leading, standby *host
	saved            map[*host]uint64
	voided           map[common.Hash]bool

	steps sync.Mutex
	// reached has the steps of this round so far. Before due, fail is called, and back is what it returned.
	reached map[string]bool
	due     rebuildStep
	fail    func() func()
	back    func()
}

func newFaultyRebuild(t *testing.T, withConductors bool) *faultyRebuild {
	r := &faultyRebuild{saved: map[*host]uint64{}, voided: map[common.Hash]bool{}}
	r.conducted = newNetwork(t).conduct(r.seeCall, withConductors)
	r.awaitRest()
	return r
}

func (r *faultyRebuild) seeCall(call string) {
	r.steps.Lock()
	defer r.steps.Unlock()
	for _, step := range rebuildSteps {
		mayCome := r.fail != nil && !r.reached[step.name] && (step.after == "" || r.reached[step.after])
		if mayCome && strings.Contains(call, step.text) {
			if r.reached[step.name] = true; step == r.due {
				r.back, r.fail = r.fail(), nil
			}
		}
	}
}

// outage outlasts the agent's wait for a conductor, and the half second for which it trusts a look at its node.
const outage = 1200 * time.Millisecond

func (r *faultyRebuild) round(program int, signal syscall.Signal, step rebuildStep) {
	what := failures[program]
	r.t.Logf("%s is %v before %s", what.program, signal, step.name)
	r.leading, r.standby = r.leader()
	if signal == syscall.SIGKILL && regexp.MustCompile("'s (node|host)").MatchString(what.program) {
		r.saveNodes()
	}
	r.rebuildWith(step, func() func() { return what.fail(r, signal) })
}

// rebuildWith voids a block, and has something fail before a step of its rebuild. It returns that block.
func (r *faultyRebuild) rebuildWith(step rebuildStep, fail func() (back func())) api.Block {
	invalid := r.awaitRest()
	back := r.voidWith(invalid, step, fail)
	time.Sleep(outage)
	back()
	r.awaitRest()
	r.wantNoSoundBlockUndone()
	return invalid
}

// voidWith returns once the fault has come.
func (r *faultyRebuild) voidWith(invalid api.Block, step rebuildStep, fail func() func()) (back func()) {
	r.failBefore(step, fail)
	r.void(invalid)
	return r.awaitFault()
}

func (r *faultyRebuild) failBefore(step rebuildStep, fail func() (back func())) {
	r.steps.Lock()
	defer r.steps.Unlock()
	r.reached, r.due, r.fail, r.back = map[string]bool{}, step, fail, nil
}

func (r *faultyRebuild) void(invalid api.Block) {
	r.voided[invalid.Hash] = true
	r.command(0, "is void", "void", 902, invalid.Hash, "--reason", "a drill", "--yes")
}

func (r *faultyRebuild) awaitFault() (back func()) {
	r.until(func() error {
		r.steps.Lock()
		defer r.steps.Unlock()
		if back = r.back; back == nil {
			return fmt.Errorf("the rebuild has come only to %v", r.reached)
		}
		return nil
	})
	return back
}

// saveNodes restarts both cleanly. go-ethereum keeps its newest blocks' states only in memory.
func (r *faultyRebuild) saveNodes() {
	for _, h := range r.hosts {
		h.nodes.signal.Store(int32(syscall.SIGKILL))
		_ = h.rollup.CatchUp() // This waits for a call that is under way. The node would lose a block that came as it stops.
		h.saveState()
		r.saved[h] = h.blockAt("latest").Number
		h.nodes.signal.Store(0)
	}
}

// awaitRest waits until the chain goes on with one sequencer, and every other program runs. It returns a new block
// that both nodes and Belay have.
func (r *faultyRebuild) awaitRest() (newest api.Block) {
	r.t.Helper()
	before := len(r.published())
	r.until(func() error {
		if err := r.atRest(); err != nil {
			before = len(r.published())
			return err
		}
		published := r.published()
		if len(published) == before {
			return errors.New("no block is published")
		}
		newest = published[before].Block()
		report, err := r.belay.BlockByHash(r.t.Context(), r.two.id, newest.Hash)
		if report.Standing == api.InvalidBlock {
			before = len(published)
		}
		return errors.Join(err, shows(string(report.Standing), string(api.Live)), r.onBothNodes(newest))
	})
	return newest
}

func (r *faultyRebuild) atRest() error {
	record, err := r.belay.RebuildRecord(r.t.Context(), r.two.id)
	leader, standby := r.leader()
	running, _ := r.batcher.State()
	paused := r.withConductors && slices.ContainsFunc([]*optest.Conductor{leader.conductor, standby.conductor, r.witness},
		func(c *optest.Conductor) bool { paused, _ := c.Look(); return paused })
	if err != nil || record.Open() || paused || !running || !leader.rollup.Active() || standby.rollup.Active() {
		return errors.Join(fmt.Errorf("a conductor is paused: %t; the batcher runs: %t; the leader sequences: %t, "+
			"and the standby: %t; the record is %+v", paused, running, leader.rollup.Active(), standby.rollup.Active(), record), err)
	}
	return nil
}

func (r *faultyRebuild) onBothNodes(b api.Block) error {
	for _, h := range r.hosts {
		if found := h.blockAt(hexutil.Uint64(b.Number)); found != b {
			return fmt.Errorf("the node at %s has %v in the place of %v", h.host, found, b)
		}
	}
	return nil
}

// wantNoSoundBlockUndone demands that both nodes come to have each block that either sequencer has published, unless
// that is void or built on such a block. So the two never sealed at one height, either.
func (r *faultyRebuild) wantNoSoundBlockUndone() {
	for _, b := range r.published() {
		if r.voided[b.Hash] = r.voided[b.Hash] || r.voided[b.Parent]; !r.voided[b.Hash] {
			r.until(func() error { return r.onBothNodes(b.Block()) })
		}
	}
	var status api.Status
	r.until(func() (err error) { status, err = r.belay.Status(r.t.Context()); return err })
	for after := max(uint64(status.OldestNotice), 1) - 1; ; { // After a restore their numbers leap.
		var notices []api.Notice
		r.until(func() (err error) { notices, err = r.belay.Notices(r.t.Context(), after); return err })
		if len(notices) == 0 {
			return
		}
		for _, notice := range notices {
			for _, fall := range notice.Chains {
				if first := fall.FirstReplaced; first != nil && !r.voided[first.Hash] {
					r.t.Fatalf("a notice has undone the sound block %v: %+v", first, notice)
				}
			}
			after = uint64(notice.Number)
		}
	}
}

// fail is for a fake. One that was killed is restarted.
func (l *link) fail(signal syscall.Signal, restart func()) (back func()) {
	l.signal.Store(int32(signal))
	return func() {
		if signal == syscall.SIGKILL {
			restart()
		}
		l.signal.Store(0)
	}
}

func failProcess(process *os.Process, signal syscall.Signal, restart func()) (back func()) {
	stopWith(signal, process)
	return func() {
		if signal == syscall.SIGSTOP {
			sure(0, process.Signal(syscall.SIGCONT))
			return
		}
		sure(process.Wait())
		restart()
	}
}

func (r *faultyRebuild) failAgent(h *host, signal syscall.Signal) (back func()) {
	return failProcess(h.agent, signal, func() { r.startAgentOf(h) })
}

func (r *faultyRebuild) failNode(h *host, signal syscall.Signal) (back func()) {
	if signal == syscall.SIGKILL {
		return h.killNode(r.saved[h], r.hosts[1-slices.Index(r.hosts[:], h)].geth)
	}
	return failProcess(h.process, signal, nil)
}

func (r *faultyRebuild) failRollup(h *host, signal syscall.Signal) (back func()) {
	return h.rollups.fail(signal, h.rollup.Restart)
}

// failConductor has the others elect the standby's. The first sequencer publishes nothing from the fault on.
func (r *faultyRebuild) failConductor(signal syscall.Signal) (back func()) {
	r.leading.rollup.SetLeader(false)
	standby := r.standby
	time.AfterFunc(outage/4, func() { standby.rollup.SetLeader(true) })
	return r.leading.conductors.fail(signal, r.leading.conductor.Restart)
}

// failHost demands that the standby finishes the rebuild before the host is back. Only that host's agent may be
// left in the record.
func (r *faultyRebuild) failHost(signal syscall.Signal) (back func()) {
	h := r.leading
	backs := []func(){r.failConductor(signal), r.failRollup(h, signal), r.failAgent(h, signal), r.failNode(h, signal)}
	return func() {
		before := len(r.published())
		r.until(func() error {
			record, err := r.belay.RebuildRecord(r.t.Context(), r.two.id)
			isOver := !record.Open() || (record.Stage == api.StageResuming && len(record.Agents) <= 1)
			running, _ := r.batcher.State()
			paused, _ := r.standby.conductor.Look()
			goesOn := running && !paused && len(r.published()) > before
			if err != nil || !isOver || !r.voided[record.FirstReplaced.Hash] || !goesOn {
				return errors.Join(fmt.Errorf("the standby has not gone on; the record is %+v", record), err)
			}
			return nil
		})
		for _, back := range slices.Backward(backs) {
			back()
		}
	}
}

func (r *faultyRebuild) failValidator(signal syscall.Signal) (back func()) {
	return failProcess(r.serving[1].process, signal, func() {
		r.serving[1] = start(r.t, r.program("belay", "serve", "--config", r.config(1)))
		r.until(func() error { _, err := r.each[1].RebuildRecord(r.t.Context(), r.two.id); return err })
	})
}
