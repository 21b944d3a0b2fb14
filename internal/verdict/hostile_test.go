package verdict

import (
	"slices"
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/safety"
)

// newSceneOfThree has three nodes, of which two must agree. The first is the sequencer's.
func newSceneOfThree(t *testing.T, length int, options ...func(*scene)) *scene {
	s := newScene(t, length, options...)
	s.nodes = Nodes{Agree: 2, Sequencer: true, Readings: unread(3)}
	s.eachShows(tick, s.blocks[length], s.blocks[length], s.blocks[length])
	return s
}

func TestALiarAndATrailingNodeCannotBringBackADroppedBlock(t *testing.T) {
	for name, agreedFirst := range map[string]bool{"it had been agreed": true, "it had not": false} {
		t.Run(name, func(t *testing.T) {
			s := newSceneOfThree(t, 1)
			parent, notices := s.blocks[1], uint64(0)
			dropped, rebuilt := s.child(parent, s.now), s.rebuilt(2)
			if agreedFirst {
				s.eachShows(tick, dropped, parent, dropped)
				notices++
			}
			s.eachShows(2*RivalLasts, rebuilt, parent, rebuilt)
			s.want(rebuilt, notices)

			// The second node is healthy, and only now gets to the dropped block. The third lies.
			s.eachShows(MaxLag-3*RivalLasts, rebuilt, dropped, dropped)
			s.want(rebuilt, notices)
		})
	}
}

func TestANodeThatTrailsTwoRollbacksCannotUndoTheSecond(t *testing.T) {
	s := newSceneOfThree(t, 2)
	dropped, rebuilt := s.rebuilt(2), s.rebuilt(2)
	s.eachShows(2*RivalLasts, rebuilt, dropped, rebuilt)
	s.want(rebuilt, 1)
	s.eachShows(MaxLag-3*RivalLasts, rebuilt, dropped, dropped)
	s.want(rebuilt, 1)
}

func TestASecondRewindIsReportedWhileReplicasKeepWhatTheFirstDropped(t *testing.T) {
	s := newSceneOfThree(t, 9)
	s.eachShows(lowHeadLasts+2*tick, s.blocks[5], s.blocks[9], s.blocks[9])
	s.want(s.blocks[5], 1)
	s.eachShows(lowHeadLasts+2*tick, s.blocks[3], s.blocks[9], s.blocks[9])
	s.want(s.blocks[3], 2)
}

func TestALowHeadShowsNoRollbackOnceSettlementHasPassedIt(t *testing.T) {
	for name, final := range map[string]bool{"posted": false, "finalized": true} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t, 3)
			for _, b := range s.blocks[1:] {
				s.apply(&safety.Digest{Block: b.Block(), Parent: b.Parent, Time: b.Time})
			}
			// Nothing can be reported for a while, and then settlement's news is first.
			for range 2 * lowHeadLasts / tick {
				s.poll(tick, s.blocks[1])
			}
			record := s.posting(s.blocks[1:3]...)
			if final {
				record.Finalized.Number, record.Finalized.Hash = 1, record.Blocks[0].Hash
			}
			if s.apply(record); s.agreed().Posted != 2 || final && s.agreed().Final != 2 {
				t.Fatalf("the batch has not been taken: %+v", s.agreed())
			}
			s.shows(s.blocks[1], tick)
			s.want(s.blocks[3], 0)
		})
	}
}

func TestTheSequencersNodeAloneCannotDenyBlocksThatHaveReturned(t *testing.T) {
	s := newSceneOfThree(t, 3)
	s.eachShows(lowHeadLasts+2*tick, s.blocks[1], s.blocks[3], s.blocks[3])
	s.want(s.blocks[1], 1)
	absent := func() bool {
		c := s.state.Chain(0)
		lost := Finding{Outcome: Absent, Block: c.At(1), Lost: s.blocks[2].Block(), Unbuilt: 2}
		return lost.Confirmed(c, &s.nodes, quietSettlement(s.state, s.now), Window{Since: s.now, Now: s.now})
	}
	if s.poll(tick, s.blocks[1], s.blocks[3], s.blocks[3]); !absent() {
		t.Error("replicas that merely keep a fallen block leave its log in doubt")
	}
	next := s.child(s.blocks[3], s.now)
	if s.poll(tick, s.blocks[1], next, next); absent() {
		t.Error("its log is absent, though enough nodes show a new block on top")
	}
}

