package safety

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/benbjohnson/immutable"
	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

func madeUp(chain uint32, number uint64) api.Block {
	b := api.Block{Number: number, Hash: common.Hash{1, byte(chain)}}
	binary.BigEndian.PutUint64(b.Hash[2:], number)
	return b
}

func headOf(s *State, chain uint32, blocks uint64) *Head {
	top := s.chains[chain].top()
	head := &Head{Chain: chain, Revision: s.chains[chain].Revision, Base: madeUp(chain, top)}
	for n := top + 1; n <= top+blocks; n++ {
		head.Headers = append(head.Headers, Header{Hash: madeUp(chain, n).Hash, Time: 1})
	}
	return head
}

func digestOf(chain uint32, number uint64, links []Link, waits ...Wait) *Digest {
	return &Digest{Chain: chain, Block: madeUp(chain, number), Parent: madeUp(chain, number-1).Hash, Time: 1, Links: links, Waits: waits}
}

// unaudited applies records without the audit of invariants, which reads every block.
func unaudited(t *testing.T, s *State, records ...Record) *State {
	t.Helper()
	for _, record := range records {
		step := s.begin()
		if err := record.apply(step); err != nil {
			t.Fatalf("%T: %v", record, err)
		}
		step.finish()
		s = step.State
	}
	return s
}

// Chain A has a backlog, all but the ends of which is then made unreadable: to look at one of those blocks is to panic.
// That holds the work to a bound on any machine. B depends on nothing, and C has been retired.
func TestNoRecordReadsAChainsBacklog(t *testing.T) {
	const a, b, c, backlog = 0, 1, 2, 1000
	network := &Network{Settlement: ChainSpec{ID: message.ChainIDFromUint64(900)}}
	for chain := range uint32(3) {
		network.Chains = append(network.Chains, ChainSpec{ID: message.ChainIDFromUint64(uint64(chain) + 1), Anchor: madeUp(chain, 0)})
	}
	s := unaudited(t, new(State), network)
	s = unaudited(t, s, headOf(s, a, backlog), headOf(s, b, 2), digestOf(b, 1, nil), &Abandon{Chain: c, Force: true, Retire: true})
	for n := uint64(1); n < backlog; n++ {
		s = unaudited(t, s, digestOf(a, n, []Link{{Chain: b, Block: madeUp(b, 1)}}, Wait{Chain: b, Number: 1 << 40}))
	}
	for k := 3; k < backlog-2; k++ {
		s.chains[a].branch = s.chains[a].branch.Set(k, nil)
	}
	top := madeUp(a, backlog)
	for what, record := range map[string]Record{
		"a halt":                        &Halt{Key: "drill"},
		"B's head":                      headOf(s, b, 1),
		"B's rollback":                  &Fall{Chain: b, First: madeUp(b, 2), Newest: s.Newest()},
		"A's head":                      headOf(s, a, 1),
		"A's digest":                    digestOf(a, backlog, nil),
		"A's block that waits for C":    digestOf(a, backlog, nil, Wait{Chain: c, Number: 1}),
		"A's idle announcement":         &Rewind{Chain: a, First: madeUp(a, 1<<40), Last: madeUp(a, 1<<40)},
		"A's rollback of its top block": &Fall{Chain: a, First: top, Newest: s.Newest()},
	} {
		t.Run(what, func(t *testing.T) {
			if readsTheBacklog(t, s, record) {
				t.Error("it read the backlog")
			}
		})
	}
}

