package young

import (
	"log/slog"
	"math/big"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/agentlink"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/agenttest"
	"github.com/meridian-network/belay/test/eventually"
	"github.com/meridian-network/belay/test/optest"
)

const chainID = 901

type script = agenttest.Script

// rig has a queue before a node whose pool takes whatever it is offered, unless it has a refusal.
// Unless its chain is stalled, whatever the pool can execute is in a block at once.
type rig struct {
	t     *testing.T
	belay *agenttest.Belay
	queue *Queue
	user  *rpc.Client

	mu      sync.Mutex
	balance int64
	refusal string
	// onOffer, unless nil, is called at each. offers counts them.
	onOffer func()
	offers  int
	// pool lists all that was ever taken. has is what the node still has of that, in its pool or its blocks.
	pool      []common.Hash
	has       map[turn]bool
	isStalled bool
	// looks counts the readings of a pending nonce.
	looks int
	// branch has the node's blocks.
	branch []api.Block
}

func newRig(t *testing.T) *rig {
	r := &rig{t: t, belay: agenttest.NewBelay(t), balance: 1 << 40, has: map[turn]bool{}, branch: []api.Block{{Hash: common.Hash{1}}}}
	cfg := &config.Agent{Chain: message.ChainIDFromUint64(chainID), Node: optest.Serve(t, r.node).URL}
	var err error
	if r.queue, err = New(t.Context(), cfg, r.belay.Client, slog.New(slog.DiscardHandler)); err != nil {
		t.Fatal(err)
	}
	r.queue.pause, r.queue.askWithin, r.queue.maxLease = time.Millisecond, time.Minute, time.Hour
	server := httptest.NewServer(r.queue)
	t.Cleanup(func() { server.Close(); r.queue.Wait() })
	r.user = optest.Dial(t, server.URL)
	return r
}

func (r *rig) node(c optest.Call) (any, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if c.Method == "eth_getBalance" {
		return (*hexutil.Big)(big.NewInt(r.balance)), nil
	}
	if c.Method == "eth_getBlockByNumber" {
		if number := int(optest.Param[rpc.BlockNumber](c, 0)); number >= 0 && number < len(r.branch) {
			return r.branch[number], nil
		}
		return r.branch[len(r.branch)-1], nil
	}
	if c.Method == "eth_getTransactionCount" {
		next, isPending := turn{sender: optest.Param[common.Address](c, 0)}, optest.Param[any](c, 1) == "pending"
		for r.has[next] && (isPending || !r.isStalled) {
			next.nonce++
		}
		if isPending {
			r.looks++
		}
		return hexutil.Uint64(next.nonce), nil
	}
	if r.offers++; r.onOffer != nil {
		r.onOffer()
	}
	if r.refusal != "" {
		return nil, &api.Error{Code: -32000, Message: r.refusal}
	}
	s, _ := r.queue.read(optest.Param[hexutil.Bytes](c, 0))
	r.pool, r.has[s.turn] = append(r.pool, s.hash), true
	return s.hash, nil
}

func (r *rig) with(do func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	do()
}

func (r *rig) young(blocks ...uint64) { r.belay.With(func(s *script) { s.Young = blocks }) }

// silenceBelay has checks get no reply. A bound of zero alone would race with the reply.
func (r *rig) silenceBelay() {
	r.queue.askWithin = 0
	r.belay.Intercept(func(optest.Call, optest.Handler) (any, error) {
		<-r.t.Context().Done()
		return nil, r.t.Context().Err()
	})
}

// consuming returns a transaction that names a message of a source's block. Each block has a sender of its own.
func consuming(block uint64) *types.Transaction {
	m := message.Message{Identifier: message.Identifier{Position: message.Position{ChainID: message.ChainIDFromUint64(902), BlockNumber: block}}}
	key, _ := crypto.ToECDSA(common.Hash{1, byte(block)}.Bytes())
	return types.MustSignNewTx(key, types.LatestSignerForChainID(big.NewInt(chainID)), &types.DynamicFeeTx{
		ChainID: big.NewInt(chainID), Gas: 100, GasFeeCap: big.NewInt(1),
		AccessList: types.AccessList{{Address: message.Inbox, StorageKeys: message.AccessList(m.Claim())}},
	})
}

