package safety_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
)

// observeHashedOnce is a block's digest, after which its chain's finality waits for second hashings.
func (h *harness) observeHashedOnce(b *block) observation {
	o := h.observeLogs(b, skipNone)
	digested := o.event
	o.record.(*safety.Digest).HashedOnce = true
	o.event = func() {
		digested()
		h.model.chains[b.chain].awaitsHashings = true
	}
	return o
}

func (h *harness) observeHashedTwice(b *block) observation {
	m := h.model
	return observation{
		what: "hashed " + b.name, record: &safety.Hashed{Through: []safety.Link{{Chain: uint32(b.chain), Block: b.ref()}}},
		stale: func() bool { return !m.live(b) },
		event: func() {
			for _, covered := range b.path() {
				m.of(covered).hashedAsOf = m.of(covered).joined
			}
		},
	}
}

// hashedEnough reports whether the second hashings allow a block to be final.
func (m *model) hashedEnough(b *block) bool {
	c := m.chains[b.chain]
	return !c.awaitsHashings || c.behind || m.of(b).hashedAsOf == m.of(b).joined || m.before[b.chain][api.Finalized].extends(b)
}

func TestACheckpointKeepsWhichBlocksWereArchivedWithOneHashing(t *testing.T) {
	state, err := new(safety.State).Apply(&safety.Network{
		Settlement: safety.ChainSpec{ID: idOf(5)}, Chains: []safety.ChainSpec{{ID: idOf(0), Anchor: api.Block{Number: 600}}},
	})
	if err != nil {
		t.Fatal(err)
	}
	for _, step := range []struct {
		span safety.Span
		want error
	}{
		{safety.Span{From: 300, To: 310}, nil}, {safety.Span{From: 7, To: 7}, nil},
		{safety.Span{From: 301, To: 302}, safety.ErrNoNews}, {safety.Span{From: 590, To: 601}, safety.ErrInvalidRecord},
	} {
		if state, err = state.Apply(&safety.ArchivedOnce{Spans: safety.Spans{step.span}}); !errors.Is(err, step.want) {
			t.Fatalf("%v: %v, and not %v", step.span, err, step.want)
		}
	}
	if state, err = safety.Restore(state.Checkpoint()); err != nil {
		t.Fatal(err)
	}
	if got := state.Chain(0).ArchivedOnce(); !slices.Equal(got, safety.Spans{{From: 7, To: 7}, {From: 300, To: 310}}) {
		t.Fatalf("the checkpoint has %v", got)
	}
}
