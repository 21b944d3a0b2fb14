//go:build floods

package stories

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/test/chaintest"
	"github.com/meridian-network/belay/test/known"
)

// A never drops A1: its sequencer's node only stays a block lower. A1 is posted just before those 8 s end.
// From then on settlement's node takes 0.9 s over each reply. No request fails.
func TestAttackASlowReplyIsNoOutageOfSettlement(t *testing.T) {
	n, v, nodes := replicated(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	v.hears(n.A)
	nodes[0].Lag(a1.Parent)
	time.Sleep(7900 * time.Millisecond)
	delay(v.endpoints[n.S], chaintest.Everything, 900*time.Millisecond)
	n.S.Add(post(a1), post(b1))
	v.shows("cross-safe", b1)
}

// This is TestAttackARequestThatAPartitionSwallowedIsNoOutage, but settlement's node is 550 ms away.
func TestAttackAProbeOfADistantNodeIsNoOutage(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	var parted atomic.Bool
	v.follows(n.S).RPC = proxy(t, v.endpoints[n.S].URL, func(w http.ResponseWriter, _, reply []byte) {
		if parted.Load() {
			sleep.For(t.Context(), time.Minute)
			return
		}
		time.Sleep(550 * time.Millisecond)
		_, _ = w.Write(reply)
	})
	a1, b1 := n.pair()
	v.start().shows("cross-unsafe", b1)
	parted.Store(true)
	n.S.Add(post(a1), post(b1))
	time.Sleep(5500 * time.Millisecond)
	parted.Store(false)
	replace(a1)
	v.shows("cross-safe", b1)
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

// A never drops A2. Its sequencer's node is lower twice, for 5 s each time. Two voters see it catch up in between, while the third is paused.
func TestAttackALowHeadRoseAndItsWitnessesWatchNoSuchDipNow(t *testing.T) {
	for _, then := range []string{"it comes back lower still", "they are cut off from it"} {
		t.Run(then, func(t *testing.T) {
			n := newNetwork(t)
			voters := n.found(3)
			own := n.threeNodes(n.A, voters...)[0]
			isCut := n.severable(own, voters[1:]...)
			start(voters...)
			a1 := n.A.Add(hello)
			_, b1 := n.pair()
			for _, v := range voters {
				v.shows("cross-unsafe", b1)
			}
			time.Sleep(time.Second)
			own.Lag(a1)
			time.Sleep(5 * time.Second)
			voters[0].pause()
			own.Lag(nil)
			time.Sleep(600 * time.Millisecond)
			if isCut.Store(then == "they are cut off from it"); isCut.Load() {
				own.Lag(a1)
			} else {
				own.Lag(a1.Parent)
			}
			voters[0].wake()
			voters[1].outlasts(5*time.Second, b1)
		})
	}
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
}

// A drops A1 to A3 for one block, which no replica gets, and builds no more. So its node stays below a head that it had shown.
func TestAttackLateALowHeadOnAnotherBranch(t *testing.T) {
	n, v, nodes := replicated(t)
	a1 := grow(n.A, 2)[0]
	a3, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	v.hears(n.A)
	rewind(nodes, a3, a1.Parent.Child())
	v.isInvalidBy(time.Now(), b1)
}

// A goes back to a lower block that it had left, and builds nothing. Its only node shows that.
func TestAttackLateALowHeadOnAnOldBranch(t *testing.T) {
	if known.Bug(t, "C-old-branch", `LATE: 10 s after the rollback, B1 is not vouched for`) {
		return
	}
	n := newNetwork(t)
	v := n.configure("validator-0")
	v.follows(n.A).BlockTime = chainPace
	v.start().hears(n.A)
	old := n.A.Add(emit("old"))
	v.shows("cross-unsafe", old)
	replace(old)
	_, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	v.hears(n.A)
	n.A.Move(old)
	v.isInvalidBy(time.Now(), b1)
}

// Settlement drops A1's batch, and its node shows that half a second late. Meanwhile A drops A1, and says so. Its sequencer's node is dead.
func TestAttackLateAnAnnouncementComesJustAfterItsBatchWasDropped(t *testing.T) {
	n, v, nodes := replicated(t)
	a1, b1 := n.pair()
	batch, sequencer := n.S.Add(post(a1)), v.sequencerOf(n.A)
	v.shows("cross-safe", a1)
	v.shows("cross-unsafe", b1)
	dead(nodes[0])
	v.endpoints[n.S].LagFor(time.Second/2, batch)
	replace(batch)
	rewind(nodes, a1, a1.Parent)
	cause := time.Now()
	must(t, sequencer.AnnounceRewind(t.Context(), n.A.ID, a1.Block, a1.Block))
	v.isInvalidBy(cause, b1)
}

// Two voters see A's sequencer's node stay low, and their notice waits for settlement. The third hears only the replicas.
func TestAttackNoVoterSaysValidWhileALowHeadWaitsForSettlement(t *testing.T) {
	n := newNetwork(t)
	voters := n.found(3)
	nodes := n.threeNodes(n.A, voters...)
	isCut := n.severable(nodes[0], voters[2])
	start(voters...)
	a1, b1 := n.pair()
	voters[2].shows("cross-unsafe", b1)
	time.Sleep(time.Second)
	isCut.Store(true)
	rewind(nodes, a1, a1.Parent)
	cause := time.Now()
	time.Sleep(7500 * time.Millisecond)
	n.withholdSettlement(voters...)
	voters[2].isNotValidBy(cause, b1)
}

// A drops A1 to A3, and says so. The replicas are healthy, and keep the old branch. The sequencer's node makes up a branch on A1.
func TestAttackLateOneLiarSaysThatAnAnnouncementWasTakenBack(t *testing.T) {
	n, v, nodes := replicated(t)
	a1, b1 := n.pair()
	above := grow(n.A, 2)
	v.shows("cross-unsafe", b1, above[1])
	nodes[0].Lag(a1.Child().Child())
	v.hears(n.A)
	rewind(nodes, above[1], a1.Parent)
	cause := time.Now()
	v.announces(a1, above[1])
	v.isInvalidBy(cause, b1)
}

// A rewinds in two steps, and builds a rival just before the low head's 8 s end. Settlement's node then hangs.
func TestAttackLateSettlementHangsAfterALowHeadInTwoSteps(t *testing.T) {
	p := newPaced(t, 1).run()
	a, b := p.source()
	cause := p.rewinds(a)
	time.Sleep(4 * time.Second)
	p.rewinds(a.Parent)
	time.Sleep(3500 * time.Millisecond)
	p.rebuilds(a.Parent)
	time.Sleep(time.Until(cause.Add(8 * time.Second)))
	cut(p.S, p.validators...)
	p.validators[0].fellsInTime(b, cause)
}

// One of settlement's nodes is dead. Each of the others answers for 0.4 s in every 2.9 s, and never at the same time.
func TestAttackLateSettlementsNodesAnswerBrieflyInTurn(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	nodes := n.threeNodes(n.S, v)
	a1, b1 := n.pair()
	v.start().shows("cross-unsafe", b1)
	for _, e := range nodes {
		dead(e)
	}
	defer n.keepProducing(n.S, time.Second)()
	go func() {
		for sleep.For(t.Context(), 1700*time.Millisecond) {
			for _, e := range nodes[:2] {
				e.Heal()
				time.Sleep(400 * time.Millisecond)
				dead(e)
				time.Sleep(200 * time.Millisecond)
			}
		}
	}()
	time.Sleep(3 * time.Second)
	replace(a1)
	v.isInvalidBy(time.Now(), b1)
}

// Settlement's node hangs. The only voter runs for 0.9 s at a time, and is paused for 0.35 s in between.
func TestAttackLateBriefPausesWhileSettlementHangs(t *testing.T) {
	if known.Bug(t, "C-restart", `LATE: B1 is not invalid after`) {
		return
	}
	n, v := alone(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	cut(n.S, v)
	time.Sleep(2 * time.Second)
	replace(a1)
	for running := time.Duration(0); v.standing(b1) != "invalid"; running += 900 * time.Millisecond {
		if running > cascadeBound {
			t.Fatalf("LATE: B1 is not invalid after %v with a quorum", running)
		}
		v.pause()
		time.Sleep(350 * time.Millisecond)
		v.wake()
		time.Sleep(900 * time.Millisecond)
	}
}
