package stories

import (
	"math"
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
)

func TestAnnouncementsNumberWorksOnceAndOutlastsARestart(t *testing.T) {
	n, v := alone(t)
	sequencer := v.sequencerOf(n.A)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	replies := func(b *block, number uint64, want api.AnnounceReply) {
		t.Helper()
		var got api.AnnounceReply
		must(t, sequencer.Call(t.Context(), &got, "belay_announceRewind", announcement(n.A, b.Block, b.End(), number)...))
		if got != want {
			t.Fatalf("number %d got %+v, want %+v", number, got, want)
		}
	}
	n.A.Move(a1.Parent)
	for range 2 {
		replies(a1, 5, api.AnnounceReply{Outcome: api.OutcomeRolledBack, Notice: 1, LastAnnouncement: 5})
	}

	rival := n.A.Add(emit("other"))
	v.kill()
	v.start().ready()
	v.shows("cross-unsafe", rival)
	for _, number := range []uint64{0, 4, 5} {
		replies(rival, number, api.AnnounceReply{Outcome: api.OutcomePassed, LastAnnouncement: 5})
	}
	v.keeps("cross-unsafe", rival)
	if gate, err := v.client.Gate(t.Context(), n.A.ID); err != nil || gate.LastAnnouncement != 5 {
		t.Errorf("the gate is %+v, %v", gate, err)
	}

	n.A.Move(a1.Parent)
	got, err := sequencer.Announce(t.Context(), n.A.ID, client.Rewind{First: rival.Block, Last: rival.End(), Unsent: true})
	if want := (api.AnnounceReply{Outcome: api.OutcomeRolledBack, Notice: 2, LastAnnouncement: 6}); err != nil || got != want {
		t.Errorf("the client's own number got %+v, %v", got, err)
	}
}

func TestAnnouncement_NoAnnouncementsNumberSilencesItsChainEvenAcrossARestore(t *testing.T) {
	n, v := alone(t)
	sequencer := v.sequencerOf(n.A)
	announces := func() {
		t.Helper()
		dropped := n.A.Add(hello)
		v.shows("cross-unsafe", dropped)
		n.A.Move(dropped.Parent)
		got, err := sequencer.Announce(t.Context(), n.A.ID, client.Rewind{First: dropped.Block, Last: dropped.End()})
		if err != nil || got.Outcome != api.OutcomeRolledBack || got.Notice == 0 {
			t.Fatalf("the announcement got %+v, %v", got, err)
		}
	}
	takes := func(number uint64) error {
		unseen := n.A.Head().Child().Block
		return sequencer.Call(t.Context(), nil, "belay_announceRewind", announcement(n.A, unseen, unseen, number)...)
	}
	announces()
	restore := v.backUp()
	wantCode(t, takes(math.MaxUint64-1), api.CodeMalformed)
	wantCode(t, takes(math.MaxUint64), api.CodeMalformed)
	must(t, takes(math.MaxInt64))
	announces()
	restore()
	v.confirm()
	announces()
}
