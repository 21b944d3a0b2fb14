package protocol_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/raftlog/protocol"
)

// These are stories of disks from before the voters changed, and of readers that know more than the voters' disks.

// changeAll has one voter make a change for each of some validators, and lets it take effect.
func (v *validator) changeAll(kind protocol.ChangeKind, others ...*validator) {
	v.t.Helper()
	for _, other := range others {
		if refused := v.result(v.change(kind, other.name)).Refused; refused != "" {
			v.fail("a change was refused: %s", refused)
		}
		v.run(time.Second)
	}
}

func listOf(validators ...*validator) (voters []config.Voter) {
	for _, v := range validators {
		voters = append(voters, config.Voter{Name: v.name, Peer: v.name})
	}
	return voters
}

// grownFromOne has a halt acknowledged by three voters, and stops them. The first gets its disk from when it was alone.
func grownFromOne(t *testing.T) (*world, []*validator) {
	w, v := serving(t, 1, 2)
	old := v[0].disk.copy()
	v[0].changeAll(protocol.AddVoter, v[1:]...)
	w.result(v[0].append("halt"))
	kill(v...)
	w.run(timeout) // until their last statuses are gone
	v[0].disk, v[0].file = old, listOf(v...)
	return w, v
}

func TestAVoterOnADiskFromWhenItWasAloneWaitsForThoseOfItsConfiguration(t *testing.T) {
	t.Parallel()
	w, v := grownFromOne(t)
	v[0].noted = protocol.Membership{}
	start(v[0])
	w.wantNoAnswer(v[0])
	v[0].awaitProblem("a report from r0, r1, listed under `voters`")
	start(v[1:]...)
	w.wantAll(v...)
}

func TestAVoterOnADiskFromWhenItWasAloneWaitsForThoseOfItsNoteThoughNoFileWasEdited(t *testing.T) {
	t.Parallel()
	w, v := grownFromOne(t)
	v[0].file = nil
	start(v[0])
	w.wantNoAnswer(v[0])
	v[0].awaitProblem("a report from r0, r1, listed under `voters` in the memory files")
	start(v[1:]...)
	w.wantAll(v...)
}

func TestAnEmptyDiskFindsTheClusterThoughEveryVoterOfItsFileHasGone(t *testing.T) {
	t.Parallel()
	w, v := serving(t, 1, 3)
	v[0].changeAll(protocol.AddVoter, v[1:]...)
	v[1].changeAll(protocol.RemoveVoter, v[0])
	kill(v[0], v[3])
	w.run(2 * time.Minute) // until the others have stopped calling on a former voter
	v[3].disk = disk{}
	start(v[3])
	w.wantAll(v[1:]...)
	kill(v[1:]...)
	v[3].disk, v[3].noted = disk{}, protocol.Membership{}
	v[1].file, v[2].file, v[3].file = listOf(v[0], v[1]), listOf(v[0], v[2]), listOf(v[0], v[1], v[3]) // An invited voter lists itself.
	start(v[1:]...)
	w.wantAll(v[1:]...)
}

// The list may be stale, or a restore may have made its voters a cluster that needs none of these.
func TestAListThatNamesNoPresentVoterIsWaitedForUntilItIsEdited(t *testing.T) {
	t.Parallel()
	w, v := serving(t, 1, 1)
	v[0].changeAll(protocol.AddVoter, v[1])
	v[1].changeAll(protocol.RemoveVoter, v[0])
	kill(v...)
	start(v[1])
	w.wantNoAnswer(v[1])
	v[1].awaitProblem("take it out of that list")
	v[1].step(func(time.Time) { v[1].engine.Configure(listOf(v[1])) })
	w.wantAll(v[1])
}

func TestALogSaysWhoTheVotersAreIfTheStateBesideItIsLost(t *testing.T) {
	t.Parallel()
	w, v := grownFromOne(t)
	v[1].disk.state, v[2].disk.state = protocol.State{}, protocol.State{}
	start(v...)
	w.wantAll(v...)
}

