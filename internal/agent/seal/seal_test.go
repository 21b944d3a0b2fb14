package seal

import (
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/agent/engine"
	"github.com/meridian-network/belay/internal/agentlink"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/agenttest"
	"github.com/meridian-network/belay/test/optest"
)

var (
	chain, source = message.ChainIDFromUint64(901), message.ChainIDFromUint64(902)
	deposit       = hexutil.Bytes(append([]byte{0x7e}, message.Inbox[:]...))
)

type script = agenttest.Script

func messageOf(block uint64) message.Message {
	return message.Message{
		Identifier: message.Identifier{Position: message.Position{ChainID: source, BlockNumber: block}},
	}
}

// naming returns a transaction with some entries for the inbox in its access list.
func naming(entries []common.Hash) hexutil.Bytes {
	list := types.AccessList{
		{Address: common.Address{1}, StorageKeys: []common.Hash{{7}}},
		{Address: message.Inbox, StorageKeys: entries},
	}
	encoded, _ := types.NewTx(&types.DynamicFeeTx{AccessList: list}).MarshalBinary()
	return encoded
}

// consumer names messages of the source's blocks 10 and 11.
var consumer = naming(message.AccessList(messageOf(10).Claim(), messageOf(11).Claim()))

type rig struct {
	t         *testing.T
	belay     *agenttest.Belay
	execution *optest.Execution
	sequencer *optest.Node
	guard     *Guard
	url       string
	evictions atomic.Int64
}

func newRig(t *testing.T, blockTime time.Duration, pooled ...hexutil.Bytes) *rig {
	execution := optest.NewExecution(t)
	return newRigAt(t, execution, execution.URL, blockTime, pooled...)
}

// newRigAt has the guard call its node's Engine API at some URL.
func newRigAt(t *testing.T, execution *optest.Execution, url string, blockTime time.Duration, pooled ...hexutil.Bytes) *rig {
	r := &rig{t: t, belay: agenttest.NewBelay(t), execution: execution}
	r.execution.Pooled = func() []hexutil.Bytes { return pooled }
	secret := filepath.Join(t.TempDir(), "secret")
	must(t, os.WriteFile(secret, []byte(common.Hash{1}.Hex()), 0o600))
	cfg := &config.Agent{
		Chain: chain, Node: r.execution.URL, BlockTime: blockTime, Belay: &config.AgentBelay{Key: "key"},
		Engine: &config.AgentEngine{URL: url, JWTSecretFile: secret, MinLevel: api.CrossUnsafe},
	}
	node, err := engine.Open(cfg)
	must(t, err)
	r.guard, err = New(cfg, r.belay.Client, node, func(string) { r.evictions.Add(1) }, slog.New(slog.DiscardHandler))
	must(t, err)
	server := httptest.NewServer(r.guard)
	t.Cleanup(func() { server.Close(); node.Close() })
	r.url, r.sequencer = server.URL, optest.NewNode(t, 901, r.execution.Head().Block(), optest.Dial(t, server.URL), nil)
	r.sequencer.Deposits = []hexutil.Bytes{deposit}
	r.sequencer.SetActive(true)
	return r
}

// wantSealed seals a block, which must have the deposit and then just some transactions.
func (r *rig) wantSealed(transactions ...hexutil.Bytes) api.Block {
	r.t.Helper()
	_, err := r.sequencer.Seal(100)
	must(r.t, err)
	head := r.execution.Head()
	if !reflect.DeepEqual(head.Transactions, append([]hexutil.Bytes{deposit}, transactions...)) {
		r.t.Fatalf("the block has %v", head.Transactions)
	}
	return head.Block()
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

var invalid = api.Answer{Verdict: api.Invalid, Reason: api.ReasonRolledBack}

// before makes something happen whenever the agent calls one of Belay's methods.
func (r *rig) before(method string, event func(*script)) {
	r.belay.Intercept(func(c optest.Call, next optest.Handler) (any, error) {
		if c.Method == method {
			r.belay.With(event)
		}
		return next(c)
	})
}

func TestABlockWhoseMessagesMayNotBeSealedHasOnlyItsDeposits(t *testing.T) {
	for name, spoil := range map[string]func(*rig){
		"invalid": func(r *rig) { r.belay.With(func(s *script) { s.Answer = invalid }) },
		"its route is halted after the check": func(r *rig) {
			r.before("belay_gate", func(s *script) { s.Gate.Halts = []api.Halt{{From: source, To: chain}} })
		},
		"withdrawn after the check": func(r *rig) { r.before("belay_gate", func(s *script) { s.Notify(); s.Answer = invalid }) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, time.Hour, consumer)
			r.belay.With(func(s *script) { s.Gate.Halts = []api.Halt{{From: chain, To: source}} })
			r.wantSealed(consumer)
			spoil(r)
			r.wantSealed()
			var status agentlink.Status
			if r.guard.Report(
				&status,
			); *status.Parts.Engine != (api.AgentEngine{Passed: 1, Emptied: 1}) ||
				r.evictions.Load() != 1 {
				t.Errorf("the counts are %+v, with %d evictions", status.Parts.Engine, r.evictions.Load())
			}
		})
	}
}

