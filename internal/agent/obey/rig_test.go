package obey

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/agent/engine"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/agenttest"
	"github.com/meridian-network/belay/test/eventually"
	"github.com/meridian-network/belay/test/optest"
)

var (
	chain    = message.ChainIDFromUint64(901)
	deposits = []hexutil.Bytes{{0x7e, 1}, {0x7e, 2}}
)

// rig is a stock sequencer that has sealed four blocks, and its agent. The test makes each of the agent's passes.
type rig struct {
	t          *testing.T
	belay      *agenttest.Belay
	execution  *optest.Execution
	rollup     *optest.Node
	batcher    *optest.Batcher
	conductors []*optest.Conductor
	// Settlement gains a block whenever it is read, unless it stands still.
	settlement  atomic.Uint64
	standsStill atomic.Bool
	// The first new block is posted at the batcher's flush, unless batches are late. deriving has every rollup node.
	batchesAreLate atomic.Bool
	deriving       map[*optest.Node]*optest.Execution
	// sound is block 1, and invalid is block 2.
	sound, invalid, oldHead optest.Payload

	config   config.Agent
	holdback Holdback
	// unguarded is nil while blocks pass through the agent.
	unguarded error
	// vetoed is set if the agent has its say in each of the rollup node's forkchoices, as on engine.listen.
	vetoed atomic.Bool
	obeyer *Obeyer
}

func newRig(t *testing.T, changes ...func(*rig)) *rig {
	r := &rig{t: t, belay: agenttest.NewBelay(t), execution: optest.NewExecution(t)}
	r.execution.Strict, r.deriving = true, map[*optest.Node]*optest.Execution{}
	r.settlement.Store(1000)
	r.rollup = r.newRollupNode(r.execution)
	r.rollup.SetActive(true)
	r.batcher = optest.NewBatcher(t, r.rollup.URL, r.execution.URL, r.rollup)
	r.batcher.Flushed = r.postFirstNewBlock
	r.conductors = []*optest.Conductor{optest.NewConductor(t, r.rollup), optest.NewConductor(t, r.rollup)}
	secret := filepath.Join(t.TempDir(), "secret")
	must(t, os.WriteFile(secret, []byte(common.Hash{1}.Hex()), 0o600))
	r.config = config.Agent{
		Chain: chain, Belay: &config.AgentBelay{Key: "the chain's"}, RollupNode: r.rollup.URL, DataDir: t.TempDir(),
		Engine: &config.AgentEngine{URL: r.execution.URL, JWTSecretFile: secret},
		Obey: &config.AgentObey{
			Batcher:    r.batcher.URL,
			BatchWait:  time.Nanosecond,
			Conductors: []string{r.conductors[0].URL, r.conductors[1].URL},
		},
	}
	for _, change := range changes {
		change(r)
	}
	r.sound, r.invalid, _, r.oldHead = r.seal(), r.seal(), r.seal(), r.seal()
	r.belay.With(func(s *agenttest.Script) {
		first, on := r.invalid.Block(), r.sound.Block()
		s.Gate.Rebuild = &api.Rebuild{FirstReplaced: first, RebuildOn: on}
		s.Blocks[first.Hash.Hex()] = api.BlockReport{Standing: api.InvalidBlock}
		s.Notify(api.Fall{ChainID: chain, FirstReplaced: &first, RebuildOn: &on})
	})
	r.obeyer = r.open(r.config)
	return r
}

func (r *rig) newRollupNode(execution *optest.Execution) *optest.Node {
	node := optest.NewNode(r.t, 901, execution.Head().Block(), optest.Dial(r.t, r.guard(execution).URL), func() api.Block {
		if !r.standsStill.Load() {
			r.settlement.Add(1)
		}
		return api.Block{Number: r.settlement.Load(), Hash: common.Hash{1}}
	})
	node.Deposits, r.deriving[node] = deposits, execution
	return node
}

// guard stands for engine.listen.
func (r *rig) guard(execution *optest.Execution) *optest.Server {
	node := optest.Dial(r.t, execution.URL)
	return optest.Serve(r.t, func(c optest.Call) (any, error) {
		if execution == r.execution && r.vetoed.Load() && strings.Contains(c.Method, "forkchoice") {
			builds := optest.Param[*optest.Attributes](c, 1) != nil
			if err := r.obeyer.MayChoose(optest.Param[engine.Forkchoice](c, 0).Head, builds); errors.Is(err, engine.ErrUnfit) {
				return nil, &api.Error{Code: -38002, Message: vetoed}
			} else if err != nil {
				return nil, errors.New(vetoed)
			}
		}
		params := make([]any, len(c.Params))
		for i := range params {
			params[i] = c.Params[i]
		}
		var result json.RawMessage
		return &result, node.Call(&result, c.Method, params...)
	})
}

