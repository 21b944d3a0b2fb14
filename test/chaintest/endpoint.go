package chaintest

import (
	"bytes"
	"cmp"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meridian-network/belay/test/testnet"
)

// Calls picks the requests whose text holds it. A block's hash in hex will do as well as these.
type Calls string

// The kinds of call that a validator makes.
const (
	Everything Calls = ""
	Heads      Calls = `"latest"`
	Receipts   Calls = "eth_getBlockReceipts"
)

// Endpoint serves a chain over HTTP. It has at most one fault at a time.
type Endpoint struct {
	URL string

	server  *httptest.Server
	own     *Chain
	methods Methods
	chain   atomic.Pointer[Chain]
	final   atomic.Pointer[Block]
	lag     atomic.Pointer[lag]
	fault   atomic.Pointer[fault]

	polls, faulted atomic.Int64
}

// lag lasts until a time, or for good if that is zero.
type lag struct {
	at    *Block
	until time.Time
}

type fault struct {
	calls Calls
	from  time.Time
	// tamper is nil if replies are held until over is closed.
	tamper func(reply string) string
	over   chan struct{}
}

// Serve returns a new endpoint, which lasts as long as the test.
func (c *Chain) Serve(t testing.TB) *Endpoint {
	e := &Endpoint{own: c, methods: standardMethods()}
	e.chain.Store(c)
	e.server = testnet.NewServer(http.HandlerFunc(e.serve))
	e.URL = e.server.URL
	t.Cleanup(func() { e.Heal(); e.server.Close() })
	return e
}

func (e *Endpoint) serve(w http.ResponseWriter, r *http.Request) {
	request, _ := io.ReadAll(r.Body) // A cut request fails to parse.
	r.Body = io.NopCloser(bytes.NewReader(request))
	f, recorder := e.fault.Load(), e.methods.Answer(r, e.view())
	reply := recorder.Body.String()
	if f != nil && !time.Now().Before(f.from) && strings.Contains(string(request), string(f.calls)) {
		e.faulted.Add(1)
		if f.tamper != nil {
			reply = f.tamper(reply)
		} else {
			select {
			case <-f.over:
			case <-r.Context().Done():
			}
		}
	} else if strings.Contains(string(request), string(Heads)) {
		e.polls.Add(1)
	}
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(recorder.Code)
	_, _ = io.WriteString(w, reply) // The caller may have given up.
}

func (e *Endpoint) view() View {
	c, stuck := e.chain.Load(), e.stuckAt()
	c.mu.Lock()
	defer c.mu.Unlock()
	return View{
		Chain: c, Head: cmp.Or(stuck, c.head), Safe: c.safe, Final: cmp.Or(e.final.Load(), c.final),
		Stuck: stuck != nil,
	}
}

// Hold keeps back the replies to some calls until the fault ends. They are then
// sent, as they were when the call came, to whoever still waits.
func (e *Endpoint) Hold(calls Calls) { e.Tamper(calls, nil) }

// HoldFrom is [Endpoint.Hold] from a time on, which is kept however late the story's own goroutine runs.
func (e *Endpoint) HoldFrom(from time.Time, calls Calls) {
	e.replaceFault(&fault{calls: calls, from: from, over: make(chan struct{})})
}

// Tamper changes the replies to some calls until the fault ends.
func (e *Endpoint) Tamper(calls Calls, change func(reply string) string) {
	e.replaceFault(&fault{calls: calls, tamper: change, over: make(chan struct{})})
}

// SpoilTransactions makes each block's list of transactions unreadable until the fault ends. Its header stays sound.
func (e *Endpoint) SpoilTransactions() {
	e.Tamper("eth_getBlockByHash", func(reply string) string {
		return strings.Replace(reply, `"transactions":[`, `"transactions":[0,`, 1)
	})
}

// Heal ends what Hold or Tamper began.
func (e *Endpoint) Heal() { e.replaceFault(nil) }

func (e *Endpoint) replaceFault(f *fault) {
	if old := e.fault.Swap(f); old != nil {
		close(old.over)
	}
}

// Lag makes a block the endpoint's head, and higher ones unknown to it. With nil it catches up.
func (e *Endpoint) Lag(at *Block) { e.lag.Store(&lag{at: at.Last()}) }

// LagFor is [Endpoint.Lag] for a while. A story that slept and then ended it might oversleep, and make a healthy node a faulty one.
func (e *Endpoint) LagFor(while time.Duration, at *Block) {
	e.lag.Store(&lag{at.Last(), time.Now().Add(while)})
}

func (e *Endpoint) stuckAt() *Block {
	if l := e.lag.Load(); l != nil && (l.until.IsZero() || time.Now().Before(l.until)) {
		return l.at
	}
	return nil
}

// CallFinal makes the endpoint tag a block as finalized, whatever its chain says.
func (e *Endpoint) CallFinal(b *Block) { e.final.Store(b) }

// Restart drops every connection, and comes back serving a chain.
func (e *Endpoint) Restart(with *Chain) {
	e.Tamper(Everything, func(string) string { return "" })
	e.chain.Store(with)
	e.server.CloseClientConnections()
	e.Heal()
}

// Polls counts the requests for the head that met no fault.
func (e *Endpoint) Polls() int64 { return e.polls.Load() }

// Faulty reports whether some calls are being held or tampered with, or another chain is served than at first.
func (e *Endpoint) Faulty() bool { return e.fault.Load() != nil || e.chain.Load() != e.own }

// servesHeads reports whether a request for the head gets a true and prompt reply, whatever other calls get.
func (e *Endpoint) servesHeads() bool {
	f := e.fault.Load()
	return e.chain.Load() == e.own && (f == nil || !strings.Contains(`eth_getBlockByNumber `+string(Heads), string(f.calls)))
}

// Faulted counts the requests that met a fault.
func (e *Endpoint) Faulted() int64 { return e.faulted.Load() }
