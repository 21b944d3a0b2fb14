package autohalt

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/safety"
)

// restart gives the story a new tripwire, and its state by way of a checkpoint.
func (s *story) restart() {
	state, err := safety.Restore(s.state.Checkpoint())
	if err != nil {
		s.Fatal(err)
	}
	s.state, s.Tripwire = state, New(s.file)
	s.Restore(state)
}

// The notices have no dates at all, so no wall clock can help.
func TestACheckpointsRollbacksAreCountedByTheChainsTime(t *testing.T) {
	s := begin(t, config.AutoHalt{Rollbacks: 3, Within: 10 * time.Second})
	for range 5 {
		s.pass(6)
		s.build(0, 1, 1)
		s.wantDue("")
		s.restart()
	}
	s.build(1, 1, 1)
	s.wantDue("notice 6 makes 3 rollbacks within 10s")
}

func TestACheckpointsRollbacksAreNotCountedAgainAfterTheirHalt(t *testing.T) {
	s := begin(t, config.AutoHalt{Rollbacks: 2, Within: time.Hour})
	s.build(0, 1, 1)
	s.build(1, 1, 1)
	s.apply(&safety.Halt{Key: s.Due().Key})
	s.build(2, 1, 1)
	s.apply(&safety.Resume{Halt: 1})
	s.restart()
	s.build(0, 1, 1)
	s.wantDue("")
	s.restart()
	s.build(1, 1, 1)
	s.wantDue("notice 5 makes 2 rollbacks")
}

func TestACheckpointsRollbacksAreCountedAfterAHaltWhoseNumberLeapt(t *testing.T) {
	s := begin(t, config.AutoHalt{Rollbacks: 2, Within: time.Hour})
	s.apply(safety.NewRestarted(0, nil))
	s.build(0, 1, 1)
	s.build(1, 1, 1)
	s.apply(&safety.Halt{Key: s.Due().Key})
	s.apply(&safety.Resume{Halt: uint64(s.state.Halts()[0].Number)})
	s.build(0, 1, 1)
	s.restart()
	s.build(1, 1, 1)
	s.wantDue("notice 4 makes 2 rollbacks")
}
