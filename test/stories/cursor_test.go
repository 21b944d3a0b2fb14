package stories

import (
	"context"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
)

// To refuse a cursor takes a round trip between voters, which is short only on one machine.
func TestAFollowerIsToldOfALostCursorThoughTheVotersAreFarApart(t *testing.T) {
	n := newNetwork(t)
	voters, between := n.foundLinked(3, 0)
	start(voters...)
	between.slow(25*time.Millisecond, voters[0], voters[1:]...)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	wantCode(t, voters[0].client.FollowNotices(ctx, 1_000_000, func(api.Notice) {}), api.CodeCursorTooOld)
}
