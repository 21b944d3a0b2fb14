//go:build floods

package stories

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/test/chaintest"
)

// Settlement is dead, and so is A's sequencer's node. Only one voter hears A's replicas. All that it sends to a reader takes 4.5 s. The reader has a quorum by the other two.
// A stall lets those decide, and then nothing goes wrong.
func TestAttackAnAnnouncementIsLeftToAVoterThatWaitsForADistantReader(t *testing.T) {
	thrice(t, func(n *network) {
		all, between := n.foundLinked(3, 1)
		nodes := map[*node][]*chaintest.Endpoint{}
		for _, v := range all {
			nodes[v] = n.threeNodes(n.A, v) // These stand for four links to each node.
		}
		a1, b1 := n.startWithPair(all...)
		voters, reader := leaderFirst(all[:3]), all[3]
		between.slowToReach(4500*time.Millisecond, reader, voters[2])
		for _, v := range all {
			refusesAll(v.endpoints[n.S])
			refusesAll(nodes[v][0])
			if v != voters[2] {
				refusesAll(nodes[v][1])
				refusesAll(nodes[v][2])
			}
		}
		for _, v := range all {
			rewind(nodes[v], a1, a1.Parent)
		}
		waitFor(n.t, "the nodes to be missed", voters[0].hadItsChance())
		go voters[0].sequencerOf(n.A).AnnounceRewind(n.t.Context(), n.A.ID, a1.Block, a1.Block) //nolint:errcheck // The story watches what comes of it.
		voters[0].fellsAtAll(b1)
	})
}
