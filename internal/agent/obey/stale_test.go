package obey

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/agenttest"
	"github.com/meridian-network/belay/test/eventually"
	"github.com/meridian-network/belay/test/known"
	"github.com/meridian-network/belay/test/optest"
)

// In these tests the world changes between the agent's reading of an order and its move of the head.

// during has something happen once, while a program has yet to answer a call.
func during(server *optest.Server, method string, event func()) {
	server.Intercept(func(c optest.Call, next optest.Handler) (any, error) {
		if c.Method == method {
			server.Intercept(nil)
			event()
		}
		return next(c)
	})
}

// passes makes enough passes for any rebuild that nothing holds up.
func (r *rig) passes() {
	for range 12 {
		_ = r.obeyer.pass(r.t.Context())
	}
}

// goOnWithoutTheAgent has an operator rewind the chain, and returns the second of two new blocks.
func (r *rig) goOnWithoutTheAgent() api.Block {
	wasActive := r.rollup.Active()
	defer r.rollup.SetActive(wasActive)
	r.execution.FallBack(uint64(r.sound.Number))
	must(r.t, r.rollup.MoveTo(r.sound.Block()))
	r.rollup.SetActive(true)
	r.seal()
	return r.seal().Block()
}

func TestAnAgentThatIsHeldUpLeavesAChainThatHasGoneOn(t *testing.T) {
	for _, method := range []string{"conductor_paused", "engine_getPayloadV5", "engine_newPayloadV4"} {
		t.Run(method, func(t *testing.T) {
			// This conductor makes no health checks, at which it would give up on a sequencer that has gone back.
			var paused atomic.Bool
			conductor := optest.Serve(t, func(c optest.Call) (any, error) {
				if c.Method == "conductor_pause" || c.Method == "conductor_resume" {
					paused.Store(c.Method == "conductor_pause")
				}
				return paused.Load(), nil
			})
			r := newRig(t, func(r *rig) { r.conductors, r.config.Obey.Conductors = nil, []string{conductor.URL} })
			var sound api.Block
			for _, server := range []*optest.Server{conductor, r.execution.Server} {
				during(server, method, func() { sound = r.goOnWithoutTheAgent() })
			}
			r.obeyer.holdback = new(proxied)
			r.passes()
			r.settle()
			r.wantRunningOn(sound)
		})
	}
}

// The node is given the same calls whether or not those blocks were made, and the agent has had the same replies.
func TestAForkchoiceThatIsOnItsWayUndoesNoBlockThatWentRoundTheAgent(t *testing.T) {
	if known.Bug(t, "round-the-agent", "has undone the sound block") {
		return
	}
	r := newRig(t, func(r *rig) { r.conductors, r.config.Obey.Conductors = nil, nil })
	var sound api.Block
	during(r.execution.Server, "engine_newPayloadV4", func() {
		during(r.execution.Server, "engine_forkchoiceUpdatedV3", func() { sound = r.goOnWithoutTheAgent() })
	})
	r.heldUpBy("waiting for the rollup node to reset")
	if has, _ := r.obeyer.node.OnBranch(t.Context(), sound); !has {
		t.Errorf("the agent has undone the sound block %v", sound)
	}
}

func TestAnOrderThatEndsInMidRebuildMovesNoHead(t *testing.T) {
	for name, end := range map[string]func(*rig){
		"it is taken back": func(r *rig) {
			r.belay.With(func(s *agenttest.Script) {
				s.Gate.Rebuild, s.Blocks[r.invalid.Hash.Hex()] = nil, api.BlockReport{Standing: api.Live, Level: api.CrossUnsafe}
			})
		},
		"the block is posted": func(r *rig) { must(r.t, r.rollup.Derive(r.invalid.Block())) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			during(r.execution.Server, "engine_newPayloadV4", func() { end(r) })
			r.passes()
			r.wantRunningOn(r.oldHead.Block())
		})
	}
}

