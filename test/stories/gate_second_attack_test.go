package stories

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meridian-network/belay/test/chaintest"
)

// withholdSettlement gives settlement a block that some validators cannot read until it is released. No block falls as unposted meanwhile.
// The block posts one of A's that counts for nothing, so that its header does not show it to be harmless.
func (n *network) withholdSettlement(validators ...*node) (release func()) {
	for _, v := range validators {
		v.endpoints[n.S].Hold(chaintest.Receipts)
	}
	n.S.Add(n.idleBatch())
	return func() {
		for _, v := range validators {
			v.endpoints[n.S].Heal()
		}
	}
}

// idleBatch is a batch of A that extends nothing, and is ignored.
func (n *network) idleBatch() chaintest.Log {
	return post(chaintest.New("A", 1, genesisTime+1).Add())
}

// The first voter has read A1's batch, which waits behind a block that it has not. Settlement's node
// restarts behind before the others have seen those blocks, so to them it seems healthy.
func TestNoFalseNoticeOfABlockWhoseBatchOnlyAnotherVoterSawBeforeItsNodeFellBehind(t *testing.T) {
	for name, drop := range map[string]func(a1 *block, voters []*node){
		"a rival": func(a1 *block, _ []*node) { replace(a1) },
		"an abandon": func(a1 *block, voters []*node) {
			for _, v := range voters {
				refusesAll(v.endpoints[a1.Chain])
			}
			for began := time.Now(); time.Since(began) < 6*time.Second && voters[1].abandon(a1.Chain) != nil; {
				time.Sleep(5 * lookPace)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			n, voters := threeVoters(t)
			a1, b1 := n.pair()
			v, old := voters[0], n.S.Head()
			for _, v := range voters {
				v.shows("cross-unsafe", b1)
				v.hears(n.S)
			}
			for _, other := range voters[1:] {
				other.endpoints[n.S].Lag(old)
			}
			unread := old.Child(n.idleBatch())
			v.endpoints[n.S].Tamper(chaintest.Calls(`Receipts","params":["`+unread.Hash.Hex()), func(string) string { return "" })
			n.S.Move(unread.Child(post(a1), post(b1)))
			v.meetsFault(n.S, 3)
			time.Sleep(time.Second)
			v.endpoints[n.S].Lag(old)
			drop(a1, voters)
			v.outlasts(6*time.Second, b1)
			for _, v := range voters {
				v.endpoints[n.S].Lag(nil)
				v.endpoints[n.S].Heal()
			}
			v.shows("cross-safe", b1)
		})
	}
}

// This is TestARollbackFellsNoConsumerThatCameAfterTheBatch, but C1 is slow to be read.
func TestARollbackFellsNoConsumerThatCameAfterTheBatchAndIsReadLate(t *testing.T) {
	n, v := alone(t)
	a1 := n.A.Add(hello)
	v.shows("cross-unsafe", a1)
	first := n.S.Head().Child(n.idleBatch())
	batch, served := first.Child(post(a1)), new(atomic.Bool)
	v.endpoints[n.S].Tamper(chaintest.Receipts, func(reply string) string {
		if !served.Load() || strings.Contains(reply, batch.Hash.Hex()) {
			return ""
		}
		return reply
	})
	v.endpoints[n.C].Hold(chaintest.Receipts)
	n.S.Move(first)
	replace(a1)
	v.hears(n.A)
	time.Sleep(2 * time.Second)
	n.S.Move(batch)
	time.Sleep(1200 * time.Millisecond)
	c1 := n.C.Add(consume(a1.Message(0)))
	v.shows("needs receipts C1", c1)
	served.Store(true)
	v.outlasts(2*time.Second, c1)
	v.endpoints[n.C].Heal()
	v.outlasts(2*time.Second, c1)
	v.endpoints[n.S].Heal()
	v.shows("cross-unsafe", c1)
}

// A drops A2, goes back to it, and builds nothing. It then drops A1 and A2.
func TestAnAnnouncementCountsThoughItsLastBlockHasFallenBefore(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	a2 := n.A.Add(hello)
	v.shows("cross-unsafe", b1, a2)
	sequencer := v.sequencerOf(n.A)
	n.A.Move(a1)
	must(t, sequencer.AnnounceRewind(t.Context(), n.A.ID, a2.Block, a2.Block))
	n.A.Move(a2)
	v.hears(n.A)
	n.A.Move(a1.Parent)
	must(t, sequencer.AnnounceRewind(t.Context(), n.A.ID, a1.Block, a2.Block))
	if got := v.standing(b1); got != "invalid" {
		t.Fatalf("the call has returned, and B1 is %s", got)
	}
}

// A replaces A2 and A3 with one block. Before that is reported, it drops A1 and the new block.
func TestAnAnnouncementCountsThoughItsLastBlockIsARivalThatIsNotYetAgreed(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	above := grow(n.A, 2)
	v.shows("cross-unsafe", b1, above[1])
	sequencer, rival := v.sequencerOf(n.A), replace(above[0])
	n.A.Move(a1.Parent)
	must(t, sequencer.AnnounceRewind(t.Context(), n.A.ID, a1.Block, rival.Block))
	if got := v.standing(b1); got != "invalid" {
		t.Fatalf("the call has returned, and B1 is %s", got)
	}
}