func TestTheIndexOfUnmatchedBlocksAgreesWithAScanAndLooksAtFewNodes(t *testing.T) {
	const span = 4096
	random := rand.New(rand.NewPCG(1, 2))
	for _, base := range []uint64{0, 1<<40 - span/2, highestAnchor} {
		var index *trie
		blocks := make([]*block, span+2)
		for range 4 * span {
			k := 1 + random.Uint64N(span)
			blocks[k] = &block{Block: api.Block{Number: base + k}, Digested: random.IntN(8) > 0, Reach: []uint64{random.Uint64N(span)}}
			index = index.with(base+k, leafOf(blocks[k]))
			if random.IntN(span) == 0 {
				clear(blocks[:k/4+1])
				clear(blocks[k+1:])
				index = index.within(base+k/4, base+k)
			}

			low, high, cut, looked := random.Uint64N(span), random.Uint64N(span), Cut{span - random.Uint64N(20)}, 0
			got, found := index.find(base+low, base+high, func(u *trie) bool { looked++; return cut.escape(u.reach) >= 0 })
			want := low + 1
			for want <= high && (blocks[want] == nil || cut.escape(blocks[want].Reach) < 0) {
				want++
			}
			if found != (want <= high) || found && got != base+want || looked > 80 {
				t.Fatalf("above %d and up to %d it gives %d, %v, after %d looks; want %d", low, high, got-base, found, looked, want)
			}
			for want = low; blocks[want+1] != nil && blocks[want+1].Digested; {
				want++
			}
			if got := index.digestedAbove(base + low); got != base+want {
				t.Fatalf("the digests above %d end at %d, want %d", low, got-base, want)
			}
		}
	}
}

// Chain 0 posts and shows a branch, whose first block then proves invalid, again and again. Most of those rounds are skipped.
func TestPostedBlocksThatProveInvalidTakeBoundedRoom(t *testing.T) {
	t.Parallel()
	const blocks, rounds = 100, 10
	network := &Network{Settlement: ChainSpec{ID: message.ChainIDFromUint64(900)}, Chains: []ChainSpec{{ID: message.ChainIDFromUint64(1), Anchor: madeUp(0, 0)}}}
	s := unaudited(t, new(State), network)
	earlier, fallen := immutable.NewSortedMapBuilder[api.Block, *block](blockOrder{}), &block{Fate: &fate{Invalid: true}}
	for n := range uint64(maxGoneBlocks - 3*blocks) {
		earlier.Set(api.Block{Number: 1<<20 + n}, fallen)
	}
	s.chains[0].gone = earlier.Map()
	for round := uint32(1); round <= rounds; round++ {
		batch, head := Batch{First: 1, Parent: madeUp(0, 0).Hash}, &Head{Base: madeUp(0, 0)}
		for n := range uint64(blocks) {
			batch.Hashes = append(batch.Hashes, madeUp(round, n).Hash)
			head.Headers = append(head.Headers, Header{Hash: batch.Hashes[n], Time: 1})
		}
		s = unaudited(t, s, &Settlement{Base: s.settlement.head(), Blocks: []SettlementBlock{{Hash: madeUp(round, 1<<30).Hash, Batches: []Batch{batch}}}})
		if head.Revision = s.chains[0].Revision; s.chains[0].Posted > 0 {
			s = unaudited(t, s, head, &Refutation{Block: api.Block{Number: 1, Hash: batch.Hashes[0]}})
		}
	}
	if gone := s.chains[0].gone.Len(); gone != maxGoneBlocks {
		t.Errorf("%d blocks are remembered, and there is room for %d", gone, maxGoneBlocks)
	}
}

// A reader may append either. At the size of a record, one would keep every validator busy for minutes or hours, and again after each restart.
func TestListsWhoseWorkIsQuadraticAreShort(t *testing.T) {
	network := &Network{Settlement: ChainSpec{ID: message.ChainIDFromUint64(900)}, Chains: []ChainSpec{{ID: message.ChainIDFromUint64(1), Anchor: madeUp(0, 0)}}}
	s := unaudited(t, new(State), network)
	s = unaudited(t, s, headOf(s, 0, 1))
	head := headOf(s, 0, 1)
	head.Reached = make([]Reached, 1000)
	for _, record := range []Record{head, digestOf(0, 1, nil, make([]Wait, 1000)...)} {
		if _, err := s.Apply(record); !errors.Is(err, ErrInvalidRecord) {
			t.Errorf("a %T with a list of 1,000 gives %v", record, err)
		}
	}
}

