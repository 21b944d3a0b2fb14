package check

import (
	"container/heap"
	"math"
	"sync"
	"time"
)

const (
	// Most groups have a check or two, so a group's first page is small. A record that is too long has a page of its own.
	smallPage, largePage = 256, 4 << 10
	// pageBytes covers a page without its records, and its place in the heap.
	pageBytes = 96
	// expirySlack is how late a wait may end, so that waits which end close together cost one wake-up.
	expirySlack = 4 * time.Millisecond
	never       = time.Duration(math.MaxInt64)
)

// page has the records of some of a group's checks, in the order that they came.
type page struct {
	records records
	group   *group
	// earlier and later are its neighbours in the group.
	earlier, later *page
	// soonest is the first end of a wait among its checks. It is never unless the page is among the [expiries], at rank.
	soonest time.Duration
	rank    int
}

var smallPages, largePages sync.Pool

func poolOf(room int) *sync.Pool {
	switch room {
	case smallPage:
		return &smallPages
	case largePage:
		return &largePages
	}
	return nil
}

func newPage(room int) *page {
	if pool := poolOf(room); pool != nil {
		if p, ok := pool.Get().(*page); ok {
			return p
		}
	}
	return &page{records: make(records, 0, room), soonest: never}
}

func (p *page) free() {
	if pool := poolOf(cap(p.records)); pool != nil {
		*p = page{records: p.records[:0], soonest: never}
		pool.Put(p)
	}
}

// expiries is a heap of the pages that have held checks, by the soonest end of a wait. Checks that share a page came
// together, so the heap seldom changes.
type expiries []*page

// next returns when to end the soonest wait, or never.
func (h expiries) next() time.Duration {
	if len(h) == 0 {
		return never
	}
	return h[0].soonest.Truncate(expirySlack) + expirySlack
}

// set changes a page's soonest.
func (h *expiries) set(p *page, soonest time.Duration) {
	was := p.soonest
	switch p.soonest = soonest; {
	case soonest == was:
	case was == never:
		heap.Push(h, p)
	case soonest == never:
		heap.Remove(h, p.rank)
	default:
		heap.Fix(h, p.rank)
	}
}

func (h expiries) Len() int { return len(h) }

func (h expiries) Less(i, j int) bool { return h[i].soonest < h[j].soonest }

func (h expiries) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].rank, h[j].rank = i, j
}

func (h *expiries) Push(p any) {
	p.(*page).rank = len(*h)
	*h = append(*h, p.(*page))
}

func (h *expiries) Pop() any {
	p := (*h)[len(*h)-1]
	*h = swapOut(*h, len(*h)-1)
	return p
}
