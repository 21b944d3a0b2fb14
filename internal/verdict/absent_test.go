package verdict

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
)

// fallenScene has three nodes, and a consumer of block 3, which has fallen with block 4.
type fallenScene struct {
	*scene
	finding Finding
	// heads has the blocks by name. "5" is new on top of the fallen ones, "4'" on the first of them, and "3'" in their place.
	heads map[string]*treeBlock
}

func newFallenScene(t *testing.T, how func(*fallenScene)) *fallenScene {
	s := &fallenScene{scene: newSceneOfThree(t, 4, spared)}
	b := s.blocks
	s.heads = map[string]*treeBlock{"1": b[1], "2": b[2], "4": b[4], "5": s.child(b[4], s.now), "3'": s.child(b[2], s.now), "4'": s.child(b[3], s.now)}
	s.finding = Finding{Outcome: Absent, Reason: api.ReasonRolledBack, Lost: b[3].Block(), Unbuilt: 3}
	how(s)
	return s
}

func (s *fallenScene) rollBack() {
	s.apply(&safety.Fall{Settlement: s.state.Basis(0).Settlement, First: s.blocks[3].Block(), Newest: s.state.Newest()})
}

func (s *fallenScene) announce() {
	s.apply(&safety.Rewind{First: s.blocks[3].Block(), Last: s.blocks[4].Block()})
}

func (s *fallenScene) invalidate() {
	s.apply(&safety.Refutation{Block: s.blocks[3].Block(), Reason: api.ReasonMalformed})
	s.finding.Reason = api.ReasonInvalidBlock
}

// show has each node show the head with a name, after some time. A node with none is dead.
func (s *fallenScene) show(after time.Duration, names [3]string) {
	s.now = s.now.Add(after)
	for k, name := range names {
		if head := s.heads[name]; head != nil {
			s.readNode(k, head)
		}
	}
}

// refutes reports whether the consumer is refuted by nodes that keep some heads.
func (s *fallenScene) refutes(names [3]string) bool {
	suspicion, c := Suspicion{Since: s.now}, s.state.Chain(0)
	s.show(tick, names)
	s.show(MaxLag, names)
	suspicion.Refutes(s.finding, c, &s.nodes, quietSettlement(s.state, s.now), s.now)
	s.show(tick, names)
	return suspicion.Refutes(s.finding, c, &s.nodes, quietSettlement(s.state, s.now), s.now)
}

func TestAFallenLogIsAbsentOnlyIfTheNodesShowThatItsHeightIsUnbuilt(t *testing.T) {
	rolledBack, invalid := (*fallenScene).rollBack, (*fallenScene).invalidate
	twice := func(s *fallenScene) {
		s.rollBack()
		s.heads["2'"] = s.child(s.blocks[1], s.now)
		s.othersReport(s.heads["2'"])
	}
	for name, c := range map[string]struct {
		how     func(*fallenScene)
		heads   [3]string
		refutes bool
	}{
		"replicas keep what the sequencer has left":    {rolledBack, [3]string{"2", "4", "4"}, true},
		"one of them has made up a block":              {rolledBack, [3]string{"2", "4", "5"}, true},
		"the sequencer has gone back":                  {rolledBack, [3]string{"4", "4", "4"}, false},
		"a replica trails it":                          {rolledBack, [3]string{"4", "2", "4"}, false},
		"its node has restarted behind":                {rolledBack, [3]string{"1", "4", "4"}, false},
		"the replicas have a new block on top":         {rolledBack, [3]string{"2", "5", "5"}, false},
		"the replicas have missed a later branch":      {twice, [3]string{"2'", "4", "4"}, false},
		"it has left an invalid block, as it was told": {invalid, [3]string{"2", "4", "4"}, true},
	} {
		if newFallenScene(t, c.how).refutes(c.heads) != c.refutes {
			t.Errorf("%s: that it refutes should be %v", name, c.refutes)
		}
	}
}

