package stories

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
)

// A voter is down, so the cluster stays on 659892ff's rules. By those, a retirement invalidates all that waits for its chain.
func TestUpgrade_NoRetirementByTheOldRulesInvalidatesTheConsumerOfASafeBlock(t *testing.T) {
	forEachSaved(t, "testdata/releases/derived", newSavedDerivedCluster, func(t *testing.T, c *savedDerivedCluster) {
		c.install(c.nodes...)
		defer c.keepProducing(c.S, 300*time.Millisecond)()
		start(c.nodes...)
		c.nodes[2].kill()
		for _, v := range c.nodes {
			refusesAll(v.endpoints[c.A])
		}
		v := c.nodes[0]
		_, _ = v.admin.VoidBlock(t.Context(), api.VoidRequest{ChainID: c.A.ID, Hash: c.A.Head().Hash, Reason: "dead"})
		unheard := c.A.Move(c.source.Child().Child(hello))
		c.derive(unheard)
		consumer := c.B.Move(c.orphan.Parent.Child(consume(unheard.Message(0))))
		v.shows("needs source A3", consumer)

		t.Log(v.retireByForce(c.A)) // A refusal is no wrong answer.
		v.neverShows(2*time.Second, "invalid", consumer)
	})
}
