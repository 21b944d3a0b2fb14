package cluster

import "testing"

func TestOnlyAValidatorThatStaysBehindRests(t *testing.T) {
	var l lag
	head := uint64(100)
	run := func(beats int, behind uint64) (resting bool) {
		for range beats {
			head++
			resting = l.observe(head-behind, head)
		}
		return resting
	}
	if run(50, lagBeats) {
		t.Error("it rests, though it has all that its peers had a moment ago")
	}
	if !run(1, lagBeats+1) || !run(restBeats-1, 0) {
		t.Error("it works, though it has lately been behind")
	}
	if run(1, 0) {
		t.Error("it still rests, though it has kept up since")
	}
}
