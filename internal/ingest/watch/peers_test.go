package watch

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/meridian-network/belay/internal/verdict"
)

// The peer trails the agreed log, and still reads a node that the operator has removed.
func TestAPeersRepliesAreNoEvidenceUnderLaterSettings(t *testing.T) {
	ofPeer, ofAsker := uselessNodes(t), uselessNodes(t)
	synctest.Test(t, func(t *testing.T) {
		peer, asker := NewSettlement(agreedOn(t), ofPeer, quiet), NewSettlement(agreedOn(t), ofAsker, quiet)
		asker.AskRelay = func(ctx context.Context, _ string, _ int, _ bool) (verdict.Relayed, error) {
			for _, p := range peer.watched.Load().pollers {
				reply := verdict.Reply{Tip: settlement, Asked: time.Now(), Answered: time.Now()}
				peer.publish(p, reply, peer.agreed(peer.Replica.Load().State))
			}
			return peer.Relay(ctx)
		}
		goesByPeer := func() bool {
			asker.askRelay(t.Context(), relay{peer: "peer", hearing: reached}, time.Now())
			return asker.Evidence().Readings[0].Node == ofPeer.Nodes().Nodes[0].ID()
		}
		peer.InForce.Store(1)
		if asker.InForce.Store(1); !goesByPeer() {
			t.Fatal("they are none even under the same")
		}
		if asker.InForce.Store(2); goesByPeer() {
			t.Error("they are")
		}
		if peer.InForce.Store(2); !goesByPeer() {
			t.Error("they are none once the peer has caught up")
		}
	})
}
