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
// The notice is true of the moment of the drop, but for B2, which is built on a block that it replaces.
func TestANoticeThatWasHeldUpNamesANewerBlockOnlyIfBuiltOnOneThatItReplaces(t *testing.T) {
	const a, b = 0, 1
	for _, consumer := range []uint64{1, 2} {
		s := newTwoChains(t)
		build := func(number uint64) {
			digest := &Digest{Chain: b, Block: s.block(b, number), Parent: s.block(b, number-1).Hash, Time: number}
			if number == consumer {
				digest.Links = []Link{{Chain: a, Block: s.block(a, 1)}}
			}
			s.apply(s.next(b, 1))
			s.apply(digest)
		}
		s.apply(s.next(a, 1))
		build(1)
		held := &Fall{Chain: a, First: s.block(a, 1), Newest: s.state.Newest()}
		build(2)
		after, err := s.state.Apply(held)
		if consumer == 2 { // B2 consumed from A1 after its return, so no moment has it fallen.
			if !after.Chain(b).IsLive(s.block(b, 2)) {
				t.Error("the notice names a newer block whose parent stands")
			}
			continue
		}
		notices, _ := after.Notices(0)
		if err != nil || len(notices) != 1 {
			t.Fatalf("the record gives %v and %v", notices, err)
		}
		if fall := notices[0].Chains[b]; *fall.FirstReplaced != s.block(b, 1) || *fall.LastReplaced != s.block(b, 2) {
			t.Errorf("the notice replaces %v to %v", fall.FirstReplaced, fall.LastReplaced)
		}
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

// It falls whole and at once, so it needs no place among those that wait.
func TestAnUnsentAnnouncementIsTakenThoughTheQueueIsFull(t *testing.T) {
	s := newTwoChains(t)
	s.apply(s.next(0, 1))
	for k := range uint64(maxWaitingAnnouncements) {
		s.apply(&Announce{First: s.block(0, 10+k), Last: s.block(0, 10+k), Number: 1 + k})
	}
	s.apply(&Announce{First: s.block(0, 1), Last: s.block(0, 1), Number: 100, Unsent: true})
	if c := s.state.Chain(0); c.IsLive(s.block(0, 1)) || len(c.Announcements()) > maxWaitingAnnouncements {
		t.Errorf("the block is live, or %d announcements wait", len(c.Announcements()))
	}
}
