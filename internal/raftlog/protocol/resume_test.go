package protocol_test

import (
	"slices"
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/cluster"
	"github.com/meridian-network/belay/internal/raftlog/protocol"
)

// stopWithin begins a clean stop, and reports whether it has finished in time. The process is left to be killed.
func (v *validator) stopWithin(limit time.Duration) bool {
	v.step(func(now time.Time) { v.engine.Stop(now) })
	return v.runUntil(limit, func() bool { return v.engine != nil && v.engine.View().Stopped })
}

func (v *validator) stop() {
	if !v.stopWithin(2 * time.Second) {
		v.fail("%s has not stopped", v.name)
	}
	kill(v)
}

func (w *world) wantWaiting(v *validator) {
	w.t.Helper()
	if w.runUntil(10*time.Second, func() bool { return v.engine.Status().Role != protocol.Waiting }) {
		w.fail("%s runs a member", v.name)
	}
}

func TestCleanRestartBesideDeadVotersIsServedAgain(t *testing.T) {
	t.Parallel()
	for _, voters := range []int{3, 5} {
		for _, downFor := range []time.Duration{ms, 3 * time.Second, 2 * time.Minute} {
			w, v := serving(t, voters, 0)
			dead, left := v[:voters/2], v[voters/2:]
			for _, one := range dead {
				one.losePower()
			}
			for n := range 2 * len(left) { // One of them leads.
				one := left[n%len(left)]
				w.result(one.append("before"))
				one.saveCheckpoint()
				one.append("under way")
				w.run(time.Duration(n) * ms)
				one.stop()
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

func TestCleanRestartMayBeRepeatedBeforeTheVoterServes(t *testing.T) {
	t.Parallel()
	w, v := serving(t, 3, 0)
	kill(v[0])
	w.result(v[1].append("a halt"))
	v[1].stop()
	w.run(time.Second)
	start(v[1])
	w.await("it has resumed", func() bool { return w.counts["resuming"] == 1 })
	v[1].stop()
	start(v[1])
	w.wantAppendWithin(time.Second, v[1])
}

func TestCleanRestartNeedsTheVeryDiskThatStopped(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(v, witness *validator){
		"an empty disk":     func(v, _ *validator) { v.disk = disk{} },
		"a log that is cut": func(v, _ *validator) { v.disk.log.Entries = v.disk.log.Entries[:len(v.disk.log.Entries)-1] },
		"a witness that has crashed": func(_, witness *validator) {
			kill(witness)
			start(witness)
		},
		"a copy, after a crash":        func(v, _ *validator) { v.resumeAndGoBack(v.losePower) },
		"a copy, after a further stop": func(v, _ *validator) { v.resumeAndGoBack(v.stop) },
	} {
		t.Run(name, func(t *testing.T) {
			w, v := serving(t, 3, 0)
			kill(v[0])
			w.result(v[1].append("a halt"))
			v[1].stop()
			spoil(v[1], v[2])
			start(v[1])
			w.wantWaiting(v[1])
		})
	}
}

// resumeAndGoBack has a stopped voter acknowledge a record and end, and then gives it back the disk that it had.
func (v *validator) resumeAndGoBack(end func()) {
	old := v.disk.copy()
	start(v)
	v.result(v.append("a later halt"))
	end()
	v.disk = old
}

func TestCleanRestartNeedsMostOfItsWitnesses(t *testing.T) {
	t.Parallel()
	w, v := serving(t, 3, 0)
	v[0].stop()
	w.cutBetween(v[1], v[2])
	w.cutBetween(v[0], v[2])
	w.run(time.Second)
	start(v[0]) // Or a copy of its disk could resume with the other.
	w.wantWaiting(v[0])
}

func TestCleanRestartLowersNoMark(t *testing.T) {
	t.Parallel()
	w, v := serving(t, 3, 0)
	kill(v[0])
	index := w.result(v[1].append("a halt")).Index
	v[1].ask(func(*cluster.Snapshot) {})
	w.await("the halt is shown", func() bool { return w.confirmed >= index })
	// The voter is told of a record that is committed, but that it has yet to apply.
	leader, _ := w.leader()
	follower := map[*validator]*validator{v[1]: v[2], v[2]: v[1]}[leader]
	shown := leader.append("a notice")
	w.await("the follower has the record", func() bool { return follower.writing != nil })
	w.intercept = func(m *protocol.Message) bool { return m.To == follower.name && m.Status == nil }
	index = w.result(shown).Index
	follower.stop()
	start(follower)
	w.after(time.Second, func() { w.intercept = nil })
	w.awaitServing(follower)
	if from := follower.engine.View().Admission().RosterAt; from < index {
		w.fail("its mark starts from %d, after %d was committed", from, index)
	}
}

// The world holds every record and every answer against all that were shown before.
func TestCleanRestartsInAStormLoseNothing(t *testing.T) {
	t.Parallel()
	resumed := 0
	for seed := *firstSeed; seed < *firstSeed+*seeds/2; seed++ {
		s := storm{world: newWorld(t, seed, 3+int(seed%3/2)*2, 1), oldDisks: map[string][]disk{}}
		for _, v := range s.validators {
			s.copyDisk(v)
		}
		start(s.validators...)
		s.load(0)
		faults := []func(*validator){s.freeze, s.slowDisk, s.partition, s.weather, s.wrongDisk, s.fillDisk}
		for range 3 {
			s.runUntil(3*time.Second, s.hasLeader)
			s.run(timeout)
			for range len(s.voters) / 2 {
				s.named(s.voters[s.random.IntN(len(s.voters))].Name).losePower()
			}
			for range 8 {
				if v := s.any(); s.random.IntN(4) == 0 {
					faults[s.random.IntN(len(faults))](v)
				} else if v.engine != nil && v.engine.View().Serving {
					v.stopWithin(s.upTo(time.Second))
					s.oldDisks[v.name] = []disk{v.disk.copy()}
					s.crash(v)
				}
				s.run(s.upTo(time.Second))
			}
			start(slices.DeleteFunc(slices.Clone(s.validators), func(v *validator) bool { return v.engine != nil })...)
		}
		s.heal()
		s.awaitServing(s.validators...)
		s.wantAll(s.validators...)
		resumed += s.counts["resuming"]
	}
	if t.Log(resumed, "voters resumed"); resumed < int(*seeds/2) {
		t.Error("that shows too little")
	}
}