// The validator restarts so often that it never watches the low head for long enough.
func TestBlocksAboveALowHeadOfUnknownAgeAreInDoubt(t *testing.T) {
	s := newSceneOfThree(t, 1)
	next := s.child(s.blocks[1], s.now)
	s.eachShows(tick, next, next, next)
	through := func() uint64 { return Observe(s.state.Chain(0), &s.nodes, true, Lately(s.now)).Through }
	if s.eachShows(lowHeadLasts/2, s.blocks[1], next, next); through() != 2 {
		t.Error("a node that has only just restarted behind causes a retry")
	}
	s.restart()
	if s.eachShows(tick, s.blocks[1], next, next); through() != 1 {
		t.Error("the block is vouched for, though it may have been rolled back long ago")
	}
	if s.eachShows(2*lowHeadLasts, s.blocks[1], next, next); through() != 1 {
		t.Error("the doubt ends by itself")
	}
	s.want(next, 0)
}

func TestALowHeadIsReportedThoughTheReplicasShowedTheBlockOnlyAfterItWasLeft(t *testing.T) {
	s := newSceneOfThree(t, 2)
	parent, dropped := s.blocks[1], s.blocks[2]
	rebuilt := s.rebuilt(2)
	s.eachShows(2*tick, rebuilt, dropped, dropped)
	s.eachShows(2*RivalLasts, parent, rebuilt, rebuilt)
	s.want(rebuilt, 1)
	s.eachShows(lowHeadLasts, parent, rebuilt, rebuilt)
	s.want(parent, 2)
}

// A replica may go back though its chain has dropped nothing.
func TestALowHeadOfUnmarkedNodesIsOnlyADoubt(t *testing.T) {
	for _, nodes := range []int{1, 3} {
		s := newScene(t, 2)
		s.nodes = Nodes{Agree: nodes/2 + 1, Readings: unread(nodes)}
		allShow := func(span time.Duration, head *treeBlock) {
			s.eachShows(span, slices.Repeat([]*treeBlock{head}, nodes)...)
		}
		allShow(tick, s.blocks[2])
		allShow(3*lowHeadLasts, s.blocks[1])
		s.want(s.blocks[2], 0)
		s.doubts(LowReplicas, 2)

		rebuilt := s.rebuilt(2)
		allShow(2*RivalLasts, rebuilt)
		s.want(rebuilt, 1)
	}
}

func TestASequencersNodeThatStaysBehindCastsNoDoubtWhileTheReplicasRise(t *testing.T) {
	s := newSceneOfThree(t, 2)
	for _, head := range s.grow(s.blocks[2], 12)[1:] {
		s.eachShows(MaxLag, s.blocks[1], head, head)
		if through := Observe(s.state.Chain(0), &s.nodes, true, Lately(s.now)).Through; through != head.Number {
			t.Fatalf("with block %d agreed, only %d is vouched for", head.Number, through)
		}
	}
}

// The sequencer's node had shown one more block than was agreed. The replicas get it after the notice.
func TestBlocksDoNotReturnUnderOneThatTheSequencerDroppedWithThem(t *testing.T) {
	s := newSceneOfThree(t, 3)
	s.nodes.BlockTime = 12 * time.Second
	last := s.child(s.blocks[3], s.now)
	s.eachShows(tick, last, s.blocks[3], s.blocks[3])
	s.eachShows(lowHeadLasts+2*tick, s.blocks[1], s.blocks[3], s.blocks[3])
	s.eachShows(3*MaxLag, s.blocks[1], last, last)
	s.want(s.blocks[1], 1)
	next := s.child(last, s.now)
	s.eachShows(2*MaxLag, s.blocks[1], next, next)
	s.want(next, 1)
}

