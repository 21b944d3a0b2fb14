package protocol_test

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/test/known"
)

func TestAVoterThatCrashesBesideADeadOneIsServedAgain(t *testing.T) {
	if known.Bug(t, "second-crash", `(?s)gave up waiting until all serve.*a report from v0`) {
		return
	}
	w, v := serving(t, 3, 0)
	kill(v[0])
	w.result(v[1].append("a halt"))
	w.run(time.Minute)
	kill(v[1])
	start(v[1])
	w.run(3 * time.Second)
	w.awaitServing(v[1:]...)
	w.wantAll(v[1:]...)
}

func TestMostVotersStartAtNewAddressesThoughTheirOldMachinesAreOff(t *testing.T) {
	if known.Bug(t, "moved-voters", `(?s)gave up waiting until all serve.*most voters have new addresses`) {
		return
	}
	w, v := serving(t, 3, 0)
	kill(v...)
	v[0].movedTo, v[1].movedTo = "elsewhere-0", "elsewhere-1"
	start(v...)
	w.awaitServing(v...)
}

func TestCleanRestartIsServedAgainThoughADiskFillsAtThatMoment(t *testing.T) {
	if known.Bug(t, "second-crash", `gave up waiting until all serve`) {
		return
	}
	w, _ := serving(t, 3, 0)
	leader, rest := w.leader()
	rest[0].stop()
	w.run(time.Second)
	rest[1].diskFull = true
	start(rest[0])
	w.awaitServing(leader, rest[0])
}
