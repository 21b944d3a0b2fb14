package safety

import (
	"encoding/binary"
	"errors"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

func TestAChainCannotFillMemoryWithBlocksThatItNeverPosts(t *testing.T) {
	genesis, settled := api.Block{Hash: common.Hash{1}}, api.Block{Hash: common.Hash{2}}
	state := new(State)
	apply := func(record Record) (err error) {
		state, err = state.Apply(record)
		return err
	}
	fork := func(name byte, length int) *Head {
		head := &Head{Revision: state.Chain(0).Revision(), Base: genesis, Headers: make([]Header, length)}
		for k := range head.Headers {
			head.Headers[k].Hash[0], head.Headers[k].Time = name, 1
			binary.BigEndian.PutUint64(head.Headers[k].Hash[1:], uint64(k))
		}
		return head
	}
	rollBack := func() error {
		c := state.Chain(0)
		return apply(&Fall{Settlement: state.Basis(0).Settlement, First: c.At(1).Block, Newest: state.Newest()})
	}
	want := func(err error, top, notices uint64) {
		t.Helper()
		if err != nil || state.Chain(0).Top() != top || state.LatestNotice() != notices {
			t.Fatalf("the top is %d after %d notices, and not %d after %d: %v", state.Chain(0).Top(), state.LatestNotice(), top, notices, err)
		}
	}
	want(apply(&Network{
		Settlement: ChainSpec{ID: message.ChainIDFromUint64(900), Anchor: settled},
		Chains:     []ChainSpec{{ID: message.ChainIDFromUint64(1), Anchor: genesis}},
	}), 0, 0)

	want(apply(fork('a', 1000)), 1000, 0)
	want(rollBack(), 0, 1)
	want(apply(fork('b', maxUnpostedBlocks)), maxUnpostedBlocks-1000, 1)
	if err := apply(fork('b', maxUnpostedBlocks)); !errors.Is(err, ErrInvalidRecord) {
		t.Fatalf("the rest of the branch gives %v", err)
	}

	// With no room left, a rollback is still reported, and posted blocks are still taken.
	want(rollBack(), 0, 2)
	if err := apply(fork('c', 5)); !errors.Is(err, ErrInvalidRecord) {
		t.Fatalf("a third branch gives %v", err)
	}
	batch := Batch{First: 1, Parent: genesis.Hash, Hashes: []common.Hash{{'c'}}}
	want(apply(&Settlement{Base: settled, Blocks: []SettlementBlock{{Hash: common.Hash{3}, Batches: []Batch{batch}}}}), 1, 2)
}

// heavy gives a chain some more digested blocks, which each count as a sixteenth of the room. They share their bytes.
func (s *twoChains) heavy(chain uint32, count int, sources SourceCounts, links ...Link) {
	s.Helper()
	for range count {
		s.apply(s.next(chain, 1))
		n := s.state.Chain(int(chain)).Top()
		s.apply(&Digest{Chain: chain, Block: s.block(chain, n), Parent: s.block(chain, n-1).Hash, Time: n, Sources: sources, Links: links})
	}
}

// offered applies what a validator would propose of a head, and returns its refusal.
func (s *twoChains) offered(head *Head) error {
	s.Helper()
	news, refusals := s.state.Sift([]Record{head})
	if refusals[0] == nil {
		s.apply(news)
	}
	return refusals[0]
}

// post finalizes a batch of a chain's unposted blocks.
func (s *twoChains) post(chain uint32) {
	s.Helper()
	c := s.state.Chain(int(chain))
	batch := Batch{Chain: chain, First: c.Posted() + 1, Parent: s.block(chain, c.Posted()).Hash}
	for n := batch.First; n <= c.Top(); n++ {
		batch.Hashes = append(batch.Hashes, s.block(chain, n).Hash)
	}
	head, _, revision := s.state.SettlementHeads()
	in := s.block(9, head.Number+1)
	s.apply(&Settlement{Revision: revision, Base: head, Blocks: []SettlementBlock{{Hash: in.Hash, Batches: []Batch{batch}}}, Finalized: in})
}

// A posts nothing, and B has consumed from its first block.
func TestAChainThatDoesNotPostFillsOnlySoMuchMemory(t *testing.T) {
	const a, b = 0, 1
	sixteenth := make(SourceCounts, leastRoomBytes/16)
	pinned := newTwoChains(t)
	pinned.heavy(a, 8, sixteenth)
	pinned.heavy(b, 8, sixteenth, Link{a, pinned.block(a, 1)})
	pinned.post(b)
	for name, makeRoom := range map[string]func(*twoChains) *Head{
		"it posts": func(s *twoChains) *Head {
			s.post(a)
			return s.next(b, 1)
		},
		"it is voided": func(s *twoChains) *Head {
			s.apply(&Void{ChainID: s.state.Chain(a).ID(), Hash: s.block(a, 1).Hash})
			return &Head{Chain: b, Revision: s.state.Chain(b).Revision(), Base: s.block(b, 0), Headers: []Header{{Hash: common.Hash{2}, Time: 9}}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := &twoChains{t, pinned.state}
			for chain := range uint32(2) {
				if err := s.offered(s.next(chain, 1)); !errors.Is(err, ErrInvalidRecord) || s.state.Chain(int(chain)).Top() != 8 {
					t.Fatalf("chain %d got a block, or no alert: %v", chain, err)
				}
			}
			if waiting := s.state.OutOfRoomForBatches(); !slices.Equal(waiting, []int{b}) {
				t.Fatalf("the batches of %v wait", waiting)
			}
			s.apply(&Halt{Key: "drill"})
			if err := s.offered(makeRoom(s)); err != nil || len(s.state.OutOfRoomForBatches()) > 0 {
				t.Fatalf("there is still no room: %v", err)
			}
		})
	}
}

func TestAChainThatFillsTheRoomStopsNoSmallerOne(t *testing.T) {
	sixteenth := make(SourceCounts, leastRoomBytes/16)
	s := newTwoChains(t)
	s.heavy(0, 16, sixteenth)
	s.heavy(1, 7, sixteenth)
	if large, small := s.offered(s.next(0, 1)), s.offered(s.next(1, 1)); large == nil || small != nil {
		t.Errorf("the large chain gets %v, and the small one %v", large, small)
	}
}