func TestBlocksReturnWithoutAFurtherOneUnlessTheSequencerIsKnownToBeOffThem(t *testing.T) {
	for name, marked := range map[string]bool{"the sequencer is on them": true, "no node is marked as its own": false} {
		t.Run(name, func(t *testing.T) {
			s := newSceneOfThree(t, 2)
			s.nodes.BlockTime, s.nodes.Sequencer = 12*time.Second, marked
			s.apply(&safety.Rewind{First: s.blocks[2].Block(), Last: s.blocks[2].Block()})
			first, next := s.blocks[1], s.child(s.blocks[2], s.now)
			if marked {
				first = next
			}
			s.eachShows(MaxLag+2*tick, first, next, next)
			s.want(next, 1)
		})
	}
}

// The sequencer's node has been below the agreed head for long enough, and the replicas have had no new block meanwhile.
func TestBlocksAboveALowHeadAreInDoubtUnlessEnoughReplicasRise(t *testing.T) {
	s := newSceneOfThree(t, 2)
	low, top := s.blocks[1], s.blocks[2]
	through := func() uint64 { return Observe(s.state.Chain(0), &s.nodes, true, Lately(s.now)).Through }
	s.poll(tick, low, top, top)
	if s.poll(lowHeadLasts, low, top, top); through() != low.Number {
		t.Error("replicas that stand still lift the doubt")
	}
	if s.poll(tick, s.blocks[0], s.child(top, s.now), top); through() != low.Number {
		t.Error("one liar does, once the sequencer's node goes lower still")
	}
}

func TestReplicasThatGetADroppedBlockLateDoNotKeepItValid(t *testing.T) {
	const lag = 4 * time.Second
	for _, then := range []string{"stays low", "dies", "is watched afresh"} {
		t.Run("the sequencer's node "+then, func(t *testing.T) {
			s := newSceneOfThree(t, 1)
			low := s.blocks[1]
			dropped := s.child(low, s.now)
			replicasShow := func(head *treeBlock, span time.Duration) {
				for range span / tick {
					own := s.nodes.Readings[0]
					if s.eachShows(tick, low, head, head); then == "dies" {
						s.nodes.Readings[0] = own
					}
				}
			}
			s.eachShows(tick, dropped, low, low)
			replicasShow(low, lag)
			replicasShow(dropped, lowHeadLasts+MaxLag-lag-2*tick)
			if s.nodes.sequencerMayHold(s.agreed(), s.now) != dropped.Number {
				t.Error("it is in doubt before healthy replicas must have had it for 8 s")
			}
			if then == "is watched afresh" {
				s.nodes.Readings[0] = &Reading{Node: s.nodes.Readings[0].Node}
			}
			replicasShow(dropped, 3*tick)
			if s.nodes.sequencerMayHold(s.agreed(), s.now) >= dropped.Number {
				t.Error("it is not in doubt 9 s after it was dropped")
			}
		})
	}
}

// The sequencer's node shows a block and leaves it. Only then do the replicas get it, so that it is agreed.
func TestANodeIsRecordedAsHavingShownABlockThatItHasLeft(t *testing.T) {
	for name, leave := range map[string]func(*scene){
		"for a longer branch": func(s *scene) { s.poll(tick, s.grow(s.blocks[1], 2)[2]) },
		"longer ago than its heads are kept": func(s *scene) {
			s.poll(tick, s.blocks[0])
			s.poll(2*SupportAllowance, s.blocks[1])
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSceneOfThree(t, 1)
			left := s.child(s.blocks[1], s.now)
			s.poll(tick, left)
			leave(s)
			branch := read(new(Reading), left, s.agreed(), s.now).Branch
			if got := s.nodes.Readings[0].reached(branch.first, left.Number, branch.At); got != left.Number {
				t.Errorf("it has reached only block %d", got)
			}
		})
	}
}

