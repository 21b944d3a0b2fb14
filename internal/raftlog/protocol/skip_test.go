package protocol_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/cluster"
	"github.com/meridian-network/belay/internal/raftlog/protocol"
)

func (v *validator) skip(names ...string) (err error) {
	v.step(func(now time.Time) { err = v.engine.Skip(now, names) })
	return err
}

func TestSkipLosesNothingThoughTheSkippedVoterStillRuns(t *testing.T) {
	t.Parallel()
	for told := range 2 {
		w, all := serving(t, 3, 0)
		leader, rest := w.leader()
		w.cutBetween(leader, rest[0])
		w.cutBetween(rest[1], rest[0])
		w.result(leader.append("held by two"))
		kill(rest[1])
		clear(w.cut)
		w.cutBetween(leader, rest[0])
		w.cutBetween(leader, rest[1])
		w.run(time.Second)
		start(rest[1])
		w.wantWaiting(rest[1])
		if err := rest[told].skip(leader.name); err != nil {
			w.fail("%v", err)
		}
		w.awaitServing(rest...)
		w.wantAll(rest...)
		isCutOff := true
		leader.ask(func(*cluster.Snapshot) {
			if isCutOff {
				w.fail("the skipped voter has answered")
			}
		})
		w.run(time.Second)
		isCutOff = false
		clear(w.cut)
		w.awaitServing(all...)
		w.wantAll(all...)
	}
}

func TestSkipNeedsMostVotersAndTheirLogs(t *testing.T) {
	t.Parallel()
	w, v := serving(t, 3, 0)
	kill(v[1], v[2])
	w.run(time.Second)
	if v[0].skip("v1", "v2") == nil || v[0].skip("nobody") == nil || v[0].skip("v2") != nil {
		w.fail("the wrong words were refused")
	}
	v[1].disk = disk{}
	start(v[1])
	w.wantWaiting(v[1])
}

// A voter that bootstraps leads a cluster of one, so it needs no quorum to go on leading once it has been skipped.
func TestSkipLosesNothingThoughTheSkippedVoterHadBegunABootstrap(t *testing.T) {
	t.Parallel()
	for name, meet := range map[string]func(w *world, skipped *validator, rest []*validator){
		"it meets both": func(*world, *validator, []*validator) {},
		"it meets both after they restart": func(_ *world, _ *validator, rest []*validator) {
			kill(rest...)
			rest[0].run(time.Second)
			start(rest...)
		},
		"it meets one that restarts": func(w *world, skipped *validator, rest []*validator) {
			kill(rest[0])
			clear(w.cut)
			w.cutBetween(rest[1], skipped)
			w.cutBetween(rest[1], rest[0])
			start(rest[0])
			w.run(5 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, all := serving(t, 3, 0)
			skipped, rest := w.skipABootstrapper()
			w.awaitServing(rest...)
			_ = rest[0].skip()
			w.result(rest[0].append("a halt"))
			meet(w, skipped, rest)
			clear(w.cut)
			w.awaitServing(all...)
			w.wantAll(all...)
		})
	}
}

func TestSkipLosesNothingThoughADiskThenGoesBack(t *testing.T) {
	t.Parallel()
	for name, isEmpty := range map[string]bool{"an empty disk": true, "an old disk": false} {
		t.Run(name, func(t *testing.T) {
			w, _ := serving(t, 3, 0)
			skipped, rest := w.skipABootstrapper()
			wrong := rest[0].disk.copy()
			if isEmpty {
				wrong = disk{}
			}
			w.awaitServing(rest...)
			w.haltAndGoBack(skipped, rest, wrong)
		})
	}
}

// haltAndGoBack has the rest acknowledge a halt. The first of them then starts on a wrong disk, and hears only the skipped voter.
func (w *world) haltAndGoBack(skipped *validator, rest []*validator, wrong disk) {
	_ = rest[0].skip()
	w.result(rest[0].append("a halt"))
	kill(rest[0])
	rest[0].disk = wrong
	clear(w.cut)
	w.cutBetween(rest[1], skipped)
	w.cutBetween(rest[1], rest[0])
	start(rest[0])
	w.wantNoAnswer(skipped, rest[0])
	clear(w.cut)
	w.awaitServing(w.validators...)
	w.wantAll(w.validators...)
}

