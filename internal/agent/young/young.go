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
	kept sync.Map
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
	if hash, kept := q.keepIfYoung(ctx, encoded); kept {
		return hash, nil
	}
	hash, refusal := q.offer(ctx, encoded)
	if refusal == nil {
		return hash, nil
	}
	// Belay may have read the message's block only while the pool's filter held the check.
	if hash, kept := q.keepIfYoung(ctx, encoded); kept {
		return hash, nil
	}
	return common.Hash{}, refusal
}

func (q *Queue) offer(ctx context.Context, encoded hexutil.Bytes) (hash common.Hash, err error) {
	err = q.node.Call(ctx, &hash, "eth_sendRawTransaction", encoded)
	return hash, err
}

// check asks at the lowest level, so that only the route's demands hold it.
func (q *Queue) check(ctx context.Context, claims []message.Claim, wait time.Duration) api.Answer {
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

func (q *Queue) keepIfYoung(ctx context.Context, encoded hexutil.Bytes) (_ common.Hash, kept bool) {
	claims, err := engine.ClaimsOf([]hexutil.Bytes{encoded})
	var transaction types.Transaction
	if err != nil || len(claims) == 0 || transaction.UnmarshalBinary(encoded) != nil {
		return common.Hash{}, false
	}
	ctx, cancel := context.WithTimeout(ctx, q.askWithin)
	defer cancel()
	if q.check(ctx, claims, 0).Reason != api.ReasonTooYoung || !q.isPaidFor(ctx, &transaction) {
		return common.Hash{}, false
	}
	return transaction.Hash(), q.keep(transaction.Hash(), encoded, claims)
}

// isPaidFor keeps those who have no funds from using up the room. The node judges all else when it gets the transaction.
func (q *Queue) isPaidFor(ctx context.Context, transaction *types.Transaction) bool {
	sender, err := types.Sender(types.LatestSignerForChainID(new(big.Int).SetBytes(q.chain[:])), transaction)
	var balance hexutil.Big
	if err != nil || q.node.Call(ctx, &balance, "eth_getBalance", sender, "latest") != nil {
		return false
	}
	return balance.ToInt().Sign() > 0 && balance.ToInt().Cmp(transaction.Cost()) >= 0
}

// keep reports whether there is room.
func (q *Queue) keep(hash common.Hash, encoded hexutil.Bytes, claims []message.Claim) bool {
	cost := int64(2*len(encoded) + overheadBytes)
	if !q.room.TryAcquire(cost) {
		q.fullAt.Store(new(time.Now()))
		return false
	}
	if _, again := q.kept.LoadOrStore(hash, nil); again {
		q.room.Release(cost)
		return true
	}
	go func() {
		defer q.room.Release(cost)
		defer q.kept.Delete(hash)
		if err := q.deliver(encoded, claims); err != nil && q.life.Err() == nil {
			q.logger.Warn("a transaction that was kept for its message's age is dropped", "hash", hash, "reason", err)
		}
	}()
	return true
}

// deliver offers a transaction to the node whenever its messages are valid, until the node has it.
func (q *Queue) deliver(encoded hexutil.Bytes, claims []message.Claim) error {
	ctx, cancel := context.WithTimeout(q.life, maxKeep)
	defer cancel()
	for offers := 0; ; {
		switch answer := q.check(ctx, claims, heldFor); answer.Verdict {
		case api.Invalid:
			return fmt.Errorf("a message is invalid: %s", answer.Reason)
		case api.Valid:
			_, err := q.offer(ctx, encoded)
			if err == nil || upstream.Says(err, "already known") {
				return nil
			}
			if offers++; offers == maxOffers || upstream.Says(err, "nonce too low") {
				return err
			}
		case api.Retry:
		}
		if !sleep.For(ctx, q.pause) {
			return errors.New("it has waited too long")
		}
	}
}
