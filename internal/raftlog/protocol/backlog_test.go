package protocol_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/raftlog/protocol"
	"github.com/meridian-network/belay/test/known"
)

// narrowed returns three voters whose links carry so much each way.
func narrowed(t *testing.T, bytesPerSecond int) (w *world, leader *validator, rest []*validator) {
	w, _ = serving(t, 3, 0)
	w.bytesPerSecond = bytesPerSecond
	w.run(time.Second)
	leader, rest = w.leader()
	clear(w.counts)
	return w, leader, rest
}

func padded(name string, bytes int) string { return name + strings.Repeat(" ", bytes) }

func TestARecordThatTakesSecondsIsSentOnce(t *testing.T) {
	t.Parallel()
	const recordBytes = 256 << 10
	w, leader, rest := narrowed(t, recordBytes/2)
	w.result(rest[0].append(padded("large", recordBytes)))
	w.run(3 * time.Second)
	if sent := rest[0].streamTo(leader.name).proposalBytes; sent > recordBytes*11/10 {
		w.fail("%d bytes were proposed", sent)
	}
	w.wantNoElection()
}

func TestARecordThatIsLostOnANarrowLinkIsSentAgain(t *testing.T) {
	t.Parallel()
	w, _, rest := narrowed(t, 1<<20)
	lost := holdBack(func(m *protocol.Message) bool { return m.Proposal != nil }, w)
	appended := rest[0].append(padded("large", 64<<10))
	w.await("it is lost", func() bool { return len(*lost) > 0 })
	w.intercept = nil
	if took := w.result(appended).took; took > 10*timeout {
		w.fail("it took %v", took)
	}
}

func TestARecordThatIsCanceledWhileItWaitsIsNeverSent(t *testing.T) {
	t.Parallel()
	const recordBytes = 128 << 10
	for _, atLeader := range []bool{false, true} {
		w, leader, rest := narrowed(t, recordBytes)
		v := map[bool]*validator{false: rest[0], true: leader}[atLeader]
		first := v.append(padded("first", recordBytes))
		var id protocol.RequestID
		v.step(func(now time.Time) { id = v.engine.Append(now, []byte(padded("second", recordBytes))) })
		w.run(timeout)
		v.engine.Cancel(id)
		w.result(first)
		if w.run(3 * time.Second); len(w.records) != 1 {
			w.fail("the log has %d records", len(w.records))
		}
	}
}

func TestAHaltPassesABacklogOfRecords(t *testing.T) {
	t.Parallel()
	const recordBytes = 128 << 10
	w, leader, _ := narrowed(t, 2*recordBytes)
	var backlog []*outcome
	for n := range 15 {
		backlog = append(backlog, w.validators[n%3].append(padded(fmt.Sprint(n), recordBytes)))
	}
	for _, v := range w.validators {
		w.run(time.Second)
		if took := w.result(v.append("urgent at " + v.name)).took; took > time.Second {
			w.fail("a halt at %s took %v", v.name, took)
		}
		// The links carry about half of a record in the three timeouts that one should take.
		if said := v.engine.View().Backlog; said.WaitMS < 400 || said.RecordBytes <= recordBytes/4 || said.RecordBytes >= recordBytes {
			w.fail("%s knows of the backlog as %+v", v.name, said)
		}
	}
	for _, appended := range backlog {
		w.result(appended)
	}
	if w.run(10 * time.Second); leader.engine.View().Backlog != (protocol.Backlog{}) || len(w.records) != len(backlog)+3 {
		w.fail("the log has %d records, and the backlog is still %+v", len(w.records), leader.engine.View().Backlog)
	}
	w.wantNoElection()
}

// The dead voter's stream has nothing queued, but that is no room.
func TestAHaltPassesABacklogBesideADeadVoter(t *testing.T) {
	t.Parallel()
	const recordBytes = 128 << 10
	w, leader, rest := narrowed(t, 2*recordBytes)
	kill(rest[1])
	w.intercept = func(m *protocol.Message) bool { return m.To == rest[1].name }
	w.run(timeout)
	for n := range 8 {
		leader.append(padded(fmt.Sprint(n), recordBytes))
	}
	w.wantAppendWithin(time.Second, rest[0])
}

func TestALeaderWhoseBytesAreArrivingIsNotLostUntilTheyStop(t *testing.T) {
	t.Parallel()
	w, leader, rest := narrowed(t, 3*frameBytes) // so a status waits three timeouts for a frame
	appended := leader.append(padded("large", frameBytes))
	rest[0].append("urgent")
	w.result(appended)
	w.wantNoElection()

	w.bytesPerSecond = 1 << 30
	w.run(30 * time.Second)
	leader.pause(time.Hour)
	w.wantAppendWithin(timeout+25*ms, rest[0])
}

// Other parts of a validator go on sending while its log is stuck.
func TestALeaderThatSendsOnlyOtherBytesIsReplaced(t *testing.T) {
	t.Parallel()
	w, leader, rest := narrowed(t, 1<<30)
	leader.pause(time.Hour)
	w.run(timeout / 10)
	for _, v := range rest {
		leader.streamTo(v.name).arrivingUntil = time.Hour
	}
	w.wantAppendWithin(8*timeout, rest[0])
}