// The voter with the best of the three logs was down all along, and its configuration rightly knows nothing of the fourth.
func TestNoClaimIsGrantedBeforeTheVotersOfTheConfigurationHaveReported(t *testing.T) {
	t.Parallel()
	w, v := serving(t, 3, 1)
	w.run(time.Second)
	old1, old2 := v[1].disk.copy(), v[2].disk.copy()
	w.result(v[0].append("a"))
	w.run(timeout)
	kill(v[0])
	v[1].changeAll(protocol.AddVoter, v[3])
	w.result(v[1].append("halt"))
	kill(v[1:]...)
	w.run(timeout)
	v[1].disk, v[1].file, v[2].disk, v[2].file = old1, listOf(v...), old2, listOf(v...)
	start(v[:3]...)
	w.wantNoAnswer(v[:3]...)
	start(v[3])
	w.wantAll(v...)
}

func TestAConfigurationThatStillListsADeadFormerVoterDelaysABootstrapButLittle(t *testing.T) {
	t.Parallel()
	w, v := serving(t, 3, 1)
	kill(v[0])
	v[1].changeAll(protocol.RemoveVoter, v[0])
	v[1].changeAll(protocol.AddVoter, v[3])
	kill(v[1:]...)
	v[3].file = listOf(v[1:]...) // as an invited voter's is
	start(v[1:]...)
	w.wantAll(v[1:]...)
}

// Every file lists the first three voters. So it would if a restore had brought them back, and these were snapshots.
func TestAReaderThatWasMadeAVoterWaitsForADeadFormerVoterUntilItsOwnListIsEdited(t *testing.T) {
	t.Parallel()
	w, v := serving(t, 3, 1)
	kill(v[0])
	v[1].changeAll(protocol.RemoveVoter, v[0])
	v[1].changeAll(protocol.AddVoter, v[3])
	kill(v[1:]...)
	start(v[1:]...)
	w.wantNoAnswer(v[1:]...)
	v[3].awaitProblem("take it out of that list")
	v[3].step(func(time.Time) { v[3].engine.Configure(listOf(v[1:]...)) })
	w.wantAll(v[1:]...)
}

// The memory files are lost, and the disks alone excuse nobody.
func TestABootstrapGoesOnOnceADeadFormerVoterIsTakenOutOfTheConfigurations(t *testing.T) {
	t.Parallel()
	w, v := serving(t, 3, 1)
	kill(v[0])
	v[1].changeAll(protocol.RemoveVoter, v[0])
	v[1].changeAll(protocol.AddVoter, v[3])
	kill(v[1:]...)
	for _, one := range v[1:] {
		one.noted = protocol.Membership{}
	}
	start(v[1:]...)
	for _, one := range v[1:] {
		one.awaitProblem("take it out of that list")
	}
	for _, one := range v[1:] {
		one.step(func(time.Time) { one.engine.Configure(listOf(v[1:]...)) })
	}
	w.wantAll(v[1:]...)
}

func TestAVoterThatWasRemovedCannotBeAddedAgain(t *testing.T) {
	t.Parallel()
	w, v := serving(t, 1, 2)
	v[0].changeAll(protocol.AddVoter, v[1:]...)
	v[0].changeAll(protocol.RemoveVoter, v[1:]...)
	kill(v...)
	start(v...)
	w.awaitServing(v...)
	for _, former := range v[1:] {
		if refused := w.result(v[0].change(protocol.AddVoter, former.name)).Refused; !strings.Contains(refused, "a name cannot vote again") {
			w.fail("adding %s again gave %q", former.name, refused)
		}
	}
	w.wantAll(v...)
}

// A backup from before a removal is restored, so those voters vote again. Then a disk from after the removal turns up.
func TestAVoterWhoseRemovalWasLostIsWaitedFor(t *testing.T) {
	t.Parallel()
	w, v := serving(t, 1, 2)
	v[0].changeAll(protocol.AddVoter, v[1:]...)
	v[0].changeAll(protocol.RemoveVoter, v[1:]...)
	kill(v...)
	w.run(timeout)
	old, restored := v[0].disk.copy(), protocol.Membership{Version: 1 << 50, Voters: listOf(v...)}
	at := protocol.Position{Term: protocol.RestoredTerm(restored.Version), Index: restored.Version}
	v[0].disk = disk{protocol.State{Membership: restored, Restored: true}, protocol.NewLog(at, restored, nil, nil)}
	v[0].file, v[1].disk, v[2].disk = restored.Voters, disk{}, disk{}
	start(v...)
	w.awaitServing(v...)
	w.result(v[0].append("halt"))
	kill(v...)
	w.run(timeout)
	v[0].disk = old
	start(v[0])
	another := v[0].append("another")
	if w.run(15 * time.Second); another.done {
		w.fail("the voter went on alone")
	}
	start(v[1:]...)
	w.wantAll(v...)
}

