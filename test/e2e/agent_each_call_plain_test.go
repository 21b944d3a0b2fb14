package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/internal/agent/engine"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/agenttest"
	"github.com/meridian-network/belay/test/eventually"
	"github.com/meridian-network/belay/test/loopback"
	"github.com/meridian-network/belay/test/optest"
)

// Here the agent cannot stop the sequencer, and its calls to Belay count too. In round k it is stopped after k calls.
func TestAnAgentThatIsStoppedBesideAFreeSequencerUndoesNoSoundBlock(t *testing.T) {
	t.Parallel()
	programs := &network{t: t, bin: builtPrograms(t)}
	for work, begin := range map[string]func(*free) task{"rebuilding": (*free).rebuild, "sealing": (*free).sealInAHalt} {
		for name, signal := range stops {
			t.Run(name+" while "+work, func(t *testing.T) {
				t.Parallel()
				f, calls := newFree(t, programs, signal, work == "rebuilding"), int64(1)
				for f.round(calls, begin) {
					calls++
				}
				if t.Log("the agent was stopped in", calls-1, "places"); calls < 10 {
					t.Error("that is too few")
				}
			})
		}
	}
}

// free is an agent beside plain go-ethereum. Its validator is scripted, and never learns that the chain has gone on.
type free struct {
	*geth
	programs *network
	belay    *agenttest.Belay
	pool     *optest.Pool
	signal   syscall.Signal
	file     string
	now      uint64
	agent    atomic.Pointer[os.Process]
	// callsLeft is counted down once the work has begun. lastCall is in Unix nanoseconds.
	callsLeft, lastCall atomic.Int64
	begun, stopped      atomic.Bool
}

// task is work that the agent has been given.
type task struct {
	// goOn makes the node ready for a block that the agent has no part in.
	goOn func()
	over func() bool
}

func newFree(t *testing.T, programs *network, signal syscall.Signal, obeys bool) *free {
	g, admitsAll := startGeth(t, 901, loopback.Host(t), "eth"), func(optest.Call) (any, error) { return nil, nil }
	f := &free{
		geth: g, programs: programs, belay: agenttest.NewBelay(t), signal: signal,
		pool: optest.NewPool(t, optest.Serve(t, admitsAll).URL), file: filepath.Join(t.TempDir(), "agent.yaml"),
	}
	plain := g.Client.Client()
	engineAPI, node := optest.ServeBeforeGeth(t, g.engine, plain, f.pool), optest.ServeBeforeGeth(t, plain, plain, nil)
	engineAPI.Intercept(f.count)
	f.belay.Intercept(f.count)
	node.Intercept(func(c optest.Call, next optest.Handler) (any, error) {
		if strings.HasPrefix(c.Method, "testing_") { // The others follow the head, all the time.
			return f.count(c, next)
		}
		return next(c)
	})
	text := fmt.Sprintf(`
chain: 901
node: %s
block_time: 1m
belay: {urls: [%q]}
engine: {url: %q, jwt_secret_file: %q, plain_geth: true, listen: "%s:9659"}
`, node.URL, f.belay.URL, engineAPI.URL, g.secretFile, g.host)
	if obeys {
		text += "obey: {inbox: true}"
	}
	must(t, os.WriteFile(f.file, []byte(text), 0o600))
	f.startItsAgent()
	return f
}

func (f *free) startItsAgent() {
	cmd := f.programs.program("belay", "agent", "--config", f.file)
	start(f.t, cmd).says(f.t, "listening")
	f.agent.Store(cmd.Process)
}

func (f *free) count(c optest.Call, next optest.Handler) (any, error) {
	result, err := next(c)
	f.lastCall.Store(time.Now().UnixNano())
	if c.Method == "eth_getBlockByHash" { // No idle pass makes this call.
		f.begun.Store(true)
	}
	if f.begun.Load() && f.callsLeft.Add(-1) == 0 {
		stopWith(f.signal, f.agent.Load())
		f.stopped.Store(true)
	}
	return result, err
}

