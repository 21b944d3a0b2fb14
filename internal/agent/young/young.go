// Package young is the part of an agent that keeps transactions whose messages are too young for their route, and
// gives them to the node once they are old enough.
//
// A stock pool cannot keep them. It drops a transaction on any error of its filter, and offers all that it has admitted
// for the very next block. So users' transactions come here first, and all others pass straight on to the node.
package young

import (
	"context"
	"errors"
	"log/slog"
	"math/big"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"
	"golang.org/x/sync/semaphore"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/internal/agent/engine"
	"github.com/meridian-network/belay/internal/agent/upstream"
	"github.com/meridian-network/belay/internal/agentlink"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/message"
)

const (
	// maxBytes bounds what is kept. Each transaction costs its own size twice, and overheadBytes for its line.
	maxBytes, overheadBytes = 512 << 20, 8 << 10
	// askWithin bounds how long a new transaction waits for Belay, before it is given to the node after all.
	askWithin     = 2 * time.Second
	maxBatchCalls = 1000
	// troubleLasts is how long the status tells of a transaction that could not be kept.
	troubleLasts = time.Minute
)

// Queue serves eth_sendRawTransaction for one node.
type Queue struct {
	chain  message.ChainID
	belay  *client.Client
	node   *upstream.Client
	server *rpc.Server
	logger *slog.Logger
	// life ends the wait of every transaction.
	life context.Context
	// These are those constants, except in tests.
	askWithin, pause, maxLease time.Duration

	room, window, calls *semaphore.Weighted
	// hashes has that of each transaction that is kept.
	hashes   sync.Map
	lines    lines
	included included
	lastGate lastGate
	// fullAt is when one last found no room.
	fullAt atomic.Pointer[time.Time]
}

// New returns the queue of an agent whose configuration has one. It drops all that it keeps when ctx ends.
func New(ctx context.Context, cfg *config.Agent, belay *client.Client, logger *slog.Logger) (*Queue, error) {
	q := &Queue{
		chain: cfg.Chain, belay: belay, node: upstream.New(cfg.Node), server: rpc.NewServer(), logger: logger,
		life: ctx, askWithin: askWithin, pause: pause, maxLease: maxLease, room: semaphore.NewWeighted(maxBytes),
		window: semaphore.NewWeighted(windowSlots), calls: semaphore.NewWeighted(maxCalls),
		lines: lines{bySender: map[common.Address]*line{}},
	}
	q.server.SetBatchLimits(maxBatchCalls, 0)
	return q, q.server.RegisterName("eth", ethMethods{q})
}

// Wait returns once the queue's context has ended, and it has let go of everything.
func (q *Queue) Wait() {
	<-q.life.Done()
	q.server.Stop()
	q.node.Close()
}

// ServeHTTP serves JSON-RPC.
func (q *Queue) ServeHTTP(w http.ResponseWriter, r *http.Request) { q.server.ServeHTTP(w, r) }

// Report adds this part to the agent's status. It never waits.
func (q *Queue) Report(status *agentlink.Status) {
	if at := q.fullAt.Load(); at != nil && time.Since(*at) < troubleLasts {
		status.Troubles = append(status.Troubles, "it has no room for more transactions whose messages are too young")
	}
}

type ethMethods struct{ queue *Queue }

// SendRawTransaction gives the node's own reply for a transaction that is not kept.
func (m ethMethods) SendRawTransaction(ctx context.Context, encoded hexutil.Bytes) (common.Hash, error) {
	q := m.queue
	s, price := q.read(encoded)
	if isKept, err := q.keepIfEarly(ctx, s, price); isKept || err != nil {
		return s.hash, err
	}
	var hash common.Hash
	refusal := q.node.Call(ctx, &hash, "eth_sendRawTransaction", encoded)
	if refusal == nil {
		q.lines.passed(s)
		return hash, nil
	}
	// Belay may have read the message's block only while the pool's filter held the check.
	if isKept, _ := q.keepIfEarly(ctx, s, price); isKept {
		return s.hash, nil
	}
	return hash, refusal
}

// sent is a transaction as its sender gave it.
type sent struct {
	encoded hexutil.Bytes
	hash    common.Hash
	claims  []message.Claim
	turn
}

// turn says whose a transaction is, and which of theirs.
type turn struct {
	sender common.Address
	nonce  uint64
}

