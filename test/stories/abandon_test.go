package stories

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/test/chaintest"
)

func (v *node) abandon(c *chain) error {
	_, err := v.admin.AbandonChain(v.t.Context(), api.AbandonRequest{ChainID: c.ID, Reason: "a story"})
	return err
}

func (v *node) refusesToAbandon(c *chain, why string) {
	v.t.Helper()
	waitFor(v.t, "a refusal, as "+why, func() bool {
		err := v.abandon(c)
		if err == nil {
			v.t.Fatalf("%s was abandoned", c.Name)
		}
		return strings.Contains(err.Error(), why)
	})
}

func TestAChainIsAbandonedOnlyIfNoVoterHearsItThoughSettlementIsHeard(t *testing.T) {
	n, voters := threeVoters(t)
	v := voters[0]
	a1, b1 := n.pair()
	for _, voter := range voters {
		voter.says(b1.Message(0), "valid cross-unsafe")
	}
	silence := func(v *node, c *chain) {
		v.endpoints[c].Hold(chaintest.Everything)
		v.sees(c, "unreachable; silent")
	}
	silence(voters[0], n.A)
	silence(voters[1], n.A)
	silence(v, n.S)
	v.refusesToAbandon(n.A, "validator-2 hears it")
	silence(voters[2], n.A)
	v.refusesToAbandon(n.A, "settlement is not heard")

	v.endpoints[n.S].Heal()
	waitFor(t, "the abandon", func() bool { return v.abandon(n.A) == nil })
	v.told("abandoned A1: B0")
	v.says(a1.Message(0), "invalid rolled-back")
	v.says(n.B.Move(b1.Parent.Child(hello)).Message(0), "valid cross-unsafe")
}

// abandoned begins a story in which A has been abandoned, with no operator, and its block A1 has fallen with B1.
func abandoned(t *testing.T) (n *network, v *node, a1 *block) {
	n = newNetwork(t)
	v = n.configure("validator-0")
	v.config.AbandonAfter = 5 * time.Second
	a1, b1 := n.pair()
	v.start().shows("cross-unsafe", b1)
	v.endpoints[n.A].Hold(chaintest.Everything)
	v.told("abandoned A1: B0")
	return n, v, a1
}

func TestNoBlockWaitsForAnAbandonedChain(t *testing.T) {
	n, v, a1 := abandoned(t)
	v.shows("invalid", n.C.Add(consume(a1.Message(0))))
	unseen := n.A.Add(hello)
	v.withholds(unseen.Message(0))
	v.shows("invalid", n.B.Move(n.anchors[n.B].Child(consume(unseen.Message(0)))))
}

func TestAnAbandonedChainThatReturnsOnItsOldBranchCarriesOn(t *testing.T) {
	n, v, a1 := abandoned(t)
	v.endpoints[n.A].Heal()
	v.sees(n.A, "healthy")
	v.withholds(a1.Message(0))

	v.shows("cross-unsafe", n.A.Add(hello), n.C.Add(consume(a1.Message(0))))
	v.owes(n.A, "nothing")
	v.told("abandoned A1: B0")
}

// Blocks that fell return only after a second, and the consumer is read sooner.
func TestAConsumerOfAChainThatIsReturningDoesNotFall(t *testing.T) {
	n, v, _ := abandoned(t)
	a2 := n.A.Add(hello)
	v.endpoints[n.A].Heal()
	v.hears(n.A)
	v.shows("cross-unsafe", n.C.Add(consume(a2.Message(0))))
}

func TestAnAbandonedChainsLateBatchBringsItsBlocksBack(t *testing.T) {
	n, v, a1 := abandoned(t)
	n.S.Add(post(a1))
	v.endpoints[n.A].Hold(chaintest.Heads)
	v.says(a1.Message(0), "valid cross-safe")
	v.shows("invalid", n.B.Head())
}

func TestARetiredChainDoesNotReturn(t *testing.T) {
	n, v, a1 := abandoned(t)
	_, err := v.admin.AbandonChain(t.Context(), api.AbandonRequest{ChainID: n.A.ID, Reason: "for good", Retire: true})
	must(t, err)
	v.endpoints[n.A].Heal()
	a2 := n.A.Add(hello)
	v.withholds(a2.Message(0))
	v.shows("rolled-back", a1)
	v.shows("invalid", n.C.Add(consume(a2.Message(0))))
}

