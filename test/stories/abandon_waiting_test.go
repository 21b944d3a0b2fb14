package stories

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
	"github.com/meridian-network/belay/test/known"
	"github.com/meridian-network/belay/test/testnet"
)

func TestAbandon_NoBlockWaitsForAnAbandonedChain(t *testing.T) {
	n, v, a1 := abandoned(t)
	v.shows("invalid", n.C.Add(consume(a1.Message(0))))
	unseen := n.A.Add(hello)
	v.withholds(unseen.Message(0))
	v.shows("invalid", n.B.Move(n.anchors[n.B].Child(consume(unseen.Message(0)))))
}

// A dies just after its last batch, and settlement then drops that.
func TestAbandonedChainsBlocksFallOnceSettlementDropsThem(t *testing.T) {
	for _, retire := range []bool{false, true} {
		t.Run(fmt.Sprint("retired=", retire), func(t *testing.T) {
			n, v := alone(t)
			a1, b1 := n.pair()
			batch := n.S.Add(post(a1))
			v.shows("cross-safe", a1)
			v.shows("cross-unsafe", b1)
			v.endpoints[n.A].Hold(chaintest.Everything)
			request := api.AbandonRequest{ChainID: n.A.ID, Reason: "it is dead", Retire: retire}
			waitFor(t, "the abandon", func() bool { _, err := v.admin.AbandonChain(t.Context(), request); return err == nil })
			_, err := v.admin.AbandonChain(t.Context(), request)
			wantCode(t, err, api.CodeRefused)

			replace(batch)
			v.told("abandoned A1:", "settlement-reorg S1:", "abandoned A1: B0")
		})
	}
}

func TestAbandon_ABlockWaitsForAnAbandonedChainsLateBatchButNotForWhatFollowsIt(t *testing.T) {
	n, v, _ := abandoned(t)
	unread := n.anchors[n.A].Child(emit("unread"))
	n.S.Add(post(unread))
	v.shows("needs receipts A1", unread)
	c1 := n.C.Add(consume(unread.Message(0)))
	v.shows("invalid", n.C.Add(consume(unread.Child(hello).Message(0))))
	v.waitsForAVoid(c1)
}

// A's first batch is off by one, which no node can show. Its second is right, so A2 is posted.
func TestAbandon_ABlockWaitsForAnAbandonedChainsBatchBehindAMisnumberedOne(t *testing.T) {
	n, v, a1 := abandoned(t)
	a2 := n.A.Add(hello)
	n.S.Add(misnumbered(a1.Parent, a2), post(a1, a2), post(n.C.Add()))
	v.shows("cross-safe", n.C.Head())
	c2 := n.C.Add(consume(a2.Message(0)))
	v.shows("invalid", n.C.Add(consume(a2.Child(hello).Message(0))))
	v.outlasts(2*time.Second, c2)
	v.endpoints[n.A].Heal()
	v.shows("cross-unsafe", c2)
}

// The logs are from before the anchor, and were never fetched.
func TestAbandon_ABlockWaitsForAnAbandonedChainsOldLogsUntilANodeServesThem(t *testing.T) {
	n := newNetwork(t)
	old := grow(n.A, 2)[0]
	v := n.configure("validator-0")
	refusesAll(v.endpoints[n.A])
	v.start()
	succeeds(t, "the abandon", func() error { return v.abandon(n.A) })
	b1 := n.B.Move(n.B.Head().ChildAt(old.Time, consume(old.Message(0))))
	v.outlasts(10*time.Second, b1)
	v.waitsBecause(b1, "Bring back a node of that chain")
	v.endpoints[n.A].Heal()
	v.shows("cross-unsafe", b1)
}

func TestAbandonedChainIsToldOfItsBlocksThatConsumedWhatFell(t *testing.T) {
	n, v := alone(t)
	a1 := n.A.Add(hello)
	b1 := n.B.Add(hello, consume(a1.Message(0)))
	a2 := n.A.Add(consume(b1.Message(0)))
	v.shows("cross-unsafe", a2)
	v.endpoints[n.A].Hold(chaintest.Everything)
	succeeds(t, "the abandon", func() error { return v.abandon(n.A) })
	v.shows("cross-unsafe", n.B.Move(b1.Parent.ChildAt(b1.Time, hello)))

	v.endpoints[n.A].Heal()
	n.A.Add(hello)
	v.shows("invalid", a2)
	v.owes(n.A, "A1")
}

