package chain

import (
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/sync/singleflight"
)

// readyFor is how long a part of a new block is kept. After that a node works it out again on request.
const readyFor = 8 * time.Second

// readySet has one part of each new block, by the block's hash. All the nodes of a process share it, so a replica
// beside its sequencer has nothing to work out.
type readySet[T any] struct {
	kept    sync.Map
	working singleflight.Group
}

func (s *readySet[T]) keep(hash common.Hash, part T) {
	kept := &part
	s.kept.Store(hash, kept)
	time.AfterFunc(readyFor, func() { s.kept.CompareAndDelete(hash, kept) })
}

// get returns a block's part. If that is not ready, all who ask for it at the same time share the work. It is then kept
// only if the block is new, or a backfill would fill the memory.
func (s *readySet[T]) get(hash common.Hash, isNew bool, work func() (T, error)) (T, error) {
	result, err, _ := s.working.Do(string(hash[:]), func() (any, error) {
		if kept, ok := s.kept.Load(hash); ok {
			return *kept.(*T), nil
		}
		part, err := work()
		if err == nil && isNew {
			s.keep(hash, part)
		}
		return part, err
	})
	part, _ := result.(T)
	return part, err
}
