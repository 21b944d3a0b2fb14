package autohalt

import (
	"slices"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
)

// moment has the readings of three clocks, any of which can be wrong. The chains' median stops while most are silent,
// one chain can move their latest timestamp, and a validator's wall clock can leap.
type moment struct {
	safety.Stamp
	wall time.Time
}

func momentOf(state *safety.State, notice api.Notice) moment {
	return moment{state.StampOf(uint64(notice.Number)), notice.Time}
}

// since returns the middle one of the three clocks' spans. A notice from earlier rules has only the median.
func (m moment) since(earlier moment) time.Duration {
	between := func(from, to uint64) time.Duration { return time.Unix(int64(to), 0).Sub(time.Unix(int64(from), 0)) }
	spans := []time.Duration{between(earlier.ChainTime, m.ChainTime)}
	if earlier.isWhole() && m.isWhole() {
		spans = append(spans, between(earlier.LatestTime, m.LatestTime), m.wall.Sub(earlier.wall))
	}
	slices.Sort(spans)
	return spans[len(spans)/2]
}

func (m moment) isWhole() bool { return m.LatestTime != 0 && !m.wall.IsZero() }