// A copy of the stopped voter's disk could resume through the skipped one, and those two would be a quorum.
func TestSkipWaitsForTheOnlyWitnessOfACleanStop(t *testing.T) {
	t.Parallel()
	w, all := serving(t, 3, 0)
	witness, rest := all[0], all[1:]
	kill(rest[1])
	rest[0].stop()
	old := rest[0].disk.copy()
	w.cutBetween(witness, rest[0])
	w.cutBetween(witness, rest[1])
	start(rest...)
	w.run(time.Second)
	if err := rest[0].skip(witness.name); err != nil {
		w.fail("%v", err)
	}
	if w.run(5 * time.Second); rest[0].engine.Status().Role != protocol.Waiting {
		w.haltAndGoBack(witness, rest, old)
	}
	saysWhy := func(v *validator) bool { return strings.Contains(v.engine.View().Problem, "`belay recover`") }
	if !slices.ContainsFunc(rest, saysWhy) {
		w.fail("no voter says how to go on")
	}
	clear(w.cut)
	w.awaitServing(all...)
	w.wantAll(all...)
}

func TestABootstrapThatTooFewMayJoinBeginsAgain(t *testing.T) {
	t.Parallel()
	for _, isOneDead := range []bool{false, true} {
		w, all := serving(t, 3, 0)
		kill(all...)
		start(all...)
		first, rest := w.leader()
		kill(rest...)
		if isOneDead {
			dead := rest[1].name
			rest = rest[:1]
			start(rest...)
			w.wantWaiting(rest[0])
			if !strings.Contains(first.engine.View().Problem, "`belay members skip "+dead+"`") || first.skip(dead) != nil {
				w.fail("the operator is not told how to go on: %s", first.engine.View().Problem)
			}
		} else {
			start(rest...)
		}
		w.wantAppendWithin(2*time.Second, rest[0])
		w.wantAll(append(rest, first)...)
	}
}

// twoBootstraps returns a voter that leads an earlier bootstrap, and one that has agreed to a later one, whose leader
// is now cut off.
func (w *world) twoBootstraps() (skipped, agreed *validator) {
	skipped, rest := w.skipABootstrapper()
	leads := func(v *validator) bool { return v.engine.Status().Role == protocol.Leading }
	w.await("another has bootstrapped", func() bool { return slices.ContainsFunc(rest, leads) })
	later := slices.IndexFunc(rest, leads)
	clear(w.cut)
	for _, v := range w.validators {
		w.cutBetween(rest[later], v)
	}
	return skipped, rest[1-later]
}

// Either of these two rules would hide the lack of the other, so messages go only one way.
func TestSkipKeepsAVoterFromJoiningTheEarlierOfTwoBootstraps(t *testing.T) {
	t.Parallel()
	w, _ := serving(t, 3, 0)
	skipped, rest := w.skipABootstrapper()
	hasAgreed := func(v *validator) bool {
		report := v.engine.Status().Report
		return report != nil && report.Granted.Term > skipped.engine.Status().Term
	}
	w.await("a voter has agreed to a later bootstrap", func() bool { return slices.ContainsFunc(rest, hasAgreed) })
	agreed := rest[slices.IndexFunc(rest, hasAgreed)]
	w.cutBetween(rest[0], rest[1])
	delete(w.cut, [2]string{skipped.name, agreed.name})
	earlier := skipped.engine.Status().Generation
	if w.runUntil(5*time.Second, func() bool { return agreed.engine.Status().Generation == earlier }) {
		w.fail("the voter has begun to join it")
	}
}

func TestSkipEndsTheEarlierOfTwoBootstraps(t *testing.T) {
	t.Parallel()
	w, _ := serving(t, 3, 0)
	skipped, agreed := w.twoBootstraps()
	w.cut[[2]string{skipped.name, agreed.name}] = true
	w.await("its leader has stopped", func() bool { return skipped.engine.Status().Role != protocol.Leading })
}

func TestSkipLetsOnlyTheLaterOfTwoBootstrapsFinish(t *testing.T) {
	t.Parallel()
	w, all := serving(t, 3, 0)
	skipped, _ := w.twoBootstraps()
	earlier := skipped.engine.Status().Generation
	if w.run(5 * time.Second); skipped.engine.Status().Membership.History.Name == earlier {
		w.fail("the earlier bootstrap has finished")
	}
	clear(w.cut)
	w.awaitServing(all...)
	w.wantAll(all...)
}

