package verdict

import (
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

// sourceChain is a second chain of a scene, from whose first block the scene's third consumes. Its node shows head.
type sourceChain struct {
	*stepScene
	own         Nodes
	first, head *treeBlock
}

func (s *stepScene) addSourceChain() *sourceChain {
	blocks := s.grow(s.child(nil, epoch), 1)
	source := &sourceChain{stepScene: s, own: Nodes{Agree: 1, Readings: unread(1)}, first: blocks[1], head: blocks[1]}
	source.first.Time = s.blocks[3].Time
	through, _, _ := s.state.SettlementHeads()
	spec := safety.ChainSpec{ID: message.ChainIDFromUint64(2), Anchor: blocks[0].Block()}
	s.apply(&safety.AddChain{ChainSpec: spec, Through: through})
	source.agree(source.first)
	for _, b := range s.blocks[1:3] {
		s.apply(&safety.Digest{Block: b.Block(), Parent: b.Parent, Time: b.Time})
	}
	s.settlement.Chains.Readings, s.undigested = source, true
	return source
}

func (c *sourceChain) agree(b *treeBlock) {
	headers := []safety.Header{{Hash: b.Hash, Time: b.Time}}
	c.apply(&safety.Head{Chain: 1, Revision: c.state.Chain(1).Revision(), Base: b.parent.Block(), Headers: headers})
	c.apply(&safety.Digest{Chain: 1, Block: b.Block(), Parent: b.Parent, Time: b.Time})
}

// link has the consumer's message match.
func (c *sourceChain) link() {
	b, links := c.blocks[3], []safety.Link{{Chain: 1, Block: c.first.Block()}}
	c.apply(&safety.Digest{Block: b.Block(), Parent: b.Parent, Time: b.Time, Links: links})
}

// Nodes implements [Readings], and polls the source's node unless that is dead.
func (c *sourceChain) Nodes(chain int) *Nodes {
	if chain == 0 {
		return &c.nodes
	} else if c.head != nil {
		c.own.Readings[0] = readAlive(c.own.Readings[0], c.head, AgreedChain(c.state.Chain(1)), c.now)
		c.own.Readings[0].earlier = nil // Or its head would seem to have come just now, after a gap.
	}
	return &c.own
}

// wantProof demands the same of a finding for a check and for a refutation.
func (s *stepScene) wantProof(f Finding, seen *Suspicion, want bool) {
	s.Helper()
	c := s.state.Chain(0)
	f.Outcome = Absent
	invalid := f.Confirmed(c, &s.nodes, s.settlement, Window{Since: s.now, Now: s.now, ForAnswer: true})
	if refuted := seen.Refutes(f, c, &s.nodes, s.settlement, s.now); invalid != want || refuted != want {
		s.Errorf("The log is invalid: %v. Its consumer falls: %v", invalid, refuted)
	}
}

// The chain has left its posted block 3, which it does right to leave if that is invalid.
func TestAPostedBlockIsProofAgainstItsRivalOnlyIfItIsSound(t *testing.T) {
	for name, prepare := range map[string]func(*sourceChain){
		"it is sound":              (*sourceChain).link,
		"its message is unmatched": func(*sourceChain) {},
		"its source is unheard":    func(c *sourceChain) { c.link(); c.head = nil },
		"its source is replaced":   func(c *sourceChain) { c.link(); c.head = c.child(c.first.parent, c.now) },
	} {
		t.Run(name, func(t *testing.T) {
			s, sound := newStepScene(t, 0, 0), name == "it is sound"
			prepare(s.addSourceChain())
			s.post(s.blocks[1:]...)
			s.head = s.rival(3)
			seen := &Suspicion{Since: s.now}
			if sentBack := s.await(3*MaxLag) != nil; sentBack != sound {
				t.Errorf("The chain is sent back: %v", sentBack)
			}
			s.look()
			s.wantProof(Finding{Block: s.state.Chain(0).At(3)}, seen, sound)
		})
	}
}

// Block 3 was refuted against its source's block.
func TestADerivedChainsInvalidBlockIsProofOnlyIfItCannotStandAfresh(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*derivedScene, *sourceChain)
		proof  bool
	}{
		"its source still lacks the log": {func(*derivedScene, *sourceChain) {}, true},
		"its source is unheard":          {func(_ *derivedScene, c *sourceChain) { c.head = nil }, false},
		"its source has a rival": {func(_ *derivedScene, c *sourceChain) {
			c.head = c.child(c.first.parent, c.now)
		}, false},
		"its source is unheard, but it is not safe": {func(s *derivedScene, c *sourceChain) {
			s.derives(s.blocks[2], s.settlementHead)
			c.head = nil
		}, true},
		"its source is unheard, and its node has reset": {func(s *derivedScene, c *sourceChain) {
			s.safe, c.head = new(ethrpc.SafeHead), nil
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := newDerivedScene(t, spared)
			source, b := s.addSourceChain(), s.blocks[3].Block()
			s.apply(&safety.Refutation{
				Block: b, Reason: api.ReasonNoSuchLog, Source: s.state.Chain(1).ID(), Against: source.first.Block(),
			})
			s.derives(s.blocks[3], s.settlementHead)
			c.change(s, source)
			seen := &Suspicion{Since: s.now}
			for range 3 * MaxLag / LookPace {
				s.passes(LookPace)
				source.Nodes(1)
			}
			s.wantProof(Finding{Block: s.state.Chain(0).At(3), Reason: api.ReasonInvalidBlock, Lost: b, Unbuilt: 3}, seen, c.proof)
		})
	}
}

// Block 3 fell with its source's block, and the rival of that has the same log.
func TestABlockIsJudgedAfreshOnlyWhileItsSourcesStand(t *testing.T) {
	s := newDerivedScene(t)
	source := s.addSourceChain()
	source.link()
	s.apply(&safety.Fall{
		Chain: 1, Settlement: s.state.Basis(1).Settlement, First: source.first.Block(), Newest: s.state.Newest(),
	})
	rival := s.child(source.first.parent, s.now)
	source.agree(rival)
	source.head = nil
	s.nodes.Safe.Sound = Hope{Block: s.blocks[3].Block(), Sources: []api.Block{1: rival.Block()}}
	s.derives(s.blocks[3], s.settlementHead)
	s.settlesAt(api.LocalUnsafe, 2, "while the log may have gone again")
	source.head = rival
	s.settlesAt(api.LocalUnsafe, 3, "once its source is heard")
}
