package judge

import (
	"testing"

	"github.com/meridian-network/belay/meridian/internal/history"
)

func TestTheFloorAndAReturnAreTakenFromTheirOwnTimes(t *testing.T) {
	const start, ms, s = 1000 * history.Second, history.Millisecond, history.Second
	tr := &trial{facts: &facts{
		run:     &history.Run{Start: start, Stop: start + 60*s},
		floors:  []*history.Floor{{At: start - s, Took: 90 * ms}, {At: start + s, Took: 2 * ms}, {At: start + 61*s, Took: 90 * ms}},
		returns: []*history.Return{{Started: start + 10*s, Answered: start + 12*s}, {Started: start + 30*s}},
	}}
	timing := newTiming()
	for second, took := range map[int]history.Time{9: 900 * ms, 10: ms, 17: 7 * ms, 18: 900 * ms} {
		timing.entries.of(slot{second, counted}).observe(took)
	}
	r := &Report{CascadeHealthyMs: CascadeTimes{Count: 2, P50: 6, Max: 10}}
	tr.reportFloor(r)
	tr.reportReturns(r, timing)
	if r.FloorMs.Count != 1 || r.CascadeOverFloor != (OverFloor{3, 5}) {
		t.Errorf("floor %+v, ratios %+v", r.FloorMs, r.CascadeOverFloor)
	}
	if back := r.Returns[0]; back.Ms != 2000 || back.CheckMs.Count != 2 || back.CheckMs.Max != 7 || r.Returns[1].Ms != 0 {
		t.Errorf("returns %+v", r.Returns)
	}
}