// skipABootstrapper restarts three voters, cuts off the one that bootstraps, and has the others skip it.
func (w *world) skipABootstrapper() (skipped *validator, rest []*validator) {
	kill(w.validators...)
	start(w.validators...)
	skipped, rest = w.leader()
	w.cutBetween(skipped, rest[0])
	w.cutBetween(skipped, rest[1])
	w.run(5 * time.Second)
	if err := rest[0].skip(skipped.name); err != nil {
		w.fail("%v", err)
	}
	return skipped, rest
}

// Voters that are rejoining have no vote. So two of five can be a quorum, and alone hold a record.
func TestSkipWaitsForVotersThatWereAQuorum(t *testing.T) {
	t.Parallel()
	w, all := serving(t, 5, 0)
	leader, rest := w.leader()
	slow, other := rest[2], rest[3]
	for _, full := range rest[:2] {
		kill(full)
		full.diskFull = true
		start(full)
		w.run(time.Second)
	}
	slow.writeTime = time.Second
	index := w.result(leader.append("a halt")).Index
	leader.ask(func(*cluster.Snapshot) {})
	w.await("the halt is shown", func() bool { return w.confirmed >= index })
	kill(all...)
	rest[0].diskFull, rest[1].diskFull, slow.writeTime = false, false, ms
	start(rest[:3]...)
	w.run(time.Second)
	if err := slow.skip(leader.name, other.name); err != nil {
		w.fail("%v", err)
	}
	w.run(5 * time.Second)
	start(leader, other)
	w.awaitServing(all...)
	w.wantAll(all...)
}

// The operator skips whoever is silent, and no disk goes back. Faults come thickest during bootstraps.
func TestSkipsInAStormLoseNothing(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seeds/4; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := storm{world: newWorld(t, seed, 3+int(seed%2)*2, 1)}
			start(s.validators...)
			s.awaitServing(s.validators...)
			s.load(0)
			faults := []func(*validator){
				s.crash, s.crashAll, s.freeze, s.slowDisk, s.fillDisk, s.partition, s.weather,
				s.isolateLeader, s.isolateLeader, s.skipSilent, s.skipSilent, s.skipSilent, s.skipSilent,
			}
			for ; s.now < 20*time.Second; s.run(s.upTo(400 * ms)) {
				faults[s.random.IntN(len(faults))](s.any())
			}
			s.heal()
			s.awaitServing(s.validators...)
			s.wantAll(s.validators...)
		})
	}
}

// isolateLeader cuts off the leader, perhaps as soon as there is one. Its links come back one by one.
func (s *storm) isolateLeader(*validator) {
	if !s.runUntil(2*time.Second, s.hasLeader) {
		return
	}
	leader, rest := s.leader()
	s.run(s.upTo(20 * ms))
	s.note("%s is cut off", leader.name)
	for _, v := range rest {
		s.cutBetween(leader, v)
		s.after(s.upTo(5*time.Second), func() {
			delete(s.cut, [2]string{leader.name, v.name})
			delete(s.cut, [2]string{v.name, leader.name})
		})
	}
}

func (s *storm) skipSilent(v *validator) {
	if v.engine == nil {
		return
	}
	var silent []string
	for _, voter := range s.voters {
		if voter.Name != v.name && !slices.Contains(v.engine.Status().Hears, voter.Name) {
			silent = append(silent, voter.Name)
		}
	}
	s.note("%s is told to skip %v: %v", v.name, silent, v.skip(silent...))
}

// The first voter has removed the others, so it would serve alone whenever it was started.
func TestARestoredClusterSkipsNoVoter(t *testing.T) {
	t.Parallel()
	w, v := serving(t, 3, 0)
	backup := v[1].backUp()
	v[0].changeAll(protocol.RemoveVoter, v[1:]...)
	kill(v...)
	v[1].restore(backup, 1<<50)
	v[2].disk = disk{}
	start(v[1:]...)
	w.run(time.Second)
	if err := v[1].skip(v[0].name); err != nil {
		w.fail("%v", err)
	}
	v[1].awaitProblem("a restored cluster skips no voter")
	w.wantNoAnswer(v[1:]...)
}
