package verdict

import (
	"testing"

	"github.com/meridian-network/belay/internal/safety"
)

// The validator is cut off from the chain, which goes back to the block at once. A consumer draws on that while the last reply still counts.
func TestAProofInvalidatesNoConsumerThatCameJustAfterTheChainWasLastHeard(t *testing.T) {
	s := newStepScene(t, 0, 0)
	s.addConsumingChain()
	next := s.child(s.settlementHead, s.now)
	s.head, s.settlementHead = s.rebuilt(3), next
	s.givesNothing(2*MaxLag, "while settlement's block is read")
	s.head = nil
	s.givesNothing(MaxLag/2, "once the chain is not heard")
	consumer := s.consume()
	s.givesNothing(2*MaxLag, "after the consumer")
	s.record(next)
	if record := s.await(2 * MaxLag); record != nil {
		s.apply(record)
	}
	if !s.state.Chain(1).IsLive(consumer) {
		t.Error("a consumer that came after the last reply has fallen")
	}
}

// A block that returns has its links at once, with no digest, and counts as a new consumer. One chain stands for several that take turns.
func TestConsumersThatKeepReturningDoNotPutOffTheirSourcesFall(t *testing.T) {
	s := newStepScene(t, 0, 0)
	s.addConsumingChain()
	consumer := s.consume()
	s.head = s.rebuilt(3)
	for range 8 {
		if record := s.await(MaxLag / 2); record != nil {
			s.apply(record)
			return
		}
		closed, tip := s.gate.Chain(s.state, 0, &s.nodes, s.settlement, s.now).Closed, s.child(nil, s.now)
		if s.state.Chain(1).IsLive(consumer) {
			s.apply(&safety.Fall{Chain: 1, Settlement: s.state.Basis(1).Settlement, First: consumer, Newest: s.state.Newest()})
		}
		back := &safety.Head{Chain: 1, Revision: s.state.Chain(1).Revision(), Base: s.blocks[0].Block(), Headers: []safety.Header{{Hash: consumer.Hash, Time: 1 << 40}, {Hash: tip.Hash, Time: 1 << 40}}}
		if !Reopens(s.state, back, func(chain int) uint64 { return []uint64{closed, 0}[chain] }) {
			s.apply(back)
		}
	}
	t.Error("the source has not fallen in 4 s")
}
