package protocol_test

import (
	"fmt"
	"testing"
	"time"
)

func TestSlowLinkMakesALeaderHandOver(t *testing.T) {
	t.Parallel()
	const usual = 4*ms + 3*ms/2 // four messages, and a healthy disk at its slowest
	for _, voters := range []int{3, 5} {
		for _, delay := range []time.Duration{40 * ms, 80 * ms, 300 * ms} {
			w, _ := serving(t, voters, 0)
			w.run(time.Second)
			leader, rest := w.leader()
			// A sudden delay looks like silence, and causes an election. One that grows does not.
			for leader.linkDelay < delay {
				leader.linkDelay += 20 * ms
				w.run(40 * ms)
			}
			w.run(time.Second)
			if worst := w.slowest(rest...); worst > usual {
				w.fail("with %v on the link of the leader of %d, an append took %v", delay, voters, worst)
			}
		}
	}
}

func TestSlowLinksAllAlikeChangeNoLeader(t *testing.T) {
	t.Parallel()
	w, v := serving(t, 3, 0)
	w.run(time.Second)
	for _, delay := range []time.Duration{35 * ms, ms, 35 * ms} {
		w.maxDelay = delay
		w.slowest(v...)
	}
	if w.counts["handing the leadership"]+w.counts["standing for election"] > 0 {
		w.fail("the leader has changed")
	}
}

// Whoever leads has a queue on its link.
func TestLeadersThatAllLookDistantHandOverEverLessOften(t *testing.T) {
	t.Parallel()
	w, all := serving(t, 3, 0)
	w.run(time.Second)
	for w.now < 2*time.Minute {
		for _, v := range all {
			if v.engine.View().Leader == v.name {
				v.linkDelay = min(v.linkDelay+10*ms, 80*ms)
			} else {
				v.linkDelay = 0
			}
		}
		w.run(40 * ms)
	}
	if tries := w.counts["handing the leadership"]; tries < 3 || tries > 3*5 {
		w.fail("the leadership was handed over %d times", tries)
	}
}

func TestALeaderWhoseStreamsAreBackedUpTriesNoHandOver(t *testing.T) {
	t.Parallel()
	w, leader, _ := narrowed(t, 256<<10)
	for n := range 20 {
		leader.append(padded(fmt.Sprint(n), 64<<10))
	}
	for w.run(3 * timeout); leader.linkDelay < 80*ms; w.run(40 * ms) {
		leader.linkDelay += 20 * ms
	}
	if w.run(3 * time.Second); w.counts["handing the leadership"] > 0 {
		w.fail("it has tried")
	}
}
