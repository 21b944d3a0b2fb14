package ethrpc

import (
	"bytes"
	"encoding/binary"
	"errors"
	"log/slog"
	"net/http"
	"reflect"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/agentlink"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/test/agenttest"
	"github.com/meridian-network/belay/test/chaintest"
)

// withAgent is a block, and a reader whose agent serves it as the test likes.
type withAgent struct {
	AgentFirst
	node          *chaintest.Endpoint
	block         *chaintest.Block
	header        Header
	logs          *Logs
	frames, rival []byte
	agent         *agenttest.Agent
	asked         atomic.Int32
}

func newWithAgent(t *testing.T, serve func(*withAgent, http.ResponseWriter, *http.Request)) *withAgent {
	chain := chaintest.New("A", 901, 1000)
	w, agent := &withAgent{node: chain.Serve(t)}, agenttest.New(t, chain.ID)
	w.Chain = New(config.Chain{ID: chain.ID, Nodes: []string{w.node.URL}, Agent: agent.Config}, slog.New(slog.DiscardHandler))
	w.agent = agent
	t.Cleanup(w.Close)
	read := func(text string) []byte {
		var frames bytes.Buffer
		var errs [2]error
		w.block = chain.Head().Child(chaintest.Emit(text))
		w.header, errs[0] = w.Header(t.Context(), w.block.Hash)
		w.logs, errs[1] = w.Chain.Logs(t.Context(), w.header)
		if err := errors.Join(errs[0], errs[1], w.CompactReceipts(t.Context(), w.header, &frames)); err != nil {
			t.Fatal(err)
		}
		return frames.Bytes()
	}
	w.rival = read("forged")
	w.frames = read("real")
	agent.Paths.HandleFunc(agentlink.ReceiptsPath, func(reply http.ResponseWriter, r *http.Request) {
		w.asked.Add(1)
		serve(w, reply, r)
	})
	return w
}

func (w *withAgent) wantLogs(t *testing.T) {
	t.Helper()
	if got, err := w.Logs(t.Context(), w.header); err != nil || !reflect.DeepEqual(got, w.logs) {
		t.Fatalf("got %+v and %v, want %+v", got, err, w.logs)
	}
}

func hang(_ *withAgent, _ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }

func TestOnlyAFirstReadingAsksTheAgent(t *testing.T) {
	w := newWithAgent(t, func(w *withAgent, reply http.ResponseWriter, _ *http.Request) { reply.Write(w.frames) })
	if _, err := w.Chain.Logs(t.Context(), w.header); err != nil || w.asked.Load() > 0 {
		t.Fatalf("a plain reading gave %v, and asked the agent %d times", err, w.asked.Load())
	}
	w.node.Hold(chaintest.Receipts)
	w.wantLogs(t)
}

func TestOnlyTheExpectedHashesAreTakenUnverified(t *testing.T) {
	for name, c := range map[string]struct {
		agentLies, firstWasWrong bool
		asked                    int32
	}{"both are sound": {asked: 1}, "the agent lies": {true, false, 2}, "the first reading was wrong": {false, true, 2}} {
		w := newWithAgent(t, func(w *withAgent, reply http.ResponseWriter, _ *http.Request) {
			reply.Write(map[bool][]byte{false: w.frames, true: w.rival}[c.agentLies])
		})
		w.Expected = func(_ Header, hashes []common.Hash) bool {
			return !c.firstWasWrong && slices.Equal(hashes, w.logs.Hashes)
		}
		if !c.agentLies {
			w.node.Hold(chaintest.Receipts)
		}
		want := w.logs
		if c.asked == 1 {
			want = &Logs{Hashes: w.logs.Hashes, OnlyHashes: true}
		}
		got, err := w.Logs(t.Context(), w.header)
		if err != nil || !reflect.DeepEqual(got, want) || (!c.agentLies && w.asked.Load() != c.asked) {
			t.Errorf("%s: got %+v and %v from %d requests, want %+v", name, got, err, w.asked.Load(), want)
		}
	}
}

