package stories

import (
	"context"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
)

// To refuse a cursor takes a round trip between voters, which is short only on one machine.
func TestNotice_AFollowerIsToldOfALostCursorThoughTheVotersAreFarApart(t *testing.T) {
	n := newNetwork(t)
	voters, between := n.foundLinked(3, 0)
	start(voters...)
	between.slow(25*time.Millisecond, voters[0], voters[1:]...)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	wantCode(t, voters[0].client.FollowNotices(ctx, 1_000_000, func(api.Notice) {}), api.CodeCursorTooOld)
}

func TestNotice_ACursorThatIsAheadAfterEveryDiskWentBackGetsAnError(t *testing.T) {
	v, lost := lostNotice(t, keepDisks)
	v.start().wantNoGap(uint64(lost.Number), 1)
}

// The subscriber was away until the new history had a notice too.
func TestNotice_ABareCursorThatTheNewHistoryHasReachedGetsNoGap(t *testing.T) {
	v, lost := lostNotice(t, keepFolders)
	recoverAsAsked(v)
	v.wantNoGap(uint64(lost.Number), v.cascadeOnB())
}

// Only the archive knows that there was a notice.
func TestNotice_ABareCursorGetsNoGapThoughTheWholeMachineWentBack(t *testing.T) {
	v, lost := lostNotice(t, keepDisks, withStore)
	recoverAsAsked(v)
	v.wantNoGap(uint64(lost.Number), v.cascadeOnB())
}

// By the time that the follower is back, the numbers have passed its cursor, so the validator cannot tell that it is from the lost history.
func TestNotice_AFollowerGetsAnErrorAndNoGapAfterEveryDiskWentBack(t *testing.T) {
	for name, cursor := range map[string]uint64{"it was given the lost notice": 0, "it began after the lost notice": 1} {
		t.Run(name, func(t *testing.T) {
			_, v := alone(t)
			v.status()
			v.kill()
			putBack := keepDisks(t, v)
			v.start().cascadeOnB()
			link := linkSequencerTo(t, v)
			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			ended := make(chan error, 1)
			go func() {
				ended <- link.client.FollowNotices(ctx, cursor, func(notice api.Notice) {
					if notice.Number > 1 {
						stop()
					}
				})
			}()
			waitFor(t, "notice 1 to reach the follower", link.hasCarried(`"fault"`))
			time.Sleep(time.Second)

			link.setDown(true)
			v.kill()
			putBack()
			v.start().cascadeOnB()
			v.cascadeOnB()
			link.setDown(false)
			select {
			case err := <-ended:
				wantCode(t, err, api.CodeCursorTooOld)
			case <-time.After(patience):
				t.Error("the follower has neither a notice nor an error")
			}
		})
	}
}
