//go:build floods

package stories

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/test/chaintest"
)

// A drops nothing, and its sequencer's node stays two blocks lower. A1 is posted within those 8 s, in a block that is slow to be read.
// So that node is below the settled head, and shows no rollback.
func TestAttackALowHeadUnderABatchThatIsReadLateFellsNoBlockAboveThat(t *testing.T) {
	n, v, nodes := replicated(t)
	a1 := n.A.Add(hello)
	_, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	v.hears(n.A)
	nodes[0].Lag(a1.Parent)
	time.Sleep(5 * time.Second)
	v.endpoints[n.S].Hold(chaintest.Receipts)
	n.S.Add(post(a1))
	v.outlasts(6*time.Second, b1)
	v.endpoints[n.S].Heal()
	v.outlasts(3*time.Second, b1)
}

// A never drops A1. Its sequencer's node is a block lower for 7.5 s, and catches up for a moment while the only voter is paused.
func TestAttackALowHeadRoseWhileTheOnlyVoterWasBrieflyPaused(t *testing.T) {
	n, v, nodes := replicated(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	v.hears(n.A)
	nodes[0].Lag(a1.Parent)
	time.Sleep(7500 * time.Millisecond)
	v.pause()
	nodes[0].Lag(nil)
	time.Sleep(600 * time.Millisecond)
	nodes[0].Lag(a1.Parent)
	v.wake()
	v.outlasts(4*time.Second, b1)
}

// takenBackLongAgo has A take an announcement back at once, and build nothing. Settlement then cannot be read for 11 s.
func takenBackLongAgo(t *testing.T) (v *node, b1 *block, release func()) {
	n, v := alone(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	release = n.withholdSettlement(v)
	n.A.Move(a1.Parent)
	v.announces(a1, a1)
	v.hears(n.A)
	n.A.Move(a1)
	v.outlasts(11*time.Second, b1)
	return v, b1, release
}

func TestAttackAnAnnouncementThatWasTakenBackLeavesNoDoubt(t *testing.T) {
	v, b1, release := takenBackLongAgo(t)
	release()
	v.isInvalidBy(time.Now(), b1)
	a1 := v.A.Head()
	v.reachesIn(recoveryBound, "cross-unsafe", v.A.Add(), a1)
}