// A dies just after its last batch, and settlement then drops that.
func TestAnAbandonedChainsBlocksFallOnceSettlementDropsThem(t *testing.T) {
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

func TestABlockWaitsForAnAbandonedChainsLateBatchButNotForWhatFollowsIt(t *testing.T) {
	n, v, _ := abandoned(t)
	unread := n.anchors[n.A].Child(emit("unread"))
	n.S.Add(post(unread))
	v.shows("needs receipts A1", unread)
	c1 := n.C.Add(consume(unread.Message(0)))
	v.shows("invalid", n.C.Add(consume(unread.Child(hello).Message(0))))
	v.waitsForAVoid(c1)
}

// A's first batch is off by one, which no node can show. Its second is right, so A2 is posted.
func TestABlockWaitsForAnAbandonedChainsBatchBehindAMisnumberedOne(t *testing.T) {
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

// waitsForAVoid fails unless a block stands for 10 s, and then falls by the void that the status advises.
func (v *node) waitsForAVoid(b *block) {
	v.t.Helper()
	v.outlasts(10*time.Second, b)
	if got := v.standing(b); !strings.HasPrefix(got, "needs ") {
		v.t.Errorf("%v should wait, and is %s", b, got)
	}
	v.voidsAsAdvised(b)
	v.shows("invalid", b)
}

// The logs are from before the anchor, and were never fetched.
func TestABlockWaitsForAnAbandonedChainsOldLogsUntilANodeServesThem(t *testing.T) {
	n := newNetwork(t)
	old := grow(n.A, 2)[0]
	v := n.configure("validator-0")
	refusesAll(v.endpoints[n.A])
	v.start()
	waitFor(t, "the abandon", func() bool { return v.abandon(n.A) == nil })
	b1 := n.B.Move(n.B.Head().ChildAt(old.Time, consume(old.Message(0))))
	v.outlasts(10*time.Second, b1)
	v.waitsBecause(b1, "Bring back a node of that chain")
	v.endpoints[n.A].Heal()
	v.shows("cross-unsafe", b1)
}

func TestAnAbandonedChainIsToldOfItsBlocksThatConsumedWhatFell(t *testing.T) {
	n, v := alone(t)
	a1 := n.A.Add(hello)
	b1 := n.B.Add(hello, consume(a1.Message(0)))
	a2 := n.A.Add(consume(b1.Message(0)))
	v.shows("cross-unsafe", a2)
	v.endpoints[n.A].Hold(chaintest.Everything)
	waitFor(t, "the abandon", func() bool { return v.abandon(n.A) == nil })
	v.shows("cross-unsafe", n.B.Move(b1.Parent.ChildAt(b1.Time, hello)))

	v.endpoints[n.A].Heal()
	n.A.Add(hello)
	v.shows("invalid", a2)
	v.owes(n.A, "A1")
}

// The validators lose every node for longer than abandon_after. No chain is ever at fault.
func TestAnOutageOfAllNodesAbandonsNoChain(t *testing.T) {
	const abandonAfter = 5 * time.Second
	n := newNetwork(t)
	voters := n.found(3)
	for _, v := range voters {
		v.config.AbandonAfter = abandonAfter
	}
	start(voters...)
	_, b1 := n.pair()
	each := func(do func(*chaintest.Endpoint), chains ...*chain) {
		for _, v := range voters {
			for _, c := range chains {
				do(v.endpoints[c])
			}
		}
	}
	voters[0].shows("cross-unsafe", b1)
	each(func(e *chaintest.Endpoint) { e.Tamper(chaintest.Everything, half) }, n.S, n.A, n.B, n.C)
	time.Sleep(abandonAfter + 2*time.Second)
	each((*chaintest.Endpoint).Heal, n.S)
	time.Sleep(300 * time.Millisecond)
	each((*chaintest.Endpoint).Heal, n.A, n.B, n.C)
	voters[0].keeps("cross-unsafe", b1)
	voters[0].told()
}

// A's node is healthy all along, and 150 ms away.
func TestAPausedValidatorAbandonsNoChainAsItWakes(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	v.config.AbandonAfter = 5 * time.Second
	v.endpoints[n.A].Tamper(chaintest.Everything, func(reply string) string { time.Sleep(150 * time.Millisecond); return reply })
	_, b1 := n.pair()
	v.start().shows("cross-unsafe", b1)
	v.pause()
	time.Sleep(v.config.AbandonAfter + time.Second)
	v.wake()
	if v.abandon(n.A) == nil {
		t.Error("an operator has abandoned it")
	}
	v.keeps("cross-unsafe", b1)
	v.told()
}

// A's node gives its head at once. The blocks under it take long to read, as they do behind a slow link.
func TestAChainIsNotSilentWhileItsNewBlocksAreRead(t *testing.T) {
	n, v := alone(t)
	_, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	v.endpoints[n.A].Hold(`ByHash`)
	building, stop := context.WithCancel(t.Context())
	var builder sync.WaitGroup
	builder.Go(func() {
		for ok := true; ok; ok = sleep.For(building, 250*time.Millisecond) {
			n.A.Move(n.A.Head().Child(hello).Child(hello))
		}
	})
	v.sees(n.A, "unreachable; silent")
	v.refusesToAbandon(n.A, "validator-0 hears it")

	stop()
	builder.Wait()
	v.endpoints[n.A].Heal()
	v.shows("cross-unsafe", b1, n.A.Head())
	v.told()
}

// The validator keeps its note of moves, by which settlement's node may have stood still for 8 s.
func TestNoChainIsAbandonedByAnOldNoteOfSettlementsMoves(t *testing.T) {
	const blockTime = time.Second
	n := newNetwork(t)
	v := n.configure("validator-0")
	v.follows(n.S).BlockTime, v.config.AbandonAfter = blockTime, 5*time.Second
	v.start().hears(n.S)
	stop := n.keepProducing(n.S, blockTime/4)
	n.S.Add(post(n.B.Add(hello)))
	v.shows("cross-safe", n.B.Head())
	note := filepath.Join(v.config.DataDir, "moves")
	must(t, os.RemoveAll(note))
	waitFor(t, "a new note", func() bool { _, err := os.Stat(note); return err == nil })
	stop()
	v.kill()
	time.Sleep(9 * blockTime)
	v.endpoints[n.A].Hold(chaintest.Everything)
	v.start().refusesToAbandon(n.A, "settlement is not heard")
	defer n.keepProducing(n.S, blockTime/4)()
	v.told("abandoned A0:")
}

// A validator whose machine has just rebooted cannot tell whether settlement's node is frozen, and hides A's batches.
func TestNoChainIsAbandonedBeforeSettlementIsSeenToMove(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	v.follows(n.S).BlockTime, v.config.AbandonAfter = time.Hour, 5*time.Second
	v.start().hears(n.S)
	n.S.Add(post(n.B.Add(hello)))
	v.shows("cross-safe", n.B.Head())
	v.reboot()
	v.endpoints[n.A].Hold(chaintest.Everything)
	v.start().refusesToAbandon(n.A, "settlement is not heard")
	n.S.Add()
	v.told("abandoned A0:")
}

func TestAForcedAbandonLastsUntilTheChainIsReadmitted(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	_, err := v.admin.AbandonChain(t.Context(), api.AbandonRequest{ChainID: n.A.ID, Reason: "a story", Force: true})
	must(t, err)
	v.told("abandoned A1: B0")
	a2 := n.A.Add(hello)
	v.shows("invalid", n.C.Add(consume(a2.Message(0))))
	v.withholds(a2.Message(0))

	must(t, v.admin.ReadmitChain(t.Context(), api.ReadmitRequest{ChainID: n.A.ID}))
	v.shows("cross-unsafe", a1, a2)
	wantCode(t, v.admin.ReadmitChain(t.Context(), api.ReadmitRequest{ChainID: n.A.ID}), api.CodeRefused)
}

// The request waits for settlement. By the time that is heard, so is the chain.
func TestAnAbandonIsRefusedIfItsChainIsHeardAgainWhileItWaits(t *testing.T) {
	n, v := alone(t)
	for _, c := range []*chain{n.A, n.S} {
		v.endpoints[c].Hold(chaintest.Everything)
		v.sees(c, "unreachable; silent")
	}
	refusal := make(chan error)
	go func() { refusal <- v.abandon(n.A) }()
	time.Sleep(100 * time.Millisecond)
	v.endpoints[n.A].Heal()
	v.sees(n.A, "healthy")
	v.endpoints[n.S].Heal()
	if <-refusal == nil {
		t.Error("it was abandoned")
	}
}
