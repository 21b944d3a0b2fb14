package diagnosis

import (
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

// The second batch has the first's block 2 in the place of block 1.
func TestOnlyTheChoiceBetweenRivalsIsAdvised(t *testing.T) {
	id, twice, final := message.ChainIDFromUint64(1), common.Hash{2}, api.Block{Number: 1, Hash: common.Hash{9}}
	batches := []safety.Batch{{First: 1, Hashes: []common.Hash{{1}, twice}}, {First: 1, Hashes: []common.Hash{twice}}}
	state := new(safety.State)
	for _, record := range []safety.Record{
		&safety.Network{Settlement: safety.ChainSpec{ID: message.ChainIDFromUint64(900)}, Chains: []safety.ChainSpec{{ID: id, AnchorTime: 1}}},
		&safety.Restored{NoticeBase: 1000},
		&safety.ConfirmChains{NoticeBase: 1000},
		&safety.Settlement{Revision: 1000, Blocks: []safety.SettlementBlock{{Hash: final.Hash, Batches: batches}}, Finalized: final, Whole: true},
	} {
		var err error
		if state, err = state.Apply(record); err != nil {
			t.Fatalf("%T: %v", record, err)
		}
	}
	got := AskAboutRivals(state, []api.Trouble{
		{ChainID: id, Advice: "`belay chains abandon 1 --force --reason TEXT` ends the wait."},
		{ChainID: id, Advice: "Failing that, `belay void 1 0x01 --reason TEXT`."},
	})
	if len(got) != 3 || !strings.HasPrefix(got[0].Advice, "Do not void "+twice.Hex()) {
		t.Fatalf("the diagnosis is %+v", got)
	}
	for _, trouble := range got[1:] {
		if strings.Contains(trouble.Advice, "--reason") {
			t.Errorf("it advises: %s", trouble.Advice)
		}
	}
}
