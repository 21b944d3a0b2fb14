package raftlog

import (
	"testing"
	"time"
)

func TestAStallCountsOnlyTimeThatWasWatched(t *testing.T) {
	var stuck stall
	now := time.Now()
	for i, survey := range []struct{ after, want time.Duration }{
		{0, 0}, {3 * time.Second, 3 * time.Second},
		{9 * time.Second, 0}, // the process was paused
		{3 * time.Second, 3 * time.Second}, {3 * time.Second, 6 * time.Second},
	} {
		now = now.Add(survey.after)
		if got := stuck.observe(now); got != survey.want {
			t.Errorf("survey %d: stuck for %v, want %v", i, got, survey.want)
		}
	}
}

func TestAMemberIsDeafOnlyWhileItLearnsNothingFromALeader(t *testing.T) {
	var deaf deafness
	now := time.Now()
	for i, survey := range []struct {
		led       bool
		committed uint64
		want      time.Duration
	}{
		{true, 7, 0}, {true, 7, 0}, {true, 7, time.Second}, {true, 7, 2 * time.Second},
		{true, 8, 0}, // it is only slow
		{true, 8, 0}, {true, 8, time.Second},
		{false, 8, 0}, // there is nobody to rejoin through
	} {
		now = now.Add(time.Second)
		if got := deaf.observe(now, survey.led, survey.committed); got != survey.want {
			t.Errorf("survey %d: deaf for %v, want %v", i, got, survey.want)
		}
	}
}

func TestAVoterThatRaftCannotReachRejoins(t *testing.T) {
	nodes := startCluster(t, 3)
	leader, rest := byRole(nodes)
	rest[0].member().server.PauseSending() // it also drops what it receives
	leader.append("a")
	wantRecords("a", rest[0])
}