// They may have frozen as the chain rewound, and it may have built the same log again.
func TestNodesThatHaveJustRewoundRefuteNothingUntilTheyHaveStayedLow(t *testing.T) {
	for name, how := range map[string]func(*fallenScene){"rolled back": (*fallenScene).rollBack, "invalid": (*fallenScene).invalidate} {
		s, heads := newFallenScene(t, how), [3]string{"2", "4", "4"}
		if s.nodes.BlockTime = quickBlockTime; s.refutes(heads) {
			t.Errorf("a log that is %s is absent at once", name)
		}
		if s.show(lowHeadLasts-3*MaxLag-4*tick, heads); s.refutes(heads) {
			t.Errorf("a log that is %s is absent a second before the low head has lasted", name)
		}
		if !s.refutes(heads) {
			t.Errorf("a log that is %s is not absent once the low head has lasted", name)
		}
	}
}

// The nodes look frozen after 4 s. They may have frozen just before the chain built the log again.
func TestAChainThatBuildsNothingRefutesOnceItHasStayedLowForAsLongAsARollbackTakes(t *testing.T) {
	for name, c := range map[string]struct {
		unmarked    bool
		lasted      time.Duration
		first, then [3]string
		refutes     bool
	}{
		"the sequencer stays low":       {false, lowHeadLasts, [3]string{"2", "4", "4"}, [3]string{"2", "4", "4"}, true},
		"not for long enough":           {false, lowHeadLasts / 2, [3]string{"2", "4", "4"}, [3]string{"2", "4", "4"}, false},
		"it stays on the fallen blocks": {false, lowHeadLasts, [3]string{"4", "4", "4"}, [3]string{"4", "4", "4"}, false},
		"the replicas get a new block":  {false, lowHeadLasts, [3]string{"2", "4", "4"}, [3]string{"2", "5", "5"}, false},
		"two unmarked nodes stay low":   {true, lowHeadLasts, [3]string{"2", "2", "4"}, [3]string{"2", "2", "4"}, false},
		"only one does":                 {true, lowHeadLasts, [3]string{"2", "4", "4"}, [3]string{"2", "4", "4"}, false},
	} {
		s := newFallenScene(t, (*fallenScene).rollBack)
		s.nodes.BlockTime, s.nodes.Sequencer = time.Second, !c.unmarked
		s.show(tick, c.first)
		if s.show(c.lasted, c.first); s.refutes(c.then) != c.refutes {
			t.Errorf("%s: that it refutes should be %v", name, c.refutes)
		}
	}
}

// A node that never had the block may have frozen just before its chain built it.
func TestANodeThatStaysBelowABlockRefutesOnlyIfThatWasEverShown(t *testing.T) {
	for _, shown := range []bool{true, false} {
		s := newScene(t, 2)
		lost := s.child(s.blocks[2], s.now)
		if shown {
			s.shows(lost, tick)
		}
		s.apply(s.posting(s.blocks[1], s.blocks[2], lost))
		for _, b := range []*treeBlock{s.blocks[1], s.blocks[2], lost} {
			s.apply(&safety.Digest{Block: b.Block(), Parent: b.Parent, Time: b.Time})
		}
		s.reorganize()
		s.apply(&safety.Fall{Settlement: s.state.Basis(0).Settlement, First: lost.Block(), Newest: s.state.Newest()})
		s.nodes.BlockTime = modelBlockTime
		s.shows(s.blocks[2], lowHeadLasts+MaxLag)
		f, w := Finding{Outcome: Absent, Lost: lost.Block(), Unbuilt: lost.Number}, Lately(s.now)
		if f.shown(s.state.Chain(0), &s.nodes, w, s.nodes.moving(w, s.now)) != shown {
			t.Errorf("that it refutes should be %v", shown)
		}
	}
}