// tangled gives chains 0 and 1 many blocks of one timestamp, each consuming from the other's next. The last is not digested, so
// none can rise. All are then made unreadable, but for the ends.
func tangled(t *testing.T, blocks uint64) *State {
	network := &Network{Settlement: ChainSpec{ID: message.ChainIDFromUint64(900)}}
	for chain := range uint32(3) {
		network.Chains = append(network.Chains, ChainSpec{ID: message.ChainIDFromUint64(uint64(chain) + 1), Anchor: madeUp(chain, 0)})
	}
	s := unaudited(t, new(State), network)
	s = unaudited(t, s, headOf(s, 0, blocks+1), headOf(s, 1, blocks+1), headOf(s, 2, 1))
	for n := uint64(1); n <= blocks; n++ {
		s = unaudited(t, s, digestOf(0, n, []Link{{Chain: 1, Block: madeUp(1, n)}}), digestOf(1, n, []Link{{Chain: 0, Block: madeUp(0, n+1)}}))
	}
	for k := 3; k < int(blocks)-2; k++ {
		s.chains[0].branch, s.chains[1].branch = s.chains[0].branch.Set(k, nil), s.chains[1].branch.Set(k, nil)
	}
	return s
}

func readsTheBacklog(t *testing.T, s *State, record Record) (read bool) {
	defer func() { read = recover() != nil }()
	unaudited(t, s, record)
	return false
}

func TestNoOtherRecordReadsATangleOfTwoChains(t *testing.T) {
	s := tangled(t, 100)
	for _, record := range []Record{
		&Halt{Key: "drill"}, digestOf(2, 1, nil), &Fall{Chain: 2, First: madeUp(2, 1), Newest: s.Newest()},
		headOf(s, 0, 1), &Rewind{First: madeUp(0, 1<<40), Last: madeUp(0, 1<<40)},
	} {
		if readsTheBacklog(t, s, record) {
			t.Errorf("a %T read the tangle", record)
		}
	}
}

func TestADigestDoesNotReadTheWholeTangleThatItAddsTo(t *testing.T) {
	const blocks = 100
	if readsTheBacklog(t, tangled(t, blocks), digestOf(0, blocks+1, []Link{{Chain: 1, Block: madeUp(1, blocks+1)}})) {
		t.Error("the digest read the tangle")
	}
}

// A block has fallen, and is announced while its batch waits behind a conflict and many other batches.
func TestNoOtherRecordSearchesTheBatchesThatAnAnnouncementWaitsFor(t *testing.T) {
	network := &Network{Settlement: ChainSpec{ID: message.ChainIDFromUint64(900)}, Chains: []ChainSpec{{ID: message.ChainIDFromUint64(1), Anchor: madeUp(0, 0)}}}
	s, fallen := unaudited(t, new(State), network), madeUp(0, 2)
	s = unaudited(t, s, headOf(s, 0, 2))
	batches := slices.Repeat([]Batch{{First: 1, Parent: madeUp(0, 0).Hash, Hashes: []common.Hash{{0xdd}}}}, 100)
	batches = append(batches, Batch{First: 2, Hashes: []common.Hash{fallen.Hash}})
	s = unaudited(t, s, &Fall{First: fallen, Newest: s.Newest()},
		&Settlement{Blocks: []SettlementBlock{{Hash: common.Hash{9}, Batches: batches}}}, &Announce{Number: 1, First: fallen, Last: fallen})
	s.chains[0].batches = s.chains[0].batches.Set(90, nil)
	if len(s.chains[0].waiting) != 1 || readsTheBacklog(t, s, &Halt{Key: "drill"}) {
		t.Errorf("%d announcements wait; if one does, a halt searched the batches", len(s.chains[0].waiting))
	}
}
