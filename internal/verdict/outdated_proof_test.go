package verdict

import (
	"testing"
	"time"
)

// The node is healthy, and trails by 0.8 s. The chain goes back to the block, a consumer draws on that, and the node dies just before it would show the return.
func TestAProofInvalidatesNoConsumerThatCameWhileItsLastNodeTrailed(t *testing.T) {
	s := newStepScene(t, 0, 0)
	s.addConsumingChain()
	s.head = s.rebuilt(3)
	s.givesNothing(MaxLag*7/10, "at first")
	consumer := s.consume()
	s.givesNothing(MaxLag*8/10, "while the node trails")
	s.head = nil
	if record := s.await(2 * MaxLag); record != nil {
		s.apply(record)
	}
	if !s.state.Chain(1).IsLive(consumer) {
		t.Error("a consumer that came after the return has fallen")
	}
}

// The chain drops nothing. Its node is a block lower, but for a moment that this validator misses. A peer sees that, and gives its word every 50 ms.
func TestALowHeadThatAPeerSawRiseIsNoRollback(t *testing.T) {
	const ms, wordPace = time.Millisecond, 50 * time.Millisecond
	for name, c := range map[string]struct {
		rises, falls, roundTrip time.Duration
		cut                     bool
	}{
		"the link is cut as the 8 s end": {rises: 7700 * ms, falls: 8400 * ms, roundTrip: tick, cut: true},
		"it is between two of its polls": {rises: 6100 * ms, falls: 6550 * ms, roundTrip: 550 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStepScene(t, 0, 0)
			began, peer := s.now, Nodes{Agree: 1, Readings: []*Reading{s.nodes.Readings[0]}}
			headAt := func(at time.Duration) *treeBlock {
				if c.rises <= at && at < c.falls {
					return s.blocks[3]
				}
				return s.blocks[2]
			}
			s.head = nil
			for at := time.Duration(0); at < c.falls+lowHeadLasts; at = s.now.Sub(began) {
				peer.Readings[0] = read(peer.Readings[0], headAt(at), s.agreed(), s.now)
				if own, asked := s.nodes.Readings[0], at-c.roundTrip; asked >= 0 && at%c.roundTrip == 0 && (!c.cut || headAt(asked) == s.blocks[2]) {
					s.nodes.Readings[0] = own.Next(replyOf(own, headAt(asked), s.agreed(), began.Add(asked), s.now), s.agreed())
				}
				if at%wordPace == 0 {
					s.nodes = *s.nodes.WatchedBy(peer.Lows(s.now), s.now, s.now)
				}
				if s.await(tick) != nil {
					t.Fatalf("after %v, a block that its chain never dropped falls", at)
				}
			}
		})
	}
}
