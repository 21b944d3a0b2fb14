package watch

import (
	"slices"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/verdict"
)

func TestAPeerWhoseWordIsLongIsAskedLessOftenButBeforeThatIsOld(t *testing.T) {
	asked := time.Unix(1, 0)
	naming := func(blocks, way int) *polledPeer {
		seen := slices.Repeat([]ReadBlock{{Way: make([]api.Block, way), Through: map[uint32]uint64{0: 1}}}, blocks)
		return &polledPeer{asked: asked, word: word{Seen: seen, PeersSaw: seen}}
	}
	for name, c := range map[string]struct {
		peer        *polledPeer
		noticeWaits bool
		want        time.Duration
	}{
		"no block":                 {naming(0, 0), false, hearingPace},
		"the newest block":         {naming(1, 1), false, hearingPace},
		"five blocks":              {naming(5, 4), false, 150 * time.Millisecond},
		"a backlog":                {naming(200, maxWay), false, verdict.MaxLag / 2},
		"a backlog, with a notice": {naming(200, maxWay), true, verdict.MaxLag / 5},
	} {
		rested := hearingPace
		for c.peer.rests(asked.Add(rested), c.noticeWaits) {
			rested += hearingPace
		}
		if rested != c.want {
			t.Errorf("after it has named %s, it is asked in %v, and not %v", name, rested, c.want)
		}
	}
}
