package watch

import (
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/internal/verdict"
)

// readAlready returns a subject that has read some blocks. Its nodes serve no other.
func readAlready(t *testing.T, blocks ...safety.SettlementBlock) *settlementSubject {
	s := Settlement(agreedOn(t), uselessNodes(t), quiet).subject.(*settlementSubject)
	s.chains = 1
	for _, b := range blocks {
		r := &read{cancel: func() {}, done: make(chan struct{}), block: b}
		close(r.done)
		s.blocks[b.Hash] = r
	}
	return s
}

func posting(hash byte, chain uint32, count int) safety.SettlementBlock {
	return safety.SettlementBlock{Hash: common.Hash{hash}, Batches: []safety.Batch{{Chain: chain, Hashes: make([]common.Hash, count)}}}
}

func (s *settlementSubject) completed(t *testing.T, replaces api.Block, shown ...safety.SettlementBlock) *safety.Settlement {
	record, _ := s.complete(t.Context(), s.Replica.Load().State, &safety.Settlement{Replaces: replaces, Blocks: shown})
	completed, _ := record.(*safety.Settlement)
	return completed
}

func TestAReorganizationIsRecordedWholeHoweverMuchOneChainPosts(t *testing.T) {
	blocks := []safety.SettlementBlock{posting(1, 7, maxChainPostedBlocks), posting(2, 7, maxChainPostedBlocks), posting(3, 0, 1)}
	s := readAlready(t, blocks...)
	if got := s.completed(t, settlement, blocks...).Blocks; len(got) != 3 || len(got[0].Omitted) != 1 || len(got[1].Batches) != 0 || len(got[2].Batches) != 1 {
		t.Errorf("the reorganization has %d blocks, or the wrong chain's batches", len(got))
	}
	if got := s.completed(t, api.Block{}, blocks...).Blocks; len(got) != 2 || len(got[1].Batches) != 1 {
		t.Errorf("an ordinary record has %d blocks, or has lost a batch", len(got))
	}
}

func TestAReorganizationWaitsAWhileForABlockThatCannotBeRead(t *testing.T) {
	first, second := posting(1, 0, 1), posting(2, 0, 1)
	s := readAlready(t, first)
	if s.completed(t, settlement, first, second) != nil {
		t.Fatal("it did not wait")
	}
	s.reorg.Total = reorgPatience
	if got := s.completed(t, settlement, first, second); got == nil || len(got.Blocks) != 1 {
		t.Errorf("in the end the record is %v", got)
	}
}

func TestTheReadOfADroppedSettlementBlockIsGivenUp(t *testing.T) {
	rival, givenUp := posting(2, 0, 1), false
	s := readAlready(t, rival)
	s.blocks[common.Hash{1}] = &read{cancel: func() { givenUp = true }, done: make(chan struct{})}
	if got := s.completed(t, api.Block{}, rival); got == nil || len(got.Blocks) != 1 || !givenUp {
		t.Errorf("the record is %v, and that the read was given up is %v", got, givenUp)
	}
}

// The batch's record is lost, and then settlement's nodes are not heard.
func TestABlockWhoseBatchHasBeenReadIsNotRolledBack(t *testing.T) {
	posted, other := api.Block{Number: 1, Hash: common.Hash{3}}, api.Block{Number: 1, Hash: common.Hash{4}}
	in := posting(5, 0, 1)
	in.Batches[0].Hashes[0] = posted.Hash
	s := readAlready(t, in)
	state, chain := s.Replica.Load().State, Chain(0, s.source, s.Watcher, quiet).subject
	show := func(hash common.Hash) {
		head, agreed := ethrpc.Header{Number: 1, Hash: hash, Parent: settlement.Hash}, s.agreed(state)
		branch, _ := verdict.Branch{}.Graft([]ethrpc.Header{head}, 0, agreed)
		for _, p := range s.watched.Load().pollers {
			s.publish(p, s.reading(p).Next(verdict.Reply{Branch: branch, Tip: head.Block(), Asked: time.Now().Add(-time.Minute)}, agreed))
		}
	}
	falls := func(b api.Block) bool {
		record, _ := chain.complete(t.Context(), state, &safety.Fall{First: b})
		return record != nil
	}
	show(in.Hash)
	if s.completed(t, api.Block{}, in); falls(posted) || !falls(other) {
		t.Errorf("that it falls is %v, and that another does is %v", falls(posted), falls(other))
	}
	if s.SeenPosted(state, 1, posted.Hash) {
		t.Error("one chain's batch speaks for another")
	}
	if show(common.Hash{6}); !falls(posted) {
		t.Error("it does not fall once the nodes have dropped the batch")
	}
}

func TestOnlyTheReadingOfTheNextSettlementBlockIsProgress(t *testing.T) {
	first, second := posting(1, 0, 1), posting(2, 0, 1)
	s := readAlready(t, second)
	if s.completed(t, api.Block{}, first, second); s.fetched.Load() != nil {
		t.Error("a block behind one that cannot be read counts")
	}
	if s.completed(t, api.Block{}, second); s.fetched.Load() == nil {
		t.Error("the next block does not count")
	}
}

func TestALiarsWalkIsNoBacklogWhileTheOthersConcur(t *testing.T) {
	agreed, headers := verdict.AgreedSettlement(agreedOn(t).Replica.Load().State), []ethrpc.Header{{Number: 1, Hash: common.Hash{9, 1}, Parent: settlement.Hash}}
	for number := uint64(2); number <= 5; number++ {
		headers = slices.Insert(headers, 0, ethrpc.Header{Number: number, Hash: common.Hash{9, byte(number)}, Parent: headers[0].Hash})
	}
	branch, _ := verdict.Branch{}.Graft(headers, 0, agreed)
	ahead, unread := new(verdict.Reading).Next(verdict.Reply{Branch: branch, Tip: branch.Head(), Asked: time.Now()}, agreed), new(verdict.Reading)
	w := &watched{Nodes: verdict.Nodes{Agree: 2, Readings: []*verdict.Reading{unread, ahead, ahead}}, pollers: []*poller{{}, {}, {}}}
	if w.pollers[0].walking.Store(true); w.walksToNews(agreed) {
		t.Error("it is one")
	}
	if w.Readings[2] = unread; !w.walksToNews(agreed) {
		t.Error("it is none, though it may bear out the only other node")
	}
}

func TestAnotherValidatorsBacklogIsWaitedForButNotPassedOn(t *testing.T) {
	s := readAlready(t)
	state := s.Replica.Load().State
	if s.NoteBacklogElsewhere(); !s.Settlement(state).Backlog || s.CatchingUp(state, time.Now()) {
		t.Errorf("that there is a backlog is %v, and that it is this validator's is %v", s.Settlement(state).Backlog, s.CatchingUp(state, time.Now()))
	}
}
