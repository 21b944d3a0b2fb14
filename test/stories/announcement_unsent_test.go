package stories

import (
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/test/known"
)

// announcesUnsent demands the outcome of an announcement of blocks that the batcher never had.
func announcesUnsent(t *testing.T, sequencer *client.Client, first, last *block, want api.AnnounceOutcome) {
	t.Helper()
	rewind := client.Rewind{First: first.Block, Last: last.End(), Unsent: true}
	if got, err := sequencer.Announce(t.Context(), first.Chain.ID, rewind); err != nil || got.Outcome != want {
		t.Fatalf("the announcement got %+v, %v, want %s", got, err, want)
	}
}

// While settlement refuses requests, no block can fall by its word.
func TestAnnouncement_UnsentBlocksFallWithNoWordFromSettlement(t *testing.T) {
	n, voters := threeVoters(t)
	sequencer := voters[0].sequencerOf(n.A)
	a1, b1 := n.pair()
	for _, v := range voters {
		v.shows("cross-unsafe", b1)
		saysSlowDown(v.endpoints[n.S])
	}
	announcesUnsent(t, sequencer, a1, a1, api.OutcomeRolledBack)
	voters[1].told("rollback A1: A0 B0")
}

func TestAnnouncement_AFalseWordInvalidatesNoBlockWhoseBatchWasRead(t *testing.T) {
	n, v := alone(t)
	sequencer := v.sequencerOf(n.A)
	a1, _ := n.pair()
	a2, b2 := n.pair()
	n.S.Add(post(a1))
	v.shows("cross-safe", a1)
	v.shows("cross-unsafe", b2)
	announcesUnsent(t, sequencer, a1, a2, api.OutcomeRolledBack)
	announcesUnsent(t, sequencer, a1, a1, api.OutcomePosted)
	v.told("rollback A2: A1 B1")
}

// The consumer's replicas trail, so it is agreed only after the notice. Its source never rebuilds.
func TestAnnouncement_AConsumerThatOneNodeShowedBeforeTheNoticeFalls(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	nodes := n.threeNodes(n.B, v)
	a1 := n.A.Add(hello)
	v.start().shows("cross-unsafe", a1)
	nodes[1].Lag(n.B.Head())
	nodes[2].Lag(n.B.Head())
	n.B.Add(consume(a1.Message(0)))
	v.hears(n.B)
	n.A.Move(a1.Parent)
	announcesUnsent(t, v.sequencerOf(n.A), a1, a1, api.OutcomeRolledBack)
	nodes[1].Lag(nil)
	v.told("rollback A1: A0", "rollback A1: B0")
}

// The consumer is announced before Belay has seen it, so it is never read. Its source then falls, and it gets a child.
func TestAnnouncement_ADoomedBlockThatReturnsIsNeverReportedLive(t *testing.T) {
	n, v := alone(t)
	a1 := n.A.Add(hello)
	b1 := n.B.Head().Child(consume(a1.Message(0)))
	v.shows("cross-unsafe", a1)
	announcesUnsent(t, v.sequencerOf(n.B), b1, b1, api.OutcomeRolledBack)
	n.B.Move(b1)
	replace(a1)
	v.told("rollback A1: A0")
	waitFor(t, "B1 to be kept out", func() bool {
		report, err := v.client.BlockByNumber(t.Context(), n.B.ID, b1.Number)
		return isRetry(err) || (err == nil && report.Standing != api.Unknown)
	})
	n.B.Add()
	n.A.KeepFilling(t)
	waitFor(t, "the fall of B1", func() bool {
		report, err := v.client.BlockByNumber(t.Context(), n.B.ID, b1.Number)
		if err == nil && report.Standing == api.Live {
			t.Fatalf("B1 is reported as %+v", report)
		}
		return err == nil && report.Standing == api.InvalidBlock
	})
}

// A drops A1 before its node has shown it to Belay, so no notice undoes A1. B1 has the same timestamp, and has declared it.
func TestAnnouncement_AConsumerFallsAtOnceWithADeclaredBlockThatWasNeverAgreed(t *testing.T) {
	for _, agreed := range []string{"before", "after"} {
		t.Run("it is agreed "+agreed+" the announcement", func(t *testing.T) {
			n, v := alone(t)
			a1 := n.A.Head().Child(hello)
			b1 := n.B.Head().Child(consume(a1.Message(0)))
			links := []api.ChainBlock{{ChainID: n.A.ID, Block: a1.Block}}
			declaration := api.Declaration{Block: b1.Block, Messages: 1, Links: links, NextNotice: 1}
			must(t, v.sequencerOf(n.B).DeclareLinks(t.Context(), n.B.ID, declaration))
			if agreed == "before" {
				v.shows("needs source A1", n.B.Move(b1))
			}
			announcesUnsent(t, v.sequencerOf(n.A), a1, a1, api.OutcomeRolledBack)
			n.B.Move(b1)
			v.told("rollback A1: B0")
		})
	}
}

// The same, but the announcement is agreed first, as it can be while validators are behind. A then builds nothing.
func TestAnnouncement_AConsumerFallsInTimeThoughItsDeclarationIsAgreedAfterTheAnnouncement(t *testing.T) {
	if known.Bug(t, "C-idle-source", `LATE: B1 is invalid only after`) {
		return
	}
	n, v := alone(t)
	a1 := n.A.Head().Child(hello)
	b1 := n.B.Head().Child(consume(a1.Message(0)))
	announcesUnsent(t, v.sequencerOf(n.A), a1, a1, api.OutcomeRolledBack)
	links := []api.ChainBlock{{ChainID: n.A.ID, Block: a1.Block}}
	declaration := api.Declaration{Block: b1.Block, Messages: 1, Links: links, NextNotice: 1}
	must(t, v.sequencerOf(n.B).DeclareLinks(t.Context(), n.B.ID, declaration))
	n.B.Move(b1)
	v.showsInTime(cascadeTime, "invalid", b1, "A's next blocks", func() { n.ticks(n.A) })
}
