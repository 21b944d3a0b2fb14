package safety

import (
	"fmt"

	"github.com/benbjohnson/immutable"

	"github.com/meridian-network/belay/api"
)

// settlement is what is agreed about the settlement chain.
type settlement struct {
	// blocks runs from the finalized block to the head.
	blocks   *immutable.List[api.Block]
	revision uint64
	// behind is set while settlement is known to have blocks that are not recorded yet.
	behind bool
}

func (s *settlement) finalized() api.Block { return s.blocks.Get(0) }
func (s *settlement) head() api.Block      { return s.blocks.Get(s.blocks.Len() - 1) }

func (s *settlement) has(b api.Block) bool {
	low := s.finalized().Number
	return b.Number >= low && b.Number <= s.head().Number && s.blocks.Get(int(b.Number-low)) == b
}

func (r *Settlement) apply(t *step) error {
	s := &t.settlement
	switch final := s.finalized(); {
	case r.Revision != s.revision:
		return ErrStale
	case r.Base.Number < final.Number:
		return fmt.Errorf("%w: the settlement node is behind", ErrStale)
	case r.Base.Number == final.Number && r.Base != final:
		return t.haltForBrokenFinality(r)
	case !s.has(r.Base) || r.Base.Number+uint64(len(r.Blocks)) < r.Base.Number:
		return fmt.Errorf("%w: base %v is not on settlement's branch", ErrInvalidRecord, r.Base)
	}
	head, final, behind := s.head(), s.finalized(), s.behind
	s.behind = r.More
	if err := t.followSettlement(r); err != nil {
		return err
	}
	if s.has(r.Finalized) {
		s.blocks = s.blocks.Slice(int(r.Finalized.Number-final.Number), s.blocks.Len())
	}
	if s.head() == head && s.finalized() == final && s.behind == behind {
		return ErrNoNews
	}
	s.revision++
	return nil
}

func (t *step) followSettlement(r *Settlement) error {
	s := &t.settlement
	shared, blocks := r.Base.Number, r.Blocks
	for len(blocks) > 0 && s.has(api.Block{Number: shared + 1, Hash: blocks[0].Hash}) {
		shared, blocks = shared+1, blocks[1:]
	}
	reorganized := shared < s.head().Number
	if reorganized {
		t.dropSettlementAbove(shared)
	}
	for _, b := range blocks {
		in := api.Block{Number: s.head().Number + 1, Hash: b.Hash}
		s.blocks = s.blocks.Append(in)
		if err := t.receiveBlock(b, unreadBlock{In: in, Late: in.Number <= r.Finalized.Number}); err != nil {
			return err
		}
	}
	for i := range t.chains {
		t.chains[i].reconsider()
	}
	if reorganized {
		t.announceSoFar()
	}
	return nil
}

func (t *step) dropSettlementAbove(number uint64) {
	s := &t.settlement
	keep := int(number-s.finalized().Number) + 1
	t.blame(api.CauseSettlementReorg, api.ChainBlock{ChainID: t.network.Settlement.ID, Block: s.blocks.Get(keep)})
	s.blocks = s.blocks.Slice(0, keep)
	// Blocks that are no longer posted stay on their branches. Whether they are
	// still canonical is for each chain's next head to say.
	for i := range t.chains {
		c := &t.chains[i]
		kept := c.batchesBy(number)
		c.retakeFrom(kept)
		c.batches = c.batches.Slice(0, kept)
		c.dropUnreadAbove(number)
	}
}
