package verdict

import (
	"testing"
	"time"
)

// The consumer names block 3. The chain builds on that block once, and then leaves it before anyone has looked.
func TestABlockThatStoodAfterItsConsumerIsASuccessorThoughItsNodesHaveLeftIt(t *testing.T) {
	for name, c := range map[string]struct {
		builtAfter, trailsBy time.Duration
		settlementIsDead     bool
		found                bool
	}{
		"a sign of life":                   {builtAfter: 2500 * time.Millisecond, found: true},
		"its node may have been trailing":  {builtAfter: MaxLag / 2},
		"it was built before the consumer": {builtAfter: 2500 * time.Millisecond, trailsBy: 3 * time.Second},
		"a batch may have had the log":     {builtAfter: 2500 * time.Millisecond, settlementIsDead: true},
	} {
		s := newStepScene(t, modelBlockTime, 0)
		search := SuccessorOf(s.now)
		s.givesNothing(c.builtAfter, "at first")
		s.head = s.child(s.head, s.now.Add(-c.trailsBy))
		s.givesNothing(2*tick, "as it builds")
		if s.head = s.rival(3); c.settlementIsDead {
			s.settlementHead = nil
		}
		for range 3 * MaxLag / tick {
			s.look()
			search.Look(s.state.Chain(0), 3, &s.nodes, s.settlement, s.now)
		}
		if found := search.Found() == s.blocks[3].Block(); found != c.found {
			t.Errorf("%s: that it is found is %v", name, found)
		}
	}
}

// The consumer draws on a sibling of block 3, which is posted while settlement is unheard. So the chain is only off the posted branch
// when it builds on block 3. It goes back, its node hangs, and settlement drops the batch. The sibling never fell.
func TestABlockThatABatchHasDisplacedIsNoSuccessorOnceTheBatchIsDropped(t *testing.T) {
	s := newStepScene(t, modelBlockTime, 0)
	search, posted, unheard := SuccessorOf(s.now), s.rival(3), s.settlementHead
	look := func() { search.Look(s.state.Chain(0), 3, &s.nodes, s.settlement, s.now) }
	s.settlementHead = nil
	s.givesNothing(2500*time.Millisecond, "at first")
	s.head = s.child(s.head, s.now)
	s.givesNothing(2*tick, "as it builds")
	if look(); search.Found() != noBlock {
		t.Fatal("it is found before settlement is read")
	}
	s.settlementHead = unheard
	s.post(s.blocks[1], s.blocks[2], posted)
	s.apply(s.displaces())
	s.head = s.child(posted, s.now)
	s.givesNothing(MaxLag, "as it goes back")
	s.head = nil
	s.givesNothing(2*MaxLag, "as its node hangs")
	s.dropBatch()
	for range 3 * MaxLag / tick {
		s.givesNothing(tick, "with no batch")
		look()
	}
	if c := s.state.Chain(0); !c.IsLive(posted.Block()) || c.Posted() >= 3 {
		t.Fatal("the sibling is not live and unposted")
	}
	if search.Found() == s.blocks[3].Block() {
		t.Error("the displaced block is found, and would refute a sound consumer")
	}
}
