package safety_test

import (
	"errors"
	"testing"

	"github.com/meridian-network/belay/internal/safety"
)

// The digest was made before the consumer fell, and links to a source that has since been voided and replaced.
func TestALateDigestDoesNotInvalidateABlockThatIsJudgedAfresh(t *testing.T) {
	h := &harness{world: world{byName: map[string]*block{}}, t: t, state: new(safety.State)}
	settlement, from, to := h.build(settlementChain, nil, 0), h.build(0, nil, 0), h.build(1, nil, 0)
	network := &safety.Network{Settlement: settlement.spec(), Chains: []safety.ChainSpec{from.spec(), to.spec()}}
	network.Chains[1].Derived = true
	s := mustApply(t, h.state, network)
	show := func(b *block) {
		s = mustApply(t, s, &safety.Head{
			Chain: uint32(b.chain), Revision: s.Chain(b.chain).Revision(), Base: b.parent.ref(),
			Headers: []safety.Header{{Hash: b.ref().Hash, Time: b.time}},
		})
	}
	source, rival, consumer := h.build(0, from, 1), h.build(0, from, 1), h.build(1, to, 1)
	show(source)
	show(consumer)
	digest := &safety.Digest{Chain: 1, Block: consumer.ref(), Parent: to.ref().Hash, Time: 1, Links: linksTo(source)}
	s = mustApply(t, s, digest, &safety.Void{ChainID: idOf(0), Hash: source.ref().Hash})
	show(rival)
	s = mustApply(t, s, &safety.Afresh{Chain: 1, Revision: s.Chain(1).Revision(), Block: consumer.ref()})
	if !s.Chain(1).IsLive(consumer.ref()) {
		t.Fatal("the consumer is not being judged afresh")
	}

	if _, err := s.Apply(digest); !errors.Is(err, safety.ErrStale) {
		t.Errorf("the late digest gives %v, and should be refused as stale", err)
	}
}
