//go:build timed

// The tag "timed" adds the stories that time hostile chains and nodes against the promises.
// journal/hostile-rounds.md has what they found. It is off by default, as a busy machine would fail them.
// Turn it on, with `make attacks`, on a quiet one: `make test` does if it has 16 cores.

package stories

import (
	"bytes"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
)

// thrice tells a story until it fails, three times at most. A stall can spoil its timing, and then nothing goes wrong.
func thrice(t *testing.T, story func(n *network)) {
	t.Parallel()
	for range 3 {
		if !t.Run("once", func(t *testing.T) { story(newNetwork(heavy(t))) }) {
			return
		}
	}
}

// severable gives some validators a link to A's sequencer's node that can be cut.
func (n *network) severable(own *chaintest.Endpoint, validators ...*node) (isCut *atomic.Bool) {
	isCut = new(atomic.Bool)
	url := proxy(n.t, own.URL, func(w http.ResponseWriter, _, reply []byte) {
		if !isCut.Load() {
			_, _ = w.Write(reply)
		}
	})
	for _, v := range validators {
		v.follows(n.A).Nodes[0], v.follows(n.A).Sequencer = url, url
	}
	return isCut
}

// isNotValidBy demands that a block's log is not valid once a cascade's time has passed.
func (v *node) isNotValidBy(cause time.Time, b *block) {
	v.t.Helper()
	time.Sleep(time.Until(cause.Add(cascadeBound)))
	if got := v.ask(checkOf(b.Message(0), api.LocalUnsafe)); strings.HasPrefix(got, "valid") {
		v.t.Fatalf("10 s after the rollback, the log of %v is %s", b, got)
	}
}

// isInvalidBy demands that a block has fallen once a cascade's time has passed. It does not wait for a notice that never comes.
func (v *node) isInvalidBy(cause time.Time, b *block) {
	v.t.Helper()
	for v.standing(b) != "invalid" {
		if time.Sleep(lookPace); time.Since(cause) > cascadeBound {
			v.t.Fatalf("LATE: 10 s after the rollback, %v is %s", b, v.standing(b))
		}
	}
	v.t.Logf("in time: %v is invalid: after %v", b, time.Since(cause))
}

// In these stories a notice is due, and each says how late it was. `make attacks` runs them.
// Unless a story says otherwise, the pace is Meridian's: blocks of 2 s, and settlement's of 12 s.

const (
	chainPace, settlementPace = 2 * time.Second, 12 * time.Second
	recoveryBound             = 20 * time.Second
	// lateWatch is how long a notice is awaited, to tell one that is late from one that never comes.
	lateWatch = 70 * time.Second
)

// paced is a network whose chains make blocks by themselves, each behind one node.
type paced struct {
	*network
	validators []*node

	mu      sync.Mutex
	stopped map[*chain]bool
}

// newPaced configures some voters. Each chain's only node is its sequencer's.
func newPaced(t *testing.T, voters int) *paced {
	p := &paced{network: newNetwork(t), stopped: map[*chain]bool{}}
	if voters == 1 {
		p.validators = []*node{p.configure("validator-0")}
	} else {
		p.validators = p.found(voters)
	}
	for _, v := range p.validators {
		for _, c := range []*chain{p.A, p.B, p.C} {
			follows := v.follows(c)
			follows.BlockTime, follows.Nodes, follows.Sequencer, follows.RPC = chainPace, []string{follows.RPC}, follows.RPC, ""
		}
		v.follows(p.S).BlockTime = settlementPace
	}
	return p
}

// run starts the voters, and then the chains. Each chain makes its first block at once.
func (p *paced) run() *paced {
	start(p.validators...)
	awaitWholeSecond()
	for _, c := range []*chain{p.A, p.B, p.C, p.S} {
		p.do(func() { c.Add() })
		go func() {
			ticker := time.NewTicker(p.validators[0].follows(c).BlockTime)
			defer ticker.Stop()
			for {
				select {
				case <-p.t.Context().Done():
					return
				case <-ticker.C:
				}
				p.do(func() {
					if !p.stopped[c] {
						c.Add()
					}
				})
			}
		}()
	}
	return p
}

// do changes the chains between two of their own blocks.
func (p *paced) do(change func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	change()
}

