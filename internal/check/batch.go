package check

import (
	"context"
	"reflect"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/rpc/admit"
	"github.com/meridian-network/belay/internal/verdict"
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
	// hits is a [Checker]'s room for one for each claim.
	hits []verdict.Hit

	// memory covers a batch that is pooled, which is one from [NewBatch].
	memory admit.Loan
	pooled bool
}

// maxPooledBytes keeps one huge batch from leaving huge buffers in the pool.
const maxPooledBytes = 1 << 20

var (
	batches = sync.Pool{New: func() any { return &Batch{pooled: true} }}

	questionBytes = sizeOf[Question]() + sizeOf[api.Answer]() + sizeOf[*Event]()
	claimBytes    = sizeOf[message.Claim]() + sizeOf[verdict.Hit]()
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
	memory, bytes := account.Borrow(admit.Memory), 2*bytesFor(questions, claims)
	if !memory.Resize(bytes) {
		return nil
	}
	b := batches.Get().(*Batch)
	if bytesFor(max(questions, cap(b.Questions)), max(claims, cap(b.Claims))) > bytes {
		b = &Batch{pooled: true}
	}
	b.Questions, b.Claims, b.memory = slices.Grow(b.Questions, questions), slices.Grow(b.Claims, claims), memory
	return b
}

// Free gives back the memory of a batch from [NewBatch]. It does nothing to any other.
func (b *Batch) Free() {
	if !b.pooled {
		return
	}
	b.memory.Resize(0)
	if b.Bytes() <= maxPooledBytes {
		clear(b.Questions)
		b.Questions, b.Claims = b.Questions[:0], b.Claims[:0]
		batches.Put(b)
	}
}

func (b *Batch) work() int { return max(len(b.Questions), len(b.Claims)) }

// Bytes returns the memory that the batch takes, once it has its answers.
func (b *Batch) Bytes() int { return bytesFor(cap(b.Questions), cap(b.Claims)) }
