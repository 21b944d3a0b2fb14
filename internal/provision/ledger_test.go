package provision

import (
	"errors"
	"strings"
	"testing"

	"github.com/meridian-network/belay/test/chaintest"
)

// outOfTheSearch adds more blocks to settlement than the search for anchors reads.
func (h *history) outOfTheSearch() { h.idle(searchBlocks + 2*blocksPerStep) }

// leave has chain 0 replace its blocks from a number on, and returns the first that it left.
func (h *history) leave(from int) (left *chaintest.Block) {
	left = h.blocks[0][from]
	for k := from; k < len(h.blocks[0]); k++ {
		h.blocks[0][k] = left.Chain.Move(h.blocks[0][k-1].Child())
	}
	return left
}

func (h *history) refuses(saying string) {
	h.t.Helper()
	if err := h.findAnchors(); err == nil || !strings.Contains(err.Error(), saying) {
		h.t.Fatalf("the anchor is %d, and the error does not say %q: %v", h.network.Chains[0].Anchor.Number, saying, err)
	}
}

func (h *history) asksAbout(left *chaintest.Block) {
	h.t.Helper()
	err := h.findAnchors()
	if asked, _ := errors.AsType[LeftError](err); len(asked.Left) != 1 || asked.Left[0].First != left.Block {
		h.t.Fatalf("the operator is asked about %+v, and not about %v: %v", asked.Left, left, err)
	}
}

func TestAChainWithAnOldGapIsAnchoredOnceItHasPostedTheMissingBlocks(t *testing.T) {
	t.Parallel()
	h := newHistory(t, 20)
	h.post(0, 1, 3)
	h.post(0, 6, 7)
	h.outOfTheSearch()
	h.post(0, 8, 9)
	h.post(1, 1, 20)
	h.finalize()
	h.refuses("post its blocks from 4 on")
	h.post(0, 4, 12)
	h.finalize()
	h.want([2]int{12, 20}, [2]int{12, 20})
}

func TestChainsWithALongHistoryAreAnchored(t *testing.T) {
	t.Parallel()
	h := newHistory(t, 120)
	for k := 2; k <= 110; k++ { // It began late, and has a batch on each side of every step of the reading.
		h.post(0, k, k)
	}
	h.post(0, 2, 3)
	h.post(1, 1, 3)
	h.blocks[1][0].Chain.Finalize(h.blocks[1][3]) // It has been idle since.
	h.outOfTheSearch()
	h.post(0, 111, 120)
	h.finalize()
	h.want([2]int{120, 3}, [2]int{120, 3})
}

func TestTheOperatorIsAskedAboutALeftBlockHoweverOld(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ firstPosted, left, otherFinal int }{
		"below the anchor":                        {1, 2, 20},
		"above the anchor":                        {1, 4, 3},
		"on which its first batch had been built": {6, 6, 20},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := newHistory(t, 20)
			h.post(0, c.firstPosted, 7)
			left, rebuilt := h.blocks[0][c.left], min(c.left, 4)
			h.leave(rebuilt)
			h.outOfTheSearch()
			h.post(0, rebuilt, 9)
			h.post(1, 1, c.otherFinal)
			h.finalize()
			h.asksAbout(left)
		})
	}
}

// Settlement's first blocks are two days older than the chains, and its nodes have dropped them.
func TestSettlementIsNotReadFromLongBeforeTheChainsBegan(t *testing.T) {
	t.Parallel()
	h := newHistoryAt(t, 20, 1_000_000-2*maxLeadSeconds)
	h.idle(300)
	var ancient []*chaintest.Block
	for b := h.settlement.Head(); b != nil; b = b.Parent {
		ancient = append(ancient, b)
	}
	h.settlement.Move(h.settlement.Head().ChildAt(1_000_000 - maxLeadSeconds))
	h.post(0, 1, 3)
	h.outOfTheSearch()
	h.post(0, 6, 9)
	h.post(1, 1, 20)
	h.finalize()
	h.settlement.Forget(ancient[1:]...)
	h.refuses("post its blocks from 4 on")
}

func TestOnlyAnOperatorCanVouchForWhatSettlementsNodesHaveDropped(t *testing.T) {
	t.Parallel()
	h := newHistory(t, 20)
	h.post(0, 1, 3)
	dropped := h.settlement.Head()
	h.outOfTheSearch()
	h.post(0, 4, 9)
	h.post(1, 1, 20)
	h.finalize()
	h.settlement.Forget(dropped)
	h.refuses("--trust-through")
	h.trusted = h.settlement.Head().Number + 1
	h.refuses("cannot be trusted")
	h.trusted = dropped.Number
	h.refuses("nothing shows that the blocks below 4 were posted")
	h.trusted = h.settlement.Head().Number - 1
	h.want([2]int{9, 20}, [2]int{9, 20})
}

// What the operator vouches for is true. The fault comes afterwards, with the chain's next batch or with its nodes' finalized tag.
func TestWhatFollowsTheTrustedBatchesMustExtendThem(t *testing.T) {
	t.Parallel()
	for name, afterwards := range map[string]func(h *history) (judge func()){
		"a gap": func(h *history) func() {
			h.post(0, 6, 9)
			return func() { h.refuses("post its blocks from 4 on") }
		},
		"a finalized tag": func(h *history) func() {
			h.blocks[0][0].Chain.Finalize(h.blocks[0][9])
			return func() { h.refuses("post its blocks from 4 on") }
		},
		"a rival": func(h *history) func() {
			left := h.leave(2)
			h.post(0, 2, 9)
			return func() { h.asksAbout(left) }
		},
		"the next batch": func(h *history) func() {
			h.post(0, 4, 9)
			return func() { h.want([2]int{9, 20}, [2]int{9, 20}) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := newHistory(t, 20)
			h.post(0, 1, 3)
			h.idle(2 * blocksPerStep)
			h.trusted = h.settlement.Head().Number
			h.outOfTheSearch()
			judge := afterwards(h)
			h.post(1, 1, 20)
			h.finalize()
			judge()
		})
	}
}