// source publishes a log on A, and its consumer on B, and waits until every voter vouches for both.
func (p *paced) source() (a, b *block) {
	p.do(func() { a, b = p.pair() })
	for _, v := range p.validators {
		v.shows("cross-unsafe", b)
		v.hears(p.A)
	}
	return a, b
}

// rewinds has a chain drop a block, and build nothing.
func (p *paced) rewinds(b *block) (at time.Time) {
	p.do(func() { p.stopped[b.Chain] = true; b.Chain.Move(b.Parent) })
	return time.Now()
}

// rebuilds has a chain drop a block for a rival, and go on.
func (p *paced) rebuilds(b *block) (at time.Time) {
	p.do(func() { p.stopped[b.Chain] = false; replace(b) })
	return time.Now()
}

func cut(c *chain, from ...*node) {
	for _, v := range from {
		v.endpoints[c].Hold(chaintest.Everything)
	}
}

// split cuts the first voter off from settlement, and the others from A. The voters all reach each other.
func (p *paced) split() {
	cut(p.S, p.validators[0])
	cut(p.A, p.validators[1:]...)
	time.Sleep(2 * time.Second)
}

// due demands that something happen within a limit of its cause, and logs how long it took.
func due(t testing.TB, what string, cause time.Time, limit time.Duration, done func() bool) {
	t.Helper()
	for ; !done(); time.Sleep(lookPace) {
		if time.Since(cause) > lateWatch {
			t.Fatalf("LATE: %s: not in %v, and it was due in %v", what, lateWatch, limit)
		}
	}
	if took := time.Since(cause).Round(100 * time.Millisecond); took > limit {
		t.Fatalf("LATE: %s: after %v, and it was due in %v", what, took, limit)
	} else {
		t.Logf("in time: %s: after %v", what, took)
	}
}

func (v *node) invalidatesInTime(b *block, cause time.Time) {
	v.t.Helper()
	due(v.t, fmt.Sprint(b, " is invalid"), cause, cascadeBound, func() bool { return v.standing(b) == "invalid" })
}

// posted returns a block of A once it is cross-safe.
func (p *paced) posted() (a *block) {
	p.do(func() {
		a = p.A.Add(hello)
		var blocks []*block
		for b := a; b.Parent != nil; b = b.Parent {
			blocks = append([]*block{b}, blocks...)
		}
		p.S.Add(post(blocks...))
	})
	for _, v := range p.validators {
		v.shows("cross-safe", a)
	}
	return a
}

// slowly is for a [proxy] that takes one time over receipts, and another over all else.
func slowly(away, overReceipts time.Duration) func(http.ResponseWriter, []byte, []byte) {
	return func(w http.ResponseWriter, request, reply []byte) {
		if bytes.Contains(request, []byte(chaintest.Receipts)) {
			time.Sleep(overReceipts)
		} else {
			time.Sleep(away)
		}
		_, _ = w.Write(reply)
	}
}

// These attacks are timed against the promises, so `make attacks` runs them, and `make test` does not.

const cascadeBound = 10 * time.Second

// within demands that a block has a standing within some time. It looks for longer, to say how late that was.
func (v *node) within(limit time.Duration, want string, b *block) {
	v.t.Helper()
	began := time.Now()
	if v.shows(want, b); time.Since(began) > limit {
		v.t.Fatalf("%v was %s only after %v", b, want, time.Since(began))
	}
	v.t.Logf("in time: %v is %s: after %v", b, want, time.Since(began))
}

// settlesSteadily gives settlement a pace that even a distant node can keep up with.
func settlesSteadily(v *node) {
	const pace = 4 * time.Second
	settlesEvery(pace)(v)
	v.every(pace, func() { v.S.Add() })
}

func dead(e *chaintest.Endpoint) { e.Tamper(chaintest.Everything, func(string) string { return "" }) }

// forgets has a node deny the receipts of a block, after doing something.
func forgets(e *chaintest.Endpoint, b *block, first func()) {
	e.Tamper(chaintest.Calls(`Receipts","params":["`+b.Hash.Hex()), func(reply string) string {
		first()
		id := reply[strings.Index(reply, `"id"`):]
		return `{` + id[:strings.Index(id, ",")] + `,"result":null}`
	})
}
