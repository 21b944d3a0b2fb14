package stories

import (
	"context"
	"testing"
	"time"

	"github.com/meridian-network/belay/test/chaintest"
)

// backOnFallen has A drop A2, and say so. It then goes back to A2, and builds nothing. So an announcement of A1 and A2 looks like a late copy.
func backOnFallen(t *testing.T) (v *node, sequencersNode *chaintest.Endpoint, b1 *block, announce func(limit time.Duration) error) {
	n, v, nodes := replicated(t)
	a1, b1 := n.pair()
	a2 := n.A.Add(hello)
	v.shows("cross-unsafe", b1, a2)
	sequencer := v.sequencerOf(n.A)
	n.A.Move(a1)
	must(t, sequencer.AnnounceRewind(t.Context(), n.A.ID, a2.Block, a2.Block))
	n.A.Move(a2)
	return v, nodes[0], b1, func(limit time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), limit)
		defer cancel()
		return sequencer.AnnounceRewind(ctx, n.A.ID, a1.Block, a2.Block)
	}
}

// Its sequencer's node dies, and A drops A1. The replicas keep the old branch, so no node shows that.
func TestAnAnnouncementThatLooksLikeALateCopyCountsThoughTheSequencersNodeIsDead(t *testing.T) {
	v, sequencersNode, b1, announce := backOnFallen(t)
	sequencersNode.Hold(chaintest.Everything)
	if err := announce(10 * time.Second); v.standing(b1) != "invalid" {
		t.Errorf("10 s after the announcement, B1 is %s, and the call gave %v", v.standing(b1), err)
	}
}
