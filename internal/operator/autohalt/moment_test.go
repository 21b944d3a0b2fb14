package autohalt

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/config"
)

// afterARollback begins a story in which one more within 10 s reaches the limit.
func afterARollback(t *testing.T, before func(*story)) *story {
	s := begin(t, config.AutoHalt{Rollbacks: 2, Within: 10 * time.Second})
	s.wall = time.Now()
	before(s)
	s.build(0, 1, 1)
	s.restart()
	return s
}

// buildAlone lets a minute pass, in which only one chain is heard.
func (s *story) buildAlone() {
	s.wall = s.wall.Add(time.Minute)
	s.build(0, 0, 59)
	s.build(0, 0, 1)
}

func TestChainsThatAreHeardAgainHideNoRollback(t *testing.T) {
	s := afterARollback(t, (*story).buildAlone)
	s.build(1, 0, 60)
	s.build(2, 0, 60)
	s.build(0, 1, 1)
	s.wantDue("makes 2 rollbacks")
}

func TestARollbackAgesThoughMostChainsStandStill(t *testing.T) {
	s := afterARollback(t, func(*story) {})
	s.buildAlone()
	s.build(0, 1, 1)
	s.wantDue("")
}

func TestAWallClockThatLeapsChangesNoCount(t *testing.T) {
	for _, leap := range []time.Duration{time.Hour, -time.Hour} {
		s := afterARollback(t, func(*story) {})
		s.pass(20)
		s.wall = s.wall.Add(leap)
		s.build(0, 1, 1)
		s.wantDue("")
		s.wall = s.wall.Add(leap)
		s.build(0, 1, 1)
		s.wantDue("makes 2 rollbacks")
	}
}

func TestOneChainOfTwoCannotHideARollback(t *testing.T) {
	s := beginWith(t, 2, config.AutoHalt{Rollbacks: 2, Within: 10 * time.Second})
	s.wall = time.Now()
	s.build(0, 1, 1)
	s.build(1, 0, 3600)
	s.build(0, 1, 1)
	s.wantDue("makes 2 rollbacks")
}
