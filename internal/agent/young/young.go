// Package young is the part of an agent that keeps transactions whose messages are too young for their route, and
// gives them to the node once they are old enough.
//
// A stock pool cannot keep them. It drops a transaction on any error of its filter, and offers all that it has admitted
// for the very next block. So users' transactions come here first, and all others pass straight on to the node.
package young

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/big"
	"net/http"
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
	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/message"
)

const (
	// maxBytes bounds what is kept. Each transaction costs its own size twice, and overheadBytes for its goroutine.
	maxBytes, overheadBytes = 512 << 20, 8 << 10
	// maxKeep is far above the time in which a block is posted, and is then old enough for any age.
	maxKeep = time.Hour
	// askWithin bounds how long a new transaction waits for Belay, before it is given to the node after all.
	askWithin = 2 * time.Second
	// heldFor is the wait of each check of a transaction that is kept, and pause comes before the next.
	heldFor, pause = 30 * time.Second, time.Second
	// A node may refuse a transaction for a while, as when its failsafe is on or it restarts. So one that is old enough
	// is offered to it up to maxOffers times.
	maxOffers     = 60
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
	// These two are those constants, except in tests.
	askWithin, pause time.Duration

	room *semaphore.Weighted
	// kept has the hash of each transaction that waits.
	kept  sync.Map
	lines lines
	// fullAt is when one last found no room.
	fullAt atomic.Pointer[time.Time]
}

