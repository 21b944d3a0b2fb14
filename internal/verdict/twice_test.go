package verdict

import (
	"slices"
	"testing"

	"github.com/meridian-network/belay/internal/safety"
)

// twins returns two nodes that must concur, in place of one.
func twins(one *Nodes) *Nodes {
	return &Nodes{Agree: 2, Readings: slices.Repeat(one.Readings, 2), Clock: one.Clock}
}

// A low head is left out, as its nodes have concurred for 8 s. A second gate has the same replies from two nodes. When one node's are proof, the two must still answer once more.
func TestWhereSeveralNodesMustConcurEveryNoticeWaitsUntilTheyDoSoTwice(t *testing.T) {
	for name, happen := range map[string]func(*stepScene){
		"a rival":                   func(s *stepScene) { s.head = s.rebuilt(3) },
		"a displacement":            func(s *stepScene) { s.post(s.blocks[1], s.rival(2)) },
		"a rival of a posted block": func(s *stepScene) { s.post(s.blocks[1:]...); s.head = s.rival(3) },
	} {
		for _, source := range []string{"chain", "settlement"} {
			t.Run(name+"/"+source, func(t *testing.T) {
				s, second := newStepScene(t, 0, 0), new(Gate)
				rule := func() safety.Record {
					nodes, settlement := s.withTwins(source)
					return second.Chain(s.state, 0, nodes, settlement, s.now).Record
				}
				happen(s)
				for s.look() == nil && s.now.Sub(epoch) < 2*lowHeadLasts {
					rule()
				}
				if rule() != nil {
					t.Fatal("once is enough")
				}
				if rule() != nil {
					t.Fatal("the same replies count twice")
				}
				if s.look(); rule() == nil {
					t.Error("twice is not")
				}
			})
		}
	}
}

func TestWhereSeveralNodesMustConcurARefutationWaitsUntilTheyDoSoTwice(t *testing.T) {
	for _, source := range []string{"chain", "settlement"} {
		s := newStepScene(t, 0, 0, spared)
		suspicion, c := Suspicion{Since: s.now}, s.state.Chain(0)
		refutes := func() bool {
			s.look()
			nodes, settlement := s.withTwins(source)
			return suspicion.Refutes(Finding{Outcome: Absent, Block: c.At(1)}, c, nodes, settlement, s.now)
		}
		if s.givesNothing(MaxLag+readLate, "meanwhile"); refutes() || !refutes() {
			t.Errorf("with two nodes of the %s, it does not", source)
		}
	}
}

// withTwins returns the nodes of the chain and of settlement, with twins for one of them.
func (s *stepScene) withTwins(source string) (*Nodes, Settlement) {
	if source == "chain" {
		return twins(&s.nodes), s.settlement
	}
	return &s.nodes, Settlement{Nodes: twins(s.settlement.Nodes), Agreed: s.settlement.Agreed}
}
