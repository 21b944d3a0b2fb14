package entry

import (
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"

	"github.com/meridian-network/belay/meridian/internal/feed"
	"github.com/meridian-network/belay/meridian/internal/traffic"
	"github.com/meridian-network/belay/message"
)

// With key_skew, most checks name one of a block's few hottest messages. A process hashes those once. That changes no
// question: a message is drawn first, and only then looked up.
const (
	// hotRanks get three draws in five at the target.
	hotRanks = 128
	// hotBlocksPerChain covers a few blocks of each age and level.
	hotBlocksPerChain = 32
)

// hotMessages are a block's hottest, by rank. They are hashed in the background, so that no check is late for that.
type hotMessages struct {
	ready atomic.Pointer[[]traffic.Hashes]
}

// at returns the hashes of the message with a rank, or nil. h may be nil.
func (h *hotMessages) at(rank int) *traffic.Hashes {
	if h != nil {
		if all := h.ready.Load(); all != nil && rank < len(*all) {
			return &(*all)[rank]
		}
	}
	return nil
}

// hotBlocks is safe for concurrent use.
type hotBlocks struct {
	plan   *traffic.Plan
	byHash *lru.Cache[common.Hash, *hotMessages]
}

func newHotBlocks(plan *traffic.Plan) *hotBlocks {
	return &hotBlocks{plan, lru.NewCache[common.Hash, *hotMessages](hotBlocksPerChain * len(plan.Chains))}
}

// of returns nil for a block of the history, which has no hash to be known by.
func (b *hotBlocks) of(block *feed.Block) *hotMessages {
	if block.Hash == (common.Hash{}) {
		return nil
	}
	hot, known := b.byHash.Get(block.Hash)
	if !known {
		hot = new(hotMessages)
		b.byHash.Add(block.Hash, hot)
		go func() { hot.ready.Store(new(hashHottest(b.plan, &block.Block))) }()
	}
	return hot
}

func hashHottest(plan *traffic.Plan, block *traffic.Block) []traffic.Hashes {
	logs := make([]traffic.Log, min(hotRanks, block.Messages))
	for rank := range logs {
		logs[rank] = block.Message(block.Ranked(rank))
	}
	return plan.AppendHashes(nil, logs)
}

// drawn is a log, and its hashes if they are known.
type drawn struct {
	traffic.Log
	known *traffic.Hashes
}

// hashMessages sets d.messages to those of d.logs.
func (d *drawer) hashMessages() {
	d.coldLogs = d.coldLogs[:0]
	for _, log := range d.logs {
		if log.known == nil {
			d.coldLogs = append(d.coldLogs, log.Log)
		}
	}
	d.coldMessages, d.messages = d.plan.AppendMessages(d.coldMessages[:0], d.coldLogs), d.messages[:0]
	cold := d.coldMessages
	for _, log := range d.logs {
		if log.known == nil {
			d.messages, cold = append(d.messages, cold[0]), cold[1:]
		} else {
			d.messages = append(d.messages, message.Message{Identifier: d.plan.Identifier(log.Log), PayloadHash: log.known.PayloadHash})
		}
	}
}

// hashClaims sets d.claims to those of the listed messages.
func (d *drawer) hashClaims() {
	d.coldMessages = d.coldMessages[:0]
	for _, i := range d.listed {
		if d.logs[i].known == nil {
			d.coldMessages = append(d.coldMessages, d.messages[i])
		}
	}
	d.coldClaims, d.claims = traffic.AppendClaims(d.coldClaims[:0], d.coldMessages), d.claims[:0]
	cold := d.coldClaims
	for _, i := range d.listed {
		if known := d.logs[i].known; known == nil {
			d.claims, cold = append(d.claims, cold[0]), cold[1:]
		} else {
			d.claims = append(d.claims, message.Claim{Position: d.messages[i].Identifier.Position, Checksum: known.Checksum})
		}
	}
}
