package verdict

import (
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

// An earlier version founded clusters with such anchors.
func TestAnAnchorWithNoTimestampRulesOutNoOlderLog(t *testing.T) {
	index, err := logindex.Open(t.TempDir(), logindex.Options{})
	if err != nil {
		t.Fatal(err)
	}
	logs, id := Logs{Index: index, Filler: logindex.NewFiller(index, nil, func() []string { return nil })}, message.ChainIDFromUint64(1)
	t.Cleanup(index.Close)
	t.Cleanup(logs.Filler.Close)
	for anchorTime, want := range map[uint64]Outcome{0: NotIndexed, 50: Absent} {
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