// The block was known only from a batch, which settlement has dropped. The node may have frozen before the chain built it.
func TestANodeThatNeverShowedAFallenBlockDoesNotRefuteByStayingLow(t *testing.T) {
	s := newStepScene(t, quickBlockTime, 0)
	unseen := s.child(s.blocks[3], s.now)
	s.apply(s.posting(append(s.blocks[1:], unseen)...))
	s.apply(&safety.Digest{Block: unseen.Block(), Parent: unseen.Parent, Time: unseen.Time})
	s.reorganize()
	s.apply(&safety.Fall{Settlement: s.state.Basis(0).Settlement, First: unseen.Block(), Newest: s.state.Newest()})
	s.poll(lowHeadLasts, s.head)
	c, w := s.state.Chain(0), Lately(s.now)
	if lost := (Finding{Lost: unseen.Block(), Unbuilt: 4}); lost.shown(c, &s.nodes, w, s.nodes.moving(w, s.now.Add(-MaxLag))) {
		t.Error("it does")
	}
}

func TestAPostedBlockRefutesNothingWhileSettlementIsSilent(t *testing.T) {
	s := newStepScene(t, 0, 0)
	s.post(s.blocks[1:]...)
	if s.settlementHead = nil; s.refutes(Finding{Block: s.state.Chain(0).At(1)}, s.now) {
		t.Error("it does, though its batch may have been dropped")
	}
}

func TestAPostedBlockDoesNotShowThatTheHeightAboveItIsUnbuilt(t *testing.T) {
	s := newStepScene(t, 0, 0)
	s.apply(&safety.Fall{First: s.blocks[3].Block(), Newest: s.state.Newest()})
	s.post(s.blocks[1:3]...)
	if s.head = s.rival(3); s.refutes(Finding{Block: s.state.Chain(0).At(2), Lost: s.blocks[3].Block(), Unbuilt: 3}, s.now) {
		t.Error("it does, though the new block there may have the same log")
	}
}

// The chain may have obeyed, and built the same log again. A healthy replica would have followed it to the posted rival.
func TestNodesThatAreOffBranchShowALogAbsentOnlyIfTheyMove(t *testing.T) {
	s := newFallenScene(t, func(s *fallenScene) {
		s.heads["2'"] = s.child(s.blocks[1], s.now)
		s.apply(s.posting(s.blocks[1], s.heads["2'"]))
		posted, _ := s.state.Chain(0).Conflict()
		s.apply(&safety.Fall{Settlement: s.state.Basis(0).Settlement, First: s.blocks[2].Block(), Posted: posted, Newest: s.state.Newest()})
		s.digestPosted()
		s.nodes.BlockTime = quickBlockTime
	})
	if s.refutes([3]string{"2'", "4", "4"}) {
		t.Error("they do though they stand still")
	}
	obeyed := [3]string{"2'", "2'", "4"}
	if s.refutes(obeyed) {
		t.Error("those that have obeyed do, though they may have frozen since")
	}
	if s.show(lowHeadLasts-4*MaxLag-6*tick, obeyed); s.refutes(obeyed) {
		t.Error("they do a second before they have stayed for long enough")
	}
	if !s.refutes(obeyed) {
		t.Error("they do not once they have stayed there")
	}
}

// Both nodes must agree, so the replica's block is never agreed, and no notice names it.
func TestAReplicaThatKeepsABlockWhichTheSequencerDroppedHoldsUpNoRefutation(t *testing.T) {
	s := newFallenScene(t, (*fallenScene).rollBack)
	s.nodes.Readings, s.spared = s.nodes.Readings[:2], false
	s.show(tick, [3]string{"3'", "2"})
	s.show(tick, [3]string{"2", "3'"})
	if s.refutes([3]string{"2", "3'"}) {
		t.Error("it refutes while the sequencer's node may only have restarted behind")
	}
	if s.show(lowHeadLasts, [3]string{"2", "3'"}); !s.refutes([3]string{"2", "3'"}) {
		t.Error("it does not once that node has stayed low for long enough")
	}
}

func TestAPostedBlockRefutesNothingWithNoSignOfLifeHoweverSlowItsSourcesAre(t *testing.T) {
	const quick, slow = quickBlockTime, 12 * time.Second
	for _, blockTimes := range [][2]time.Duration{{quick, slow}, {slow, quick}, {slow, slow}} {
		s := newStepScene(t, blockTimes[0], blockTimes[1])
		if s.post(s.blocks[1:]...); s.refutes(Finding{Block: s.state.Chain(0).At(1)}, s.now) {
			t.Errorf("with block times of %v, it refutes", blockTimes)
		}
	}
}

