package watch

import (
	"testing"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/test/chaintest"
)

// The gate may want a conflict's header and a stray branch's at once, and names one of those that it lacks.
func TestFindingOnePostedHeaderDoesNotLoseAnother(t *testing.T) {
	chain := chaintest.New("A", 1, 0)
	posted := []*chaintest.Block{chain.Add(), chain.Add(), chain.Add()}
	source := ethrpc.New(config.Chain{ID: chain.ID, Nodes: []string{chain.Serve(t).URL}}, quiet)
	t.Cleanup(source.Close)
	w := NewChain(0, source, NewSettlement(agreedOn(t), uselessNodes(t), quiet), quiet)
	s := w.subject.(*chainSubject)
	placed := func(b *chaintest.Block) bool { return s.forGate.placed(b.Block, b.Parent.Block) }
	for _, b := range posted {
		for !placed(b) {
			s.misplaced(t.Context(), w.Replica.Load().State, &s.forGate, b.Block)
			<-s.tell
		}
	}
	for _, b := range posted {
		if !placed(b) {
			t.Errorf("the header of %v was lost", b)
		}
	}
}
