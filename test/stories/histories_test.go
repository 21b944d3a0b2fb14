package stories

import (
	"slices"
	"strings"
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/known"
)

// lostNotice gives a validator whose only disk has gone back to before notice 1.
func lostNotice(t *testing.T) (v *node, lost api.Notice) {
	n, v := alone(t)
	v.status()
	v.kill()
	putBack := keepDisks(t, v)
	v.start()
	c1 := n.C.Add(hello)
	v.shows("cross-unsafe", c1)
	replace(c1)
	v.told("rollback C1: C0")
	notices, err := v.client.Notices(t.Context(), 0)
	must(t, err)
	v.kill()
	putBack()
	return v.start(), notices[0]
}

func TestACursorThatIsAheadAfterEveryDiskWentBackGetsAnError(t *testing.T) {
	v, lost := lostNotice(t)
	v.wantNoGap(uint64(lost.Number), 1)
}

// The subscriber was away until the new history had a notice 1 too. Its request is the same as one from a subscriber that has that notice.
func TestABareCursorThatTheNewHistoryHasReachedGetsNoGap(t *testing.T) {
	if known.Bug(t, "A20-bare-cursor", `notice 1 is new, and the cursor 1, from before, gives \[\] and <nil>`) {
		return
	}
	v, lost := lostNotice(t)
	v.wantNoGap(uint64(lost.Number), v.cascadeOnB())
}

func TestAStaleListOfVotersIsNamedAndAnEditNeedsNoRestart(t *testing.T) {
	n, voters := threeVoters(t)
	a1, left := n.A.Add(hello), voters[:2]
	voters[2].kill()
	waitFor(t, "the removal", func() bool {
		_ = voters[0].admin.Call(t.Context(), nil, "admin_removeMember", "validator-2")
		return slices.ContainsFunc(voters[0].status().Diagnosis, func(trouble api.Trouble) bool {
			return trouble.Kind == api.TroubleListedInVain && strings.Contains(trouble.Advice, "validator-2 out of `voters`")
		})
	})

	killAll(left...)
	for _, v := range left {
		v.launch()
	}
	left[0].logs("take it out of that list")
	for _, v := range left {
		v.config.Voters = n.voters[:2]
		v.writeConfig()
	}
	left[0].says(a1.Message(0), "valid cross-unsafe")
}
