//go:build floods

package stories

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
)

// These attacks are timed against the promises, so `make attacks` runs them, and `make test` does not.

const cascadeBound = 10 * time.Second

// within demands that a block has a standing within some time. It looks for longer, to say how late that was.
func (v *node) within(limit time.Duration, want string, b *block) {
	v.t.Helper()
	began := time.Now()
	if v.shows(want, b); time.Since(began) > limit {
		v.t.Fatalf("%v was %s only after %v", b, want, time.Since(began))
	}
}

// staysValid demands that a block's first log is valid at every look, for some time.
func (v *node) staysValid(lasting time.Duration, b *block) {
	v.t.Helper()
	for began := time.Now(); time.Since(began) < lasting; time.Sleep(100 * time.Millisecond) {
		if got := v.ask(checkOf(b.Message(0), api.LocalUnsafe)); !strings.HasPrefix(got, "valid") {
			v.t.Fatalf("after %v, the answer about %v is %s", time.Since(began), b, got)
		}
	}
}

func dead(e *chaintest.Endpoint) { e.Tamper(chaintest.Everything, func(string) string { return "" }) }

// abandonsOnceSilent kills a chain's node, and abandons the chain.
func (v *node) abandonsOnceSilent(c *chain) {
	dead(v.endpoints[c])
	waitFor(v.t, "an abandon", func() bool {
		_, err := v.admin.AbandonChain(v.t.Context(), api.AbandonRequest{ChainID: c.ID, Reason: "a story"})
		return err == nil
	})
}

// forgets has a node deny the receipts of a block, after doing something.
func forgets(e *chaintest.Endpoint, b *block, first func()) {
	e.Tamper(chaintest.Calls(`Receipts","params":["`+b.Hash.Hex()), func(reply string) string {
		first()
		id := reply[strings.Index(reply, `"id"`):]
		return `{` + id[:strings.Index(id, ",")] + `,"result":null}`
	})
}

// proxy returns the URL of a node that sends the replies of another in its own way.
func proxy(t testing.TB, behind string, serve func(w http.ResponseWriter, request, reply []byte)) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		request, _ := io.ReadAll(r.Body)
		response, err := http.Post(behind, "application/json", bytes.NewReader(request))
		if err != nil {
			return
		}
		defer response.Body.Close()
		reply, _ := io.ReadAll(response.Body)
		serve(w, request, reply)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

// dripper returns the URL of a node that answers some requests for receipts with a space a second.
func dripper(t testing.TB, behind string, when func(request []byte) bool) string {
	return proxy(t, behind, func(w http.ResponseWriter, request, reply []byte) {
		for bytes.Contains(request, []byte("Receipts")) && when(request) && t.Context().Err() == nil {
			if _, err := w.Write([]byte(" ")); err != nil {
				return
			}
			w.(http.Flusher).Flush()
			time.Sleep(time.Second)
		}
		_, _ = w.Write(reply)
	})
}

// padding returns the URL of a node that puts white space in its true receipts. Each of
// its first megabytes takes nearly twice as long as the last, and then it sends thirty.
func padding(t testing.TB, behind string) string {
	var reads atomic.Int64
	return proxy(t, behind, func(w http.ResponseWriter, request, reply []byte) {
		if before, after, isList := bytes.Cut(reply, []byte(`"result":[`)); isList && bytes.Contains(request, []byte(chaintest.Receipts)) {
			k, pieces, began := reads.Add(1), 32, time.Now()
			if k > 7 {
				pieces *= 30
			}
			perMegabyte := min(15*time.Millisecond<<min(k-1, 7), 800*time.Millisecond)
			_, _ = fmt.Fprintf(w, `%s"result":[`, before)
			for piece := range pieces {
				if _, err := w.Write(bytes.Repeat([]byte(" "), 32<<10)); err != nil || t.Context().Err() != nil {
					return
				}
				w.(http.Flusher).Flush()
				time.Sleep(time.Until(began.Add(perMegabyte * time.Duration(piece) / 32)))
			}
			reply = after
		}
		_, _ = w.Write(reply)
	})
}

func TestAttackOneLiarPadsSettlementsReceipts(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	nodes := n.threeNodes(n.S, v)
	v.follows(n.S).Nodes[2] = padding(t, nodes[2].URL)
	_, b1 := n.pair()
	v.start().shows("cross-unsafe", b1)
	defer n.keepProducing(n.S, 500*time.Millisecond)()
	v.staysValid(40*time.Second, b1)
}