func (r *rig) send(transaction *types.Transaction) error {
	r.t.Helper()
	encoded, _ := transaction.MarshalBinary()
	var hash common.Hash
	err := r.user.Call(&hash, "eth_sendRawTransaction", hexutil.Bytes(encoded))
	if err == nil && hash != transaction.Hash() {
		r.t.Fatalf("the reply is %v, and not the transaction's hash", hash)
	}
	return err
}

func (r *rig) sends(transactions ...*types.Transaction) {
	r.t.Helper()
	for _, transaction := range transactions {
		if err := r.send(transaction); err != nil {
			r.t.Fatal(err)
		}
	}
}

func (r *rig) wantPool(transactions ...*types.Transaction) {
	r.t.Helper()
	r.with(func() {
		if !slices.EqualFunc(r.pool, transactions, func(h common.Hash, tx *types.Transaction) bool { return h == tx.Hash() }) {
			r.t.Fatalf("the pool has %v, and should have %d", r.pool, len(transactions))
		}
	})
}

func (r *rig) letsGoOfAll() {
	r.t.Helper()
	eventually.Holds(r.t, "all the room is free", func() bool {
		free := r.queue.room.TryAcquire(maxBytes)
		if free {
			r.queue.room.Release(maxBytes)
		}
		return free
	})
}

func TestATransactionReachesThePoolOnceWhenItsMessageIsOldEnough(t *testing.T) {
	r, old, young := newRig(t), consuming(1), consuming(2)
	r.young(2)
	r.sends(young, young, old)
	r.wantPool(old)
	r.young()
	r.letsGoOfAll()
	r.wantPool(old, young)
}

func TestATransactionWhoseMessageFallsWhileItWaitsIsDropped(t *testing.T) {
	r := newRig(t)
	r.young(2)
	r.sends(consuming(2))
	r.belay.With(func(s *script) {
		s.Young, s.Answer = nil, api.Answer{Verdict: api.Invalid, Reason: api.ReasonRolledBack}
	})
	r.letsGoOfAll()
	r.wantPool()
}

func TestOneThatThePoolRefusesAsItsBlockIsReadIsKeptAndOfferedUntilTaken(t *testing.T) {
	r, transaction := newRig(t), consuming(2)
	r.with(func() { r.refusal, r.onOffer = "retry: too-young", func() { r.young(2) } })
	r.sends(transaction)
	r.with(func() {
		r.refusal, r.onOffer = "the failsafe is on", func() {
			if r.offers == 4 {
				r.refusal = ""
			}
		}
	})
	r.young()
	r.letsGoOfAll()
	r.wantPool(transaction)
}

func TestTheSenderGetsThePoolsRefusalOfWhatIsNotKept(t *testing.T) {
	for name, spoil := range map[string]func(*rig){
		"it is not young":   func(r *rig) { r.young() },
		"it is unfunded":    func(r *rig) { r.with(func() { r.balance = 99 }) },
		"there is no room":  func(r *rig) { r.queue.room.TryAcquire(maxBytes) },
		"Belay has no word": func(r *rig) { r.silenceBelay() },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.young(2)
			r.with(func() { r.refusal = "send it again later" })
			spoil(r)
			if err := r.send(consuming(2)); err == nil || !strings.Contains(err.Error(), "send it again later") {
				t.Errorf("the sender got %v", err)
			}
			var status agentlink.Status
			if r.queue.Report(&status); (len(status.Troubles) > 0) != (name == "there is no room") {
				t.Errorf("the troubles are %q", status.Troubles)
			}
		})
	}
}

func TestAMessageThatBelayHasYetToSeeIsKeptOnlyIfItsRouteHasAnAge(t *testing.T) {
	source, other := message.ChainIDFromUint64(902), message.ChainIDFromUint64(903)
	for _, reason := range []api.Reason{api.ReasonNotSeen, api.ReasonBelowLevel, api.ReasonHalted, api.ReasonUnconfirmed} {
		for _, aged := range []message.ChainID{source, other} {
			r, transaction := newRig(t), consuming(2)
			r.belay.With(func(s *script) {
				s.Answer = api.Answer{Verdict: api.Retry, Reason: reason}
				s.Gate.Routes = []api.RouteLevel{{Route: api.Route{From: aged}, MinLevel: api.CrossUnsafe, MinAge: 60}}
			})
			if r.sends(transaction); aged == source {
				r.wantPool()
				r.belay.With(func(s *script) { s.Answer = api.Answer{Verdict: api.Valid, Level: api.CrossUnsafe} })
				r.letsGoOfAll()
			}
			r.wantPool(transaction)
		}
	}
}