// go-ethereum goes back to the parent to build. A reset would have op-node forget the branch that is now to stay.
func TestAReplacementThatIsGivenUpOnTheParentLosesNoBlock(t *testing.T) {
	for name, end := range map[string]func(*rig){
		"the block is posted": func(r *rig) { must(r.t, r.rollup.Derive(r.invalid.Block())) },
		"the block stands again": func(r *rig) {
			r.belay.With(func(s *agenttest.Script) {
				live := api.BlockReport{Standing: api.Live, Level: api.CrossUnsafe, Block: r.invalid.Block(), ParentHash: r.sound.Hash}
				s.Gate.Rebuild, s.Blocks[r.invalid.Hash.Hex()], s.Blocks["0x2"] = nil, live, live
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			during(r.execution.Server, "engine_newPayloadV4", func() { end(r); r.execution.FallBack(1) })
			r.passes()
			r.wantRunningOn(r.oldHead.Block())
		})
	}
}

func TestASequencerThatRunsAgainInMidRebuildIsStoppedFirst(t *testing.T) {
	r := newRig(t)
	during(r.execution.Server, "engine_newPayloadV4", func() { r.rollup.SetActive(true) })
	r.heldUpBy("the sequencer runs")
	r.settle()
	r.wantRunningOn(r.replacement())
}

func TestASavedOrderIsFinishedOnlyIfItStillHolds(t *testing.T) {
	for name, change := range map[string]func(*rig){
		"a dry run": func(r *rig) { r.config.Obey.DryRun = true },
		"the block is posted": func(r *rig) {
			must(r.t, r.rollup.Derive(r.invalid.Block()))
			r.execution.FallBack(1)
		},
		"the chain has another block there": func(r *rig) {
			other := api.Block{Number: 2, Hash: common.Hash{9}}
			r.belay.With(func(s *agenttest.Script) {
				s.Gate.Rebuild, s.Blocks["0x2"] = nil, api.BlockReport{Standing: api.Live, Block: other, ParentHash: r.sound.Hash}
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			during(r.execution.Server, "engine_newPayloadV4", func() {
				r.execution.FallBack(1)
				_, _ = optest.Down(optest.Call{}, nil)
			})
			r.heldUpBy("engine_newPayloadV4")
			change(r)
			r.restart()
			if r.passes(); r.execution.Head().Block() != r.sound.Block() {
				t.Errorf("the agent has moved the head to %v", r.execution.Head().Block())
			}
			if name == "the chain has another block there" {
				if r.wantBatcherStopped(); r.rollup.Active() {
					t.Error("the sequencer runs, and will split the chain")
				}
				imported := r.goOnWithoutTheAgent()
				r.belayHas(optest.Payload{Number: 2, Parent: r.sound.Hash, Hash: r.execution.Head().Parent})
				r.settle()
				r.wantRunningOn(imported)
			}
			eventually.Holds(t, "the rebuild ends", func() bool {
				r.seal()
				_ = r.obeyer.pass(t.Context())
				return !r.obeyer.busy()
			})
		})
	}
}

// order has Belay demand that a block be replaced.
func (r *rig) order(first optest.Payload) {
	on := api.Block{Number: uint64(first.Number) - 1, Hash: first.Parent}
	r.belay.With(func(s *agenttest.Script) {
		s.Gate.Rebuild = &api.Rebuild{FirstReplaced: first.Block(), RebuildOn: on}
	})
}

func TestABlockThatWasSentStaysWhoeverHasStoppedTheSequencer(t *testing.T) {
	for name, stop := range map[string]func(*rig){
		"nobody":      func(*rig) {},
		"an operator": func(r *rig) { r.rollup.SetActive(false) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, func(r *rig) { r.holdback, r.config.Obey.Batcher = new(proxied), "" })
			stop(r)
			r.passes()
			if err := r.obeyer.pass(t.Context()); err == nil || !strings.Contains(err.Error(), "without obey.batcher") {
				t.Errorf("the agent says %v", err)
			}
			if stays, err := r.obeyer.node.OnBranch(t.Context(), r.invalid.Block()); !stays {
				t.Errorf("the agent has replaced a block whose batch may be on its way: %v", err)
			}
		})
	}
}
