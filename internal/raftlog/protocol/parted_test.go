package protocol_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/raftlog/protocol"
	"github.com/meridian-network/belay/test/known"
)

// These are stories of histories that have parted: by a restore, or because every disk went back.

// stopAll kills those that run, and waits until their last statuses are gone.
func (w *world) stopAll() {
	for _, v := range w.validators {
		if v.engine != nil {
			kill(v)
		}
	}
	w.run(timeout)
}

func (w *world) copyDisks() (disks []disk) {
	for _, v := range w.validators {
		disks = append(disks, v.disk.copy())
	}
	return disks
}

// giveUp forgets what was shown, as every disk that held it is taken away.
func (w *world) giveUp() {
	clear(w.sums)
	w.shown, w.confirmed, w.era = 0, 0, w.era+1
}

func (w *world) goBackTo(disks []disk) {
	for i, v := range w.validators {
		v.disk = disks[i].copy()
	}
	w.giveUp()
}

// saved is a backup.
type saved struct {
	membership protocol.Membership
	checkpoint []byte
}

func (v *validator) backUp() saved { return saved{v.engine.View().Membership, v.machine.checkpoint()} }

// restore does what the command does, on a machine whose clock gives an epoch.
func (v *validator) restore(from saved, epoch uint64) {
	m := protocol.Membership{Voters: from.membership.Voters, Removed: from.membership.Removed}.WithVoters(v.configured())
	known := protocol.Merge(from.membership.Memory(), v.memory)
	v.disk.log, v.disk.state = protocol.Restored(m, known, v.random.Uint64()|1, epoch, from.checkpoint, nil)
	if v.note("%s restores a backup at %d", v.name, epoch); !v.forgetful {
		v.memory = v.disk.state.Memory
	}
	v.giveUp()
}

// forgetful has voters that keep nothing beside their configurations.
func forgetful(t *testing.T, voters, readers int) (*world, []*validator) {
	w := newWorld(t, 1, voters, readers)
	for _, v := range w.validators {
		v.forgetful = true
	}
	start(w.validators...)
	w.awaitServing(w.validators...)
	return w, w.validators
}

// startParted starts v0 on a disk of a history that was lost, beside two that hold a later halt.
// The clocks were ahead in the time that was lost, and were right again when the halt was acknowledged.
func startParted(t *testing.T) (*world, []*validator) {
	w, v := forgetful(t, 3, 0)
	runFrom := func(disks []disk, clockAhead time.Duration, record string) []disk {
		w.goBackTo(disks)
		for _, one := range v {
			one.clockAhead = clockAhead
		}
		start(v...)
		w.result(v[0].append(record))
		w.run(time.Second)
		w.stopAll()
		return w.copyDisks()
	}
	w.stopAll()
	old := w.copyDisks()
	lost := runFrom(old, 3e9*time.Second, "lost")
	runFrom(old, 2e9*time.Second, "halt")

	v[0].disk = lost[0]
	start(v...)
	return w, v
}

// The same folders could be two old ones beside the only one that holds a halt.
func TestVotersWhoseHistoriesHavePartedStartWithoutAnOperator(t *testing.T) {
	if known.Bug(t, "A9-parted", `(?s)gave up waiting until all serve.*histories that have parted`) {
		return
	}
	w, v := startParted(t)
	w.awaitServing(v...)
}

func TestNoClockChoosesBetweenHistoriesThatHaveParted(t *testing.T) {
	t.Parallel()
	w, v := startParted(t)
	w.wantNoAnswer(v...)
	v[1].awaitProblem("the folders of v0 and v1 are from histories that have parted")
	kill(v[0])
	v[0].disk = disk{}
	start(v[0])
	w.wantAll(v...)
}

// v0 has only heard of the history that was lost. No log is of it, so there is nothing for an operator to choose.
func TestAStateOfALostHistoryStopsNothingOnceNoLogIsOfIt(t *testing.T) {
	t.Parallel()
	w, v := startParted(t)
	w.stopAll()
	v[0].disk.log = nil
	start(v...)
	w.wantAll(v...)
}

// The voters agree on who they are, so only their logs show that they have parted.
func TestALogOfALostHistoryWinsNothingBesideAStateOfThePresentOne(t *testing.T) {
	t.Parallel()
	w, v := startParted(t)
	w.stopAll()
	v[0].disk.state = v[1].disk.state
	start(v...)
	w.wantNoAnswer(v...)
	v[0].awaitProblem("histories that have parted")
}

// The disk takes the two others for removed and revoked, and has the higher version. They must not believe it.
func TestADiskOfALostHistoryDoesNotChangeTheVotersOfAClusterThatServes(t *testing.T) {
	t.Parallel()
	w, v := forgetful(t, 3, 0)
	w.stopAll()
	old := w.copyDisks()
	start(v...)
	w.awaitServing(v...)
	v[0].changeAll(protocol.RemoveVoter, v[1:]...)
	w.stopAll()
	lost := v[0].disk.copy()
	w.goBackTo(old)
	start(v...)
	w.result(v[1].append("halt"))
	w.run(time.Second)

	kill(v[0])
	v[0].disk = lost
	start(v[0])
	w.wantAll(v...)
	for _, one := range v {
		if voters := one.engine.View().Membership.Voters; len(voters) != 3 {
			w.fail("%s takes %v for the voters", one.name, voters)
		}
	}
}

