package protocol_test

import (
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/cluster"
)

func (s *storm) fillDisk(v *validator) {
	s.note("the disk of %s is full", v.name)
	v.diskFull = true
	s.after(s.upTo(3*time.Second), func() { v.diskFull = false })
}

func TestFullDiskMakesALeaderHandOver(t *testing.T) {
	t.Parallel()
	w, leader, rest := settled(t, 3, ms)
	leader.diskFull = true
	w.slowest(rest...)
	if now, _ := w.leader(); now == leader || !strings.Contains(leader.engine.View().Problem, "disk is full") {
		w.fail("%s leads, and the full one says %q", now.name, leader.engine.View().Problem)
	}
}

func TestFullDiskBesideADeadVoterStopsServiceOnlyWhileItLasts(t *testing.T) {
	t.Parallel()
	for _, full := range []int{1, 2} {
		w, v := serving(t, 3, 0)
		kill(v[0])
		w.result(v[1].append("before"))
		v[full].diskFull = true
		halt := v[1].append("a halt")
		w.run(timeout)
		answered := false
		v[2].ask(func(*cluster.Snapshot) { answered = true })
		if w.run(5 * time.Second); halt.done || answered {
			w.fail("with one disk, the halt is acknowledged: %v, and a check is answered: %v", halt.done, answered)
		}
		v[full].diskFull = false
		if !w.runUntil(time.Second, func() bool { return halt.done && answered }) {
			w.fail("service is not back")
		}
		w.wantAll(v[1:]...)
	}
}

func TestVotersWithNoQuorumSayWhatEndsTheWait(t *testing.T) {
	t.Parallel()
	w, v := serving(t, 3, 0)
	kill(v[0], v[1])
	start(v[1])
	w.run(15 * time.Second)
	for _, one := range v[1:] {
		problem := one.engine.View().Problem
		if !strings.Contains(problem, "Start or reconnect v0") || !strings.Contains(problem, "`belay members skip v0`") {
			w.fail("%s says %q", one.name, problem)
		}
	}
}

func TestCleanRestartBesideAFullDiskIsServedAgain(t *testing.T) {
	t.Parallel()
	for _, restarted := range []int{1, 2} { // One of them leads.
		w, v := serving(t, 3, 0)
		v[0].diskFull = true
		w.result(v[restarted].append("before"))
		w.run(time.Second)
		v[restarted].stop()
		w.run(time.Second)
		start(v[restarted])
		w.run(2 * time.Second)
		w.result(v[3-restarted].append("a halt"))
		v[0].diskFull = false
		w.wantAll(v...)
	}
}
