package rpc

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/sleep"
)

const (
	maxConnections      = 8192
	maxAdminConnections = 256
	maxBodyBytes        = 4 << 20
	maxBatchCalls       = 1000
	// maxReplyBytes is where a batch's remaining calls are refused.
	maxReplyBytes = 16 << 20
	// freeBytes of each body and reply are outside the budgets, so that large
	// requests cannot crowd out ordinary ones.
	freeBytes = 16 << 10
	// A WebSocket is not read while it has maxSessionRequests unanswered.
	maxSessionRequests      = 64
	maxSessionSubscriptions = 8

	// publicCallTimeout bounds the calls of one public request, checks apart.
	publicCallTimeout = 5 * time.Second
	idleTimeout       = 2 * time.Minute
	shutdownGrace     = 2 * time.Second
)

var errOverloaded = &api.Error{Code: api.CodeRetry, Message: "overloaded: ask again, or ask another validator"}

// limits bounds what all clients together can hold. The admin listener's calls
// are exempt, so that a flood cannot keep an operator from halting.
type limits struct {
	// transferTimeout is how long a request may take to arrive, and a reply to leave.
	transferTimeout time.Duration

	bodyBytes, replyBytes budget
	// claims are those before the backend, and calls are the other methods' there.
	claims, calls budget
	// held counts the claims of the checks that wait.
	held                    budget
	sessions, subscriptions budget
}

func (l *limits) init(registry prometheus.Registerer) {
	l.transferTimeout = 10 * time.Second
	l.bodyBytes.init(registry, "body_bytes", 128<<20)
	l.replyBytes.init(registry, "reply_bytes", 128<<20)
	l.claims.init(registry, "claims", 1<<18)
	l.held.init(registry, "held", 1<<18)
	l.calls.init(registry, "calls", 512)
	l.sessions.init(registry, "websockets", 2048)
	l.subscriptions.init(registry, "subscriptions", 2048)
}

// budget is a semaphore that refuses in place of waiting.
type budget struct {
	size    int64
	used    atomic.Int64
	refused prometheus.Counter
}

func (b *budget) init(registry prometheus.Registerer, name string, size int64) {
	b.size = size
	labels := prometheus.Labels{"limit": name}
	b.refused = promauto.With(registry).NewCounter(prometheus.CounterOpts{
		Name: "belay_rpc_refused_total", Help: "Work refused because a limit was reached.", ConstLabels: labels,
	})
	promauto.With(registry).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "belay_rpc_in_use", Help: "How much of each limited resource is in use.", ConstLabels: labels,
	}, func() float64 { return float64(b.used.Load()) })
}

func (b *budget) take(n int) bool {
	if b.used.Add(int64(n)) > b.size {
		b.give(n)
		b.refused.Inc()
		return false
	}
	return true
}

func (b *budget) give(n int) { b.used.Add(-int64(n)) }

// drain waits until all has been given back, or ctx ends.
func (b *budget) drain(ctx context.Context) {
	for b.used.Load() > 0 && sleep.For(ctx, time.Millisecond) {
	}
}

// loan is the part of a budget of bytes that one buffer holds.
type loan struct {
	from  *budget // nil if the buffer is exempt
	bytes int
}

// cover extends the loan to a buffer of that size, if the budget allows.
func (l *loan) cover(size int) bool {
	more := size - freeBytes - l.bytes
	if more <= 0 || l.from == nil {
		return true
	}
	if !l.from.take(more) {
		return false
	}
	l.bytes += more
	return true
}

func (l *loan) repay() {
	if l.bytes > 0 {
		l.from.give(l.bytes)
		l.bytes = 0
	}
}
