package stories

import (
	"testing"
	"time"
)

// The node lies only once its removal is acknowledged. One voter has not heard of that, and reports the lie.
func TestSettings_ARemovedNodeFinalizesNothingThroughAVoterThatWasCutOff(t *testing.T) {
	n := newNetwork(t)
	voters, between := n.foundLinked(3, 0)
	sameNodes(voters...)
	a1, _ := n.startWithPair(voters...)
	voters = leaderFirst(voters)
	v, away, removed := voters[0], voters[2], voters[0].endpoints[n.S]
	batch := n.S.Add(post(a1))
	away.shows("cross-safe", a1)

	between.sever(away, voters[0])
	between.sever(away, voters[1])
	v.configures(through(n.S, n.S.Serve(t).URL))
	time.Sleep(2 * time.Second)
	removed.CallFinal(batch)
	time.Sleep(14 * time.Second)
	between.mend(away, voters[0])
	between.mend(away, voters[1])

	v.neverShows(10*time.Second, "finalized", a1)
	n.S.Finalize(n.S.Add())
	for _, v := range voters {
		v.shows("finalized", a1)
	}
}

// The removed node goes onto a short branch of its own, and calls that final.
func TestSettings_ARemovedNodeHaltsNothingThroughAVoterThatWasCutOff(t *testing.T) {
	n := newNetwork(t)
	voters, between := n.foundLinked(3, 0)
	sameNodes(voters...)
	a1, _ := n.startWithPair(voters...)
	voters = leaderFirst(voters)
	v, away := voters[0], voters[2]
	n.S.Pause()
	base := n.S.Add(post(a1))
	final := grow(n.S, 4)[3]
	n.S.Finalize(final)
	away.hasFinalized(final)
	inForce := n.S.Serve(t)
	inForce.Lag(final)
	inForce.CallFinal(final)

	between.sever(away, voters[0])
	between.sever(away, voters[1])
	v.configures(through(n.S, inForce.URL))
	time.Sleep(2 * time.Second)
	n.S.Finalize(replace(base)) // Only the removed node shows this.
	time.Sleep(14 * time.Second)
	between.mend(away, voters[0])
	between.mend(away, voters[1])

	time.Sleep(10 * time.Second)
	if halts := v.status().Halts; len(halts) > 0 {
		t.Errorf("it has halted: %v", halts)
	}
}
