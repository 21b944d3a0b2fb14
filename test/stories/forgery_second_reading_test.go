package stories

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
	"github.com/meridian-network/belay/test/known"
)

// withoutCopiesOfA finalizes a block of A. The first voter then gets A's receipts, but no header with which
// to make a copy. It alone hears B, so any forgery there falls to it. The others' nodes of A hold some calls.
func withoutCopiesOfA(t *testing.T, held chaintest.Calls) (v *node, source *block) {
	n, voters := threeVoters(t)
	t.Cleanup(n.keepProducing(n.S, time.Second))
	source = n.A.Add(hello)
	n.S.Finalize(n.S.Add(post(source)))
	for _, one := range voters {
		one.shows("finalized", source)
	}
	voters[0].endpoints[n.A].Hold(chaintest.Calls("ByHash"))
	for _, other := range voters[1:] {
		other.endpoints[n.A].Hold(held)
		refusesAll(other.endpoints[n.B])
	}
	return voters[0], source
}

func TestForgeryOfAnAbandonedChainWaitsWhileOnlyOneValidatorIsServed(t *testing.T) {
	v, source := withoutCopiesOfA(t, chaintest.Everything)
	_, err := v.admin.AbandonChain(t.Context(), api.AbandonRequest{ChainID: v.A.ID, Reason: "slow", Force: true})
	must(t, err)
	v.waitsForAVoid(v.B.Add(consume(forged(source.Message(0)))))
}

func TestForgery_APeerWhosePollsAreLateStillAsksItsOwnNodesForASecondReading(t *testing.T) {
	v, source := withoutCopiesOfA(t, chaintest.Heads)
	time.Sleep(2 * time.Second)
	v.shows("invalid", v.B.Add(consume(forged(source.Message(0)))))
}

// A's node answers every poll at once. Only its receipts are slow.
func TestForgeryFallsInTimeThoughItsSourceIsSlowToBeReadAgain(t *testing.T) {
	if known.Bug(t, "C-slow-source", `the forgery has not fallen after 10 s`) {
		return
	}
	n, v := alone(t)
	source := n.A.Add(hello)
	n.S.Finalize(n.S.Add(post(source)))
	v.shows("finalized", source)
	v.endpoints[n.A].Tamper(chaintest.Receipts, func(reply string) string { time.Sleep(11 * time.Second); return reply })
	forgery := n.B.Add(consume(forged(source.Message(0))))
	time.Sleep(10 * time.Second)
	if v.standing(forgery) != "invalid" {
		t.Error("the forgery has not fallen after 10 s")
	}
}

// If each forgery had the source block read again, they would swamp the source's node.
func TestForgery_ManyForgeriesOfOneChainHaveTheirSourceReadOnlyAFewTimes(t *testing.T) {
	n, v := alone(t)
	a1 := n.A.Head().Child(hello)
	var reads atomic.Int64
	v.endpoints[n.A].Tamper(chaintest.Receipts, func(reply string) string {
		if strings.Contains(reply, a1.Hash.Hex()) {
			reads.Add(1)
			time.Sleep(500 * time.Millisecond)
		}
		return reply
	})
	forgers := []*block{n.B.Head()}
	for k := range 300 {
		forgers = append(forgers, forgers[k].ChildAt(a1.Time, consume(forged(a1.Message(0)))))
	}
	n.B.Move(forgers[300])
	v.keeps("needs source A1", forgers[1])
	n.A.Move(a1)
	v.shows("invalid", forgers[1])
	if reads.Load() > 60 {
		t.Errorf("the source was read %d times", reads.Load())
	}
}