// New returns the queue of an agent whose configuration has one. It drops all that it keeps when ctx ends.
func New(ctx context.Context, cfg *config.Agent, belay *client.Client, logger *slog.Logger) (*Queue, error) {
	q := &Queue{
		chain: cfg.Chain, belay: belay, node: upstream.New(cfg.Node), server: rpc.NewServer(), logger: logger,
		life: ctx, askWithin: askWithin, pause: pause, room: semaphore.NewWeighted(maxBytes),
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
	s := q.read(encoded)
	if kept, err := q.keepIfEarly(ctx, s); kept || err != nil {
		return s.transaction.Hash(), err
	}
	hash, refusal := q.offer(ctx, s)
	if refusal == nil {
		return hash, nil
	}
	// Belay may have read the message's block only while the pool's filter held the check.
	if kept, _ := q.keepIfEarly(ctx, s); kept {
		return s.transaction.Hash(), nil
	}
	return hash, refusal
}

// sent is a transaction as its sender gave it. The other fields are zero if it cannot be read.
type sent struct {
	encoded     hexutil.Bytes
	transaction *types.Transaction
	claims      []message.Claim
	turn
}

func (q *Queue) read(encoded hexutil.Bytes) sent {
	claims, err := engine.ClaimsOf([]hexutil.Bytes{encoded})
	transaction := new(types.Transaction)
	if err != nil || transaction.UnmarshalBinary(encoded) != nil {
		return sent{encoded: encoded}
	}
	sender, err := types.Sender(types.LatestSignerForChainID(new(big.Int).SetBytes(q.chain[:])), transaction)
	if err != nil {
		return sent{encoded: encoded}
	}
	return sent{encoded, transaction, claims, turn{sender, transaction.Nonce()}}
}

func (q *Queue) offer(ctx context.Context, s sent) (hash common.Hash, err error) {
	if err = q.node.Call(ctx, &hash, "eth_sendRawTransaction", s.encoded); err == nil {
		q.lines.filled(s.turn)
	}
	return hash, err
}

// check asks at the lowest level, so that only the route's demands hold it.
func (q *Queue) check(ctx context.Context, claims []message.Claim, wait time.Duration) api.Answer {
	if len(claims) == 0 {
		return api.Answer{Verdict: api.Valid}
	}
	var latest uint64
	for _, claim := range claims {
		latest = max(latest, claim.Timestamp)
	}
	executing := api.Executing{ChainID: q.chain, Timestamp: hexutil.Uint64(max(latest, uint64(time.Now().Unix())))}
	answer, err := q.belay.Check(ctx, api.Check{
		AccessList: message.AccessList(claims...), MinLevel: api.LocalUnsafe, Executing: executing,
		WaitMS: hexutil.Uint64(wait.Milliseconds()),
	})
	if err != nil {
		return api.Answer{Verdict: api.Retry}
	}
	return answer
}

var errCannotWait = errors.New("an earlier transaction of this sender's is waiting for its message's age, " +
	"and this one cannot wait behind it now; send it again")

// keepIfEarly keeps a transaction whose message is too young, or that comes after one of its sender's that is kept.
// It fails if it cannot keep the second kind, which the node would acknowledge, and might then drop.
func (q *Queue) keepIfEarly(ctx context.Context, s sent) (kept bool, _ error) {
	if s.transaction == nil {
		return false, nil
	}
	asking, cancel := context.WithTimeout(ctx, q.askWithin)
	defer cancel()
	answer := q.check(asking, s.claims, 0)
	isBehind := answer.Verdict != api.Invalid && q.lines.ahead(s.turn) != nil
	if answer.Reason != api.ReasonTooYoung && !isBehind {
		return false, nil
	}
	paid, err := q.isPaidFor(ctx, s)
	if err == nil && !paid {
		return false, nil
	}
	if kept = paid && q.keep(s); !kept && isBehind {
		return false, errCannotWait
	}
	return kept, nil
}

// isPaidFor keeps those who have no funds from using up the room. The node judges all else when it gets the transaction.
func (q *Queue) isPaidFor(ctx context.Context, s sent) (bool, error) {
	var balance hexutil.Big
	if err := q.node.Call(ctx, &balance, "eth_getBalance", s.sender, "latest"); err != nil {
		return false, err
	}
	return balance.ToInt().Sign() > 0 && balance.ToInt().Cmp(s.transaction.Cost()) >= 0, nil
}

// keep reports whether there is room.
func (q *Queue) keep(s sent) bool {
	hash, cost := s.transaction.Hash(), int64(2*len(s.encoded)+overheadBytes)
	if !q.room.TryAcquire(cost) {
		q.fullAt.Store(new(time.Now()))
		return false
	}
	if _, again := q.kept.LoadOrStore(hash, nil); again {
		q.room.Release(cost)
		return true
	}
	s.transaction = nil // It is a third copy.
	leave := q.lines.join(s.turn)
	go func() {
		defer q.room.Release(cost)
		defer q.kept.Delete(hash)
		defer leave()
		if err := q.deliver(s); err != nil && q.life.Err() == nil {
			q.logger.Warn("a transaction that was kept for its message's age is dropped", "hash", hash, "reason", err)
		}
	}()
	return true
}

var errWaitedTooLong = errors.New("it has waited too long")

// deliver offers a transaction to the node whenever it is its turn and its messages are valid, until the node has it.
func (q *Queue) deliver(s sent) error {
	ctx, cancel := context.WithTimeout(q.life, maxKeep)
	defer cancel()
	for offers := 0; ; {
		if ahead := q.lines.ahead(s.turn); ahead != nil {
			select {
			case <-ahead:
				continue
			case <-ctx.Done():
				return errWaitedTooLong
			}
		}
		switch answer := q.check(ctx, s.claims, heldFor); answer.Verdict {
		case api.Invalid:
			return fmt.Errorf("a message is invalid: %s", answer.Reason)
		case api.Valid:
			if q.lines.ahead(s.turn) != nil { // It came while the check was held.
				continue
			}
			_, err := q.offer(ctx, s)
			if err == nil || upstream.Says(err, "already known") {
				return nil
			}
			if offers++; offers == maxOffers || upstream.Says(err, "nonce too low") {
				return err
			}
		case api.Retry:
		}
		if !sleep.For(ctx, q.pause) {
			return errWaitedTooLong
		}
	}
}