func TestARestoreOnAClockThatIsBehindTakesEffect(t *testing.T) {
	t.Parallel()
	w, v := serving(t, 3, 0)
	backup := v[0].backUp()
	for _, epoch := range []uint64{1 << 52, 1 << 51} {
		w.result(v[0].append(fmt.Sprint("a mistake before ", epoch)))
		w.stopAll()
		v[0].restore(backup, epoch)
		start(v...)
		w.awaitServing(v...)
		if got := v[1].backUp(); !slices.Equal(got.checkpoint, backup.checkpoint) {
			w.fail("the restore at %d was ignored", epoch)
		}
	}
}

// The two others were only paused, and so gave the command no answer.
func TestARestoredVoterDoesNotJoinAClusterThatLacksItsRestore(t *testing.T) {
	t.Parallel()
	w, v := serving(t, 3, 0)
	backup := v[0].backUp()
	w.result(v[0].append("a mistake"))
	kill(v[0])
	w.run(time.Second)
	v[0].restore(backup, 1<<51)
	start(v[0])
	v[0].awaitProblem("leads a cluster that lacks this voter's restore")
	w.wantNoAnswer(v[0])
	w.stopAll()
	w.giveUp()
	start(v...)
	w.awaitServing(v...)
	if got := v[1].backUp(); !slices.Equal(got.checkpoint, backup.checkpoint) {
		w.fail("the restore was ignored")
	}
}

// Only the other voters' disks know of the theft.
func TestANameRevokedSinceABackupStaysRevoked(t *testing.T) {
	t.Parallel()
	w, v := forgetful(t, 3, 1)
	backup := v[0].backUp()
	v[0].changeAll(protocol.Revoke, v[3])
	w.stopAll()
	v[0].restore(backup, 1<<51)
	start(v...)
	w.wantAll(v[:3]...)
	w.wantNoAnswer(v[3])
}

// saga takes a cluster through restores, restores of restores and old disks of any of its histories, with clocks that say anything.
type saga struct {
	*world
	voters  []*validator // the present ones
	backups []saved
	moments [][]disk
	copies  map[*validator][]disk
}

func TestSimulatedHistoriesLoseNothingThatADiskHolds(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := saga{world: newWorld(t, seed, 3+2*int(seed%2), 0), copies: map[*validator][]disk{}}
			for _, v := range s.validators {
				v.forgetful = s.random.IntN(3) < int(seed%4)
			}
			start(s.validators...)
			s.awaitServing(s.validators...)
			for step := range 12 {
				s.step(step)
			}
		})
	}
}

// step acknowledges a record, stops the cluster, and strikes. The cluster must then hold what it has to, or stop and name the way out.
func (s *saga) step(number int) {
	want := s.serve(fmt.Sprint("record ", number))
	s.stopAll()
	s.moments = append(s.moments, s.copyDisks())
	for _, v := range s.validators {
		s.copies[v], v.clockAhead = append(s.copies[v], v.disk.copy()), time.Duration(s.random.Int64N(4e9))*time.Second
	}
	keeper := s.voters[s.random.IntN(len(s.voters))]
	switch s.random.IntN(5) {
	case 0:
		s.goBackTo(s.moments[s.random.IntN(len(s.moments))])
		start(s.validators...)
		s.awaitServing(s.validators...)
		return
	case 1, 2:
		from := s.backups[s.random.IntN(len(s.backups))]
		keeper.restore(from, 1<<50+s.random.Uint64N(1<<50))
		s.copies[keeper], want = append(s.copies[keeper], keeper.disk.copy()), from.checkpoint
	default:
		for _, v := range s.validators {
			if copies := s.copies[v]; v != keeper && s.random.IntN(2) == 0 {
				v.disk = copies[s.random.IntN(len(copies))].copy()
			}
		}
	}
	start(s.validators...)
	s.mend(keeper)
	for _, v := range s.validators {
		if got := v.machine.checkpoint(); !slices.Equal(got, want) {
			s.fail("%s has other records than the disk of %s had", v.name, keeper.name)
		}
	}
}

// serve perhaps removes a voter, and appends a record. It returns the sum of them all.
func (s *saga) serve(record string) []byte {
	s.run(time.Second)
	present := s.validators[0].engine.View().Membership
	s.voters = slices.DeleteFunc(slices.Clone(s.validators), func(v *validator) bool { return !present.HasVoter(v.name) })
	if len(s.voters) > 2 && s.random.IntN(3) == 0 {
		s.random.Shuffle(len(s.voters), func(i, k int) { s.voters[i], s.voters[k] = s.voters[k], s.voters[i] })
		s.voters[1].changeAll(protocol.RemoveVoter, s.voters[0])
		s.voters = s.voters[1:]
	}
	s.result(s.voters[0].append(record))
	s.run(timeout)
	s.backups = append(s.backups, s.voters[0].backUp())
	return s.voters[0].machine.checkpoint()
}

// mend is an operator who acts only if told that histories have parted, and knows which folder is up to date.
// Most voters may then have no log, so each of the others gets a copy of it.
func (s *saga) mend(keeper *validator) {
	says := func(test func(problem string) bool) bool {
		return slices.ContainsFunc(s.validators, func(v *validator) bool { return test(v.engine.View().Problem) })
	}
	if !s.runUntil(5*time.Second, func() bool { return !says(func(problem string) bool { return problem != "" }) }) {
		if !says(func(problem string) bool { return strings.Contains(problem, "have parted") }) {
			s.fail("the cluster does not start, and nobody says that histories have parted")
		}
		if !slices.ContainsFunc(s.validators, func(v *validator) bool { return v.forgetful }) {
			s.fail("every voter remembers, and yet the cluster needs an operator")
		}
		s.stopAll()
		for _, v := range s.validators {
			v.disk = keeper.disk.copy()
		}
		start(s.validators...)
		s.awaitServing(s.validators...)
	}
	s.run(timeout)
}