// cost is the room that it takes to keep.
func (s sent) cost() int64 { return int64(2*len(s.encoded) + overheadBytes) }

// read also returns the most that a transaction can cost its sender, or nil if it cannot be read.
func (q *Queue) read(encoded hexutil.Bytes) (_ sent, price *big.Int) {
	claims, err := engine.ClaimsOf([]hexutil.Bytes{encoded})
	transaction := new(types.Transaction)
	if err != nil || transaction.UnmarshalBinary(encoded) != nil {
		return sent{}, nil
	}
	sender, err := types.Sender(types.LatestSignerForChainID(new(big.Int).SetBytes(q.chain[:])), transaction)
	if err != nil {
		return sent{}, nil
	}
	return sent{encoded, transaction.Hash(), claims, turn{sender, transaction.Nonce()}}, transaction.Cost()
}

// checkOf asks at the lowest level, so that only the route's demands hold it.
func (q *Queue) checkOf(claims []message.Claim, wait time.Duration) api.Check {
	var latest uint64
	for _, claim := range claims {
		latest = max(latest, claim.Timestamp)
	}
	executing := api.Executing{ChainID: q.chain, Timestamp: hexutil.Uint64(max(latest, uint64(time.Now().Unix())))}
	return api.Check{
		AccessList: message.AccessList(claims...), MinLevel: api.LocalUnsafe, Executing: executing,
		WaitMS: hexutil.Uint64(wait.Milliseconds()),
	}
}

// check returns the answer for a new transaction's messages. It is retry if Belay cannot be asked in time.
func (q *Queue) check(ctx context.Context, claims []message.Claim) api.Answer {
	if len(claims) == 0 {
		return api.Answer{Verdict: api.Valid}
	}
	ctx, cancel := context.WithTimeout(ctx, q.askWithin)
	defer cancel()
	answer, _ := q.belay.Check(ctx, q.checkOf(claims, 0))
	return answer
}

// checkAll returns an answer for each kept transaction. It is retry where Belay gives none.
func (q *Queue) checkAll(some []*kept) []api.Answer {
	var checks []api.Check
	for _, one := range some {
		if len(one.claims) > 0 {
			checks = append(checks, q.checkOf(one.claims, 0))
		}
	}
	given, _ := q.belay.CheckAll(q.life, checks)
	answers := slices.Repeat([]api.Answer{{Verdict: api.Valid}}, len(some))
	for k, one := range some {
		if len(one.claims) > 0 {
			answers[k], given = given[0], given[1:]
		}
	}
	return answers
}

var errCannotWait = errors.New("an earlier transaction of this sender's is waiting for its message's age, " +
	"and this one cannot wait behind it now; send it again")

// keepIfEarly keeps a transaction whose message is too young, or that comes after one of its sender's that is kept.
// It fails if it cannot keep the second kind, which the node would acknowledge, and might then drop.
func (q *Queue) keepIfEarly(ctx context.Context, s sent, price *big.Int) (isKept bool, _ error) {
	if price == nil {
		return false, nil
	}
	answer := q.check(ctx, s.claims)
	isBehind := answer.Verdict != api.Invalid && q.lines.isBehind(s.turn)
	if !isBehind && !q.mustAge(s.claims, answer) {
		return false, nil
	}
	paid, err := q.canPay(ctx, s.sender, price)
	if err == nil && !paid {
		return false, nil
	}
	if isKept = paid && q.keep(&kept{sent: s}); !isKept && isBehind {
		return false, errCannotWait
	}
	return isKept, nil
}

// canPay keeps those who have no funds from using up the room. The node judges all else when it gets the transaction.
func (q *Queue) canPay(ctx context.Context, sender common.Address, price *big.Int) (bool, error) {
	var balance hexutil.Big
	if err := q.node.Call(ctx, &balance, "eth_getBalance", sender, "latest"); err != nil {
		return false, err
	}
	return balance.ToInt().Sign() > 0 && balance.ToInt().Cmp(price) >= 0, nil
}

// keep reports whether there is room.
func (q *Queue) keep(one *kept) bool {
	if !q.room.TryAcquire(one.cost()) {
		q.fullAt.Store(new(time.Now()))
		return false
	}
	one.since = time.Now()
	if _, again := q.hashes.LoadOrStore(one.hash, nil); again {
		q.room.Release(one.cost())
	} else if begun := q.lines.join(one); begun != nil {
		go q.serve(begun)
	}
	return true
}
