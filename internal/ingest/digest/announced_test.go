package digest

import (
	"log/slog"
	"net/http"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/cluster"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/internal/logindex/fill"
	"github.com/meridian-network/belay/internal/logindex/fill/filltest"
	"github.com/meridian-network/belay/internal/match"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

// announcedScene has a source of two blocks, of which the second is announced as dropped, and another chain's block that consumes from one.
type announcedScene struct {
	*world
	*matching
}

var announcement = safety.Announce{Number: 1, First: blockOf(0, 2), Last: blockOf(0, 2)}

func newAnnouncedScene(t *testing.T, consumes uint64, cameFirst bool) announcedScene {
	index, filler := filltest.Start(t, fill.Options{})
	replica := cluster.NewReplica(nil, slog.New(slog.DiscardHandler), nil)
	d := New(Options{Replica: replica, Logs: match.Logs{Index: index, Filler: filler}, Chains: func() []Chain { return nil }}, http.NewServeMux())

	w, consumer, logHash := newWorld(t, 1, 2), &task{chain: 1, block: blockOf(1, 1)}, common.Hash{7}
	w.publish(0, 2)
	// The consumer has the timestamp of its source, as a message expires at once in this world.
	w.apply(&safety.Head{Chain: 1, Base: blockOf(1, 0), Headers: []safety.Header{{Hash: consumer.block.Hash, Time: consumes}}})
	if cameFirst {
		consumer.noteAgreed(w.state, w.index)
	}
	w.apply(new(announcement))
	consumer.noteAgreed(w.state, w.index)

	at := message.Position{ChainID: w.state.Chain(0).ID(), BlockNumber: consumes, Timestamp: consumes}
	_ = filler.Share(logindex.Block{Chain: at.ChainID, Number: consumes, Hash: blockOf(0, consumes).Hash, Parent: blockOf(0, consumes-1).Hash, Time: consumes}, &ethrpc.Logs{Hashes: []common.Hash{logHash}})
	header := ethrpc.Header{Number: 1, Hash: consumer.block.Hash, Parent: blockOf(1, 0).Hash, Time: consumes}
	logs := &ethrpc.Logs{Consumed: []ethrpc.Consumed{{Claim: message.Claim{Position: at, Checksum: at.Checksum(logHash)}}}}
	return announcedScene{w, d.newMatching(consumer, header, logs)}
}

// look applies what a look at the consumer finds, and reports whether that decides it.
func (s announcedScene) look() bool {
	record, decisive := s.advance(s.state)
	if record != nil {
		s.state, _ = s.state.Apply(record)
	}
	return decisive
}

func TestAConsumerThatCameBeforeAnAnnouncementsNoticeFallsWithIt(t *testing.T) {
	for _, cameFirst := range []bool{false, true} {
		for _, digested := range []bool{false, true} {
			s := newAnnouncedScene(t, 2, cameFirst)
			if digested {
				s.look()
			}
			s.apply(&safety.Rewind{First: announcement.First, Last: announcement.Last})
			if s.state.Chain(1).IsLive(blockOf(1, 1)) {
				s.look()
			}
			if s.state.Chain(1).IsLive(blockOf(1, 1)) {
				t.Errorf("it came first: %v. It was digested in time: %v. It does not fall", cameFirst, digested)
			}
		}
	}
}

func TestAnAnnouncementHoldsUpNoConsumerOfALowerBlock(t *testing.T) {
	s := newAnnouncedScene(t, 1, false)
	if !s.look() || !s.state.Chain(1).At(1).Complete {
		t.Errorf("the consumer has not matched: %+v", s.state.Chain(1).At(1))
	}
}

func TestAConsumerIsMatchedOnceAnAnnouncementIsDropped(t *testing.T) {
	s := newAnnouncedScene(t, 2, false)
	if s.look() {
		t.Fatal("it is matched while the announcement waits")
	}
	batch := safety.Batch{First: 1, Parent: blockOf(0, 0).Hash, Hashes: []common.Hash{blockOf(0, 1).Hash, blockOf(0, 2).Hash}}
	s.apply(&safety.Settlement{Blocks: []safety.SettlementBlock{{Hash: common.Hash{9}, Batches: []safety.Batch{batch}}}})
	if !s.look() || !s.state.Chain(1).IsLive(blockOf(1, 1)) {
		t.Error("it is not, once the block is posted")
	}
}

func TestNoLinkIsDeclaredToAnAnnouncedBlock(t *testing.T) {
	s := newAnnouncedScene(t, 2, false)
	for number, want := range map[uint64]bool{1: true, 2: false} {
		declared := safety.Declaration{Chain: 1, Block: blockOf(1, 1), Messages: 1, Links: []safety.Link{{Block: blockOf(0, number)}}}
		if digest, _ := declared.Digest(s.state); (len(digest.Links) > 0) != want || (len(digest.Unsure) > 0) == want {
			t.Errorf("that a link to block %d is recorded as sure should be %v", number, want)
		}
	}
}

// newUnannouncedScene has no announcement. before is [safety.State.Newest] from before the consumer came.
func newUnannouncedScene(t *testing.T) (s announcedScene, before uint64) {
	s = newAnnouncedScene(t, 1, true)
	return s, s.state.Newest() - 1
}

// The block may have been posted between the rollback's moment and the consumer's coming.
func TestAConsumerThatIsNewerThanARollbacksMomentDoesNotFallWithIt(t *testing.T) {
	for _, newer := range []bool{false, true} {
		for _, when := range []string{"is read after it", "has matched before it", "has its digest overtaken by it"} {
			s, moment := newUnannouncedScene(t)
			if !newer {
				moment++
			}
			var held safety.Record
			if when != "is read after it" {
				held, _ = s.advance(s.state)
			}
			s.apply(&safety.Fall{First: blockOf(0, 1), Newest: moment})
			if when == "has its digest overtaken by it" {
				s.state, _ = s.state.Apply(held)
			} else {
				s.look()
			}
			if falls := !s.state.Chain(1).IsLive(blockOf(1, 1)); falls == newer {
				t.Errorf("it %s. It is newer: %v. That it falls is %v", when, newer, falls)
			}
		}
	}
}

func TestABlockWhoseFallIsDueGetsNoNewLink(t *testing.T) {
	s, _ := newUnannouncedScene(t)
	s.Closed = func(chain int) uint64 { return map[int]uint64{0: 1}[chain] }
	if s.look() {
		t.Fatal("it gets one")
	}
	if s.Closed = nil; !s.look() {
		t.Error("it gets none once it stands again")
	}
}

// The declaration is true, and is on its way as the rollback is agreed. The block may have been posted before the consumer came.
func TestAConsumerThatIsNewerThanARollbacksMomentDoesNotFallByItsDeclaration(t *testing.T) {
	s, moment := newUnannouncedScene(t)
	declared := safety.Declaration{Chain: 1, Block: blockOf(1, 1), Messages: 1, Links: []safety.Link{{Block: blockOf(0, 1)}}}
	held, _ := declared.Digest(s.state)
	s.apply(&safety.Fall{First: blockOf(0, 1), Newest: moment})
	if s.state, _ = s.state.Apply(held); !s.state.Chain(1).IsLive(blockOf(1, 1)) {
		t.Error("it has fallen")
	}
}

// It can then fall in its source's own notice.
func TestAnAnnouncementHoldsUpNoConsumerThatCameBeforeIt(t *testing.T) {
	if !newAnnouncedScene(t, 2, true).look() {
		t.Error("the consumer has not matched")
	}
}
