// Package admit decides how much of a validator each client gets.
//
// Clients fall into classes, such as the public and those with a key. Each class has its own CPU
// time, memory and connections, so nothing that one class does can use up another's. Within a
// class each client has an account, and the accounts share fairly.
//
// Go's scheduler has no priorities, and refusing a request costs almost as much as answering it,
// so neither can keep a flood from delaying the agreed log. What can is not doing the work yet:
// a request waits for its turn, and its connection is not read meanwhile. See journal/floods.md.
package admit

import (
	"context"
	"sync"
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
	resources
)

var resourceNames = [resources]string{"memory", "held", "subscriptions", "connections"}

const (
	// tick is how often turns are given out while requests wait.
	tick = time.Millisecond
	// maxTurn is the most that one turn buys. Larger work is paid for in several, so that other accounts get theirs between.
	maxTurn = 4 * time.Millisecond
	// A class is overloaded for overloadLasts after a request has waited longWait, or been refused memory.
	longWait, overloadLasts = 100 * time.Millisecond, time.Second
)

// Size is what a class has.
type Size struct {
	// Cores is its CPU time, by the prices that its requests are charged.
	Cores float64
	// Yields makes it take less than Cores while the process has no time to spare.
	Yields bool
	Holds  map[Resource]int64
}

// Class is a kind of client, and what all of that kind share.
type Class struct {
	pools   [resources]*budget.Budget
	refused [resources]prometheus.Counter
	shed    prometheus.Counter

	mu    sync.Mutex
	queue queue
	// governor is nil unless the class yields.
	governor *governor
	// ticking is set while a call of dispatch is scheduled.
	ticking    bool
	strainedAt time.Time
}

// NewClass returns a class, and registers its metrics.
func NewClass(name string, size Size, registry prometheus.Registerer) *Class {
	c := &Class{queue: queue{cores: size.Cores}}
	if size.Yields {
		c.governor = &governor{cores: size.Cores, share: 1}
	}
	factory := promauto.With(prometheus.WrapRegistererWith(prometheus.Labels{"class": name}, registry))
	watch := func(limit string, inUse func() int64) prometheus.Counter {
		labels := prometheus.Labels{"limit": limit}
		factory.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "belay_rpc_in_use", Help: "How much of each limited resource is in use. For cpu, the requests that wait for it.", ConstLabels: labels,
		}, func() float64 { return float64(inUse()) })
		return factory.NewCounter(prometheus.CounterOpts{Name: "belay_rpc_refused_total", Help: "Work refused because a limit was reached.", ConstLabels: labels})
	}
	for r, amount := range size.Holds {
		c.pools[r] = budget.New(amount)
		c.refused[r] = watch(resourceNames[r], c.pools[r].HeldBytes)
	}
	c.shed = watch("cpu", c.Waiting)
	return c
}

// InUse says how much of a resource the class holds.
func (c *Class) InUse(r Resource) int64 { return c.pools[r].HeldBytes() }

// Waiting counts the requests that wait for a turn.
func (c *Class) Waiting() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return int64(c.queue.waiting)
}

// Overloaded reports whether the class has lately been offered more than it may do.
func (c *Class) Overloaded() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return time.Since(c.strainedAt) < overloadLasts
}

// InDebt reports whether the class has spent so far ahead that even work under way should be dropped.
func (c *Class) InDebt() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.queue.behind(time.Now()) > longWait
}

// dispatch gives out the turns that have come due, and runs again as long as requests wait.
func (c *Class) dispatch() {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	if c.governor != nil && c.governor.due(now) {
		c.queue.cores = c.governor.observe(now, processTime())
	}
	if c.governor != nil {
		// A late tick means that the process is busy, which is no time to catch up.
		c.queue.forfeit(now, 2*tick)
	}
	for t := c.queue.next(now); t != nil; t = c.queue.next(now) {
		if close(t.granted); now.Sub(t.since) > longWait {
			c.strainedAt = now
		}
	}
	if c.queue.behind(now) > longWait {
		c.strainedAt = now
	}
	if c.ticking = c.queue.waiting > 0; c.ticking {
		time.AfterFunc(tick, c.dispatch)
	}
}

// Account is one client's part of its class. A nil Account has no limits.
type Account struct {
	class *Class
	holds [resources]*budget.Account
	// The class's lock guards lane.
	lane lane
}

// Open returns an account for a new client. It needs no closing.
func (c *Class) Open() *Account {
	a := &Account{class: c}
	for r, pool := range c.pools {
		if pool != nil {
			a.holds[r] = pool.Open()
		}
	}
	return a
}

// Class returns the account's class.
func (a *Account) Class() *Class { return a.class }

// Turn waits until the account may spend some CPU time, and charges it. It gives up when
// ctx ends or, unless patience is zero, when it has not moved up for that long.
func (a *Account) Turn(ctx context.Context, price, patience time.Duration) bool {
	if a == nil {
		return true
	}
	for ; price > maxTurn; price -= maxTurn {
		if !a.oneTurn(ctx, maxTurn, patience) {
			return false
		}
	}
	return a.oneTurn(ctx, price, patience)
}

func (a *Account) oneTurn(ctx context.Context, price, patience time.Duration) bool {
	c := a.class
	c.mu.Lock()
	t := c.queue.join(&a.lane, price, time.Now())
	if t != nil && !c.ticking {
		c.ticking = true
		time.AfterFunc(tick, c.dispatch)
	}
	c.mu.Unlock()
	return t == nil || c.await(ctx, t, patience)
}

func (c *Class) await(ctx context.Context, t *turn, patience time.Duration) bool {
	var expired <-chan time.Time
	if patience > 0 {
		expired = time.After(patience)
	}
	select {
	case <-t.granted:
		return true
	case <-ctx.Done():
	case <-expired:
		c.shed.Inc()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(t.since) > longWait {
		c.strainedAt = time.Now()
	}
	return !c.queue.leave(t)
}

// Charge charges for work that has been done without a turn.
func (a *Account) Charge(price time.Duration) {
	if a != nil {
		a.class.mu.Lock()
		defer a.class.mu.Unlock()
		a.class.queue.charge(&a.lane, price, time.Now())
	}
}

// Loan is what one piece of work holds of a resource. The zero Loan has no limit.
type Loan struct {
	class    *Class
	resource Resource
	loan     budget.Loan
	size     int
}

// Borrow returns an empty loan.
func (a *Account) Borrow(r Resource) Loan {
	if a == nil {
		return Loan{}
	}
	return Loan{class: a.class, resource: r, loan: *a.holds[r].Borrow()}
}

// Resize makes the loan that large, unless the account has had its share. Zero gives it all back.
func (l *Loan) Resize(size int) bool {
	if l.class == nil || size == l.size {
		return true
	}
	if l.loan.Grow(int64(size-l.size)) == nil {
		l.size = size
		return true
	}
	if l.class.refused[l.resource].Inc(); l.resource == Memory {
		l.class.mu.Lock()
		defer l.class.mu.Unlock()
		l.class.strainedAt = time.Now()
	}
	return false
}