func TestAnAnnouncementRefutesAConsumerFromBeforeItsNoticeThoughNoNodeIsHeard(t *testing.T) {
	if !newFallenScene(t, (*fallenScene).announce).refutes([3]string{}) {
		t.Error("it does not")
	}
}

// The nodes may have frozen as the chain rewound, and it may have built the same log again.
func TestNoTimeRefutesAConsumerFromAfterTheNotice(t *testing.T) {
	for _, how := range []func(*fallenScene){(*fallenScene).rollBack, (*fallenScene).announce} {
		for _, heads := range [][3]string{{"2", "2", "2"}, {"2", "4", "4"}, {"", "4", "4"}, {"4", "4", "4"}, {"", "3'", "3'"}} {
			for _, blockTime := range []time.Duration{0, quickBlockTime} {
				s := newFallenScene(t, how)
				s.finding.AfterNotice, s.nodes.BlockTime = true, blockTime
				for began := s.now; s.now.Sub(began) < 2*lowHeadLasts; {
					if s.refutes(heads) {
						t.Fatalf("with blocks every %v, the heads %q do after %v", blockTime, heads, s.now.Sub(began))
					}
				}
			}
		}
	}
}

// The chain built a block 4 with the log, posted it at 0.5 s, and left it before its node had shown it. Settlement's
// node trails by under a second, and that block of settlement is slow to be read.
func TestABlockThatCameAfterItsConsumerRefutesOnlyOnceSettlementIsReadAsOfThen(t *testing.T) {
	s := newStepScene(t, 0, settlementPace)
	s.post()
	s.look()
	seen := Suspicion{Since: s.now}
	refutes := func() bool {
		s.givesNothing(2*tick, "meanwhile")
		c := s.state.Chain(0)
		return seen.Refutes(Finding{Outcome: Absent, Block: c.At(4)}, c, &s.nodes, s.settlement, s.now)
	}
	s.givesNothing(900*time.Millisecond, "at first")
	s.head = s.child(s.head, s.now)
	s.givesNothing(500*time.Millisecond, "for the block that lacks the log")
	s.settlementHead = s.child(s.settlementHead, s.now)
	s.givesNothing(600*time.Millisecond, "while that is read")
	if s.head = s.child(s.head, s.now); refutes() {
		t.Fatal("it refutes, though a batch from before it is unread")
	}
	if s.givesNothing(maxWholeGap, "while that is still read"); refutes() {
		t.Fatal("it refutes later, though that batch is still unread")
	}
	if s.record(s.settlementHead); !refutes() {
		t.Error("it does not once settlement is known to have none")
	}
}

// The chain left block 3 for a rival with the log, and posted that at 0.8 s. It was back at 0.9 s, before its node had
// shown the rival. Settlement's node trails by under a second, and that block of settlement is slow to be read.
func TestABlockThatItsChainMayHaveLeftUnseenRefutesOnlyOnceSettlementIsReadAsOfItsReturn(t *testing.T) {
	s := newStepScene(t, 0, settlementPace)
	s.post()
	s.look()
	seen := Suspicion{Since: s.now}
	refutesWithin := func(span time.Duration) (refutes bool) {
		for end := s.now.Add(span); s.now.Before(end) && !refutes; {
			s.givesNothing(LookPace, "meanwhile")
			c := s.state.Chain(0)
			refutes = seen.Refutes(Finding{Outcome: Absent, Block: c.At(3)}, c, &s.nodes, s.settlement, s.now)
		}
		return refutes
	}
	early := refutesWithin(1700 * time.Millisecond)
	s.settlementHead = s.child(s.settlementHead, s.now)
	early = refutesWithin(300*time.Millisecond) || early
	if s.head = s.child(s.head, s.now); refutesWithin(MaxLag) || early {
		t.Fatal("it refutes, though a batch from before the return is unread")
	}
	if s.record(s.settlementHead); !refutesWithin(LookPace) {
		t.Error("it does not once settlement is known to have none")
	}
}
