package safety

import (
	"sort"
	"sync"

	"github.com/benbjohnson/immutable"

	"github.com/meridian-network/belay/api"
)

// haltLog has all the halts that ever were, in the order of their numbers. A restart applies each of them again, so
// neither a halt nor a resume copies the others. The zero value has none.
type haltLog struct {
	list *immutable.List[*api.Halt]
	// copied returns them as a slice, which it makes once.
	copied func() []api.Halt
}

func haltLogOf(list *immutable.List[*api.Halt]) haltLog {
	return haltLog{list, sync.OnceValue(func() []api.Halt {
		return mapped(listed(list), func(h *api.Halt) api.Halt { return *h })
	})}
}

func (l haltLog) count() int {
	if l.list == nil {
		return 0
	}
	return l.list.Len()
}

func (l haltLog) all() []api.Halt {
	if l.list == nil {
		return nil
	}
	return l.copied()
}

func (l haltLog) at(k int) *api.Halt { return l.list.Get(k) }

// find returns the place of the halt with a number.
func (l haltLog) find(number uint64) (k int, found bool) {
	k = sort.Search(l.count(), func(k int) bool { return uint64(l.at(k).Number) >= number })
	return k, k < l.count() && uint64(l.at(k).Number) == number
}

// with returns the log with a halt in one place, which may be just past its end.
func (l haltLog) with(k int, halt api.Halt) haltLog {
	switch {
	case l.list == nil:
		return haltLogOf(immutable.NewList(&halt))
	case k == l.count():
		return haltLogOf(l.list.Append(&halt))
	}
	return haltLogOf(l.list.Set(k, &halt))
}
