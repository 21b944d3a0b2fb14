package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/optest"
)

// In each round the agent is stopped in a new place of a rebuild, and an operator takes the chain on without it.
func TestAnAgentThatIsStoppedBeforeAnyCallUndoesNoSoundBlock(t *testing.T) {
	t.Parallel()
	for name, signal := range stops {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			tried := new(places)
			t.Cleanup(func() {
				if t.Log("the agent was stopped in", tried.count.Load(), "places"); tried.count.Load() < 30 {
					t.Error("that is too few for a whole rebuild")
				}
			})
			for chain := range 3 { // A round takes 3 s, so several chains share the places.
				t.Run(fmt.Sprint(chain), func(t *testing.T) {
					t.Parallel()
					for s := newStoppable(t, signal, tried); s.round(); {
					}
				})
			}
		})
	}
}

// places are those in which an agent has been stopped.
type places struct {
	seen  sync.Map
	count atomic.Int64
}

// claim reports whether a place is new.
func (p *places) claim(place string) bool {
	_, seen := p.seen.LoadOrStore(place, true)
	if !seen {
		p.count.Add(1)
	}
	return !seen
}

var stops = map[string]syscall.Signal{"paused": syscall.SIGSTOP, "killed": syscall.SIGKILL}

func stopWith(signal syscall.Signal, agent *os.Process) {
	if agent.Signal(signal) == nil && signal == syscall.SIGSTOP {
		_, _ = syscall.Wait4(agent.Pid, nil, syscall.WUNTRACED, nil) // Its threads stop one by one.
	}
}

var changes = regexp.MustCompile(`_(stop|start|flush|reset|resume|pause$|getPayloadV|newPayload)`)

// stoppable is chain two as a stock rollup, whose agent gets a signal once a program has taken one of its calls.
type stoppable struct {
	*network
	signal    syscall.Signal
	file      string
	forged    message.Message
	sequencer *optest.Node
	batcher   *optest.Batcher
	agent     atomic.Pointer[os.Process]
	// lastCall is in Unix nanoseconds.
	lastCall        atomic.Int64
	stopped, paused atomic.Bool

	mu sync.Mutex
	// A place is a call, and the last before it that changed something. A read that is repeated has one place.
	tried             *places
	lastChange, place string
}

func newStoppable(t *testing.T, signal syscall.Signal, tried *places) *stoppable {
	n := newNetwork(t)
	n.startCluster("--settlement", n.settlement.wsURL(), "--sequencer", n.one.wsURL(), "--sequencer", n.two.wsURL())
	n.meanwhile = every(100*time.Millisecond, func() { n.tick(n.one) })
	s := &stoppable{network: n, signal: signal, tried: tried, file: filepath.Join(t.TempDir(), "agent.yaml")}
	s.forged = n.seal(n.one, send(n.two, "genuine")).messages[0]
	s.forged.PayloadHash[0]++

	engineAPI := func() *optest.Server {
		return optest.ServeBeforeGeth(t, n.two.engine, n.two.Client.Client(), new(optest.Pool))
	}
	var derived atomic.Uint64
	s.sequencer = optest.NewNode(t, 902, n.two.genesis, optest.Dial(t, engineAPI().URL), func() api.Block {
		return api.Block{Number: 1000 + derived.Add(1), Hash: common.Hash{1}}
	})
	s.sequencer.SetActive(true)
	s.batcher = optest.NewBatcher(t, s.sequencer.URL, n.two.httpURL())
	node, conductor := engineAPI(), optest.Serve(t, func(c optest.Call) (any, error) {
		if c.Method == "conductor_pause" || c.Method == "conductor_resume" {
			s.paused.Store(c.Method == "conductor_pause")
		}
		return s.paused.Load(), nil
	})
	for _, program := range []*optest.Server{node, conductor, s.sequencer.Server, s.batcher.Server} {
		program.Intercept(s.count)
	}
	must(t, os.WriteFile(s.file, fmt.Appendf(nil, `
chain: 902
node: %s
rollup_node: %s
block_time: 2s
belay: {urls: ["http://%s"], key: %s}
engine: {url: %q, jwt_secret_file: %q, listen: "%s:9659"}
obey: {batcher: %q, batch_wait: 1ms, conductors: [%q]}
`, n.two.httpURL(), s.sequencer.URL, n.validator(1), n.issueKey(n.two), node.URL, n.two.secretFile, n.two.host,
		s.batcher.URL, conductor.URL), 0o600))
	s.startItsAgent()
	return s
}