const vetoed = "the agent refuses that forkchoice"

// dropFirstBatch has settlement reorganize, so that the old branch can come back.
func (r *rig) dropFirstBatch() { must(r.t, r.rollup.Derive(r.sound.Block())) }

// postFirstNewBlock stands for the batcher and settlement, once the agents have let the batcher run.
func (r *rig) postFirstNewBlock() {
	record := r.record()
	if record.Stage != api.StageRunning || r.batchesAreLate.Load() {
		return
	}
	for node, execution := range r.deriving {
		if first := execution.At(record.RebuildOn.Number + 1); first != record.FirstReplaced {
			_ = node.DeriveIfHeld(first) // A node that is down derives nothing.
		}
	}
}

func (r *rig) open(cfg config.Agent) *Obeyer {
	node, err := engine.Open(&cfg)
	must(r.t, err)
	o, err := Open(&cfg, r.belay.Client, node, r.holdback, func() error { return r.unguarded }, slog.New(slog.DiscardHandler))
	must(r.t, err)
	r.t.Cleanup(func() { o.close(); node.Close() })
	return o
}

// restart leaves the agent nothing but its folder.
func (r *rig) restart() {
	r.obeyer.close()
	r.obeyer = r.open(r.config)
}

func (r *rig) seal() optest.Payload {
	block, err := r.rollup.Seal(uint64(r.execution.Head().Timestamp) + 2)
	if !errors.Is(err, optest.ErrStopped) && fmt.Sprint(err) != vetoed {
		must(r.t, err)
	}
	return block.Payload
}

// settle makes passes until one has nothing left to do. The sequencer seals whenever it can.
func (r *rig) settle() {
	r.t.Helper()
	eventually.Succeeds(r.t, func() error {
		r.seal()
		return r.passAlone(r.obeyer)
	})
}

// passAlone makes a pass, after which an operator forgets any other agent that the end of the rebuild waits for.
func (r *rig) passAlone(o *Obeyer) error {
	err := o.pass(context.Background())
	if record := r.record(); record.Stage == api.StageResuming && len(record.Agents) > 0 {
		r.operate(func(r *api.RebuildRecord) { r.Agents = nil })
	}
	return err
}

// maySeal fails if the record bars the agent's sequencer, and not only until the first new block is posted.
func (o *Obeyer) maySeal() error {
	if err := o.MayChoose(common.Hash{1}, true); !errors.Is(err, errUnposted) {
		return err
	}
	return nil
}

// heldUpBy makes passes until one fails with some words.
func (r *rig) heldUpBy(words string) {
	r.t.Helper()
	eventually.Succeeds(r.t, func() error {
		err := r.obeyer.pass(context.Background())
		if err == nil {
			r.t.Fatalf("the agent has finished, and was to be held up by %q", words)
		}
		if strings.Contains(err.Error(), words) {
			return nil
		}
		return err
	})
}

func (r *rig) record() (record api.RebuildRecord) {
	r.belay.With(func(s *agenttest.Script) { record = s.Record })
	return record
}

// operate changes the record as an operator would.
func (r *rig) operate(change func(*api.RebuildRecord)) {
	r.belay.With(func(s *agenttest.Script) {
		change(&s.Record)
		s.Record.Version++
	})
}

func (r *rig) replacement() api.Block { return r.invalid.With(deposits...).Block() }

// wantRunningOn demands that the chain goes on from a block, with all its programs running.
func (r *rig) wantRunningOn(block api.Block) {
	r.t.Helper()
	for i, conductor := range r.conductors {
		if paused, gaveUp := conductor.Look(); paused || gaveUp {
			r.t.Errorf("conductor %d: paused is %t, and gave up is %t", i, paused, gaveUp)
		}
	}
	if running, _ := r.batcher.State(); !running || !r.rollup.Active() {
		r.t.Errorf("the batcher runs: %t; the sequencer runs: %t", running, r.rollup.Active())
	}
	r.seal()
	if has, err := r.obeyer.node.OnBranch(context.Background(), block); !has {
		r.t.Errorf("the node is at %v, which is not built on %v: %v", r.execution.Head().Block(), block, err)
	}
}

func (r *rig) servers() []*optest.Server {
	return []*optest.Server{
		r.execution.Server,
		r.rollup.Server,
		r.batcher.Server,
		r.conductors[0].Server,
		r.conductors[1].Server,
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