func TestAnAgentGetsLongerOnlyWhileManyChainsAreRead(t *testing.T) {
	limits := NewLimits(config.Tuning{}, config.Limits{}.NodeBytes())
	var chains []*Chain
	for range 200 {
		chains = append(chains, limits.New(config.Chain{}, slog.Default()))
	}
	if wait := limits.agentWait(); wait != maxAgentWait {
		t.Errorf("with 200 chains it gets %v", wait)
	}
	for _, c := range chains[12:] {
		c.Close()
	}
	if wait := limits.agentWait(); wait != minAgentWait {
		t.Errorf("with 12 chains it gets %v", wait)
	}
}

func TestTheNodesAreAskedBesideOnlyAFewLateAgentsAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits := NewLimits(config.Tuning{}, config.Limits{}.NodeBytes())
		var blocks []*besideAgent
		waits := func(who string, want time.Duration) {
			began, b := time.Now(), &besideAgent{limits: limits, transfer: limits.Link.Begin()}
			for blocks = append(blocks, b); !b.ask(); {
				time.Sleep(time.Millisecond)
			}
			if got := time.Since(began); got != want {
				t.Errorf("the block of %s waited %v, and not %v", who, got, want)
			}
		}
		for range maxBesideAgents {
			waits("a late agent", 0)
			(&besideAgent{limits: limits}).end(true) // One whose agent has failed asks for no turn, and must free none.
		}
		waits("one late agent too many", crowdedAgentWait)
		blocks[0].end(true)
		blocks[maxBesideAgents].end(true)
		waits("a late agent, once another's has come,", 0)
		waits("the next", crowdedAgentWait)
	})
}

func TestTheNodesStandInForABadAgent(t *testing.T) {
	for name, serve := range map[string]func(*withAgent, http.ResponseWriter, *http.Request){
		"hangs":   hang,
		"dies":    func(*withAgent, http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
		"refuses": func(_ *withAgent, reply http.ResponseWriter, r *http.Request) { http.NotFound(reply, r) },
		"lies":    func(w *withAgent, reply http.ResponseWriter, _ *http.Request) { reply.Write(w.rival) },
		"has no receipts": func(_ *withAgent, reply http.ResponseWriter, _ *http.Request) {
			reply.Write(make([]byte, 8))
		},
		"claims a vast frame": func(_ *withAgent, reply http.ResponseWriter, _ *http.Request) {
			reply.Write(bytes.Repeat([]byte{0xff}, 100))
		},
		"stops midway": func(w *withAgent, reply http.ResponseWriter, r *http.Request) {
			reply.Write(w.frames[:len(w.frames)/2])
			http.NewResponseController(reply).Flush()
			hang(w, reply, r)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWithAgent(t, serve)
			for range maxAgentMisses {
				w.wantLogs(t)
			}
			if !w.agentConduct.avoided() {
				t.Error("the agent would be asked again at once")
			}
		})
	}
}

func TestDraftsThatNeverEndAreBoundedAndHoldUpNoBlock(t *testing.T) {
	w := newWithAgent(t, hang)
	w.agent.Paths.HandleFunc(agentlink.DraftsPath+"/", func(reply http.ResponseWriter, r *http.Request) { hang(w, reply, r) })
	w.agent.Paths.HandleFunc(agentlink.DraftsPath, func(reply http.ResponseWriter, r *http.Request) {
		for id := range uint64(3*maxDrafts + 1) {
			binary.Write(reply, binary.BigEndian, agentlink.Draft{ID: id + 1, Timestamp: w.header.Time, Parent: w.header.Parent})
		}
		http.NewResponseController(reply).Flush()
		hang(w, reply, r)
	})
	var heard atomic.Int32
	go w.ReadAhead(t.Context(), w.Agent(), func(uint64, uint64) bool { return heard.Add(1) <= 3*maxDrafts })
	// A draft is heard before it is added or refused. So one more follows, which is not wanted.
	eventually(t, func() bool { return heard.Load() > 3*maxDrafts })
	w.wantLogs(t)
	left := 0
	for w.drafts.take(func(*draft) bool { return true }) != nil {
		left++
	}
	if left != maxDrafts-1 {
		t.Errorf("%d drafts are left", left)
	}
}

func TestAnAgentThatHangsDoesNotHideTheNodesError(t *testing.T) {
	w := newWithAgent(t, hang)
	w.block.Chain.Forget(w.block)
	if _, err := w.Logs(t.Context(), w.header); !errors.Is(err, ErrNotFound) {
		t.Errorf("got %v", err)
	}
}
