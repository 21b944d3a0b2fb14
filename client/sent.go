package client

import (
	"sync/atomic"

	"github.com/meridian-network/belay/api"
)

// SentBlocks keeps the highest block number that a chain's batcher may have read, and so tells whether a [Rewind] is
// unsent. It is safe for concurrent use.
//
// The batcher calls [SentBlocks.BeforeRead] and then reads a block. The sequencer drops blocks and then calls
// [SentBlocks.AfterDrop]. However the two interleave, a block that the batcher has read is never called unsent.
type SentBlocks struct{ highest atomic.Uint64 }

// NewSentBlocks takes the highest block number that the chain has ever had. Any block up to that may have been sent.
// The head will not do after a crash or a rewind, as the chain may build the same blocks again.
func NewSentBlocks(highest uint64) *SentBlocks {
	s := new(SentBlocks)
	s.highest.Store(highest)
	return s
}

// BeforeRead notes that the batcher is about to read the chain's blocks up to a number.
func (s *SentBlocks) BeforeRead(number uint64) { raise(&s.highest, number) }

// AfterDrop returns the rewind to announce, once the batcher can no longer read the blocks from first to last.
// If it is unsent, the chain must never go back to them.
func (s *SentBlocks) AfterDrop(first, last api.Block) Rewind {
	return Rewind{First: first, Last: last, Unsent: first.Number > s.highest.Load()}
}

func raise(highest *atomic.Uint64, to uint64) {
	for was := highest.Load(); was < to; was = highest.Load() {
		highest.CompareAndSwap(was, to)
	}
}
