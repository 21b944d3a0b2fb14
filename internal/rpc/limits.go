package rpc

import (
	"cmp"
	"context"
	"reflect"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/rpc/admit"
)

const (
	maxAdminConnections = 256
	maxBodyBytes        = 4 << 20
	maxBatchCalls       = 1000
	// maxReplyBytes is where a batch's remaining calls are refused.
	maxReplyBytes = 16 << 20
	// smallBytes of a body, and of a reply, fit in what fasthttp keeps for a connection.
	smallBytes = 8 << 10
	// A WebSocket is not read while it has maxSessionRequests unanswered.
	maxSessionRequests      = 64
	maxSessionSubscriptions = 8

	// maxQueueDelay is how long a request over HTTP waits for its turn before it is refused. A
	// flood would only send again, so the sooner it were refused the more it would cost.
	maxQueueDelay = 500 * time.Millisecond
	// publicCallTimeout bounds the calls of one public request, checks apart.
	publicCallTimeout = 5 * time.Second
	idleTimeout       = 2 * time.Minute
	shutdownGrace     = 2 * time.Second
)

// What work is charged, in CPU time. journal/floods.md compares these with what it takes.
const (
	requestPrice, requestBytePrice = 15 * time.Microsecond, 10 * time.Nanosecond
	// A body that the scanner gives up on pays these too, for each byte and each element.
	decodeBytePrice, decodeElementPrice = 60 * time.Nanosecond, 2 * time.Microsecond
	// A call other than a check pays for each byte of its result.
	callPrice, resultBytePrice = 60 * time.Microsecond, 15 * time.Nanosecond
	// A held check pays for each of its messages, each time that it is made again.
	claimPrice = time.Microsecond
	// And less for each look at whether that is worth it. One that waits for every chain is looked at for every block.
	lookPrice, lookClaimPrice = 5 * time.Microsecond, 300 * time.Nanosecond
	pagePrice                 = 100 * time.Microsecond
	// frameBytePrice is for those of a WebSocket's bytes that may all be empty frames.
	frameBytePrice = 100 * time.Nanosecond
	upgradePrice   = 200 * time.Microsecond
	handshakePrice = time.Millisecond
	// smallWork is what a request may go on to do, once it has had its turn, without waiting for another.
	smallWork = 200 * time.Microsecond
)

// What things take of memory, beside their buffers.
const (
	connectionBytes = 64 << 10
	exchangeBytes   = 8 << 10
	// leastHeldBytes prices a request that waits by how often it is woken, more than by its size.
	leastHeldBytes    = 32 << 10
	subscriptionBytes = 128 << 10
)

var errOverloaded = &api.Error{Code: api.CodeRetry, Message: "overloaded: ask again, or ask another validator"}

// Limits say how much of the validator its clients may use. Zero means the default.
type Limits struct {
	// MemoryBytes is for connections, requests and replies: half for clients with keys, and half for the public.
	MemoryBytes int64
	// PublicCores is the CPU time of all the clients without keys. By default it is half of the process's.
	PublicCores float64
}

// classes are the kinds of client. Whoever has passed the admin listener's guard is in none, and has no limits.
type classes struct {
	keyed, public *admit.Class
	// strangers are connections that have yet to make a request, and those that ask only for
	// /healthz, /readyz or /metrics. The admin listener has its own.
	strangers, adminStrangers *admit.Class
	// room is how many connections the public may have.
	room int
	// keys has an account for each key that has been used, by its name.
	keys sync.Map
	// encoding has a lock for each class, held while a result is encoded. Its size is unknown until then.
	encoding map[*admit.Class]*sync.Mutex
	// metering has one place for each class, taken while work of unknown cost is done and paid for.
	metering map[*admit.Class]chan struct{}
	// lookups has a few more, for work that waits for the chains' nodes.
	lookups map[*admit.Class]chan struct{}
}

