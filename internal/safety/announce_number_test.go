package safety_test

import (
	"errors"
	"testing"

	"github.com/meridian-network/belay/internal/safety"
)

func (s *script) numbered(number uint64, name string) *safety.Announce {
	b := s.block(name)
	return &safety.Announce{Chain: uint32(b.chain), First: b.ref(), Last: b.ref(), Number: number}
}

func TestAnAnnouncementWithAPassedNumberDoesNothing(t *testing.T) {
	s := newScript(t, 2)
	s.run("see A1 A2 B1")
	state := mustApply(t, s.state, s.numbered(7, "A2"), s.numbered(1, "B1"))
	if a, b := state.Chain(0).LastAnnouncement(), state.Chain(1).LastAnnouncement(); a != 7 || b != 1 {
		t.Errorf("after a checkpoint the last numbers are %d and %d", a, b)
	}
	for _, number := range []uint64{1, 6, 7} {
		late := s.numbered(number, "A1")
		if _, err := state.Apply(late); !errors.Is(err, safety.ErrNoNews) || !state.Passed(*late) {
			t.Errorf("number %d gave %v", number, err)
		}
	}
	if state.Passed(*s.numbered(7, "A2")) || state.Passed(*s.numbered(8, "A1")) {
		t.Error("a repeat of the last call, or a new number, counts as passed")
	}
}

func TestAnAnnouncementOfBlocksThatStandUsesUpItsNumber(t *testing.T) {
	s := newScript(t, 2)
	s.run("see A1 A2")
	call := s.numbered(1, "A1")
	state := mustApply(t, s.state, call, s.observeRollback(s.block("A2")).record)
	if _, err := state.Apply(call); !errors.Is(err, safety.ErrNoNews) {
		t.Errorf("a copy that came after the child had fallen gave %v", err)
	}
}
