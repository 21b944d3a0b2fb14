package check

import (
	"context"
	"math/bits"
	"reflect"
	"sync"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/admit"
	"github.com/meridian-network/belay/internal/match"
	"github.com/meridian-network/belay/message"
)

// Decider is what a [Queue] asks of a [Checker]. The front door's tests have a scripted one.
type Decider interface {
	// Begin begins a round for checks that have just arrived. It asks the quorum, and does not wait.
	Begin() Round
	// Pending returns nil once the round's checks can be decided, and otherwise a channel that is closed when to ask again.
	// It returns nil in any case once [QuorumTimeout] has passed.
	Pending(round *Round) <-chan struct{}
	// Check fills in a batch's Answers and Events. It keeps none of its slices.
	Check(ctx context.Context, batch *Batch)
}

// Client is whose checks a [Queue] has.
type Client struct {
	// Account pays for the memory of the checks that wait. Their time is paid by the turn of whoever calls [Queue.Next].
	Account *admit.Account
	// Keyed is set if the client has a key, and so a claim to capacity that the public cannot take.
	// Key is the hash of that key. An operator has none.
	Keyed bool
	Key   common.Hash
	// Survive does some work, and reports whether it ended without a panic.
	Survive func(work func()) bool
}

// Batch is some checks that are decided together.
type Batch struct {
	Questions []Question
	// Claims is room for the questions' claims.
	Claims []message.Claim

	// The queue sets the rest, for its [Decider].
	Client *Client
	Round  Round
	// Answers has one for each question. So does Events, which is nil unless a retry is worth deciding again.
	Answers []api.Answer
	Events  []*Event
	// hits is empty, unless a [Checker] has looked for the logs. It then has one for each claim.
	hits []match.Hit
	// These are empty unless the checks have waited. foundIn then has, for each claim, what [match.Table.Find] takes.
	waits   []wait
	foundIn []common.Hash

	// memory covers a batch from [NewBatch]. pool is nil, or where it goes when it is freed.
	memory admit.Reservation
	pool   *sync.Pool
}

// sizeClasses keeps one huge batch from leaving huge buffers in a pool. The largest has room for 2,048.
const sizeClasses = 12

var (
	// batches has a pool for each room for questions and for claims, both powers of two. A sequencer's frames have
	// few questions and many claims, and others' the reverse, so in one pool most batches would not fit.
	batches [sizeClasses][sizeClasses]sync.Pool

	questionBytes = sizeOf[Question]() + sizeOf[api.Answer]() + sizeOf[*Event]()
	claimBytes    = sizeOf[message.Claim]() + sizeOf[match.Hit]()
	batchBytes    = sizeOf[Batch]()
)

func sizeOf[T any]() int { return int(reflect.TypeFor[T]().Size()) }

func bytesFor(questions, claims int) int {
	return batchBytes + questions*questionBytes + claims*claimBytes
}

// NewBatch returns an empty batch with room for so many questions and claims, or nil if the account lacks
// the memory. The queue that it is submitted to frees it.
func NewBatch(account *admit.Account, questions, claims int) *Batch {
	// A pooled batch may be up to twice as large as is needed.
	memory := account.Borrow(admit.Memory)
	if !memory.Resize(2 * bytesFor(questions, claims)) {
		return nil
	}
	b := emptyBatch(questions, claims)
	b.memory = memory
	return b
}

func emptyBatch(questions, claims int) *Batch {
	var pool *sync.Pool
	if q, c := sizeClass(questions), sizeClass(claims); max(q, c) < sizeClasses {
		pool, questions, claims = &batches[q][c], 1<<q, 1<<c
		if b, ok := pool.Get().(*Batch); ok {
			return b
		}
	}
	return &Batch{
		Questions: make([]Question, 0, questions), Answers: make([]api.Answer, 0, questions), Events: make([]*Event, 0, questions),
		Claims: make([]message.Claim, 0, claims), hits: make([]match.Hit, 0, claims), pool: pool,
	}
}

// sizeClass returns the exponent of the least power of two that is at least n.
func sizeClass(n int) int { return bits.Len(uint(max(1, n) - 1)) }

// Free gives back the memory of a batch from [NewBatch]. It does nothing to any other.
func (b *Batch) Free() {
	b.memory.Resize(0)
	if b.pool != nil {
		clear(b.Questions)
		b.Questions, b.Claims = b.Questions[:0], b.Claims[:0]
		b.pool.Put(b)
	}
}

// hitsByQuestion yields the place of each question, and its part of the hits.
func (b *Batch) hitsByQuestion(yield func(int, []match.Hit) bool) {
	rest := b.hits
	for k := range b.Questions {
		count := min(len(rest), len(b.Questions[k].Claims))
		if !yield(k, rest[:count]) {
			return
		}
		rest = rest[count:]
	}
}

func (b *Batch) work() int { return max(len(b.Questions), len(b.Claims)) }

// Bytes returns the memory that the batch takes, once it has its answers.
func (b *Batch) Bytes() int {
	return bytesFor(cap(b.Questions), cap(b.Claims)) + cap(b.waits)*sizeOf[wait]() + cap(b.foundIn)*common.HashLength
}
