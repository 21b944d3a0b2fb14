package raftlog

import "testing"

var fiveAndALearner = memberList{{1, "a", true}, {2, "b", true}, {3, "c", true}, {4, "d", true}, {5, "e", true}, {6, "f", false}}

// heard reads one letter for each member: Leading, Following, Orphaned, Absent, or a dot for silence.
func heard(letters string) map[string]pulse {
	pulses := map[string]pulse{}
	for i, letter := range letters {
		if p, ok := map[rune]pulse{'L': pulseLeading, 'F': pulseFollowing, 'O': pulseOrphaned, 'A': pulseAbsent}[letter]; ok {
			pulses[fiveAndALearner[i].Name] = p
		}
	}
	return pulses
}

func TestWhoStandsForElection(t *testing.T) {
	const never = -1
	for _, c := range []struct {
		story, self, pulses string
		turn                int
	}{
		{"the leader is lost", "b", ".OOOO", 0},
		{"the next waits its turn", "d", ".OOOO", 2},
		{"the dead take no turn", "c", "..OOO", 0},
		{"one cut off from the leader disturbs nobody", "b", ".OFFF", never},
		{"nor does a minority", "b", ".OO..", never},
		{"a learner makes no quorum", "b", ".OO..O", never},
		{"one that hears the leader stays", "b", "LFOOO", never},
	} {
		turn, due := turnToStand(c.self, fiveAndALearner, heard(c.pulses))
		if !due {
			turn = never
		}
		if turn != c.turn {
			t.Errorf("%s: turn %d, want %d", c.story, turn, c.turn)
		}
	}
}

func TestOwnPulse(t *testing.T) {
	voter, learner := fiveAndALearner[0], fiveAndALearner[5]
	for _, c := range []struct {
		story  string
		self   memberInfo
		leads  bool
		others string
		want   pulse
	}{
		{"a leader that hears a quorum", voter, true, ".FF..", pulseLeading},
		{"a deaf leader", voter, true, ".F...A", pulseAbsent},
		{"a follower", voter, false, ".L...", pulseFollowing},
		{"a follower of a silent leader", voter, false, "..FFF", pulseOrphaned},
		{"a learner", learner, false, "", pulseAbsent},
	} {
		if got := ownPulse(c.self, c.leads, fiveAndALearner, heard(c.others)); got != c.want {
			t.Errorf("%s: pulse %d, want %d", c.story, got, c.want)
		}
	}
}