func (c *classes) init(limits Limits, registry prometheus.Registerer) {
	// Each of the two gets a third for connections. Half of the file descriptors stay free for the validator's own use.
	third := cmp.Or(limits.MemoryBytes, 768<<20) / 2 / 3
	files := syscall.Rlimit{Cur: 1 << 20}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files)
	c.room = int(min(uint64(third/connectionBytes), files.Cur/4))
	c.public = admit.NewClass("public", admit.Size{Cores: cmp.Or(limits.PublicCores, admit.Cores/2), Yields: true, Holds: map[admit.Resource]int64{
		admit.Memory: 2 * third, admit.Held: third, admit.Subscriptions: 2 * third / subscriptionBytes,
	}}, registry)
	c.keyed = admit.NewClass("keyed", admit.Size{Cores: admit.Cores * 3 / 4, Holds: map[admit.Resource]int64{
		admit.Memory: 2 * third, admit.Held: third, admit.Subscriptions: 4 * int64(c.room), admit.Connections: int64(c.room),
	}}, registry)
	c.strangers = admit.NewClass("strangers", admit.Size{Cores: admit.Cores / 8}, registry)
	c.adminStrangers = admit.NewClass("admin-strangers", admit.Size{Cores: admit.Cores / 16}, registry)
	c.encoding = map[*admit.Class]*sync.Mutex{c.public: {}, c.keyed: {}}
	c.metering = map[*admit.Class]chan struct{}{c.public: make(chan struct{}, 1), c.keyed: make(chan struct{}, 1)}
	c.lookups = map[*admit.Class]chan struct{}{c.public: make(chan struct{}, maxLookups), c.keyed: make(chan struct{}, maxLookups)}
}

// caller says where a request came from.
type caller struct {
	// admin names whoever passed the admin listener's guard. It is empty on the public one.
	admin string
	// token is the bearer token given to the public listener. It may be no key.
	token []byte
	conn  *admit.Conn
	// session is nil over HTTP.
	session *session
}

// accountOf returns the account that a caller is served on now. A key that is not in force counts for nothing.
func (s *Server) accountOf(from caller) *admit.Account {
	if from.admin != "" || from.conn == nil {
		return nil
	}
	if len(from.token) > 0 {
		if key, inForce := s.backend.Key(from.token); inForce {
			account, opened := s.classes.keys.Load(key.Name)
			if !opened {
				account, _ = s.classes.keys.LoadOrStore(key.Name, s.classes.keyed.Open())
			}
			return account.(*admit.Account)
		}
	}
	return from.conn.Public()
}

// Overloaded reports whether clients, with keys or without, have lately offered more than they may have done.
func (s *Server) Overloaded() bool {
	return s.classes.public.Overloaded() || s.classes.keyed.Overloaded()
}

// turn waits for the exchange's turn. Over HTTP it may be refused. A WebSocket is just not read meanwhile.
func (x *exchange) turn(ctx context.Context, price time.Duration) bool {
	patience := maxQueueDelay
	if x.caller.session != nil {
		patience = 0
	}
	x.credit = smallWork
	return x.account.Turn(ctx, price, patience)
}

// pay charges for more work, and waits for another turn unless that is little.
func (x *exchange) pay(ctx context.Context, price time.Duration) bool {
	if x.credit -= price; x.credit < 0 {
		return x.turn(ctx, price)
	}
	x.account.Charge(price)
	return true
}

// Metered does a call's work whose cost no price can foretell, and charges its client the time that it took.
// A class does one such piece at a time, and the next begins only once the last is paid for. It fails,
// with the work undone, if ctx ends first.
func Metered(ctx context.Context, work func()) error {
	x, inCall := ctx.Value(exchangeKey{}).(*exchange)
	if !inCall || x.account == nil {
		work()
		return nil
	}
	return x.inPlace(ctx, x.server.classes.metering[x.account.Class()], func() time.Duration {
		began := time.Now()
		work()
		return time.Since(began)
	})
}

// inPlace waits for one of a few places, and keeps it until the work is done and paid for.
func (x *exchange) inPlace(ctx context.Context, place chan struct{}, work func() (price time.Duration)) error {
	select {
	case place <- struct{}{}:
		defer func() { <-place }()
	case <-ctx.Done():
		return errOverloaded
	}
	x.account.Turn(context.WithoutCancel(ctx), work(), 0) // Hanging up must not save a client from paying.
	return nil
}

// cover borrows the memory that the exchange holds, and some that it is about to.
func (x *exchange) cover(more int) bool {
	x.bytes = exchangeBytes + bytesOf(x.body) + bytesOf(x.reply) + bytesOf(x.calls) + bytesOf(x.questions) +
		bytesOf(x.answers) + bytesOf(x.claims) + bytesOf(x.entries) + x.unhashed.bytes() + x.paramBytes
	return x.memory.Resize(x.bytes + more)
}

func bytesOf[T any](s []T) int { return cap(s) * int(reflect.TypeFor[T]().Size()) }
