package safety

import (
	"encoding/binary"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/known"
)

// twoChains is a state of two chains, whose blocks are named by their chain and number.
type twoChains struct {
	*testing.T
	state *State
}

func newTwoChains(t *testing.T) *twoChains {
	s := &twoChains{T: t, state: new(State)}
	s.apply(&Network{Chains: []ChainSpec{{ID: message.ChainID{1}, Anchor: s.block(0, 0)}, {ID: message.ChainID{2}, Anchor: s.block(1, 0)}}})
	return s
}

func (*twoChains) block(chain uint32, number uint64) api.Block {
	hash := common.Hash{1, byte(chain)}
	binary.BigEndian.PutUint64(hash[2:], number)
	return api.Block{Number: number, Hash: hash}
}

func (s *twoChains) apply(record Record) {
	s.Helper()
	var err error
	if s.state, err = s.state.Apply(record); err != nil {
		s.Fatalf("%T: %v", record, err)
	}
}

// next returns the head that gives a chain some more blocks.
func (s *twoChains) next(chain uint32, count int) *Head {
	c := s.state.Chain(int(chain))
	head := &Head{Chain: chain, Revision: c.Revision(), Base: s.block(chain, c.Top())}
	for n := c.Top() + 1; len(head.Headers) < count; n++ {
		head.Headers = append(head.Headers, Header{Hash: s.block(chain, n).Hash, Time: n})
	}
	return head
}

// A drops A1, and the record of that is held up. A goes back to A1, and only then is B2 built, on A1's consumer.
// At no moment since B2 was published has A1 been rolled back.
func TestANoticeThatWasHeldUpNamesNoBlockThatIsNewerThanItsMoment(t *testing.T) {
	if known.Bug(t, "B13-held-notice", `the notice names B2`) {
		return
	}
	const a, b = 0, 1
	s := newTwoChains(t)
	s.apply(s.next(a, 1))
	s.apply(s.next(b, 1))
	s.apply(&Digest{Chain: b, Block: s.block(b, 1), Parent: s.block(b, 0).Hash, Time: 1, Links: []Link{{Chain: a, Block: s.block(a, 1)}}})
	held := &Fall{Chain: a, First: s.block(a, 1), Newest: s.state.Newest()}
	s.apply(s.next(b, 1))
	if after, err := s.state.Apply(held); err == nil && !after.Chain(b).IsLive(s.block(b, 2)) { // To refuse it is right.
		t.Error("the notice names B2")
	}
}

// A block that is not followed cannot rise, and is not told when its source is rolled back.
func TestAChainIsFollowedHoweverManyOfItsBlocksAreUnposted(t *testing.T) {
	if known.Bug(t, "C16-no-room", `has 262144 blocks that are unposted or rolled back`) {
		return
	}
	s := newTwoChains(t)
	s.apply(s.next(0, maxUnpostedBlocks))
	s.apply(s.next(0, 1))
}
