package safety_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/meridian-network/belay/internal/safety"
)

const leap = 1 << 20

// viaCheckpoint demands that a checkpoint keeps all of a state.
func viaCheckpoint(t *testing.T, state *safety.State) *safety.State {
	t.Helper()
	restored, err := safety.Restore(state.Checkpoint())
	if err != nil || !bytes.Equal(restored.Checkpoint(), state.Checkpoint()) || restored.Fingerprint() != state.Fingerprint() {
		t.Fatalf("a checkpoint gives another state, or %v", err)
	}
	return restored
}

func TestOnlyTheFirstHaltAfterARestartLeaps(t *testing.T) {
	state := newScript(t, 1).state
	for _, record := range []safety.Record{
		&safety.Halt{Key: "a"}, &safety.Restarted{Leap: 9 * leap}, &safety.Restarted{Leap: leap}, &safety.Halt{Key: "b"}, &safety.Halt{Key: "c"},
	} {
		state = viaCheckpoint(t, mustApply(t, state, record))
	}
	if h := state.Halts(); h[0].Number != 1 || h[1].Number != 1+leap || h[2].Number != 2+leap {
		t.Errorf("the halts are %+v", h)
	}
}

func TestNoticesLeapOnlyIfSomeAreKnownToBeLost(t *testing.T) {
	s := newScript(t, 2)
	s.run("see A1", "see A1'", "see A1''")
	for seen, want := range map[safety.NoticeRun]uint64{{0, 1}: 2, {0, 2}: 2, {leap, leap + 1}: 2, {0, 3}: 2 + leap} {
		state := viaCheckpoint(t, mustApply(t, s.state, &safety.Restarted{Leap: leap, Seen: []safety.NoticeRun{seen}}))
		if state.LatestNotice() != want || state.Chain(0).LastNotice() != want || state.NoticeBase() != 0 {
			t.Errorf("after %v the latest notice is %d, and A's is %d", seen, state.LatestNotice(), state.Chain(0).LastNotice())
		}
	}
}

func TestFormerNoticesAreServedUpToEachLeap(t *testing.T) {
	s := newScript(t, 1)
	lose := func() {
		run := s.state.NoticeRun()
		run.Latest++
		s.same("the refusal", s.apply(&safety.Restarted{Leap: leap, Seen: []safety.NoticeRun{run}}), nil)
		s.restart()
	}
	s.run("see A1", "see A1'", "see A1''")
	lose()
	s.run("see A1'''")
	lose()
	for after, want := range map[uint64][]uint64{0: {1, 2}, 1: {2}, 2: nil, 3: nil, 1 + leap: nil, 2 + leap: {3 + leap}, 3 + leap: nil, 1<<64 - 1: nil} {
		var got []uint64
		for _, notice := range s.state.FormerNotices(after) {
			got = append(got, uint64(notice.Number))
		}
		if _, kept := s.state.Notices(after); kept || !slices.Equal(got, want) {
			t.Errorf("after %d come the former notices %v, and later ones are kept: %v", after, got, kept)
		}
	}
}

func TestARestoreKeepsOnlyTheNoticesThatItIsToldTo(t *testing.T) {
	s := newScript(t, 1)
	s.run("see A1", "see A1'", "see A1''")
	for want := range 3 {
		state := viaCheckpoint(t, mustApply(t, s.state, &safety.Restored{NoticeBase: 1000, KeepThrough: uint64(want)}))
		s.same("the number of former notices", len(state.FormerNotices(0)), want)
	}
}