// The second node has frozen on the dropped branch, and the first just after it rewound. The third has the same log again.
func TestOneRewoundNodeShowsNoLogAbsentWhileAnotherHasANewBlock(t *testing.T) {
	for name, marked := range map[string]bool{"none is the sequencer's": false, "the sequencer's has long been low": true} {
		s := newSceneOfThree(t, 2, spared)
		s.nodes.Sequencer = marked
		s.apply(&safety.Fall{Settlement: s.state.Basis(0).Settlement, First: s.blocks[2].Block(), Newest: s.state.Newest()})
		suspicion, third := Suspicion{Since: s.now}, s.child(s.blocks[1], s.now)
		refutes := func() (refuted bool) {
			for range 2 * lowHeadLasts / LookPace {
				if s.poll(LookPace, s.blocks[1], s.blocks[2], third); marked {
					s.nodes.Readings[1] = new(Reading)
				}
				c := s.state.Chain(0)
				lost := Finding{Outcome: Absent, Block: c.At(1), Lost: s.blocks[2].Block(), Unbuilt: 2}
				refuted = refuted || suspicion.Refutes(lost, c, &s.nodes, quietSettlement(s.state, s.now), s.now)
			}
			return refuted
		}
		if refutes() {
			t.Errorf("%s: it does", name)
		}
		if third = s.blocks[2]; !refutes() {
			t.Errorf("%s: it does not once the third has no new block", name)
		}
	}
}

// The second node trails. It gets a block that the others have just left, and freezes on it. The third lies.
func TestALiarAndANodeThatFrozeJustAfterItGotAnOlderRivalUndoNothing(t *testing.T) {
	s := newSceneOfThree(t, 1)
	s.nodes.BlockTime = quickBlockTime
	older, b := s.child(s.blocks[1], s.now), s.child(s.blocks[1], s.now)
	s.poll(tick, older, s.blocks[1], s.blocks[1])
	s.eachShows(MaxLag/2, b, s.blocks[1], b)
	s.eachShows(tick, b, older, b)
	s.want(b, 0)
	s.eachShows(3*MaxLag, b, older, older)
	s.want(b, 0)
}

// The chain flaps, and the second node freezes on the branch that it then leaves. The third lies, and the first is right.
func TestALiarAndANodeThatFrozeWhileTheChainWasAwayUndoNothing(t *testing.T) {
	for _, restart := range []bool{false, true} {
		s := newSceneOfThree(t, 2)
		s.nodes.BlockTime = quickBlockTime
		b, away := s.blocks[2], s.child(s.blocks[1], s.now)
		s.poll(tick, away, away, away)
		if s.eachShows(3*MaxLag, b, away, b); restart {
			s.restart()
		}
		s.eachShows(3*MaxLag, b, away, away)
		s.want(b, 0)
		next := s.child(away, s.now)
		s.eachShows(2*RivalLasts, b, next, next)
		s.want(next, 1)
	}
}

// Another chain's head may wait for blocks that are closed, and that chain's low head for this one's.
func TestALowHeadClosesNoBlockThatTheReplicasHaveBuiltOn(t *testing.T) {
	s := newScene(t, 3)
	s.nodes = Nodes{Agree: 2, Sequencer: true, Readings: unread(3)}
	s.allShow(2*MaxLag, s.blocks[3])
	look := func(span time.Duration, replicas *treeBlock) (closed uint64) {
		for range span / tick {
			s.poll(tick, s.blocks[2], replicas, replicas)
			closed = s.rule().Closed
		}
		return closed
	}
	if look(lowHeadLasts+MaxLag/2, s.blocks[3]) != 3 {
		t.Fatal("the low head closes nothing")
	}
	if look(MaxLag/2, s.child(s.blocks[3], s.now)) != 0 {
		t.Error("the block stays closed, though it cannot fall")
	}
}
