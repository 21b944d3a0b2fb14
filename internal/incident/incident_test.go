package incident

import (
	"slices"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

func TestAValidatorThatWasAwayGivesNoTimesOfItsCatchingUp(t *testing.T) {
	at := func(second int64) time.Time { return time.Unix(second, 0) }
	const issued = 100
	for name, c := range map[string]struct {
		doubted, applied int64
		lost             []api.IncidentPart
	}{
		"present":                   {99, issued, nil},
		"its clock is 2 s ahead":    {101, 102, nil},
		"paused":                    {109, 109, []api.IncidentPart{api.PartDoubt, api.PartWaits, api.PartRebuilds}},
		"cut off from other voters": {99, 109, []api.IncidentPart{api.PartRebuilds}},
	} {
		r := Recorder{began: at(1), notices: []*notice{{
			number: 1, at: at(c.applied), doubt: &api.IncidentDoubt{At: at(c.doubted)},
			rebuilds: []*api.IncidentRebuild{{RebuiltAt: at(c.applied)}},
		}}}
		in := r.Incident([]api.Notice{{Number: 1, Time: at(issued)}}, message.ChainID{})
		lacksDoubt, lacksRebuilds := slices.Contains(c.lost, api.PartDoubt), slices.Contains(c.lost, api.PartRebuilds)
		if !slices.Equal(in.Lost, c.lost) || (in.Doubt == nil) != lacksDoubt || (len(in.Rebuilds) == 0) != lacksRebuilds {
			t.Errorf("%s: got %+v, want %v lost", name, in, c.lost)
		}
	}
}
