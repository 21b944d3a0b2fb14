package safety_test

import (
	"testing"

	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

// Release de916af3 set a floor only for the retirements that its confirmation named.
func TestTheFloorOfALostRetirementOutlastsAnUpgrade(t *testing.T) {
	for _, retired := range [][]message.ChainID{nil, {idOf(1)}} {
		opening := safety.NewRestarted(0, nil)
		opening.Rules = 0
		state, _ := new(safety.State).Apply(opening)
		for _, record := range []safety.Record{
			&safety.Network{Settlement: safety.ChainSpec{ID: idOf(9)}, Chains: []safety.ChainSpec{{ID: idOf(0), AnchorTime: 9}, {ID: idOf(1), AnchorTime: 1}}},
			&safety.Restored{NoticeBase: 1000},
			&safety.ConfirmChains{NoticeBase: 1000, Retired: retired},
		} {
			state = mustApply(t, state, record)
		}
		for _, record := range []safety.Record{safety.NewRestarted(0, nil), &safety.Halt{Key: "any record"}} {
			state = mustApply(t, viaCheckpoint(t, state), record)
			if below := state.Chain(1).Below(state.Floor()); below != (retired != nil) {
				t.Errorf("with %v retired, and after a %T, the chain is below the floor: %t", retired, record, below)
			}
		}
	}
}