func (s *stoppable) startItsAgent() {
	cmd := s.program("belay", "agent", "--config", s.file)
	start(s.t, cmd).says(s.t, "obeying Belay")
	s.agent.Store(cmd.Process)
}

func (s *stoppable) count(c optest.Call, next optest.Handler) (any, error) {
	result, err := next(c)
	s.lastCall.Store(time.Now().UnixNano())
	s.mu.Lock()
	defer s.mu.Unlock()
	tag, _, _ := strings.Cut(optest.Param[string](c, 0), "0x")
	place := fmt.Sprintf("%s(%s) after %s", c.Method, tag, s.lastChange)
	if s.lastChange != "" && !s.stopped.Load() && s.tried.claim(place) {
		s.place = place
		stopWith(s.signal, s.agent.Load())
		s.stopped.Store(true)
	}
	if changes.MatchString(c.Method) {
		s.lastChange = c.Method
	} else if c.Method == "eth_getBlockByHash" && s.lastChange == "" { // Only a rebuild makes this call.
		s.lastChange = "the order"
	}
	return result, err
}

// sealNext seals a block with some calls, unless the sequencer is stopped.
func (s *stoppable) sealNext(calls ...call) (optest.Sealed, error) {
	s.sequencer.Deposits = nil
	for _, c := range calls {
		signed := s.two.sign(sure(s.two.NonceAt(s.t.Context(), user, nil)), c)
		s.sequencer.Deposits = append(s.sequencer.Deposits, sure(signed.MarshalBinary()))
	}
	sealed, err := s.sequencer.Seal(s.now + 1)
	if err == nil {
		s.now++
	}
	return sealed, err
}

// round reports false if the rebuild had no new place to stop in.
func (s *stoppable) round() bool {
	s.mu.Lock()
	s.lastChange = ""
	s.stopped.Store(false)
	s.mu.Unlock()
	parent := s.two.blockAt("latest")
	invalid := sure(s.sealNext(consume(s.forged))).Block()
	s.two.standBehind() // The sequencer's own calls go round the agent, so that it can go on while that is stopped.
	has := func(b api.Block) bool { return s.two.blockAt(hexutil.Uint64(b.Number)) == b }
	s.until(func() error {
		switch {
		case s.stopped.Load():
			return nil
		case has(invalid):
			return errors.New("the invalid block is still in place")
		}
		return s.atRest()
	})
	if !s.stopped.Load() {
		return false
	}

	lapsed := time.After(600 * time.Millisecond) // For less than this, the agent trusts its last look.
	on := s.two.blockAt("latest")
	if has(invalid) {
		on = parent
	}
	var sound optest.Sealed
	s.until(func() (err error) {
		_ = optest.Dial(s.t, s.sequencer.URL).Call(nil, "optimism_syncStatus") // This ends a reset.
		must(s.t, s.sequencer.MoveTo(on))
		s.sequencer.SetActive(true)
		sound, err = s.sealNext()
		return err
	})
	s.until(func() error {
		report, err := s.belay.BlockByHash(s.t.Context(), s.two.id, sound.Hash)
		return errors.Join(err, shows(report.Level.String(), "cross-unsafe"))
	})
	if s.signal == syscall.SIGKILL {
		s.startItsAgent()
	} else {
		<-lapsed
		must(s.t, s.agent.Load().Signal(syscall.SIGCONT))
	}
	s.lastCall.Store(time.Now().UnixNano())
	s.until(func() error {
		err := s.atRest()
		if !has(sound.Block()) {
			s.t.Fatalf("stopped at %s, the agent has undone %v, which was cross-unsafe", s.place, sound.Block())
		}
		return err
	})
	return true
}

// atRest fails until the agent has nothing left to do, and every program runs.
func (s *stoppable) atRest() error {
	if s.paused.Load() {
		_, _ = s.sealNext() // The conductor waits for the chain to pass its old head.
	}
	record, err := s.belay.RebuildRecord(s.t.Context(), s.two.id)
	if running, _ := s.batcher.State(); running && record.Stage == api.StageRunning && record.AwaitsPosting() {
		_ = s.sequencer.DeriveIfHeld(s.two.blockAt(hexutil.Uint64(record.RebuildOn.Number + 1))) // It is tried again.
	}
	if err != nil || record.Open() || time.Since(time.Unix(0, s.lastCall.Load())) < 150*time.Millisecond {
		return errors.Join(fmt.Errorf("the agent is at work, with the record %+v", record), err)
	}
	if running, _ := s.batcher.State(); !running || !s.sequencer.Active() || s.paused.Load() {
		return errors.New("a program is still stopped")
	}
	return nil
}