// receiptsDrip puts a relay before a chain's node. Once drip is set it answers for receipts with a space a second, and counts those replies.
func (v *node) receiptsDrip(c *chain, drip *atomic.Bool) (replies *atomic.Int64) {
	replies = new(atomic.Int64)
	relay := testnet.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		request, _ := io.ReadAll(r.Body)
		if drip.Load() && bytes.Contains(request, []byte(chaintest.Receipts)) {
			for replies.Add(1); drip.Load() && r.Context().Err() == nil; time.Sleep(time.Second) {
				_, _ = w.Write([]byte(" "))
				w.(http.Flusher).Flush()
			}
		} else if reply, err := http.Post(v.endpoints[c].URL, "application/json", bytes.NewReader(request)); err == nil {
			defer reply.Body.Close()
			_, _ = io.Copy(w, reply.Body)
		}
	}))
	v.t.Cleanup(func() { drip.Store(false); relay.Close() })
	v.follows(c).RPC = relay.URL
	return replies
}

func TestAbandon_AVoidEndsTheWaitForAnAbandonedChainToDripASecondReading(t *testing.T) {
	n := newNetwork(t)
	v, drip := n.configure("validator-0"), new(atomic.Bool)
	replies := v.receiptsDrip(n.A, drip)
	a1 := n.A.Add(hello)
	v.start().shows("cross-unsafe", a1)
	rival := replace(a1)
	n.S.Add(post(rival))
	v.shows("cross-safe", rival)
	drip.Store(true)
	b1 := n.B.Add(consume(a1.Message(0)))
	waitFor(t, "the second reading", func() bool { return replies.Load() > 0 })
	_, err := v.admin.AbandonChain(t.Context(), api.AbandonRequest{ChainID: n.A.ID, Reason: "a story", Force: true})
	must(t, err)
	v.waitsForAVoid(b1)
}

// A's node shows a new block. It has either returned or frozen, and only its next block will tell.
func TestAbandon_ABlockThatAwaitsAChainsReturnFallsWithItsOtherSource(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	v.follows(n.A).BlockTime = time.Hour
	v.start().shows("cross-unsafe", n.A.Add(hello))
	v.abandonsDead(n.A)
	v.reboot()
	a2, c1 := n.A.Add(hello), n.C.Add(hello)
	v.endpoints[n.A].Heal()
	v.start().shows("cross-unsafe", c1)
	b1 := n.B.Add(consume(a2.Message(0)), consume(c1.Message(0)))
	v.outlasts(6*time.Second, b1)
	replace(c1)
	v.told("abandoned A1:", "rollback C1: B0 C0")
}

// answersAgain has an abandoned chain's node answer again, after a restart of the validator, on a block of some age. It returns a new consumer of that block.
func answersAgain(t *testing.T, age time.Duration) (v *node, b1 *block) {
	n := newNetwork(t)
	v = n.configure("validator-0")
	v.follows(n.A).BlockTime = 4 * time.Second
	n.A.Pause()
	v.start().shows("cross-unsafe", n.A.Add(hello))
	v.abandonsDead(n.A)
	v.reboot()
	a2 := n.A.Add(hello)
	time.Sleep(age)
	v.endpoints[n.A].Heal()
	v.start().hears(n.A)
	return v, n.B.Add(consume(a2.Message(0)))
}

// The node has had its head for four block times, so it is frozen. The validator sees just what it does in the next story.
func TestAbandon_NoBlockWaitsForWhatAnAbandonedChainsFrozenNodeShows(t *testing.T) {
	if known.Bug(t, "C-frozen-return", `10 s after its publication, B1 is not invalid`) {
		return
	}
	v, b1 := answersAgain(t, 16*time.Second)
	v.invalidatesNewBlock(b1)
}

// The node's head is new, and the next comes in under four block times. So the chain has returned.
func TestAbandon_AConsumerStandsIfAnAbandonedChainsNodeIsNotFrozenThoughItIsSlowToMove(t *testing.T) {
	v, b1 := answersAgain(t, 0)
	v.outlasts(10*time.Second, b1)
	defer v.keepProducing(v.A, 4*time.Second)()
	v.shows("cross-unsafe", b1)
}
