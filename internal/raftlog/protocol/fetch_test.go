package protocol_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/raftlog/protocol"
)

// cutOff parts a validator from the others for a time.
func (v *validator) cutOff(d time.Duration) {
	for _, other := range v.validators {
		v.cutBetween(v, other)
	}
	v.run(d)
	clear(v.cut)
}

func (w *world) awaitFetch() {
	w.t.Helper()
	w.await("a checkpoint is asked for", func() bool { return w.counts["checkpoint fetched"] > 0 })
}

func TestADownloadOutlastsTheMembersAndLeadersThatItBeganWith(t *testing.T) {
	t.Parallel()
	w, _ := serving(t, 5, 0)
	leader, rest := w.leader()
	late := rest[0]
	kill(late)
	late.fetchTime = 3 * time.Second
	clear(w.counts)
	start(late)
	w.awaitFetch()
	late.cutOff(time.Second)
	w.run(3 * timeout)
	kill(leader)
	w.run(3 * timeout)
	late.cutOff(2 * time.Second) // The download ends meanwhile.
	w.awaitServing(late)
	if w.wantAll(rest...); w.counts["checkpoint fetched"] != 1 || w.counts["lost while rejoining"] != 2 {
		w.fail("its counts are %v", w.counts)
	}
}

// behindBy returns a voter that has just started again, on narrow links, with so many bytes of records to fetch.
func behindBy(t *testing.T, bytes, bytesPerSecond int) (w *world, leader, late *validator) {
	w, leader, rest := narrowed(t, 1<<30)
	kill(rest[0])
	for n := range 32 {
		w.result(leader.append(padded(fmt.Sprint(n), bytes/32)))
	}
	w.bytesPerSecond, leader.streamTo(rest[0].name).sentBytes = bytesPerSecond, 0
	start(rest[0])
	return w, leader, rest[0]
}

func TestARejoinKeepsItsEntriesThroughCuts(t *testing.T) {
	t.Parallel()
	const logBytes = 2 << 20
	w, _, late := behindBy(t, logBytes, logBytes/4)
	for !w.runUntil(2*time.Second, func() bool { return late.engine.View().Serving }) {
		if late.cutOff(time.Second); w.counts["lost while rejoining"] > 3 {
			w.fail("it is still rejoining")
		}
	}
	if w.wantAll(w.validators...); w.counts["lost while rejoining"] == 0 {
		w.fail("it never began again")
	}
}

func TestAMemberThatIsProbedOnANarrowLinkIsSentEachEntryOnce(t *testing.T) {
	t.Parallel()
	const recordBytes = 128 << 10
	w, leader, rest := narrowed(t, 2*recordBytes)
	w.intercept = func(m *protocol.Message) bool { return m.To == rest[0].name && m.Status == nil }
	w.result(leader.append(padded("missed", recordBytes)))
	w.intercept = nil
	stream := leader.streamTo(rest[0].name)
	before := stream.sentBytes
	if w.run(3 * time.Second); stream.sentBytes-before > 3*recordBytes/2 || rest[0].machine.index != leader.machine.index {
		w.fail("it was sent %d bytes, and is at %d", stream.sentBytes-before, rest[0].machine.index)
	}
}

func TestAnElectionEndsNoRejoin(t *testing.T) {
	t.Parallel()
	w, leader, late := behindBy(t, 1<<20, 1<<19)
	late.fetchTime = time.Second
	w.run(5 * timeout)
	_, rest := w.leader()
	w.cutBetween(leader, rest[1]) // so that it hears all, and none leads
	w.run(4 * timeout)
	clear(w.cut)
	if w.awaitServing(late); w.counts["rejoining through"] != 1 {
		w.fail("its counts are %v", w.counts)
	}
}

func TestEntriesThatWereQueuedForAnEarlierMemberOrTermAreNotSent(t *testing.T) {
	t.Parallel()
	const logBytes = 2 << 20
	for _, change := range []string{"member", "term"} {
		w, leader, late := behindBy(t, logBytes, logBytes/4)
		w.run(2 * timeout)
		if change == "member" {
			kill(late)
			start(late)
		} else {
			leader.step(func(now time.Time) { leader.engine.HandOver(now) })
		}
		w.awaitServing(late)
		sent := 0
		for _, v := range w.validators {
			sent += v.streamTo(late.name).sentBytes
		}
		if sent > 3*logBytes/2 {
			w.fail("with a new %s, it was sent %d bytes", change, sent)
		}
	}
}

func TestTheRestOfACheckpointIsAskedOfItsGiverUntilThatIsGone(t *testing.T) {
	t.Parallel()
	w, _ := serving(t, 5, 0)
	giver, rest := w.leader()
	late := rest[0]
	kill(late)
	late.fetchTime = time.Hour
	start(late)
	w.await("it fetches", func() bool { return late.fetching != nil })
	kill(giver)
	w.run(timeout)
	broken := late.fetching
	late.fetchTime = 0
	late.step(func(now time.Time) { late.engine.FetchBroke(now, broken) })
	if w.await("it asks again", func() bool { return late.fetching != broken }); late.fetching.From != giver.name {
		w.fail("it asks %s", late.fetching.From)
	}
	w.wantAll(rest...)
}

// The leader commits the record, and compacts its log, before the proposer has been sent it.
func TestARecordThatHasGoneIntoACheckpointIsStillAnswered(t *testing.T) {
	t.Parallel()
	w, _ := serving(t, 3, 0)
	leader, rest := w.leader()
	w.intercept = func(m *protocol.Message) bool { return m.To == rest[0].name && m.Status == nil }
	appended := rest[0].append("hidden")
	for range 2 {
		w.result(leader.append("later"))
		w.run(timeout)
		leader.saveCheckpoint()
		w.run(timeout)
	}
	clear(w.counts)
	w.intercept = nil
	w.awaitFetch()
	w.result(appended)
}
