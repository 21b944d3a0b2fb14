package validator

import (
	"errors"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/raftlog"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/known"
)

// endingInRollbacks returns a log with two blocks of a chain, and two rollbacks that take them in turn. It ends in a halt, a void that is refused, and a new block that is voided.
func endingInRollbacks() [][]byte {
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
		&safety.Void{ChainID: message.ChainIDFromUint64(1), Hash: unseen.Hash},
		&safety.Head{Base: anchor, Revision: 4, Headers: []safety.Header{{Hash: voided.Hash, Time: 1}}},
		&safety.Dated{Record: &safety.Void{ChainID: message.ChainIDFromUint64(1), Hash: voided.Hash}, UnixMilli: 1},
	} {
		records = append(records, safety.Encode(record))
	}
	return records
}

var voided, unseen = api.Block{Number: 1, Hash: common.Hash{5}}, api.Block{Number: 1, Hash: common.Hash{6}}

// A leader that was cut off has a rollback at the end of its log. The others may have put something else there, and finalized the block.
func TestARecoveryKeepsOnlyTheNoticesThatItsVoterSawAgreed(t *testing.T) {
	for name, c := range map[string]struct {
		saved         raftlog.Contents
		notices, live uint64
	}{
		"no voter holds more":      {raftlog.Contents{}, 3, 0},
		"it saw both agreed":       {raftlog.Contents{Unsure: true, Given: []raftlog.Count{{Latest: 2}}}, 2, 1},
		"it saw the first agreed":  {raftlog.Contents{Unsure: true, Given: []raftlog.Count{{Latest: 1}}}, 1, 1},
		"another saw both agreed":  {raftlog.Contents{Unsure: true, Witnesses: []raftlog.Witness{{Records: 4, Given: []raftlog.Count{{Latest: 2}}}}}, 2, 1},
		"another lacks the second": {raftlog.Contents{Unsure: true, Witnesses: []raftlog.Witness{{Records: 3, Given: []raftlog.Count{{Latest: 2}}}}}, 1, 1},
		"it saw others agreed":     {raftlog.Contents{Unsure: true, Given: []raftlog.Count{{From: 50, Latest: 60}}}, 0, 2},
	} {
		c.saved.Records = endingInRollbacks()
		state, err := stateOf(c.saved)
		if err != nil {
			t.Fatal(err)
		}
		if state.LatestNotice() != c.notices || state.Chain(0).Height(api.LocalUnsafe) != c.live || len(state.HaltsInForce()) != 1 {
			t.Errorf("%s: there are %d notices, %d blocks and %d halts", name, state.LatestNotice(), state.Chain(0).Height(api.LocalUnsafe), len(state.HaltsInForce()))
		}
		if state, err = state.Apply(restoredRecord(state, safety.Act{})); err == nil {
			state, err = Restoration{}.withVoids(state, c.saved)
		}
		if err != nil {
			t.Fatal(err)
		}
		for b, want := range map[api.Block]bool{voided: true, unseen: false} {
			if _, err := state.Apply(&safety.Void{ChainID: state.Chain(0).ID(), Hash: b.Hash}); errors.Is(err, safety.ErrNoNews) != want {
				t.Errorf("%s: to void %v again gives %v", name, b, err)
			}
		}
	}
}

// The other world: the others had agreed both, and had told their subscribers. This voter was killed before it heard so.
func TestARecoveryKeepsANoticeThatItsVoterHeldAndHadYetToSeeAgreed(t *testing.T) {
	if known.Bug(t, "A-doubtful-notice", `the rolled-back blocks are back`) {
		return
	}
	if state, err := stateOf(raftlog.Contents{Records: endingInRollbacks(), Unsure: true}); err != nil {
		t.Fatal(err)
	} else if state.Chain(0).Height(api.LocalUnsafe) > 0 {
		t.Error("the rolled-back blocks are back")
	}
}

func TestARecoveryAsksAboutAVoidThatItsVoterHadYetToSeeAgreed(t *testing.T) {
	for given, questions := range map[uint64]int{2: 1, 3: 0} {
		saved, asked := raftlog.Contents{Records: endingInRollbacks(), Unsure: true, Given: []raftlog.Count{{Latest: given}}}, 0
		state, err := stateOf(saved)
		if err == nil {
			state, err = state.Apply(restoredRecord(state, safety.Act{}))
		}
		if err == nil {
			state, err = Restoration{KeepVoid: func(safety.Void) (bool, error) { asked++; return false, nil }}.withVoids(state, saved)
		}
		if err != nil {
			t.Fatal(err)
		}
		if live := state.Chain(0).IsLive(voided); asked != questions || live != (questions > 0) {
			t.Errorf("with %d notices seen agreed, it asks %d times, and that the block is live is %v", given, asked, live)
		}
	}
}
