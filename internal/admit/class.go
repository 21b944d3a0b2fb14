// Package admit decides how much of a validator each client gets.
//
// Nothing has a price. A goroutine that works for a client holds one of a few slots, and the client's
// account is charged the time that it held it: for TLS, parsing, a method, a page, the disk, or anything
// that is added later. It gives the slot up only to wait. A free slot goes to the account that has spent least.
//
// Accounts fall into classes, such as the public and those with a key. Each class has its own slots,
// memory and connections, so nothing that one class does can use up another's.
//
// Go's scheduler has no priorities, and refusing a request costs almost as much as answering it,
// so neither can keep a flood from delaying the agreed log. What can is not doing the work yet:
// a connection is not even read until its turn comes. See journal/floods.md.
package admit

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/meridian-network/belay/internal/base/budget"
)

// Resource is something that a client holds for a time.
type Resource int

// The resources. An account may hold no more of one than its class has left free.
const (
	// Memory is the bytes of requests and replies.
	Memory Resource = iota
	// Held is the part of Memory that checks with a wait may take.
	Held
	Subscriptions
	// Connections are those that are never closed to make room.
	Connections
	// Buffers is the bytes that the kernel holds for connections.
	Buffers
	resources
)

var resourceNames = [resources]string{"memory", "held", "subscriptions", "connections", "buffers"}

const (
	// A class is overloaded for overloadLasts after a request has waited longWait, or been refused memory.
	longWait, overloadLasts = 100 * time.Millisecond, time.Second
	// Whatever other keys hold, a key can have one part in assuredParts of a resource. Each of them may take
	// half of what is left, so twenty would leave nothing. Only operators make keys, which bounds the excess.
	assuredParts = 64
)

// Size is what a class has.
type Size struct {
	// Cores, rounded up, is how many slots one account may hold. The class has one more.
	Cores float64
	// Shared makes Cores the limit of all its accounts together, too. That is for accounts which anyone can open.
	// Otherwise nothing that one account spends is owed by another, and each is sure of a part of Holds.
	Shared bool
	// EvenTurns shares the slots by turns rather than by time. It is for work whose steps are all short.
	EvenTurns bool
	// Yields, if set, reports whether more urgent work is under way. A Shared class's limit is then far lower.
	Yields func() bool
	Holds  map[Resource]int64
}

// Class is a kind of client, and what all of that kind share.
type Class struct {
	work, lookups slots
	sources       sources
	pools         [resources]*budget.Budget
	holds         map[Resource]int64
	refused       [resources]prometheus.Counter
	// refusedAt is when memory was last refused.
	refusedAt atomic.Pointer[time.Time]
}

// NewClass returns a class, and registers its metrics unless the registry is nil.
func NewClass(name string, size Size, registry prometheus.Registerer) *Class {
	c := &Class{holds: size.Holds}
	c.work.queue.each, c.lookups.queue.each = int(math.Ceil(size.Cores)), lookupsEach
	if c.work.queue.evenTurns = size.EvenTurns; size.Shared {
		c.work.queue.cores, c.lookups.queue.cores = size.Cores, size.Cores
	}
	c.work.queue.yields = size.Yields
	factory := promauto.With(prometheus.WrapRegistererWith(prometheus.Labels{"class": name}, registry))
	watch := func(limit string, inUse func() int64) prometheus.CounterOpts {
		labels := prometheus.Labels{"limit": limit}
		factory.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "belay_rpc_in_use", Help: "How much of each limited resource is in use. For cpu, the requests that wait for it.", ConstLabels: labels,
		}, func() float64 { return float64(inUse()) })
		return prometheus.CounterOpts{
			Name: "belay_rpc_refused_total", Help: "Work refused because a limit was reached. For cpu, work that was kept waiting for over 100 ms.", ConstLabels: labels,
		}
	}
	for r, amount := range size.Holds {
		c.pools[r] = budget.New(amount)
		if !size.Shared {
			c.pools[r].Assure(amount / assuredParts)
		}
		c.refused[r] = factory.NewCounter(watch(resourceNames[r], c.pools[r].HeldBytes))
	}
	factory.NewCounterFunc(watch("cpu", c.Waiting), func() float64 {
		c.work.mu.Lock()
		defer c.work.mu.Unlock()
		return float64(c.work.delayed)
	})
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "belay_rpc_busy_seconds_total", Help: "Time spent working for clients."},
		func() float64 { return c.Spent().Seconds() })
	return c
}