// It is the first to show each block, and so the first to be asked.
func TestAttackTheSequencersNodePadsItsReceipts(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	nodes := n.threeNodes(n.A, v)
	liar := padding(t, nodes[0].URL)
	v.follows(n.A).Nodes[0], v.follows(n.A).Sequencer = liar, liar
	delay(nodes[1], chaintest.Heads, 5*time.Millisecond)
	delay(nodes[2], chaintest.Heads, 5*time.Millisecond)
	v.start()
	for range 15 {
		_, b := n.pair()
		v.within(cascadeBound, "cross-unsafe", b)
	}
}

// geth answers debug_getRawReceipts of a block that it lacks with an empty list.
func TestAttackTheSequencersNodeDripsBesideTrailingReplicas(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	nodes := n.threeNodes(n.A, v)
	a0 := n.A.Head()
	var trailing atomic.Bool
	trailing.Store(true)
	for k := 1; k < 3; k++ {
		nodes[k].Lag(a0)
		v.follows(n.A).Nodes[k] = proxy(t, nodes[k].URL, func(w http.ResponseWriter, request, reply []byte) {
			if bytes.Contains(request, []byte("debug_getRawReceipts")) && trailing.Load() {
				id, _, _ := strings.Cut(string(request), `,"method"`)
				reply = []byte(id + `,"result":[]}`)
			}
			_, _ = w.Write(reply)
		})
	}
	liar := dripper(t, nodes[0].URL, func([]byte) bool { return true })
	v.follows(n.A).Nodes[0], v.follows(n.A).Sequencer = liar, liar
	v.start().hears(n.A)
	_, b1 := n.pair()
	time.Sleep(600 * time.Millisecond)
	trailing.Store(false)
	nodes[1].Lag(nil)
	nodes[2].Lag(nil)
	v.within(cascadeBound, "cross-unsafe", b1)
}

// The block is dropped before its receipts are read, and the honest nodes forget it.
func TestAttackOneLiarDripsASettlementBlockThatWasDropped(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	nodes := n.threeNodes(n.S, v)
	s0 := n.S.Head()
	s1 := s0.Child()
	v.follows(n.S).Nodes[2] = dripper(t, nodes[2].URL, func(r []byte) bool { return bytes.Contains(r, []byte(s1.Hash.Hex())) })
	_, b1 := n.pair()
	v.start().shows("cross-unsafe", b1)
	for _, e := range nodes[:2] {
		forgets(e, s1, func() { n.S.Move(s0.Child()); n.S.Forget(s1) })
	}
	n.S.Move(s1)
	v.staysValid(25*time.Second, b1)
}

// B consumes a fallen log. A drops its rival too, while that is read again.
func TestAttackOneLiarDripsASourceThatWasDropped(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	nodes := n.threeNodes(n.A, v)
	a1 := n.A.Add(hello)
	rival := a1.Parent.Child(emit("other"))
	var late atomic.Bool
	v.follows(n.A).Nodes[2] = dripper(t, nodes[2].URL, func(r []byte) bool { return late.Load() && bytes.Contains(r, []byte(rival.Hash.Hex())) })
	v.start().shows("cross-unsafe", a1)
	v.shows("cross-unsafe", n.A.Move(rival))
	late.Store(true)
	third := a1.Parent.Child()
	for _, e := range nodes[:2] {
		forgets(e, rival, func() { n.A.Move(third) })
	}
	v.within(cascadeBound, "invalid", n.B.Add(consume(a1.Message(0))))
}

// Each rival of A1 is gone before its receipts have been read twice.
func TestAttackRivalsChangeFasterThanAForgeryIsRefuted(t *testing.T) {
	n, v := alone(t)
	a1 := n.A.Add(hello)
	v.shows("cross-unsafe", a1)
	delay(v.endpoints[n.A], chaintest.Receipts, 300*time.Millisecond)
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(500 * time.Millisecond) {
			replace(a1)
		}
	}()
	v.within(cascadeBound, "invalid", n.B.Add(consume(forged(a1.Message(0)))))
}

