package stories

import (
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/test/chaintest"
)

// A rebuilds a block, and its first log reappears. B's pool has a log of the new block, and that one with the old hash.
func TestDeclarationOfADraftWithAReappearedLogFellsNothing(t *testing.T) {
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
	var decision client.Decision
	waitFor(t, "leave to seal", func() bool {
		decision = sequencer.BeforeSeal(t.Context(), draft)
		return decision.Action == client.Seal
	})
	v.endpoints[n.B].Hold(chaintest.Receipts)
	sealed := n.B.Add(chaintest.Consume(rebuilt.Message(1)), chaintest.Consume(old.Message(0)))
	v.meetsFault(n.B, 1)
	must(t, sequencer.DeclareLinks(t.Context(), n.B.ID, decision.Declaration(sealed.Block)))
	v.endpoints[n.B].Heal()
	n.A.Add()
	v.shows("cross-unsafe", sealed)
}
