package protocol_test

import (
	"slices"
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/raftlog/protocol"
)

// checkVote fails if a member gives two votes in one term, or forgets one.
func (v *validator) checkVote() {
	s := v.engine.Status()
	if v.votes == nil {
		v.votes = map[[3]uint64]uint64{}
	}
	key := [3]uint64{s.Generation, s.ID, s.Term}
	if old := v.votes[key]; old != 0 && old != s.Vote {
		v.fail("%s has changed its vote in term %d", v.name, s.Term)
	}
	v.votes[key] = s.Vote
}

func TestAProcessThatCrashesBesideDeadVotersIsServedAgain(t *testing.T) {
	t.Parallel()
	for _, voters := range []int{3, 5} {
		for _, downFor := range []time.Duration{ms, 3 * time.Second, time.Minute} {
			w, v := serving(t, voters, 0)
			dead, left := v[:voters/2], v[voters/2:]
			kill(dead...)
			for n := range 2 * len(left) { // One of them leads.
				one := left[n%len(left)]
				w.result(one.append("before"))
				one.saveCheckpoint()
				one.append("under way")
				w.run(time.Duration(n) * ms)
				one.crashProcess()
				w.run(downFor)
				start(one)
				w.wantAppendWithin(time.Second, one)
			}
			start(dead...)
			w.awaitServing(v...)
			w.wantAll(v...)
		}
	}
}

func TestAProcessThatComesBackAsAnotherVoterDiesIsServedAgain(t *testing.T) {
	t.Parallel()
	w, _ := serving(t, 3, 0)
	lost, rest := w.leader()
	rest[0].crashProcess()
	rest[0].linkDelay = 80 * ms
	start(rest[0])
	w.await("it runs a member", func() bool { return rest[0].engine.View().Storing })
	kill(lost)
	w.awaitServing(rest...)
	w.wantAll(rest...)
}

// This is the second history of journal/bugs/second-crash.md. The note tells it from the first.
func TestAProcessThatCrashedIsNotRevivedOnAnOldDisk(t *testing.T) {
	t.Parallel()
	w, v := serving(t, 3, 0)
	w.result(v[1].append("a halt"))
	w.run(time.Second)
	old := v[1].disk.copy()
	w.cutBetween(v[2], v[0])
	w.cutBetween(v[2], v[1])
	w.result(v[1].append("held by v0 and v1"))
	kill(v[0])
	v[1].crashProcess()
	clear(w.cut)
	w.run(time.Second)
	v[1].disk = old
	start(v[1])
	w.wantWaiting(v[1])
	start(v[0])
	w.wantAll(v...)
}

// If the note outlasted a clean stop, the member could run again by it, and once more by the tickets.
func TestAProcessThatStopsCleanlyLeavesNoNote(t *testing.T) {
	t.Parallel()
	w, v := serving(t, 3, 0)
	kill(v[0])
	w.result(v[1].append("a halt"))
	v[1].stopWithin(time.Second)
	v[1].crashProcess()
	v[1].resumeAndGoBack(v[1].losePower)
	start(v[1])
	w.wantWaiting(v[1])
}

func TestVotersThatHaveAllCrashedReviveNoQuorum(t *testing.T) {
	t.Parallel()
	w, v := serving(t, 3, 0)
	for _, one := range v {
		one.crashProcess()
	}
	w.run(time.Second)
	start(v[0], v[1])
	w.wantWaiting(v[0])
}

// A minority is dead, while the others crash, at times onto wrong disks.
func TestCrashesBesideDeadVotersInAStormLoseNothing(t *testing.T) {
	t.Parallel()
	counts := map[string]int{}
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		s := storm{world: newWorld(t, seed, 3+int(seed%3/2)*2, 1), oldDisks: map[string][]disk{}}
		for _, v := range s.validators {
			s.copyDisk(v)
		}
		start(s.validators...)
		s.load(0)
		stop := func(v *validator) { v.stopWithin(s.upTo(time.Second)); s.copyDisk(v); s.crash(v) }
		faults := []func(*validator){s.freeze, s.slowDisk, s.partition, s.weather, s.wrongDisk, s.wrongDisk, s.fillDisk, stop}
		for range 3 {
			s.runUntil(3*time.Second, s.hasLeader)
			s.run(timeout)
			for _, v := range s.validators {
				s.oldDisks[v.name] = []disk{v.disk.copy()}
			}
			s.partition(s.any())
			s.run(s.upTo(time.Second))
			for range len(s.voters) / 2 {
				s.named(s.voters[s.random.IntN(len(s.voters))].Name).losePower()
			}
			for range 10 {
				if v := s.any(); s.random.IntN(3) == 0 {
					faults[s.random.IntN(len(faults))](v)
				} else if v.engine != nil {
					v.crashProcess()
					s.run(s.upTo(200 * ms))
					if v.engine == nil {
						start(v)
					}
				}
				s.run(s.upTo(700 * ms))
			}
			start(slices.DeleteFunc(slices.Clone(s.validators), func(v *validator) bool { return v.engine != nil })...)
		}
		s.heal()
		s.awaitServing(s.validators...)
		s.wantAll(s.validators...)
		for _, what := range []string{"reviving", "resuming", "old disk", "empty disk", "append", "question"} {
			counts[what] += s.counts[what]
		}
	}
	if t.Log(counts); counts["reviving"] < int(*seeds) {
		t.Error("that shows too little")
	}
}

// A run on a copy of the folder, or by an earlier release, leaves the note as it was.
func TestAProcessThatCrashedIsNotRevivedOnceItsVoterHasBegunALaterHistory(t *testing.T) {
	t.Parallel()
	w, v := serving(t, 3, 0)
	w.cutBetween(v[2], v[0])
	w.cutBetween(v[2], v[1])
	w.run(time.Second)
	v[1].crashProcess()
	note, first := v[1].memberNote, v[1].disk.copy()
	v[1].memberNote = protocol.MemberNote{}
	kill(v[0])
	start(v[0], v[1])
	w.wantWaiting(v[0])
	if err := v[0].skip(v[2].name); err != nil {
		w.fail("%v", err)
	}
	w.awaitServing(v[0], v[1])
	w.result(v[0].append("a halt"))
	kill(v[0], v[1])
	clear(w.cut)
	v[1].memberNote, v[1].disk = note, first
	start(v[1])
	w.wantWaiting(v[1])
	start(v[0])
	w.wantAll(v...)
}

// The voter goes on from a snapshot at another address. Nothing listens at its first, but the note is still there.
func TestNoVoterIsSkippedThatCouldReviveAProcessAtAFormerAddress(t *testing.T) {
	t.Parallel()
	w, v := serving(t, 3, 0)
	w.cutBetween(v[2], v[0])
	w.cutBetween(v[2], v[1])
	w.run(time.Second)
	kill(v[0], v[1])
	v[1].movedTo = "elsewhere"
	start(v[0], v[1])
	w.wantWaiting(v[0])
	if err := v[0].skip(v[2].name); err != nil {
		w.fail("%v", err)
	}
	vacate := func(address string) {
		v[0].engine.Vacated(address)
		v[1].engine.Vacated(address)
	}
	vacate(v[1].name)
	w.wantWaiting(v[0])
	kill(v[2])
	vacate(v[2].name)
	w.awaitServing(v[0], v[1])
}
