package verdict

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/safety"
)

// Healthy nodes may trail by a second. So the batch may have been dropped, and the chain be on its own block, when the consumer comes.
func TestAConflictInvalidatesAConsumerOnlyOnceItIsKnownToHaveOutlastedIt(t *testing.T) {
	for name, c := range map[string]struct {
		settlementBlockTime time.Duration
		followsItsBatch     bool
	}{
		"settlement holds the batch":       {0, false},
		"the chain shows the posted block": {12 * time.Second, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStepScene(t, 0, c.settlementBlockTime)
			s.addConsumingChain()
			rival := s.rival(3)
			if s.post(s.blocks[1], s.blocks[2], rival); c.followsItsBatch {
				s.head = rival
			}
			s.givesNothing(MaxLag*7/10, "at first")
			consumer := s.consume()
			s.givesNothing(MaxLag*9/10, "while the nodes may trail the consumer")
			fall := s.gives(MaxLag / 2).(*safety.Fall)
			if s.apply(fall); fall.Posted != rival.Block() || s.state.Chain(1).IsLive(consumer) {
				t.Errorf("the gate gives %+v, and not a conflict that invalidates the consumer", fall)
			}
		})
	}
}
