package stories

import (
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/test/chaintest"
)

// A rebuilds a block, and its first log reappears. B's pool has a log of the new block, and that one with the old hash.
func TestDeclarationOfADraftWithAReappearedLogInvalidatesNothing(t *testing.T) {
	n, v := alone(t)
	sequencer, old := v.sequencerOf(n.B), n.A.Add(hello, chaintest.Emit("lost"))
	v.shows("cross-unsafe", old)
	rebuilt := n.A.Move(old.Parent.Child(hello, chaintest.Emit("second")))
	v.shows("cross-unsafe", rebuilt)
	v.says(rebuilt.Message(1), "valid cross-unsafe")
	v.says(old.Message(0), "valid cross-unsafe")
	draft := client.Draft{ChainID: n.B.ID}
	for _, source := range []*block{rebuilt, old} {
		draft.Add(api.ChainBlock{ChainID: n.A.ID, Block: source.Block}, api.Answer{Notice: v.status().Notice})
	}
	v.sealsAndDeclares(sequencer, draft, func() *block {
		return n.B.Add(chaintest.Consume(rebuilt.Message(1)), chaintest.Consume(old.Message(0)))
	})
}

// Belay never reads the block that had the log first. So it cannot know that a declaration of that block is false.
func TestDeclarationOfAnUnreadBlockWhoseLogReappearedInvalidatesNothing(t *testing.T) {
	n, v := alone(t)
	sequencer := v.sequencerOf(n.B)
	v.endpoints[n.A].Hold(chaintest.Receipts)
	old := n.A.Add(hello, chaintest.Emit("lost"))
	v.meetsFault(n.A, 1)
	waitFor(t, "the block to be agreed", func() bool {
		report, _ := v.client.BlockByNumber(t.Context(), n.A.ID, old.Number)
		return report.Block == old.Block
	})
	rebuilt := n.A.Move(old.Parent.Child(hello, chaintest.Emit("second")))
	n.A.Forget(old)
	n.A.Add()
	v.shows("rolled-back", old)
	v.stop()
	v.endpoints[n.A].Heal()
	v.start()
	v.shows("cross-unsafe", rebuilt)
	v.says(old.Message(0), "valid cross-unsafe")
	draft := client.Draft{ChainID: n.B.ID}
	draft.Add(api.ChainBlock{ChainID: n.A.ID, Block: old.Block}, api.Answer{Notice: v.status().Notice})
	v.sealsAndDeclares(sequencer, draft, func() *block { return n.B.Add(chaintest.Consume(old.Message(0))) })
}

// sealsAndDeclares has B declare a block before its receipts can be read. The block must stand.
func (v *node) sealsAndDeclares(sequencer *client.Client, draft client.Draft, seal func() *block) {
	var decision client.Decision
	waitFor(v.t, "leave to seal", func() bool {
		decision = sequencer.BeforeSeal(v.t.Context(), draft)
		return decision.Action == client.Seal
	})
	v.endpoints[v.B].Hold(chaintest.Receipts)
	sealed := seal()
	v.meetsFault(v.B, 1)
	must(v.t, sequencer.DeclareLinks(v.t.Context(), v.B.ID, decision.Declaration(sealed.Block)))
	v.endpoints[v.B].Heal()
	v.A.Add()
	v.shows("cross-unsafe", sealed)
}
