package ethrpc

import (
	"sync"
	"unsafe"

	"github.com/ethereum/go-ethereum/common"
)

// hashPool keeps the short lists of hashes that a block's slices make, and that are garbage once they are joined.
type hashPool struct {
	// most is the length of each. A list of under half that, or of more, is not kept.
	most int
	pool sync.Pool
}

var logHashLists, leafLists = &hashPool{most: logsPerBatch}, &hashPool{most: 256}

// get returns a list whose hashes are yet to be set.
func (l *hashPool) get(length int) []common.Hash {
	if length < l.most/2 || length > l.most {
		return make([]common.Hash, length)
	}
	if kept, ok := l.pool.Get().(*common.Hash); ok {
		return unsafe.Slice(kept, l.most)[:length]
	}
	return make([]common.Hash, length, l.most)
}

// moveTo appends a list to another. The first must not be used again.
func (l *hashPool) moveTo(all, list []common.Hash) []common.Hash {
	all = append(all, list...)
	if cap(list) == l.most {
		l.pool.Put(unsafe.SliceData(list)) // A slice would be copied to the heap.
	}
	return all
}