// As a link fills, packets are lost, and each loss holds up the stream for longer.
func TestALinkThatHoldsUpStatusesSetsOffNoElection(t *testing.T) {
	t.Parallel()
	w, leader, rest := narrowed(t, 1<<20)
	for hold := 60 * ms; w.now < 10*time.Second; hold = min(hold*5/4, 5*timeout) {
		for _, v := range rest {
			leader.streamTo(v.name).stoppedUntil = w.now + hold
		}
		w.run(hold + 5*timeout)
	}
	w.wantNoElection()
}

// The record leaves at once, as into the kernel's buffer, and the network then holds it up.
func TestARecordThatIsStillInTheNetworkIsNotSentAgain(t *testing.T) {
	t.Parallel()
	const recordBytes = 8 << 10
	w, leader, rest := narrowed(t, 1<<30)
	rest[0].linkDelay = time.Second
	w.result(rest[0].append(padded("large", recordBytes)))
	if sent := rest[0].streamTo(leader.name).proposalBytes + rest[0].streamTo(rest[1].name).proposalBytes; sent >= 2*recordBytes {
		w.fail("%d bytes were proposed", sent)
	}
}

func TestEntriesGoRoundAStreamThatIsCutButNotOneThatIsLate(t *testing.T) {
	t.Parallel()
	const recordBytes = 64 << 10
	w, leader, rest := narrowed(t, 1<<30)
	leader.streamTo(rest[0].name).stoppedUntil = w.now + time.Second
	w.run(5 * timeout)
	w.result(leader.append(padded("late", recordBytes)))
	if w.run(2 * time.Second); rest[1].streamTo(rest[0].name).sentBytes > recordBytes {
		w.fail("the record was passed on")
	}
	w.cutBetween(leader, rest[0])
	w.result(leader.append(padded("cut", recordBytes)))
	if took := w.result(rest[0].append("small")).took; took > 25*timeout {
		w.fail("beside a cut, a record took %v", took)
	}
}

func TestAVoterWhoseLinksOnceHeldUpStatusesSoonFindsThatItsQuorumIsGone(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 3, 0)
	w.longTimeout, w.bytesPerSecond = 500*ms, 1<<20
	start(w.validators...)
	w.awaitServing(w.validators...)
	leader, rest := w.leader()
	clear(w.counts)
	for hold := 300 * ms; hold < 1800*ms; hold = hold * 5 / 4 {
		for _, v := range rest {
			v.streamTo(leader.name).stoppedUntil = w.now + hold
		}
		w.run(hold + w.longTimeout)
	}
	w.wantNoElection()
	for _, v := range rest {
		v.losePower()
	}
	w.run(2200 * ms)
	if status := leader.engine.Status(); status.Led() {
		w.fail("it still claims a quorum")
	}
}

func TestALeaderThatFallsSilentAfterOneHiccupIsReplacedAtOnce(t *testing.T) {
	t.Parallel()
	w, leader, rest := narrowed(t, 1<<30)
	for _, v := range rest { // Its other bytes keep it in office.
		s := leader.streamTo(v.name)
		s.stoppedUntil, s.arrivingUntil = w.now+4*timeout, w.now+4*timeout
	}
	w.run(10 * timeout)
	w.wantNoElection()
	leader.pause(time.Hour)
	w.wantAppendWithin(timeout+25*ms, rest[0])
}

func TestRecordsBeginSmallAfterAnOutageAndNotAfterAFailover(t *testing.T) {
	t.Parallel()
	w, leader, rest := narrowed(t, 1<<30)
	w.run(10 * time.Second)
	advised := func() uint64 {
		w.result(rest[0].append(fmt.Sprint(w.now)))
		w.run(timeout)
		return rest[0].engine.View().Backlog.RecordBytes
	}
	if leader.pause(time.Hour); advised() != 0 {
		w.fail("after a failover, records are held to %d bytes", advised())
	}
	w.cutBetween(rest[0], rest[1])
	w.run(5 * time.Second)
	if clear(w.cut); advised() != 32<<10 {
		w.fail("after an outage, records are held to %d bytes", advised())
	}
	if w.run(10 * time.Second); advised() != 0 {
		w.fail("long after, they are held to %d bytes", advised())
	}
}

// The others leave each record to the validator whose turn it is, for as long as that wait.
func TestALongWaitIsForgottenThoughTheLogStaysBackedUp(t *testing.T) {
	t.Parallel()
	const recordBytes = 64 << 10
	w, leader, _ := narrowed(t, 4*recordBytes)
	var last *outcome
	for n := range 20 {
		last = leader.append(padded(fmt.Sprint(n), recordBytes))
	}
	w.result(last)
	for n := range 12 {
		w.result(leader.append(padded(fmt.Sprint("alone", n), 2*recordBytes)))
	}
	if said := leader.engine.View().Backlog; said.WaitMS == 0 || said.WaitMS > 1000 {
		w.fail("it says that records wait for %d ms", said.WaitMS)
	}
}

// The leader waits only for the streams to a quorum. The other voter learns of its halt once it has all that came before.
func TestAHaltThroughAVoterOnANarrowerLinkPassesItsBacklog(t *testing.T) {
	if known.Bug(t, "halt-behind-entries", `the halt took`) {
		return
	}
	const recordBytes = 32 << 10
	w, leader, rest := narrowed(t, 8*recordBytes)
	leader.streamTo(rest[0].name).bytesPerSecond = 4 * recordBytes
	for n := range 40 {
		w.result(leader.append(padded(fmt.Sprint(n), recordBytes)))
	}
	if took := w.result(rest[0].append("urgent")).took; took > 2*time.Second {
		t.Errorf("the halt took %v", took)
	}
}