func TestTheChainGoesOnWithoutMessagesWhileBelayIsDown(t *testing.T) {
	plain := hexutil.Bytes{2, 'u'}
	r := newRig(t, 20*time.Millisecond, plain)
	r.belay.Intercept(optest.Down)
	r.wantSealed(plain)

	r = newRig(t, 20*time.Millisecond, plain, consumer)
	r.belay.Intercept(optest.Down)
	for range troubleAfterEmptied {
		r.wantSealed(plain)
	}
	var status agentlink.Status
	if r.guard.Report(&status); len(status.Troubles) != 1 {
		t.Errorf("the troubles are %q", status.Troubles)
	}
}

func TestWhatCannotBeReadIsNotSealed(t *testing.T) {
	newRig(t, time.Hour, naming([]common.Hash{{9}})).wantSealed()
	newRig(t, time.Hour, append(hexutil.Bytes{0x55}, consumer...)).wantSealed()
}

func TestABlockFromABatchPassesWhateverBelaySays(t *testing.T) {
	r := newRig(t, time.Hour)
	r.belay.With(func(s *script) { s.Answer = invalid })
	r.sequencer.Deposits = []hexutil.Bytes{deposit, consumer}
	r.wantSealed(consumer)
}

func TestABlockBegunBeforeTheAgentStartedIsCheckedToo(t *testing.T) {
	r := newRig(t, time.Hour, consumer)
	r.belay.With(func(s *script) { s.Answer = invalid })
	var begun struct{ PayloadID string }
	choice := engine.Forkchoice{Head: r.execution.Head().Hash}
	must(t, optest.Dial(t, r.execution.URL).Call(&begun, "engine_forkchoiceUpdatedV3", choice, optest.Attributes{}))
	agent := optest.Dial(t, r.url)
	err := agent.Call(nil, "engine_getPayloadV5", begun.PayloadID)
	if refusal, refused := errors.AsType[rpc.Error](err); !refused || refusal.ErrorCode() != codeUnknownPayload {
		t.Errorf("the sequencer got %v", err)
	}
	batch := []rpc.BatchElem{{Method: "eth_chainId", Result: new(any)}}
	if err := errors.Join(agent.BatchCall(batch), batch[0].Error); err != nil {
		t.Errorf("a batch of reads got %v", err)
	}
	if agent.BatchCall(append(batch, rpc.BatchElem{Method: "engine_getPayloadV5", Args: []any{begun.PayloadID}})) == nil {
		t.Error("the payload got by in a batch")
	}
}

func TestTheNodeJudgesTheCallersOwnToken(t *testing.T) {
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Got", r.Header.Get("Authorization"))
		w.WriteHeader(http.StatusUnauthorized)
	}))
	defer node.Close()
	cfg := &config.Agent{Belay: new(config.AgentBelay), Engine: &config.AgentEngine{URL: node.URL}}
	guard, err := New(cfg, nil, nil, nil, slog.New(slog.DiscardHandler))
	must(t, err)
	request := httptest.NewRequest(http.MethodPost, "/", strings.NewReader(`{"method": "engine_getPayloadV5"}`))
	request.Header.Set("Authorization", "Bearer wrong")
	reply := httptest.NewRecorder()
	if guard.ServeHTTP(
		reply,
		request,
	); reply.Code != http.StatusUnauthorized ||
		reply.Header().Get("Got") != "Bearer wrong" {
		t.Errorf("the reply is %d, with %v", reply.Code, reply.Header())
	}
}
