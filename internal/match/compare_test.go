package match

import (
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/logindex/fill"
	"github.com/meridian-network/belay/internal/logindex/fill/filltest"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/internal/verdict"
	"github.com/meridian-network/belay/message"
)

// An earlier version founded clusters with such anchors.
func TestAnAnchorWithNoTimestampRulesOutNoOlderLog(t *testing.T) {
	index, filler := filltest.Start(t, fill.Options{})
	logs, id := Logs{Index: index, Filler: filler}, message.ChainIDFromUint64(1)
	for anchorTime, want := range map[uint64]verdict.Outcome{0: verdict.NotIndexed, 50: verdict.Absent} {
		state, err := new(safety.State).Apply(&safety.Network{
			Settlement: safety.ChainSpec{ID: message.ChainIDFromUint64(900)},
			Chains:     []safety.ChainSpec{{ID: id, Anchor: api.Block{Number: 5}, AnchorTime: anchorTime}},
		})
		if err != nil {
			t.Fatal(err)
		}
		claim := message.Claim{Position: message.Position{ChainID: id, BlockNumber: 2, Timestamp: 60}}
		if got := logs.Compare(state.Chain(0), claim).Outcome; got != want {
			t.Errorf("under an anchor of timestamp %d, a log of timestamp 60 has outcome %v, and not %v", anchorTime, got, want)
		}
	}
}