func (f *free) sealNext() api.Block {
	f.now += 2
	return f.seal(f.now).Block
}

func (f *free) has(b api.Block) bool { return f.blockAt(hexutil.Uint64(b.Number)) == b }

// round reports false if the work took fewer calls than that.
func (f *free) round(calls int64, begin func(*free) task) bool {
	f.begun.Store(false)
	f.stopped.Store(false)
	f.callsLeft.Store(calls)
	work := begin(f)
	eventually.Holds(f.t, "the agent is stopped, or done", func() bool { return f.stopped.Load() || work.over() })
	if f.callsLeft.Swap(0) > 0 {
		return false
	}
	eventually.Holds(f.t, "the agent is stopped", f.stopped.Load)

	lapsed := time.After(600 * time.Millisecond) // For less than this, the agent trusts its last look.
	work.goOn()
	sound := f.sealNext()
	if f.signal == syscall.SIGKILL {
		_, _ = f.agent.Load().Wait() // Its port and its folder are then free.
		f.startItsAgent()
	} else {
		<-lapsed
		must(f.t, f.agent.Load().Signal(syscall.SIGCONT))
	}
	f.lastCall.Store(time.Now().UnixNano())
	eventually.Holds(f.t, "the agent comes to rest", func() bool {
		return time.Since(time.Unix(0, f.lastCall.Load())) > 150*time.Millisecond && work.over()
	})
	if !f.has(sound) {
		f.t.Fatalf("stopped after %d calls, the agent has left the sound block %v for %v", calls, sound, f.blockAt("latest"))
	}
	return true
}

// rebuild has Belay give an order. The sequencer goes on by dropping the block to rebuild on as well.
func (f *free) rebuild() task {
	base, on, invalid := f.blockAt("latest"), f.sealNext(), f.sealNext()
	f.standBehind()
	f.guard = nil // The sequencer goes on by another way.
	f.belay.With(func(s *agenttest.Script) { s.Gate.Rebuild = &api.Rebuild{FirstReplaced: invalid, RebuildOn: on} })
	return task{func() { f.rewind(base) }, func() bool {
		left := !f.has(invalid)
		plan, _ := os.ReadFile(filepath.Join(filepath.Dir(f.file), "data/obey/plan"))
		return left && !strings.Contains(string(plan), "rebuildOn")
	}}
}

// sealInAHalt has the sequencer seal a block through the agent, which must build it again without its message.
func (f *free) sealInAHalt() task {
	m := message.Message{Identifier: message.Identifier{Position: message.Position{ChainID: message.ChainIDFromUint64(902)}}}
	f.pool.Forget(f.pool.Pending())
	signed := sure(f.signNaming(consume(m), message.AccessList(m.Claim())).MarshalBinary())
	eventually.Succeeds(f.t, func() error { return f.pool.Offer(signed, nil, 0) })
	f.belay.With(func(s *agenttest.Script) { s.Gate.Halts = []api.Halt{{}} })

	token := engine.Authenticate(sure(client.ReadSecret(f.secretFile)))
	agent := optest.Dial(f.t, "http://"+f.host+":9659", token, rpc.WithHTTPClient(&http.Client{Transport: f}))
	sequencer := optest.NewNode(f.t, 901, f.blockAt("latest"), agent, nil)
	sequencer.SetActive(true)
	var over atomic.Bool
	f.begun.Store(true)
	go func(timestamp uint64) {
		if _, err := sequencer.Seal(timestamp); err != nil && f.callsLeft.Load() > 0 {
			f.t.Errorf("no block was sealed, though the agent was not stopped: %v", err)
		}
		over.Store(true)
	}(f.now + 1)
	return task{func() {}, over.Load}
}

// RoundTrip is for a sequencer that turns away from a stopped agent. The call that it has made by then stays open.
func (f *free) RoundTrip(r *http.Request) (*http.Response, error) {
	if f.stopped.Load() {
		return nil, errors.New("the sequencer has gone on without the agent")
	}
	r.Close = true
	return http.DefaultTransport.RoundTrip(r)
}
