package protocol_test

import (
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/cluster"
	"github.com/meridian-network/belay/internal/raftlog/protocol"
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

// Only the full disk has the halt, as the others have gone back.
func TestAllVotersStartFromTheLogOnAFullDisk(t *testing.T) {
	t.Parallel()
	for _, voters := range []int{3, 5} {
		w, v := serving(t, voters, 0)
		old := w.copyDisks()
		w.result(v[0].append("a halt"))
		w.run(time.Second)
		kill(v...)
		for k := 1; k < voters; k++ {
			v[k].disk = old[k]
		}
		v[0].diskFull, v[0].hasReserve = true, true
		start(v...)
		w.awaitServing(v[1:]...)
		w.result(v[1].append("another"))
		w.wantAll(v[1:]...)
		kill(v...)
		v[0].diskFull = false
		start(v...)
		w.wantAll(v...)
	}
}

func TestABootstrapFromAFullDiskServesNothingUntilMostVotersHaveStoredIt(t *testing.T) {
	t.Parallel()
	w, v := serving(t, 3, 0)
	w.run(time.Second)
	kill(v...)
	for _, full := range v[:2] {
		full.diskFull, full.hasReserve = true, true
	}
	start(v...)
	if w.runUntil(15*time.Second, func() bool { return v[2].engine.View().Serving }) {
		w.fail("v2 serves a log that only its own disk holds")
	}
	v[1].diskFull = false
	w.awaitServing(v[1:]...)
}

func TestCleanRestartIsServedAgainThoughTheFullVoterIsHeardLate(t *testing.T) {
	t.Parallel()
	w, _ := serving(t, 3, 0)
	leader, rest := w.leader()
	full, restarted := rest[0], rest[1]
	full.diskFull = true
	w.result(leader.append("before"))
	restarted.stop()
	w.run(time.Second)
	w.cutBetween(full, restarted)
	start(restarted)
	w.run(time.Second)
	clear(w.cut)
	w.result(leader.append("a halt"))
}

func TestCleanRestartBesideAFullDiskIsServedAgainThoughTheLeaderNamesNone(t *testing.T) {
	t.Parallel()
	w, _ := serving(t, 3, 0)
	leader, rest := w.leader()
	w.intercept = func(m *protocol.Message) bool { // as 659892ff sends it
		if m.Status == nil {
			return false
		}
		m.Status.Full = nil
		data := m.Encode()
		w.carry(m.From, m.To, func(v *validator) { v.receive(m.From, data) })
		return true
	}
	full, restarted := rest[0], rest[1]
	full.diskFull = true
	w.result(leader.append("before"))
	restarted.stop()
	w.run(time.Second)
	w.cutBetween(full, restarted)
	start(restarted)
	w.run(2 * timeout)
	clear(w.cut)
	w.result(leader.append("a halt"))
}

func TestAVoterThatCannotRejoinNamesTheFullDisk(t *testing.T) {
	t.Parallel()
	w, v := serving(t, 3, 0)
	v[0].diskFull = true
	w.result(v[1].append("before"))
	kill(v[1])
	start(v[1])
	w.run(5 * time.Second)
	if problem := v[1].engine.View().Problem; !strings.Contains(problem, "The disk of v0 is full") {
		w.fail("v1 says %q", problem)
	}
}

func TestAllVotersStartThoughOneCanWriteNothing(t *testing.T) {
	t.Parallel()
	for readOnly := range 3 {
		w, v := serving(t, 3, 0)
		w.result(v[0].append("a halt"))
		w.run(time.Second)
		kill(v...)
		v[readOnly].diskFull = true
		start(v...)
		rest := []*validator{v[(readOnly+1)%3], v[(readOnly+2)%3]}
		w.awaitServing(rest...)
		w.result(rest[0].append("another"))
		w.wantAll(rest...)
	}
}