// Read one by one, they would never all have been read.
func TestAttackSettlementsReceiptsTakeLongerThanItsBlocks(t *testing.T) {
	for _, c := range []struct{ pace, read time.Duration }{{1000, 1200}, {2000, 2200}} {
		t.Run(fmt.Sprint(int(c.pace), "-", int(c.read)), func(t *testing.T) {
			n, v := alone(t)
			a1, b1 := n.pair()
			v.shows("cross-unsafe", b1)
			delay(v.endpoints[n.S], chaintest.Receipts, c.read*time.Millisecond)
			defer n.keepProducing(n.S, c.pace*time.Millisecond)()
			time.Sleep(8 * time.Second)
			replace(a1)
			v.within(cascadeBound, "invalid", b1)
		})
	}
}

// Each poll finds several new blocks.
func TestAttackAQuickChainIsFarAway(t *testing.T) {
	for _, c := range []struct{ pace, away time.Duration }{{250, 350}, {20, 200}} {
		t.Run(fmt.Sprint(int(c.pace), "-", int(c.away)), func(t *testing.T) {
			n, v := alone(t)
			a1, b1 := n.pair()
			v.shows("cross-unsafe", b1)
			delay(v.endpoints[n.A], chaintest.Everything, c.away*time.Millisecond)
			replace(a1)
			defer n.keepProducing(n.A, c.pace*time.Millisecond)()
			grow(n.A, 8)
			v.within(cascadeBound, "invalid", b1)
		})
	}
}

// The junk is shed, and must be read again once A2 is voided.
func TestAttackOldBatchesAreInASlowBlock(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	a2 := n.A.Add(hello)
	a3 := n.A.Add(hello)
	b2 := n.B.Add(consume(a3.Message(0)))
	n.S.Add(post(a1), post(a2), junk(a3.Child(), 20000))
	v.shows("cross-safe", a2)
	v.shows("cross-unsafe", b2)
	v.stop()
	delay(v.endpoints[n.S], chaintest.Receipts, 2300*time.Millisecond)
	v.start()
	_, err := v.admin.VoidBlock(t.Context(), api.VoidRequest{ChainID: n.A.ID, Hash: a2.Hash, Reason: "a test"})
	must(t, err)
	n.A.Move(a1)
	b3 := n.B.Move(b1.Child(consume(n.A.Add(hello).Message(0))))
	v.within(20*time.Second, "cross-unsafe", b3)
}

// The liar serves the headers of a long branch one by one.
func TestAttackOneLiarMakesUpABacklogBesideADeadNode(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	nodes := n.threeNodes(n.S, v)
	a1, b1 := n.pair()
	v.start().shows("cross-unsafe", b1)
	dead(nodes[1])
	fake := n.S.Head()
	for range 2000 {
		fake = fake.Child()
	}
	nodes[2].Lag(fake)
	nodes[2].Tamper(chaintest.Everything, func(reply string) string {
		if strings.HasPrefix(reply, "[") {
			return ""
		}
		time.Sleep(100 * time.Millisecond)
		return reply
	})
	time.Sleep(2 * time.Second)
	replace(a1)
	v.within(cascadeBound, "invalid", b1)
}

// The voters hear A leave a posted block, whose batch the reader is still reading.
func TestAttackOnlyAReaderHearsSettlement(t *testing.T) {
	n, voters := threeVoters(t)
	r := n.configure("reader").start()
	a1, b1 := n.pair()
	r.shows("cross-unsafe", b1)
	for _, v := range voters {
		dead(v.endpoints[n.S])
	}
	time.Sleep(2 * time.Second)
	delay(r.endpoints[n.S], chaintest.Receipts, 2500*time.Millisecond)
	n.S.Add(post(a1), post(b1))
	time.Sleep(1100 * time.Millisecond)
	replace(a1)
	r.within(cascadeBound, "cross-safe", b1)
}

// A1 is posted throughout, so the abandon must not touch it.
func TestAttackAReorganizationPostsAnAbandonedChainsBatchAgain(t *testing.T) {
	for _, how := range []string{"beside junk", "and a read fails"} {
		t.Run(how, func(t *testing.T) {
			n := newNetwork(t)
			v := n.configure("validator-0")
			a1, b1 := n.pair()
			s0 := n.S.Head()
			n.S.Add(post(a1), post(b1))
			v.start().shows("cross-safe", b1)
			v.abandonsOnceSilent(n.A)
			c1, failures := n.C.Add(hello), new(atomic.Int64)
			if how == "beside junk" {
				n.S.Move(s0.Child().Child(post(c1), junk(c1.Child(), 40000), post(a1), post(b1)))
			} else {
				v.endpoints[n.S].Tamper(chaintest.Receipts, func(reply string) string {
					if failures.Add(1) == 1 {
						return `{"jsonrpc":"2.0","id":1,"error":{"code":-32000,"message":"busy"}}`
					}
					return reply
				})
				n.S.Move(s0.Child(post(c1), post(a1), post(b1)))
			}
			v.shows("cross-safe", c1)
			v.keeps("cross-safe", b1)
		})
	}
}

