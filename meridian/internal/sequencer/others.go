package sequencer

import (
	"context"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/meridian/internal/chain"
	"github.com/meridian-network/belay/meridian/internal/control"
	"github.com/meridian-network/belay/meridian/internal/history"
	"github.com/meridian-network/belay/meridian/internal/workload"
)

// otherAttempts sets the logs of other blocks apart from those of any published one.
const otherAttempts = 1 << 16

func isSettleOther(o control.Order) bool { return o.Event.Do == workload.SettleOtherBlocks }

// makeOthers builds the blocks that the next batch names instead of the newest published ones, if an
// order calls for them. They consume nothing, so only the fall of their parent can spoil them.
func (s *sequencer) makeOthers() error {
	parent, contents := s.planOthers()
	if len(contents) == 0 {
		return nil
	}
	var others []common.Hash
	for _, c := range contents {
		b, err := s.build(context.Background(), parent, c)
		if err != nil {
			return err
		}
		others, parent = append(others, b.Hash), b.Hash
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.state.Others, s.state.OthersDropped = others, false
	return nil
}

func (s *sequencer) planOthers() (parent common.Hash, contents []chain.Contents) {
	s.mu.Lock()
	defer s.mu.Unlock()
	order := s.state.firstPending(isSettleOther)
	if order == nil || s.others() != nil || s.withholding() {
		return parent, nil
	}
	// They stand where the event's moment puts them, and so leave alone what later events need.
	last := min(s.node.Head().Number, s.pace.NumberAt(order.At))
	fork := max(s.below(last, order.Event.Depth), s.posted())
	last = min(s.node.Head().Number, fork+uint64(max(order.Event.Depth, 1)))
	for number := fork + 1; number <= last; number++ {
		emitted, _ := s.load(number)
		block := s.plan.Describe(s.options.Index, number, otherAttempts+s.node.Attempts(number), emitted)
		contents = append(contents, chain.Contents{Block: block})
	}
	return s.node.At(fork).Hash, contents
}

// others returns the other blocks, or nil if there are none or their parent has fallen. Like the
// rest of this file, it needs s.mu.
func (s *sequencer) others() []common.Hash {
	if len(s.state.Others) == 0 || !s.othersGrowFrom(s.node.Fork(s.state.Others[0])) {
		return nil
	}
	return s.state.Others
}

func (s *sequencer) othersGrowFrom(b *chain.Block) bool {
	return len(s.state.Others) > 0 && s.node.Find(s.state.Others[0]).Parent == b.Hash
}

func (s *sequencer) isOther(hash common.Hash) bool { return slices.Contains(s.others(), hash) }

func (s *sequencer) switchIfSettled() error {
	if s.others() == nil || !s.isOther(s.settledHead().Hash) {
		return nil
	}
	return s.switchToOthers()
}

func (s *sequencer) switchToOthers() error {
	others, old := s.state.Others, s.node.Head()
	head := s.node.Find(others[len(others)-1])
	if err := s.rewind(head, history.Switch); err != nil {
		return err
	}
	s.state.Others = nil
	if s.state.OthersDropped {
		return s.state.save()
	}
	outcome := control.Outcome{Depth: len(others), Detail: fmt.Sprintf("left %s for %s, which had settled", old.Ref(), head.Ref())}
	return s.state.finish(*s.state.firstPending(isSettleOther), outcome)
}