// X looks forged under Y. While it is read again, Y proves misplaced, and the next batch puts X on Q, where it is misplaced too.
func TestForgery_ABlockThatMovesDuringItsSecondReadingIsNotRefuted(t *testing.T) {
	n, v := alone(t)
	a1 := n.A.Add(hello)
	v.shows("cross-unsafe", a1)
	z := a1.Parent.Child(emit("other"))
	y, q := z.Child(), a1.Child()
	x := y.Child(consume(z.Message(0)))
	var reads atomic.Int64
	rereading := make(chan struct{})
	v.endpoints[n.A].Tamper(chaintest.Everything, func(reply string) string {
		if strings.Contains(reply, `"hash":"`+y.Hash.Hex()) {
			select {
			case <-rereading:
			case <-time.After(3 * time.Second): // There need be no second reading.
			}
		} else if strings.Contains(reply, `"blockHash":"`+x.Hash.Hex()) && reads.Add(1) == 2 {
			close(rereading)
			time.Sleep(1500 * time.Millisecond)
		}
		return reply
	})
	n.S.Add(post(a1), misnumbered(a1, y, x), misnumbered(a1, q, x))
	v.shows("cross-safe", q)
	time.Sleep(2 * time.Second)
	v.keeps("cross-safe", q)
	v.told()
}

// The link to A's node goes down just as a forgery's source is read again, and all that is sent meanwhile is lost.
// Such a request is given up only after 5 s, so no try can be sooner unless it is sent again. A busy machine may need several tries.
func TestForgery_ASecondReadingThatIsLostInAnOutageIsSentAgain(t *testing.T) {
	const outage, givenUp, tries = 1500 * time.Millisecond, 4900 * time.Millisecond, 6
	n, v := alone(t)
	for range tries {
		source := n.A.Add(hello)
		v.shows("cross-unsafe", source)
		var mu sync.Mutex
		var lostAt, repeatedAt time.Time
		v.endpoints[n.A].Tamper(chaintest.Everything, func(reply string) string {
			mu.Lock()
			reads := strings.Contains(reply, `"blockHash":"`+source.Hash.Hex())
			if reads && lostAt.IsZero() {
				lostAt = time.Now()
			} else if reads && repeatedAt.IsZero() && time.Since(lostAt) >= outage {
				repeatedAt = time.Now()
			}
			lost := time.Since(lostAt) < outage
			if mu.Unlock(); lost {
				<-t.Context().Done()
			}
			return reply
		})
		forgery := n.B.Add(consume(forged(source.Message(0))))
		v.shows("invalid", forgery)
		mu.Lock()
		took := repeatedAt.Sub(lostAt)
		if mu.Unlock(); took >= outage && took < givenUp {
			return
		}
		t.Logf("it was sent again after %v", took)
		v.shows("cross-unsafe", replace(forgery))
	}
	t.Error("the lost request was always waited out")
}

// A's node takes longer over a block's receipts than a first try waits, as it may for a huge one.
func TestForgeryFallsThoughItsSourceIsSlowToBeReadAgain(t *testing.T) {
	n, v := alone(t)
	a1 := n.A.Add(hello)
	v.says(a1.Message(0), "valid cross-unsafe")
	delay(v.endpoints[n.A], "eth_getBlockReceipts", 5500*time.Millisecond)
	v.shows("invalid", n.B.Add(consume(forged(a1.Message(0)))))
}

// Two of three nodes must concur twice, and each takes half a second over a block's receipts.
func TestForgeryFallsAsSoonAsItsSourceShowsASignOfLife(t *testing.T) {
	n := newNetwork(t)
	voters := n.found(3)
	v, nodes := voters[0], n.threeNodes(n.A, voters...)
	settlesRarely(voters...)
	start(voters...)
	v.seesMove(n.S)
	a1 := n.A.Add(hello)
	v.shows("cross-unsafe", a1)
	n.A.Pause()
	for _, e := range nodes {
		delay(e, chaintest.Receipts, 500*time.Millisecond)
	}
	b1 := n.B.Add(consume(forged(a1.Message(0))))
	time.Sleep(4 * time.Second)
	n.A.Add()
	time.Sleep(200 * time.Millisecond) // A poll may take half of that.
	if standing := v.standing(b1); standing != "invalid" {
		t.Errorf("200 ms after the source's next block, it is %s", standing)
	}
}
