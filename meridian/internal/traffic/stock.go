package traffic

import (
	"context"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/meridian/internal/bulk"
	"github.com/meridian-network/belay/message"
)

// Hashes is all of a message that takes hashing: four permutations of Keccak.
type Hashes struct{ PayloadHash, Checksum common.Hash }

// HashesBytes is the room that a [Stock] needs for each message.
const HashesBytes = 2 * common.HashLength

// messagesPerPiece is about two milliseconds of hashing.
const messagesPerPiece = 4096

// AppendHashes appends the hashes of the message that names each log.
func (p *Plan) AppendHashes(to []Hashes, logs []Log) []Hashes {
	messages := p.AppendMessages(nil, logs)
	to = slices.Grow(to, len(logs))
	for i, claim := range AppendClaims(make([]message.Claim, 0, len(logs)), messages) {
		to = append(to, Hashes{messages[i].PayloadHash, claim.Checksum})
	}
	return to
}

// Stock has the hashes of whole blocks' messages, worked out before a run, for the sequencers of one process.
// It changes no message: one is drawn first, and only then looked up. It is safe for concurrent use.
type Stock struct {
	plan *Plan

	mu   sync.RWMutex
	room []byte
	// blocks has each attempt at a chain's number.
	blocks map[place][]*stocked
}

type place struct {
	chain  int
	number uint64
}

// stocked has a block's hashes, in the order of [Block.Message].
type stocked struct {
	Block
	hashes []byte
}

// NewStock returns a stock that keeps its hashes in some memory, which may be empty.
func NewStock(plan *Plan, room []byte) *Stock {
	return &Stock{plan: plan, room: room, blocks: map[place][]*stocked{}}
}

// Add hashes a block's messages, if there is room for them. It fails only if ctx ends.
func (s *Stock) Add(ctx context.Context, block Block) error {
	b := &stocked{block, s.take(block.Messages * HashesBytes)}
	if b.hashes == nil {
		return nil
	}
	err := bulk.Each(ctx, block.Messages, messagesPerPiece, func(first, end int) {
		var logs [Lot]Log
		var room [Lot]Hashes
		for ; first < end; first += Lot {
			lot := logs[:min(Lot, end-first)]
			for i := range lot {
				lot[i] = block.Message(first + i)
			}
			for i, h := range s.plan.AppendHashes(room[:0], lot) {
				to := b.hashes[(first+i)*HashesBytes:]
				copy(to[copy(to, h.PayloadHash[:]):], h.Checksum[:])
			}
		}
	})
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	at := place{block.Chain, block.Number}
	s.blocks[at] = append(s.blocks[at], b)
	return nil
}

func (s *Stock) take(bytes int) (taken []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if bytes <= len(s.room) {
		taken, s.room = s.room[:bytes], s.room[bytes:]
	}
	return taken
}

// AppendHashes is [Plan.AppendHashes], but it hashes only the messages that are not in stock.
func (s *Stock) AppendHashes(to []Hashes, logs []Log) []Hashes {
	var room [Lot][]byte
	found, missing := room[:0], []Log(nil)
	var last *stocked
	for _, log := range logs {
		hashes := last.of(log)
		if hashes == nil {
			last, hashes = s.find(log)
		}
		if found = append(found, hashes); hashes == nil {
			missing = append(missing, log)
		}
	}
	var made []Hashes
	if len(missing) > 0 {
		made = s.plan.AppendHashes(nil, missing)
	}
	// Each of these reads misses the processor's cache. In a short loop of their own, the misses overlap.
	for _, hashes := range found {
		if hashes == nil {
			to, made = append(to, made[0]), made[1:]
		} else {
			to = append(to, Hashes{common.Hash(hashes), common.Hash(hashes[common.HashLength:])})
		}
	}
	return to
}

func (s *Stock) find(log Log) (*stocked, []byte) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, b := range s.blocks[place{log.Chain, log.Number}] {
		if hashes := b.of(log); hashes != nil {
			return b, hashes
		}
	}
	return nil, nil
}

// of returns a log's hashes, or nil unless it is one of the block's messages. b may be nil.
func (b *stocked) of(log Log) []byte {
	if b == nil || int(log.Index) >= b.Logs {
		return nil
	}
	k := (int(log.Index+1)*b.Messages - 1) / b.Logs // the inverse of [Block.Message]
	if b.Message(k) != log {
		return nil
	}
	return b.hashes[k*HashesBytes:][:HashesBytes]
}
