package safety

import (
	"iter"

	"github.com/meridian-network/belay/api"
)

// GoneAbove yields every block above a height that has left the branch, the lowest first.
func (v Chain) GoneAbove(number uint64) iter.Seq[api.Block] {
	return func(yield func(api.Block) bool) {
		it := v.c.gone.Iterator()
		for it.Seek(api.Block{Number: number + 1}); !it.Done(); {
			if b, _, _ := it.Next(); !yield(b) {
				return
			}
		}
	}
}
