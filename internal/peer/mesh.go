package peer

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/meridian-network/belay/internal/base/sleep"
)

// Channel is one of the conversations that share the stream between two validators.
// Each keeps its own order, and a lower one overtakes a higher one.
type Channel byte

// The channels, most urgent first.
const (
	// Barrier carries the confirmation of reads.
	Barrier Channel = iota
	// Election carries the heartbeats by which voters notice a lost leader, and all else of the agreed log's that is
	// small and must not wait: votes, acknowledgements and urgent proposals.
	Election
	// Health carries the heartbeats by which validators share the work.
	Health
	// Log carries the agreed log's entries and other proposals, which may be large.
	Log
	channels
)

const (
	meshPath    = "/mesh"
	redialPause = 50 * time.Millisecond
)

// Handler takes what arrives on a channel. Its functions must not wait for anything,
// since all of that peer's channels wait for them.
type Handler struct {
	// Receive may keep the message.
	Receive func(from string, message []byte)
	// Closed, if set, is told when a peer closes its stream, as a process does by dying.
	Closed func(name string)
}

// Mesh keeps one stream to each other validator, for small messages that must not wait.
// Bulk goes by [Transport.Client], on connections of its own. A message may be lost.
type Mesh struct {
	transport *Transport
	name      string
	handlers  [channels]atomic.Pointer[Handler]
	// refuser is a peer whose last answer was that this validator has been removed, or nil.
	refuser atomic.Pointer[target]

	mu      sync.RWMutex
	links   map[string]*link
	dialers map[target]context.CancelFunc
	life    context.Context
	end     context.CancelFunc
	workers sync.WaitGroup
}

type target struct{ name, address string }

// NewMesh returns the named validator's mesh, which accepts streams on mux.
func NewMesh(transport *Transport, name string, mux *http.ServeMux) *Mesh {
	m := &Mesh{transport: transport, name: name, links: map[string]*link{}, dialers: map[target]context.CancelFunc{}}
	m.life, m.end = context.WithCancel(context.Background())
	mux.HandleFunc("GET "+meshPath, m.accept)
	return m
}

// Handle sets a channel's handler. Until then its messages are dropped.
func (m *Mesh) Handle(c Channel, h Handler) { m.handlers[c].Store(&h) }

// Send queues a message, which the caller must not change afterwards. It never waits.
func (m *Mesh) Send(to string, c Channel, message []byte) {
	if l := m.link(to); l != nil {
		l.send(c, message)
	}
}

// Queued returns how many bytes of a channel's messages have yet to leave for a peer.
func (m *Mesh) Queued(to string, c Channel) int {
	if l := m.link(to); l != nil {
		return l.queuedOn(c)
	}
	return 0
}

// HasQueued reports whether any of a channel's messages have yet to leave, for any peer.
func (m *Mesh) HasQueued(c Channel) bool {
	m.mu.RLock()
	defer m.mu.RUnlock()
	for _, l := range m.links {
		if l.queuedOn(c) > 0 {
			return true
		}
	}
	return false
}

// Withdraw drops a channel's messages for a peer that have not begun to leave.
func (m *Mesh) Withdraw(to string, c Channel) {
	if l := m.link(to); l != nil {
		l.withdraw(c)
	}
}

// IsFull reports whether the network is taking less than is being sent to a peer.
func (m *Mesh) IsFull(to string) bool {
	l := m.link(to)
	return l != nil && l.raw != nil && !l.hasRoom()
}

// ArrivedWithin reports whether any bytes have lately come on the stream from a peer, even if they have yet to be read.
func (m *Mesh) ArrivedWithin(from string, lately time.Duration) bool {
	l := m.link(from)
	return l != nil && l.receivedWithin(lately)
}

func (m *Mesh) link(name string) *link {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.links[name]
}

// Connect says which validators to dial from now on, and where. Others may still dial this one.
func (m *Mesh) Connect(addresses map[string]string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for t, stop := range m.dialers {
		if addresses[t.name] != t.address {
			stop()
			delete(m.dialers, t)
		}
	}
	for name, address := range addresses {
		if t := (target{name, address}); name != m.name && m.dialers[t] == nil && m.life.Err() == nil {
			ctx, stop := context.WithCancel(m.life)
			m.dialers[t] = stop
			m.workers.Go(func() { m.keepDialing(ctx, t) })
		}
	}
}

