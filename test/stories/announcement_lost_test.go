package stories

import (
	"errors"
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/test/chaintest"
)

// The chain's node is silent, so nothing but the announcement can give the notice.
func TestAnnouncement_ASequencerAnnouncesTheBlocksThatItLostInACrash(t *testing.T) {
	n, v := alone(t)
	sequencer, kept := v.sequencerOf(n.A), n.A.Add()
	first := n.A.Add(hello)
	for range 5 {
		n.A.Add()
	}
	last := n.A.Head()
	v.shows("cross-unsafe", last)
	upTo := func(head *block) func(api.Block) (bool, error) {
		return func(b api.Block) (bool, error) { return b.Number <= head.Number, nil }
	}
	if lost, err := sequencer.AnnounceLost(t.Context(), n.A.ID, upTo(last)); lost != nil || err != nil {
		t.Fatalf("with nothing lost, got %+v, %v", lost, err)
	}
	errNoNode := errors.New("no node")
	unsure := func(api.Block) (bool, error) { return false, errNoNode }
	if lost, err := sequencer.AnnounceLost(t.Context(), n.A.ID, unsure); lost != nil || !errors.Is(err, errNoNode) {
		t.Fatalf("with its branch unknown, got %+v, %v", lost, err)
	}

	v.endpoints[n.A].Hold(chaintest.Everything)
	n.A.Move(kept)
	waitFor(t, "a status with no unsafe head", func() bool {
		status, err := v.client.Status(t.Context())
		return err == nil && status.Chains[0].Heads.LocalUnsafe == nil
	})
	lost, err := sequencer.AnnounceLost(t.Context(), n.A.ID, upTo(kept))
	if want := (client.Rewind{First: first.Block, Last: last.End()}); lost == nil || *lost != want {
		t.Fatalf("got %+v, %v; want %+v", lost, err, want)
	}
	v.told("rollback A2: A1")
}

// The sequencer's node is still catching up, and will get A3 from its replicas too.
func TestAnnouncement_ASequencerThatLacksAPostedBlockAnnouncesNothing(t *testing.T) {
	n, v := alone(t)
	blocks := grow(n.A, 2)
	_, consumer := n.pair()
	n.S.Add(post(blocks...))
	v.shows("cross-safe", blocks...)
	v.shows("cross-unsafe", consumer)
	sequencer := v.sequencerOf(n.A)
	refuses := func() {
		t.Helper()
		upToFirst := func(b api.Block) (bool, error) { return b.Number <= blocks[0].Number, nil }
		lost, err := sequencer.AnnounceLost(t.Context(), n.A.ID, upToFirst)
		if lost != nil || !errors.Is(err, client.ErrBehind) {
			t.Fatalf("got %+v, %v", lost, err)
		}
	}
	refuses()
	n.S.Finalize(n.S.Head())
	v.shows("finalized", blocks...)
	refuses()
	v.told()
}
