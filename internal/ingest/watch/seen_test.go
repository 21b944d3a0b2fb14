package watch

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/cluster"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/internal/verdict"
	"github.com/meridian-network/belay/test/known"
)

// seenScene has a branch of settlement with two blocks, of which the second posts the chain's first. Both have been read.
type seenScene struct {
	*settlementSubject
	t      *testing.T
	branch []safety.SettlementBlock
}

var (
	postedBlock = api.Block{Number: 1, Hash: common.Hash{3}}
	rivalBranch = []safety.SettlementBlock{{Hash: common.Hash{6}}, {Hash: common.Hash{7}}}
)

func newSeenScene(t *testing.T) *seenScene {
	batch := safety.Batch{First: 1, Parent: genesis.Hash, Hashes: []common.Hash{postedBlock.Hash}}
	branch := []safety.SettlementBlock{{Hash: common.Hash{4}}, {Hash: common.Hash{5}, Batches: []safety.Batch{batch}}}
	return &seenScene{readAlready(t, branch...), t, branch}
}

func (s *seenScene) state() *safety.State { return s.Replica.Load().State }

// recordOf returns the record of a branch from the anchor, in place of any that is agreed.
func (s *seenScene) recordOf(blocks ...safety.SettlementBlock) *safety.Settlement {
	head, _, revision := s.state().SettlementHeads()
	record := &safety.Settlement{Revision: revision, Base: settlement, Blocks: blocks}
	if head != settlement {
		record.Replaces = head
	}
	return record
}

func (s *seenScene) agree(blocks ...safety.SettlementBlock) {
	s.t.Helper()
	state, err := s.state().Apply(s.recordOf(blocks...))
	if err != nil {
		s.t.Fatal(err)
	}
	s.Replica.Store(&cluster.Snapshot{State: state})
}

// show has every node show a branch from the anchor.
func (s *seenScene) show(blocks ...safety.SettlementBlock) {
	headers := []ethrpc.Header{{Hash: settlement.Hash}}
	for _, b := range blocks {
		headers = slices.Insert(headers, 0, ethrpc.Header{Number: headers[0].Number + 1, Hash: b.Hash, Parent: headers[0].Hash})
	}
	agreed := s.agreed(s.state())
	branch, _ := verdict.Branch{}.Graft(headers, 0, agreed)
	for _, p := range s.watched.Load().pollers {
		s.publish(p, verdict.Reply{Branch: branch, Tip: branch.Head(), Asked: time.Now()}, agreed)
	}
}

// relaysRival has a peer relay what the nodes show it, which is the rival branch. This validator no longer hears them.
func (s *seenScene) relaysRival() {
	own := s.watched.Load()
	s.show(rivalBranch...)
	shown := s.Nodes()
	s.change(func(next *watched) {
		next.Readings, next.relayed = slices.Clone(own.Readings), relayed{Nodes: shown, hearing: reached, at: time.Now()}
		for k, r := range next.Readings {
			old := *r
			old.Asked, next.Readings[k] = old.Asked.Add(-time.Minute), &old
		}
	})
	for _, p := range own.pollers {
		p.unanswered.Store(new(time.Now().Add(-time.Minute)))
	}
	s.noteSeen(s.state())
	s.change(func(next *watched) { next.relayed = relayed{} })
}

// propose has the nodes show the branch, and returns its record, which is not agreed.
func (s *seenScene) propose() *safety.Settlement {
	s.show(s.branch...)
	record, _ := s.complete(s.t.Context(), s.state(), s.recordOf(s.branch...))
	proposed, _ := record.(*safety.Settlement)
	return proposed
}

// readsSlowly takes back the read of the second block, until finish is called.
func (s *seenScene) readsSlowly() (finish func()) {
	r := s.blocks[s.branch[1].Hash]
	r.done = make(chan struct{})
	return func() { close(r.done) }
}

func (s *seenScene) wantSeen(want bool, when string) {
	s.t.Helper()
	s.NoteTold(Told{Asked: time.Now()})
	own := s.Settlement(s.state()).Seen(0, postedBlock)
	told := slices.ContainsFunc(s.ReadBlocks(s.state()), func(one ReadBlock) bool { return one.posts(s.state(), 0, postedBlock) })
	if own != want || told != want {
		s.t.Errorf("%s, that the batch is seen is %v, and that peers are told so is %v", when, own, told)
	}
}

