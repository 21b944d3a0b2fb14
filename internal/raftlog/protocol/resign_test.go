package protocol_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/raftlog/protocol"
	"github.com/meridian-network/belay/test/known"
)

const resigns = "giving up the leadership"

// burst has each of some voters append large records, and returns how long the slowest took.
func (w *world) burst(at ...*validator) (slowest time.Duration) {
	var all []*outcome
	for k := range 2 * len(at) {
		all = append(all, at[k%len(at)].append(padded(fmt.Sprint(w.now, k), 128<<10)))
	}
	for _, appended := range all {
		slowest = max(slowest, w.result(appended).took)
	}
	return slowest
}

func TestALeaderWhoseOwnLinkNarrowsCostsLittleMoreThanADeadOne(t *testing.T) {
	t.Parallel()
	w, _, _ := narrowed(t, 1<<27)
	for range 3 {
		w.run(15 * time.Second)
		leader, rest := w.leader()
		leader.ownBytesPerSecond = 128 << 10
		if took := w.burst(rest...); took > time.Second {
			w.fail("the others' records took %v", took)
		}
		leader.ownBytesPerSecond = 0
	}
}

func TestALeaderThatRecordsAreSlowToReachResigns(t *testing.T) {
	t.Parallel()
	w, leader, rest := narrowed(t, 1<<27)
	w.run(15 * time.Second)
	w.intercept = func(m *protocol.Message) bool { return m.Proposal != nil && m.To == leader.name }
	alone := rest[0].append("alone")
	if w.run(2 * time.Second); w.counts[resigns] > 0 {
		w.fail("it resigns for one voter, whose own link may be why")
	}
	if took := w.burst(rest[1]); took > time.Second {
		w.fail("the records took %v", took)
	}
	w.result(alone)
}

func TestOnLinksThatAreAllNarrowOnlyOneLeaderResigns(t *testing.T) {
	t.Parallel()
	w, _, _ := narrowed(t, 256<<10)
	for w.run(15 * time.Second); w.now < time.Minute; {
		w.burst(w.validators...)
	}
	if w.counts[resigns] != 1 {
		w.fail("%d have resigned", w.counts[resigns])
	}
}

func TestALeaderThatTheOthersNeedDoesNotResign(t *testing.T) {
	t.Parallel()
	w, leader, rest := narrowed(t, 1<<27)
	w.cutBetween(rest[0], rest[1])
	w.run(15 * time.Second)
	leader.ownBytesPerSecond = 128 << 10
	if w.burst(rest...); w.counts[resigns] > 0 {
		w.fail("it has")
	}
}

func TestALeaderThatHasResignedStandsAgainIfTheOthersAreParted(t *testing.T) {
	t.Parallel()
	w, leader, rest := narrowed(t, 1<<27)
	w.run(15 * time.Second)
	leader.ownBytesPerSecond = 128 << 10
	rest[0].append(padded("large", 256<<10))
	w.await("it resigns", func() bool { return w.counts[resigns] > 0 })
	leader.ownBytesPerSecond = 0
	kill(rest[0])
	w.wantAppendWithin(5*timeout, rest[1])
}

// narrowInTurn narrows the link of one leader after another, 3 s apart. It returns how long the others' records took beside the last.
func narrowInTurn(t *testing.T, leaders int) (took time.Duration) {
	w, _, _ := narrowed(t, 1<<27)
	w.run(15 * time.Second)
	for k := range leaders {
		if took > time.Second {
			t.Fatalf("leader %d has stayed for %v", k, took)
		}
		leader, rest := w.leader()
		leader.ownBytesPerSecond = 128 << 10
		took = w.burst(rest...)
		leader.ownBytesPerSecond = 0
		w.run(3 * time.Second)
	}
	return took
}

func TestASecondLeaderWhoseLinkNarrowsSoonAfterTheFirstResignsToo(t *testing.T) {
	t.Parallel()
	if took := narrowInTurn(t, 2); took > time.Second {
		t.Errorf("the others' records took %v", took)
	}
}

// It takes its own narrow link for a sign that all are narrow.
func TestAThirdLeaderWhoseLinkNarrowsSoonAfterTheSecondResignsToo(t *testing.T) {
	if known.Bug(t, "narrow-leader", `the others' records took`) {
		return
	}
	if took := narrowInTurn(t, 3); took > time.Second {
		t.Errorf("the others' records took %v", took)
	}
}
