package rpc

import (
	"cmp"
	"reflect"
	"runtime"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/admit"
	"github.com/meridian-network/belay/internal/base/bulk"
	"github.com/meridian-network/belay/internal/base/openfiles"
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

	// publicCallTimeout bounds the calls of one public request, checks apart.
	publicCallTimeout = 5 * time.Second
	idleTimeout       = 2 * time.Minute
	shutdownGrace     = 2 * time.Second
)

const (
	// The parts of the cores that the public has, and that strangers have.
	publicShare, strangersShare = 1.0 / 2, 1.0 / 4
	// digestingLasts covers the reading and matching between two spells of hashing, which need the cores too.
	digestingLasts = 100 * time.Millisecond
	// keyShare is a key's slots for each core. With fewer, its calls queue while the cores have time, and queueing costs more than a check.
	// asideShare is the same for its other work, whose turns may be long.
	keyShare, asideShare = 2, 1.0 / 2
	// shortDecodeBytes is how much encoding/json can read in a short turn. It cannot yield.
	shortDecodeBytes = 64 << 10
	// keyedSubscriptions is for all keys, as a notice wakes them all at once. A chain's key first has ownSubscriptions,
	// so that however many chains there are, their sequencers leave those to the others.
	keyedSubscriptions, ownSubscriptions = 512, 4
	// leastBuffers is what the kernel may hold for a class's connections however little memory it has. One can hold megabytes.
	leastBuffers = 64 << 20
)

// What things take of memory, beside their buffers.
const (
	connectionBytes = 64 << 10
	exchangeBytes   = 8 << 10
	// leastExchangeBytes covers a single check from start to end, so that it goes to the shared budget only once.
	leastExchangeBytes = 16 << 10
	subscriptionBytes  = 128 << 10
)

// cores is how many the process may use. It is read at the start, before GOMAXPROCS is raised.
var cores = float64(runtime.GOMAXPROCS(0))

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
	// keyed is for what a sequencer is promised: checks, the gate and notices. All its turns are short, so that
	// keys take turns quickly however many flood. Whatever else a key asks for is done in aside.
	keyed, aside, public *admit.Class
	// strangers are connections that have yet to make a request, and probes ask only for
	// /healthz, /readyz or /metrics. The admin listener has its own.
	strangers, probes, adminStrangers, adminProbes *admit.Class
	// regulars are new connections from an address that has shown a key.
	regulars *admit.Class
	// accepting has an account for each port.
	accepting *admit.Class
	// room is how many connections the public may have.
	room int
}

func (c *classes) init(limits Limits, registry prometheus.Registerer) {
	// Each of the two gets a third for connections. Half of the file descriptors stay free for the validator's own use.
	third := cmp.Or(limits.MemoryBytes, 768<<20) / 2 / 3
	c.room = int(min(uint64(third/connectionBytes), openfiles.Limit()/4))
	c.keyed = admit.NewClass("keyed", admit.Size{Cores: cores * keyShare, Holds: map[admit.Resource]int64{
		admit.Memory: 2 * third, admit.Held: third, admit.Subscriptions: keyedSubscriptions, admit.Connections: int64(c.room),
		admit.Buffers: max(third, leastBuffers),
	}}, registry)
	publicCores := cmp.Or(limits.PublicCores, cores*publicShare)
	// A sequencer needs its checks answered, and before that it needs the blocks that they name digested.
	digesting := admit.Lately(bulk.Behind, digestingLasts)
	urgent := func() bool { return digesting() || c.keyed.AtWork() }
	c.public = admit.NewClass("public", admit.Size{Cores: publicCores, Shared: true, Yields: urgent, Holds: map[admit.Resource]int64{
		admit.Memory: 2 * third, admit.Held: third, admit.Subscriptions: 2 * third / subscriptionBytes,
		admit.Buffers: max(third, leastBuffers),
	}}, registry)
	c.aside = admit.NewClass("keyed-aside", admit.Size{Cores: cores * asideShare}, registry)
	small := admit.Size{Cores: cores * strangersShare, Shared: true}
	newcomers := admit.Size{Cores: small.Cores, Shared: true, EvenTurns: true}
	c.strangers = admit.NewClass("strangers", newcomers, registry)
	c.regulars = admit.NewClass("regulars", newcomers, registry)
	c.adminStrangers = admit.NewClass("admin-strangers", newcomers, registry)
	c.probes = admit.NewClass("probes", small, registry)
	c.adminProbes = admit.NewClass("admin-probes", small, registry)
	// The kernel's queue is served in order, so to rest with a crowd in it would keep every newcomer waiting.
	c.accepting = admit.NewClass("accepting", admit.Size{Cores: max(1, small.Cores), Shared: true}, registry)
}

// Overloaded reports whether clients, with keys or without, have lately offered more than they may have done.
func (s *Server) Overloaded() bool {
	return s.classes.public.Overloaded() || s.classes.keyed.Overloaded() || s.classes.aside.Overloaded()
}

// setAside moves a key's turn aside for work that may be long, or back for work that is known to be short.
func (x *exchange) setAside(long bool) {
	if x.key == nil || x.aside == long {
		return
	}
	if x.aside = long; long {
		x.turn.Move(x.key.aside)
	} else {
		x.turn.Move(x.account)
	}
}

// cover borrows the memory that the exchange holds, and some that it is about to.
func (x *exchange) cover(more int) bool {
	x.bytes = exchangeBytes + bytesOf(x.body) + bytesOf(x.reply) + bytesOf(x.calls) + x.own.Bytes() +
		x.queue.Bytes() + x.questions.bytes() + x.paramBytes
	return x.memory.Resize(max(x.bytes+more, leastExchangeBytes))
}

func bytesOf[T any](s []T) int { return cap(s) * int(reflect.TypeFor[T]().Size()) }
