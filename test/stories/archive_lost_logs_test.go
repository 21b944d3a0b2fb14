package stories

import (
	"testing"
	"time"
)

func TestArchive_NoFalseNoticeWhileTheOnlyVoterWithTheLogsIsPaused(t *testing.T) {
	n, voters, old := withLogsUnread(t)
	v, keeper := voters[0], voters[2]
	v.pause()
	voters[1].pause()
	keeper.endpoints[n.A].Heal()
	keeper.hasFilled()
	keeper.pause()
	refusesAll(keeper.endpoints[n.A])
	v.wake()
	voters[1].wake()
	b1 := v.consumesOnceAbandoned(old)
	v.outlasts(10*time.Second, b1)
	v.waitsBecause(b1, "or a validator or an index folder that has them")
	keeper.wake()
	v.shows("cross-unsafe", b1)
}

func TestArchive_ABlockWaitsForOldLogsThatEveryVoterLacksUntilItIsVoided(t *testing.T) {
	_, voters, old := withLogsUnread(t)
	voters[0].waitsForAVoid(voters[0].consumesOnceAbandoned(old))
}

// The others see just what they do while the only voter with the logs is paused.
func TestArchive_AVoidEndsTheWaitForLostLogsWhileAVoterIsDown(t *testing.T) {
	_, voters, old := withLogsUnread(t)
	voters[2].kill()
	voters[0].waitsForAVoid(voters[0].consumesOnceAbandoned(old))
}
