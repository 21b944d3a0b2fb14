package validator

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/raftlog"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

// A leader that was cut off has a rollback at the end of its log. The others may have put something else there, and finalized the block.
func TestARecoveryKeepsOnlyTheNoticesThatItsVoterSawAgreed(t *testing.T) {
	anchor, a1, a2 := api.Block{Hash: common.Hash{1}}, api.Block{Number: 1, Hash: common.Hash{2}}, api.Block{Number: 2, Hash: common.Hash{3}}
	var records [][]byte
	for _, record := range []safety.Record{
		&safety.Network{
			ExpiryWindowSeconds: 100, Settlement: safety.ChainSpec{ID: message.ChainIDFromUint64(900), Anchor: api.Block{Hash: common.Hash{9}}},
			Chains: []safety.ChainSpec{{ID: message.ChainIDFromUint64(1), Anchor: anchor}},
		},
		&safety.Head{Base: anchor, Headers: []safety.Header{{Hash: a1.Hash, Time: 1}, {Hash: a2.Hash, Time: 2}}},
		&safety.Fall{First: a2, Newest: 2},
		&safety.Fall{First: a1, Newest: 2},
		&safety.Halt{Key: "an incident"},
	} {
		records = append(records, safety.Encode(record))
	}
	for name, c := range map[string]struct {
		saved   raftlog.Contents
		notices uint64
	}{
		"no voter holds more":     {raftlog.Contents{}, 2},
		"it saw both agreed":      {raftlog.Contents{Unsure: true, Given: []raftlog.Count{{Latest: 2}}}, 2},
		"it saw the first agreed": {raftlog.Contents{Unsure: true, Given: []raftlog.Count{{Latest: 1}}}, 1},
		"it saw others agreed":    {raftlog.Contents{Unsure: true, Given: []raftlog.Count{{From: 50, Latest: 60}}}, 0},
	} {
		c.saved.Records = records
		state, err := stateOf(c.saved)
		if err != nil {
			t.Fatal(err)
		}
		if state.LatestNotice() != c.notices || state.Chain(0).Top() != 2-c.notices || len(state.HaltsInForce()) != 1 {
			t.Errorf("%s: there are %d notices, %d blocks and %d halts", name, state.LatestNotice(), state.Chain(0).Top(), len(state.HaltsInForce()))
		}
	}
}
