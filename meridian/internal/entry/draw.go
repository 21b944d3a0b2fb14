package entry

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/feed"
	"github.com/meridian-network/belay/meridian/internal/history"
	"github.com/meridian-network/belay/meridian/internal/question"
	"github.com/meridian-network/belay/meridian/internal/traffic"
	"github.com/meridian-network/belay/message"
)

// kind is a kind of check, in the order of the workload's mix.
type kind int

const (
	genuine kind = iota
	forged
	future
	rolledBack
	expired
	malformed
)

const (
	// timeoutSeconds is how long a transaction may wait between an entry point and a block.
	timeoutSeconds = 10
	// anonymousShare of checks don't say which chain would consume, as OP Stack clients need not.
	anonymousShare = 0.05
	// impatientShare of the checks for cross-safe or finalized take no account of how
	// far that level has got. They test that it is not granted too soon.
	impatientShare = 0.1
)

// drawer makes up questions with the workload's mix. It is for one goroutine.
type drawer struct {
	plan   *traffic.Plan
	branch func(chain int) *feed.Branch
	// status gives the latest that any validator has reported, or nil.
	status func() *api.Status
	forks  *forks
	random *rand.Rand

	kinds, levels, ages, chains, sizeShares traffic.Weighted
	sizes                                   []int

	// lastFallen is each chain's newest rolled-back block, and fell lists the chains
	// that have one, the latest to change last.
	lastFallen []common.Hash
	fell       []int
}

func newDrawer(plan *traffic.Plan, branch func(int) *feed.Branch, status func() *api.Status, forks *forks, random *rand.Rand) *drawer {
	checks, age := plan.Workload.Checks, plan.Workload.Traffic.MessageAge
	mix, level := checks.Mix, checks.MinLevel
	d := &drawer{
		plan: plan, branch: branch, status: status, forks: forks, random: random,
		kinds:      traffic.NewWeighted(mix.Real, mix.Forged, mix.Future, mix.RolledBack, mix.Expired, mix.Malformed),
		levels:     traffic.NewWeighted(level.LocalUnsafe, level.CrossUnsafe, level.CrossSafe, level.Finalized),
		ages:       traffic.NewWeighted(age.Shares()...),
		chains:     traffic.NewWeighted(plan.Shares...),
		sizes:      slices.Sorted(maps.Keys(checks.MessagesPerCheck)),
		lastFallen: make([]common.Hash, len(plan.Chains)),
	}
	var shares []float64
	for _, size := range d.sizes {
		shares = append(shares, checks.MessagesPerCheck[size])
	}
	d.sizeShares = traffic.NewWeighted(shares...)
	return d
}

func (d *drawer) pick(w traffic.Weighted) int { return w.Pick(d.random.Float64()) }

// draw makes a question. Only one of its messages is of the kind drawn, at any
// place among genuine ones, so a validator must look at all of them.
func (d *drawer) draw(now time.Time) *question.Question {
	k, level := kind(d.pick(d.kinds)), api.Levels[d.pick(d.levels)]
	from := pool{now: uint64(now.Unix())}
	if level >= api.CrossSafe && d.random.Float64() >= impatientShare {
		from.level = level
	}
	odd, timestamp := d.odd(k, from, now)
	messages := make([]sourced, d.sizes[d.pick(d.sizeShares)])
	place := d.random.IntN(len(messages))
	for i := range messages {
		if messages[i] = odd; i != place {
			messages[i] = d.genuine(from)
		}
	}
	q := d.phrase(messages, level, timestamp)
	if k == malformed {
		d.mangle(q, messages)
	}
	return q
}

// about asks about one of a block's messages, at the level that is easiest to grant.
func (d *drawer) about(block *traffic.Block, now time.Time) *question.Question {
	return d.phrase([]sourced{d.within(block)}, api.LocalUnsafe, max(uint64(now.Unix()), block.Timestamp))
}

// phrase asks about messages, half the time as an access list.
func (d *drawer) phrase(messages []sourced, level api.Level, timestamp uint64) *question.Question {
	q := &question.Question{
		Check: api.Check{MinLevel: level, Executing: api.Executing{Timestamp: hexutil.Uint64(timestamp), Timeout: timeoutSeconds}},
		Record: history.Check{
			Messages: make([]history.Message, len(messages)),
			MinLevel: level, Chain: history.NoChain, Timestamp: timestamp, Timeout: timeoutSeconds,
		},
	}
	if d.random.Float64() >= anonymousShare {
		q.Record.Chain = d.pick(d.chains)
		q.Check.Executing.ChainID = d.plan.Chains[q.Record.Chain].ID
	}
	for i, m := range messages {
		q.Record.Messages[i] = history.MessageOf(m.chain, m.Message)
	}
	if d.random.IntN(2) == 0 {
		q.Check.AccessList = accessList(messages)
		return q
	}
	q.Check.Messages = make([]message.Message, len(messages))
	for i, m := range messages {
		q.Check.Messages[i] = m.Message
	}
	return q
}

func accessList(messages []sourced) []common.Hash {
	claims := make([]message.Claim, len(messages))
	for i, m := range messages {
		claims[i] = m.Claim()
	}
	return message.AccessList(claims...)
}

// mangle turns a question into an access list that breaks the format.
func (d *drawer) mangle(q *question.Question, messages []sourced) {
	entries := accessList(messages)
	last := len(entries) - 1
	switch d.random.IntN(4) {
	case 0:
		entries = entries[:last] // no checksum
	case 1:
		entries[last][0] = 0x04 // an unknown type
	case 2:
		entries[last-1][2] = 1 // a reserved byte
	default:
		entries[last-1], entries[last] = entries[last], entries[last-1]
	}
	q.Check.Messages, q.Check.AccessList = nil, entries
	q.Record.Messages, q.Record.Malformed = nil, true
}