// Refuse shuts out the named validators from now on, from the mesh and from all else that the transport carries.
func (m *Mesh) Refuse(names []string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.transport.refused.Store(names)
	for name, l := range m.links {
		if slices.Contains(names, name) {
			l.close()
		}
	}
}

// RefusedBy names a peer that refuses this validator as removed from the cluster, or is empty.
func (m *Mesh) RefusedBy() string {
	if t := m.refuser.Load(); t != nil {
		return t.name
	}
	return ""
}

// Close ends every stream, and returns once no handler is running.
func (m *Mesh) Close() {
	m.mu.Lock()
	m.end()
	for _, l := range m.links {
		l.close()
	}
	m.mu.Unlock()
	m.workers.Wait()
}

func (m *Mesh) keepDialing(ctx context.Context, t target) {
	path := meshPath + "?" + url.Values{"from": {m.name}, "to": {t.name}}.Encode()
	warning := rate.Sometimes{Interval: time.Minute}
	forgetRefusal := func() { m.refuser.CompareAndSwap(&t, nil) }
	defer forgetRefusal()
	for ok := true; ok; ok = sleep.For(ctx, redialPause) {
		if l := m.link(t.name); l != nil {
			forgetRefusal()
			sleep.Unless(ctx, time.Hour, l.closed)
			continue
		}
		dialing, cancel := context.WithTimeout(ctx, streamTimeout)
		conn, err := m.transport.Dial(dialing, t.name, t.address, path)
		cancel()
		if errors.Is(err, errRemoved) {
			m.refuser.Store(&t)
		} else {
			forgetRefusal()
		}
		if err == nil {
			m.adopt(t.name, m.name, conn)
		} else if ctx.Err() == nil && !isNetworkFault(err) {
			warning.Do(func() { slog.Warn("cannot connect to a peer", "peer", t.name, "error", err) })
		}
	}
}

// isNetworkFault tells a peer that is down, which the heartbeats show, from one that refuses, is refused, or cannot be looked up.
func isNetworkFault(err error) bool {
	if _, unresolved := errors.AsType[*net.DNSError](err); unresolved {
		return false
	}
	var errno syscall.Errno
	var timeout net.Error
	return errors.As(err, &errno) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.As(err, &timeout) && timeout.Timeout()
}

func (m *Mesh) accept(w http.ResponseWriter, r *http.Request) {
	switch from := r.URL.Query().Get("from"); {
	case r.URL.Query().Get("to") != m.name || from == "" || from == m.name:
		http.Error(w, "this is validator "+m.name, http.StatusNotFound)
	case r.TLS != nil && nameIn(r.TLS) != from:
		http.Error(w, "the certificate is not that of "+from, http.StatusUnauthorized)
	case m.transport.refuses(from):
		http.Error(w, errRemoved.Error(), http.StatusForbidden)
	default:
		if conn, err := Accept(w, r); err == nil {
			m.adopt(from, from, conn)
		}
	}
}

// adopt makes conn the stream to a peer. If both have dialed, both keep the stream that the
// one with the lower name dialed. One that dials again has given up its old stream.
func (m *Mesh) adopt(name, dialer string, conn net.Conn) {
	m.mu.Lock()
	defer m.mu.Unlock()
	l, old := newLink(conn, dialer), m.links[name]
	if m.life.Err() != nil || m.transport.refuses(name) || old != nil && old.dialer < dialer {
		l.close()
		return
	}
	if old != nil {
		old.close()
	}
	m.links[name] = l
	m.workers.Go(l.write)
	m.workers.Go(func() {
		err := l.read(func(c Channel, message []byte) {
			if h := m.handlers[c].Load(); h != nil {
				h.Receive(name, message)
			}
		})
		m.drop(name, l, err)
	})
}

// drop forgets a stream that has failed. Mere silence is not reported: each channel times that itself.
func (m *Mesh) drop(name string, l *link, cause error) {
	m.mu.Lock()
	current := m.links[name] == l
	if current {
		delete(m.links, name)
	}
	m.mu.Unlock()
	l.close()
	if !current || errors.Is(cause, os.ErrDeadlineExceeded) {
		return
	}
	for c := range m.handlers {
		if h := m.handlers[c].Load(); h != nil && h.Closed != nil {
			h.Closed(name)
		}
	}
}