// The reader is cut off from before the second voter is added. If the first went, it would trust nobody.
func TestNoRemovalTakesTheLastVoterThatAMemberKnows(t *testing.T) {
	t.Parallel()
	w, v := serving(t, 1, 2)
	first, second, reader := v[0], v[1], v[2]
	w.cutBetween(reader, first)
	w.cutBetween(reader, second)
	first.changeAll(protocol.AddVoter, second)
	refused := w.result(second.change(protocol.RemoveVoter, first.name)).Refused
	if refused != "" {
		clear(w.cut)
		w.run(time.Second)
		second.changeAll(protocol.RemoveVoter, first)
	}
	w.run(time.Second)
	kill(first)
	clear(w.cut)
	if w.wantAll(second, reader); !strings.Contains(refused, "start or remove r1 first") {
		w.fail("the first removal gave %q", refused)
	}
}

// Every write needs both of two voters, so either's log is enough.
func TestTheSecondVoterMayCrashBeforeItHasStoredTheLog(t *testing.T) {
	t.Parallel()
	w, v := serving(t, 1, 1)
	v[1].writeTime = time.Hour
	v[0].changeAll(protocol.AddVoter, v[1])
	kill(v...)
	v[1].disk.log, v[1].writeTime = nil, ms
	start(v...)
	w.wantAll(v...)
}

// The reader knows the new leader neither from the log that was lost nor from its configuration.
func TestAReaderForgetsTheVotersOfALogThatWasLost(t *testing.T) {
	t.Parallel()
	s := storm{world: newWorld(t, 1, 1, 2)}
	first, second, reader := s.validators[0], s.validators[1], s.validators[2]
	start(s.validators...)
	s.awaitServing(s.validators...)
	first.changeAll(protocol.AddVoter, second)
	s.loseEveryDisk(nil)
	first.changeAll(protocol.RemoveVoter, second)
	s.loseEveryDisk(nil)
	reader.file = nil
	s.run(3 * time.Second)
	if s.wantAll(s.validators...); second.engine.Status().Role != protocol.Leading {
		s.fail("the second voter does not lead")
	}
	if voters := reader.disk.state.Membership.Voters; !slices.Equal(voters, listOf(first, second)) {
		s.fail("the reader takes %v for the voters", voters)
	}
}

// The voters go on from older disks. Then one gets back a disk from the time that was lost, with more bootstraps on it.
func TestADiskThatTurnsUpAfterItWasGivenUpUndoesNothing(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 3, 0)
	v := w.validators
	for _, one := range v {
		one.clockAhead = 2e9 * time.Second
	}
	restart := func(disks ...disk) (were []disk) {
		kill(v...)
		w.run(timeout)
		for i, one := range v {
			if were = append(were, one.disk.copy()); i < len(disks) {
				one.disk = disks[i].copy()
			}
		}
		start(v...)
		w.awaitServing(v...)
		return were
	}
	restart()
	old := restart()
	restart()
	lost := restart(old...)
	clear(w.sums)
	w.shown = 0
	w.wantAll(v...)
	restart(lost[0])
	w.wantAll(v...)
}

// The voter that bootstraps commits the first promotion with its own disk alone. No record is lost with that disk.
func TestAReaderOutlivesTheLossOfAnEntryThatHoldsNoRecord(t *testing.T) {
	t.Parallel()
	w, v := serving(t, 3, 1)
	w.wantAll(v...)
	kill(v[:3]...)
	promoting := false
	w.intercept = func(m *protocol.Message) bool {
		promoting = promoting || m.Join != nil && m.Join.Stored
		return promoting && m.To != "r0" && len(m.Raft) > 0 && m.From != "r0"
	}
	start(v[:3]...)
	leader, _ := w.leader()
	w.run(time.Second)
	kill(v[:3]...)
	leader.disk, w.intercept = disk{}, nil
	start(v[:3]...)
	w.wantAll(v...)
}
