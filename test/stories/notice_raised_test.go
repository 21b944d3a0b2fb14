package stories

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
)

// B's agents have stopped it for a rebuild, so its node looks frozen. Then the batch of an earlier sibling lands.
// They start B again only once they have an order, so the order must not wait for B to move.
func TestNotice_AChainThatItsAgentsHaveStoppedKeepsItsOrderWhenABatchLands(t *testing.T) {
	const unknown = "that chain's nodes do not show this validator whether a rebuild is still owed; ask another, or seal without messages"
	n, v := alone(t, func(v *node) { v.follows(v.B).BlockTime = 2 * time.Second })
	sibling := n.B.Head().Child(emit("sibling"))
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	replace(a1)
	defer n.S.KeepFilling(t)()
	v.owes(n.B, "B0")
	n.B.Pause()
	n.S.Add(post(sibling))
	v.owes(n.B, unknown)

	agent, record := v.sequencerOf(n.B), api.RebuildRecord{FirstReplaced: b1.Block, RebuildOn: b1.Parent.Block, Writer: "agent"}
	writes := func(stage api.RebuildStage) {
		change := api.RebuildRecordChange{ChainID: n.B.ID, After: record.Version}
		record.Version, record.Stage = record.Version+1, stage
		change.Record = record
		must(t, agent.SetRebuildRecord(t.Context(), change))
	}
	for _, stage := range []api.RebuildStage{api.StageStopping, api.StageReplacing} {
		writes(stage)
		v.owes(n.B, sibling.String())
	}

	// The record explains only why the node stands still. The node must show that B is yet to obey.
	v.endpoints[n.B].Hold(chaintest.Everything)
	v.owes(n.B, unknown)
	v.endpoints[n.B].Heal()
	v.owes(n.B, sibling.String())
	writes(api.StageClosed)
	v.owes(n.B, unknown)
}