// InUse says how much of a resource the class holds.
func (c *Class) InUse(r Resource) int64 { return c.pools[r].HeldBytes() }

// Waiting counts the goroutines that wait for a turn.
func (c *Class) Waiting() int64 {
	c.work.mu.Lock()
	defer c.work.mu.Unlock()
	return int64(c.work.queue.waiting)
}

// AtWork reports whether any of its slots is held.
func (c *Class) AtWork() bool {
	c.work.mu.Lock()
	defer c.work.mu.Unlock()
	return c.work.queue.running > 0
}

// Spent sums the time that the class's accounts have been charged, lookups aside.
func (c *Class) Spent() time.Duration {
	c.work.mu.Lock()
	defer c.work.mu.Unlock()
	return c.work.spent
}

// Overloaded reports whether the class has lately been offered more than it may do.
func (c *Class) Overloaded() bool {
	c.work.mu.Lock()
	defer c.work.mu.Unlock()
	refusedAt := c.refusedAt.Load()
	return time.Since(c.work.delayedAt) < overloadLasts || refusedAt != nil && time.Since(*refusedAt) < overloadLasts
}

// Account is one client's part of its class. A nil Account has no limits.
type Account struct {
	class         *Class
	work, lookups place
	holds         [resources]*budget.Account
	// life is nil, or ends when the account's connections are to be closed.
	life context.Context
	// regular is a key's place among a policy's Regulars.
	regular *newcomer
	opening sync.Once
}

// Open returns an account for a new client. It needs no closing.
func (c *Class) Open() *Account {
	a := &Account{class: c, work: place{slots: &c.work}, lookups: place{slots: &c.lookups}}
	for r, pool := range c.pools {
		if pool != nil {
			a.holds[r] = pool.Open()
		}
	}
	return a
}

// OpenUntil returns an account whose connections are closed when ctx ends.
func (c *Class) OpenUntil(ctx context.Context) *Account {
	a := c.Open()
	a.life = ctx
	return a
}

// Class returns the account's class.
func (a *Account) Class() *Class { return a.class }

// StaysQueued reports whether the account has had work waiting for a turn, without a break, for longer than first.
// Refusing its work makes such a break. So for as long after that was last so, it need only be longer than again.
func (a *Account) StaysQueued(first, again time.Duration) bool {
	l, now := &a.work.lane, time.Now()
	a.work.slots.mu.Lock()
	defer a.work.slots.mu.Unlock()
	queued := now.Sub(l.queuedSince)
	stays := l.waiting > 0 && (queued > first || (queued > again && now.Sub(l.stayedAt) < first))
	if stays {
		l.stayedAt = now
	}
	return stays
}

// TakeSpent returns the time that the account has been charged since the last call, lookups aside.
func (a *Account) TakeSpent() (spent time.Duration) {
	a.work.slots.mu.Lock()
	defer a.work.slots.mu.Unlock()
	spent, a.work.lane.untaken = a.work.lane.untaken, 0
	return spent
}

// Scarce reports whether over half of what the account's class has of a resource is in use.
func (a *Account) Scarce(r Resource) bool { return a != nil && 2*a.class.InUse(r) > a.class.holds[r] }

// Reservation is what one piece of work holds of a resource. The zero Reservation has no limit.
type Reservation struct {
	class    *Class
	resource Resource
	loan     budget.Loan
	size     int
}

// Borrow returns an empty loan.
func (a *Account) Borrow(r Resource) Reservation {
	if a == nil {
		return Reservation{}
	}
	return Reservation{class: a.class, resource: r, loan: *a.holds[r].Borrow()}
}

// Resize makes the loan that large, unless the account has had its share. Zero gives it all back.
func (l *Reservation) Resize(size int) bool {
	if l.class == nil || size == l.size {
		return true
	}
	if l.loan.Grow(int64(size-l.size)) == nil {
		l.size = size
		return true
	}
	if l.class.refused[l.resource].Inc(); l.resource == Memory {
		l.class.refusedAt.Store(new(time.Now()))
	}
	return false
}