func TestABatchStaysSeenThoughItsNodesComeBackBehind(t *testing.T) {
	s := newSeenScene(t)
	s.propose()
	s.show()
	s.wantSeen(true, "once they are behind")
	s.branch = s.branch[:1]
	s.propose()
	s.wantSeen(true, "while they catch up")
	s.show(rivalBranch[0])
	s.wantSeen(false, "once they show a rival of the block under it")
}

// The validator has not heard settlement since it read the batch.
func TestABatchIsNoLongerSeenOnceTheLogHasGoneAnotherWay(t *testing.T) {
	for name, follow := range map[string]func(*seenScene){
		"it has the batch":                      func(s *seenScene) { s.agree(s.branch...) },
		"it has dropped the batch":              func(s *seenScene) { s.agree(s.branch...); s.agree() },
		"it has replaced a lower block":         func(s *seenScene) { s.agree(s.branch[0]); s.agree(rivalBranch...) },
		"it has a rival, which a peer is shown": func(s *seenScene) { s.agree(rivalBranch...); s.relaysRival() },
	} {
		s := newSeenScene(t)
		s.propose()
		follow(s)
		s.wantSeen(false, "once "+name)
	}
}

func TestABatchStaysSeenWhileItsReorganizationIsRecordedInPart(t *testing.T) {
	for _, before := range []string{"it is new", "it was once dropped"} {
		s := newSeenScene(t)
		if before == "it was once dropped" {
			s.agree(s.branch...)
		}
		s.agree(rivalBranch...)
		s.propose()
		s.wantSeen(true, before+", and before the record")
		s.agree(s.branch[0])
		s.wantSeen(true, before+", and after it")
		s.agree(s.branch[:0]...)
		s.agree(rivalBranch...)
		s.wantSeen(false, before+", and after another")
	}
}

// The receipts come after the nodes were last heard, so the gate has no more records.
func TestABatchIsSeenThoughItIsReadAfterItsNodesWereLastHeard(t *testing.T) {
	s := newSeenScene(t)
	finish := s.readsSlowly()
	s.propose()
	s.wantSeen(false, "before it is read")
	finish()
	if _, err := s.complete(t.Context(), s.state(), nil); err != nil {
		t.Fatal(err)
	}
	s.wantSeen(true, "once it has been read")
}

// Recorded in part, it would have cross-safe fall, though its second block posts the batch again.
func TestAReorganizationWaitsAMomentForAllItsBlocksToBeRead(t *testing.T) {
	for took, want := range map[time.Duration]int{verdict.MaxLag / 2: 2, 2 * verdict.MaxLag: 1} {
		s := newSeenScene(t)
		s.agree(rivalBranch...)
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			defer time.AfterFunc(took, s.readsSlowly()).Stop()
			record, _ := s.complete(t.Context(), s.state(), s.recordOf(s.branch...))
			if got := len(record.(*safety.Settlement).Blocks); got != want || time.Since(began) > verdict.MaxLag {
				t.Errorf("if the second takes %v, the record has %d after %v", took, got, time.Since(began))
			}
		})
	}
}

// A record of a block that settlement had before the batch's was held up, and is agreed only now. The nodes have just died.
func TestABatchStaysSeenThoughAnOlderRecordIsAgreedLate(t *testing.T) {
	s := newSeenScene(t)
	s.show(rivalBranch[0])
	s.propose()
	s.agree(rivalBranch[0])
	s.wantSeen(true, "after the older record")
}

// The replies are those of the test above. Here the rival is the later news, and the batch has been dropped.
func TestABatchIsNoLongerSeenOnceALaterRivalIsAgreedAsItsNodesDie(t *testing.T) {
	if known.Bug(t, "C-seen-rival", `once the log has a rival, that the batch is seen is true`) {
		return
	}
	s := newSeenScene(t)
	s.propose()
	s.agree(rivalBranch...)
	s.wantSeen(false, "once the log has a rival")
}