// Settlement's node is far away, or slow over its finalized tag.
func TestAttackFinalityIsSlowToBeRead(t *testing.T) {
	for _, c := range []struct {
		calls chaintest.Calls
		away  time.Duration
	}{{"", 600}, {`"finalized"`, 1100}} {
		t.Run(fmt.Sprint(c.calls, int(c.away)), func(t *testing.T) {
			n, v := alone(t)
			a1, b1 := n.pair()
			s := n.S.Add(post(a1), post(b1))
			v.shows("cross-safe", b1)
			delay(v.endpoints[n.S], c.calls, c.away*time.Millisecond)
			time.Sleep(2 * time.Second)
			n.S.Finalize(s)
			v.within(20*time.Second, "finalized", b1)
		})
	}
}

// One replica trails by nearly a second, the other stays, and the next block is late.
func TestAttackOneRivalAndATrailingReplica(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	nodes := n.threeNodes(n.A, v)
	v.follows(n.A).BlockTime = 4 * time.Second
	v.start()
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	nodes[1].Lag(a1)
	nodes[2].Lag(a1)
	delay(nodes[1], chaintest.Heads, 150*time.Millisecond)
	replace(a1)
	time.Sleep(980 * time.Millisecond)
	nodes[1].Lag(nil)
	v.within(cascadeBound-time.Second, "invalid", b1)
}

// They are more than a reading times.
func TestAttackAHeadSinksInManySteps(t *testing.T) {
	n, v := alone(t)
	a := grow(n.A, 30)
	b1 := n.B.Add(consume(a[1].Message(0)))
	v.shows("cross-unsafe", b1, a[29])
	v.hears(n.A)
	for k := 28; k >= 0; k-- {
		n.A.Move(a[k])
		time.Sleep(150 * time.Millisecond)
	}
	v.within(cascadeBound, "invalid", b1)
}

// A1 is posted throughout, so the abandon must not touch it.
func TestAttackAReorganizationSeemsToDropAnAbandonedChainsBatch(t *testing.T) {
	for _, how := range []string{"beside its own junk", "and a liar shows only the first block"} {
		t.Run(how, func(t *testing.T) {
			n := newNetwork(t)
			v := n.configure("validator-0")
			nodes := n.threeNodes(n.S, v)
			a1, b1 := n.pair()
			s0 := n.S.Head()
			old := n.S.Add(post(a1), post(b1))
			v.start().shows("cross-safe", b1)
			v.abandonsOnceSilent(n.A)
			c1 := n.C.Add(hello)
			if how == "beside its own junk" {
				n.S.Move(s0.Child(post(c1), post(a1), junk(a1.Child(), 20000), post(b1)))
			} else {
				head := s0.Child().Child(post(c1), post(a1), post(b1))
				nodes[1].LagFor(600*time.Millisecond, old)
				nodes[2].Lag(head.Parent)
				n.S.Move(head)
			}
			v.shows("cross-safe", c1)
			v.keeps("cross-safe", b1)
		})
	}
}

// Two of each three nodes are healthy, and about 400 ms away.
func TestAttackAForgeryAmongDistantNodes(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	nodes := append(n.threeNodes(n.S, v), n.threeNodes(n.A, v)...)
	v.follows(n.A).BlockTime, v.follows(n.S).BlockTime = 2*time.Second, 2*time.Second
	a1 := n.A.Add(hello)
	v.start().shows("cross-unsafe", a1)
	for k, e := range nodes {
		if delay(e, chaintest.Everything, time.Duration(330+20*k)*time.Millisecond); k%3 == 2 {
			dead(e)
		}
	}
	defer n.keepProducing(n.S, 2*time.Second)()
	defer n.keepProducing(n.A, 2*time.Second)()
	time.Sleep(3 * time.Second)
	v.within(cascadeBound, "invalid", n.C.Add(consume(forged(a1.Message(0)))))
}
