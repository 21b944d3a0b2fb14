package stories

import (
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meridian-network/belay/test/chaintest"
)

// While the cluster is down, A1 is posted and becomes final, and A leaves it. Reading settlement up to that batch takes over 7 s.
func TestSettlement_CatchingUpWithSettlementRollsBackNothingPosted(t *testing.T) {
	for _, how := range []string{"a rival", "an announcement", "an announcement after a restore"} {
		t.Run(how, func(t *testing.T) {
			n, v := alone(t)
			a1, b1 := n.pair()
			v.shows("cross-unsafe", b1)
			sequencer, backup := v.sequencerOf(n.A), filepath.Join(t.TempDir(), "backup")
			v.saveBackup(backup)
			v.kill()
			grow(n.S, 255)
			n.S.Finalize(n.S.Add(post(a1), post(b1)))
			restored := strings.HasSuffix(how, "restore")
			if restored {
				v.restoreFrom(backup)
			} else if how == "a rival" {
				replace(a1)
			}
			delay(v.endpoints[n.S], chaintest.Receipts, 450*time.Millisecond)
			if v.start(); restored {
				v.confirm()
			}
			if how != "a rival" {
				_ = sequencer.AnnounceRewind(t.Context(), n.A.ID, a1.Block, a1.End()) // It may be told to try again.
			}
			v.shows("finalized", b1, a1)
		})
	}
}

// While the cluster is down, A1 is posted and becomes final, and A leaves it. Settlement's nodes are so far
// away that the walk down from its head takes over 5 s.
func TestSettlement_ALongWalkDownSettlementRollsBackNothingPosted(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	nodes := n.threeNodes(n.S, v)
	a1, b1 := n.pair()
	v.start().shows("cross-unsafe", b1)
	v.kill()
	n.S.Finalize(n.S.Add(post(a1), post(b1)))
	grow(n.S, 1900)
	for _, e := range nodes {
		delay(e, chaintest.Everything, 150*time.Millisecond)
	}
	replace(a1)
	v.start().shows("cross-safe", b1)
}

func TestSettlementsBlocksAreReadSideBySideAfterAnOutage(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	grow(n.S, 64)
	var reading atomic.Int64
	var together atomic.Bool
	v.endpoints[n.S].Tamper(chaintest.Receipts, func(reply string) string {
		defer reading.Add(-1)
		if reading.Add(1) >= 4 {
			together.Store(true)
		}
		time.Sleep(300 * time.Millisecond)
		return reply
	})
	v.start()
	waitFor(t, "several blocks to be read at once", together.Load)
}

func TestSettlementBacklogLongerThanIsReadAtOnceRollsBackNothingPosted(t *testing.T) {
	n, v := alone(heavy(t))
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	v.pause()
	grow(n.S, 2*pastWhatIsKept)
	n.S.Finalize(n.S.Add(post(a1), post(b1)))
	replace(a1)
	v.wake()
	v.shows("finalized", a1, b1)
}

func TestSettlement_CatchingUpAfterALongAbsence(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	v.stop()

	// More of everything than one record holds, after a rollback that nobody saw.
	rival := n.A.Move(a1.Parent.Child(emit("other")))
	n.B.Move(b1.Parent)
	n.S.Add(post(rival))
	var a []*block
	for range 300 {
		a = append(a, grow(n.A, 7)...)
		n.S.Add(post(a[len(a)-7:]...))
	}
	consumer := n.B.Add(consume(a[0].Message(0)), consume(a[len(a)-1].Message(0)))
	n.S.Finalize(n.S.Add(post(consumer)))

	v.start()
	for k := 0; k < len(a); k += 100 {
		waitFor(t, "progress", func() bool { return v.status().Chains[0].Heads.Finalized.Number >= a[k].Number })
	}
	v.shows("finalized", consumer)
	v.says(a[1000].Message(0), "valid finalized")
}

func TestSettlementBlocksTooLargeForOneRecordGoInSeveral(t *testing.T) {
	n, voters := threeVoters(heavy(t))
	a1 := n.A.Add(hello)
	stray := a1.Parent.Child().Child()
	junk := func(blocks int) chaintest.Log { return post(slices.Repeat([]*block{stray}, blocks)...) }

	// The second is nearly the largest that a record can hold.
	n.S.Move(n.S.Head().Child(junk(16_000)).Child(junk(120_000), post(a1)))
	for _, v := range voters {
		v.shows("cross-safe", a1)
	}
}
