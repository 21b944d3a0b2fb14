package safety_test

import (
	"errors"
	"testing"

	"github.com/meridian-network/belay/internal/safety"
)

func TestNoLateRecordUndoesNewerSettings(t *testing.T) {
	configure := func(after, blocks uint64) *safety.Configure {
		return &safety.Configure{After: after, Settings: safety.Settings{AutoHalt: safety.AutoHalt{CascadeBlocks: blocks}}}
	}
	state := mustApply(t, newScript(t, 2).state, configure(0, 5), configure(1, 3))
	state = mustRestore(t, state.Checkpoint())
	if settings, changes := state.Settings(); settings.AutoHalt.CascadeBlocks != 3 || changes != 2 {
		t.Errorf("after %d changes they are %+v", changes, settings)
	}
	for record, want := range map[*safety.Configure]error{
		configure(0, 5): safety.ErrStale, configure(1, 3): safety.ErrNoNews, configure(2, 0): nil,
	} {
		if _, err := state.Apply(record); !errors.Is(err, want) {
			t.Errorf("%+v gives %v", record, err)
		}
	}
	if _, err := foundedBy(t, safety.Rules3).Apply(configure(0, 5)); !errors.Is(err, safety.ErrInvalidRecord) {
		t.Errorf("under rules 3 the record gives %v", err)
	}
}
