package verdict

import (
	"testing"
)

// The validator is cut off from the chain, which goes back to the block at once. A consumer draws on that while the last reply still counts.
func TestAProofFellsNoConsumerThatCameJustAfterTheChainWasLastHeard(t *testing.T) {
	s := newStepScene(t, 0, 0)
	s.addConsumingChain()
	next := s.child(s.settlementHead, s.now)
	s.head, s.settlementHead = s.rival(3), next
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
