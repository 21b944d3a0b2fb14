package entry

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/meridian/feed"
	"github.com/meridian-network/belay/internal/meridian/history"
	"github.com/meridian-network/belay/internal/meridian/traffic"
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
)

// drawer makes up questions with the workload's mix. It is for one goroutine.
type drawer struct {
	plan   *traffic.Plan
	branch func(chain int) *feed.Branch
	random *rand.Rand

	kinds, levels, ages, chains, sizeShares traffic.Weighted
	sizes                                   []int

	// lastFallen is each chain's newest rolled-back block, and fell lists the chains
	// that have one, the latest to change last.
	lastFallen []common.Hash
	fell       []int
}

func newDrawer(plan *traffic.Plan, branch func(int) *feed.Branch, random *rand.Rand) *drawer {
	checks, age := plan.Workload.Checks, plan.Workload.Traffic.MessageAge
	mix, level := checks.Mix, checks.MinLevel
	d := &drawer{
		plan: plan, branch: branch, random: random,
		kinds:      traffic.NewWeighted(mix.Real, mix.Forged, mix.Future, mix.RolledBack, mix.Expired, mix.Malformed),
		levels:     traffic.NewWeighted(level.LocalUnsafe, level.CrossUnsafe, level.CrossSafe, level.Finalized),
		ages:       traffic.NewWeighted(age.Fresh, age.Minutes, age.Oldest),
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
func (d *drawer) draw(now time.Time) *question {
	k := kind(d.pick(d.kinds))
	odd, timestamp := d.odd(k, uint64(now.Unix()))
	messages := make([]sourced, d.sizes[d.pick(d.sizeShares)])
	place := d.random.IntN(len(messages))
	for i := range messages {
		if messages[i] = odd; i != place {
			messages[i] = d.genuine(uint64(now.Unix()))
		}
	}
	q := d.phrase(messages, api.Levels[d.pick(d.levels)], timestamp)
	if k == malformed {
		d.mangle(q, messages)
	}
	return q
}

// about asks about one of a block's messages, at the level that is easiest to grant.
func (d *drawer) about(block *feed.Block, now time.Time) *question {
	return d.phrase([]sourced{d.from(&block.Block)}, api.LocalUnsafe, max(uint64(now.Unix()), block.Timestamp))
}

// sourced is a message, with its chain's index or [history.NoChain].
type sourced struct {
	message.Message
	chain int
}

// odd returns a message of a kind, and the executing timestamp that goes with it.
func (d *drawer) odd(k kind, now uint64) (sourced, uint64) {
	switch k {
	case forged:
		return d.forge(d.genuine(now)), now
	case future:
		m := d.future(now)
		return m, m.Identifier.Timestamp
	case rolledBack:
		if block := d.fallen(); block != nil {
			return d.from(&block.Block), max(now, block.Timestamp)
		}
	case expired:
		// One second too late, counting the timeout: the nearest miss.
		m := d.genuine(now)
		window := uint64(d.plan.Workload.Network.ExpiryWindow.Seconds())
		return m, max(now, m.Identifier.Timestamp+window+1-timeoutSeconds)
	}
	return d.genuine(now), now
}

func (d *drawer) genuine(now uint64) sourced {
	branch := d.branch(d.pick(d.chains))
	blocks := branch.Aged(feed.Age(d.pick(d.ages)), now, timeoutSeconds)
	if len(blocks) == 0 {
		return d.from(&branch.Head().Block)
	}
	return d.from(&blocks[d.random.IntN(len(blocks))].Block)
}

// from draws one of a block's messages by key_skew. The ranks start at a place
// that follows from the block, so all entry points share their hot keys.
func (d *drawer) from(block *traffic.Block) sourced {
	rank := traffic.NewZipf(block.Messages, d.plan.Workload.Checks.KeySkew).Rank(d.random.Float64())
	k := (block.Layers[0].Seed + uint64(rank)) % uint64(block.Messages)
	return sourced{d.plan.Message(block.Message(int(k))), block.Chain}
}

// forge makes one part of a message wrong.
func (d *drawer) forge(m sourced) sourced {
	id := &m.Identifier
	switch d.random.IntN(8) {
	case 0:
		id.Origin[d.random.IntN(len(id.Origin))] ^= 1
	case 1:
		id.Timestamp--
	case 2:
		id.LogIndex = math.MaxUint32 - id.LogIndex
	case 3:
		id.ChainID[0], m.chain = 1, history.NoChain // right in its low 64 bits
	default:
		m.PayloadHash[d.random.IntN(len(m.PayloadHash))] ^= 1
	}
	return m
}

// future returns a message that a chain's next block will emit, if all goes well.
func (d *drawer) future(now uint64) sourced {
	chain := d.pick(d.chains)
	number := max(d.branch(chain).Highest, d.plan.Chains[chain].NumberAt(time.Unix(int64(now), 0))) + 1
	block := d.plan.Describe(chain, number, 0, d.plan.Quota(chain, number, d.plan.Workload.Traffic.MessagesPerSecond))
	return d.from(&block)
}

// fallen returns a rolled-back block, or nil before there is any. Half the draws
// go to the very latest, because the last stale valid, which ends a cascade, can
// only be timed as finely as it is asked for.
func (d *drawer) fallen() *feed.Block {
	for chain := range d.lastFallen {
		if blocks := d.branch(chain).RolledBack; len(blocks) > 0 && blocks[len(blocks)-1].Hash != d.lastFallen[chain] {
			d.lastFallen[chain] = blocks[len(blocks)-1].Hash
			d.fell = append(slices.DeleteFunc(d.fell, func(c int) bool { return c == chain }), chain)
		}
	}
	if len(d.fell) == 0 {
		return nil
	}
	if d.random.IntN(2) == 0 {
		blocks := d.branch(d.fell[len(d.fell)-1]).RolledBack
		return &blocks[len(blocks)-1]
	}
	blocks := d.branch(d.fell[d.random.IntN(len(d.fell))]).RolledBack
	return &blocks[d.random.IntN(len(blocks))]
}

// phrase asks about messages, half the time as an access list.
func (d *drawer) phrase(messages []sourced, level api.Level, timestamp uint64) *question {
	q := &question{
		check: api.Check{MinLevel: level, Executing: api.Executing{Timestamp: hexutil.Uint64(timestamp), Timeout: timeoutSeconds}},
		record: history.Check{
			Messages: make([]history.Message, len(messages)),
			MinLevel: level, Chain: history.NoChain, Timestamp: timestamp, Timeout: timeoutSeconds,
		},
	}
	if d.random.Float64() >= anonymousShare {
		q.record.Chain = d.pick(d.chains)
		q.check.Executing.ChainID = d.plan.Chains[q.record.Chain].ID
	}
	for i, m := range messages {
		q.record.Messages[i] = history.MessageOf(m.chain, m.Message)
	}
	if d.random.IntN(2) == 0 {
		q.check.AccessList = accessList(messages)
		return q
	}
	q.check.Messages = make([]message.Message, len(messages))
	for i, m := range messages {
		q.check.Messages[i] = m.Message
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
func (d *drawer) mangle(q *question, messages []sourced) {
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
	q.check.Messages, q.check.AccessList = nil, entries
	q.record.Messages, q.record.Malformed = nil, true
}
