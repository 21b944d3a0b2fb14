package stories

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
)

// Settlement's newest block cannot be read, so the announcement waits. Its caller gives up, and the validator that took it dies.
func TestAnAnnouncementOutlivesItsCallAndItsValidator(t *testing.T) {
	n, voters := threeVoters(t)
	a1, b1 := n.pair()
	sequencer := voters[0].sequencerOf(n.A)
	for _, v := range voters {
		v.shows("cross-unsafe", b1)
		v.endpoints[n.S].Hold(chaintest.Receipts)
	}
	n.S.Add()
	waitFor(t, "the announcement to be recorded", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if sequencer.AnnounceRewind(ctx, n.A.ID, a1.Block, a1.Block) == nil {
			t.Fatal("the call returned before the notice")
		}
		return voters[1].ask(checkOf(a1.Message(0), api.LocalUnsafe)) == "retry not-seen"
	})
	voters[0].kill()
	for _, v := range voters[1:] {
		v.withholds(a1.Message(0), b1.Message(0))
	}
	for _, v := range voters[1:] {
		v.endpoints[n.S].Heal()
	}
	voters[1].told("rollback A1: A0 B0")
}

// The node still shows A1, so only the announcement can cast the doubt.
func TestAnAnnouncementOfABlockThatProvesPostedIsDroppedForGood(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	sequencer := v.sequencerOf(n.A)
	batch := n.S.Add(post(a1))
	must(t, sequencer.AnnounceRewind(t.Context(), n.A.ID, a1.Block, a1.Block))
	v.shows("cross-safe", a1)
	replace(batch)
	v.shows("cross-unsafe", a1)
	v.outlasts(3*time.Second, b1)
	v.says(b1.Message(0), "valid cross-unsafe")
}

// A's nodes show a rival, and settlement's newest block cannot be read. Nothing new may be built on A1 or B1 meanwhile.
func TestARollbackThatWaitsForSettlementIsInDoubtAndSaysSo(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	v.endpoints[n.S].Hold(chaintest.Receipts)
	n.S.Add()
	replace(a1)
	v.hears(n.A)
	v.withholds(a1.Message(0), b1.Message(0))
	waitFor(t, "the status to name the wait, and the command that ends it", func() bool {
		return slices.ContainsFunc(v.status().Diagnosis, func(trouble api.Trouble) bool {
			return trouble.Kind == api.TroubleKind(api.ProblemAwaitsSettlement) && strings.Contains(trouble.Advice, "belay void 1 "+a1.Hash.Hex())
		})
	})
	v.told()
	v.endpoints[n.S].Heal()
	v.told("rollback A1: A0 B0")
}
