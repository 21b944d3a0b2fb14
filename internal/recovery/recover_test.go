package recovery

import (
	"errors"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/raftlog"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

// savedLog is a log under construction, and its state with no regard to seals.
type savedLog struct {
	*testing.T
	raftlog.Contents
	state *safety.State
}

func savedBlock(number byte) api.Block {
	return api.Block{Number: uint64(number), Hash: common.Hash{1, number}}
}

// logWithTwoBlocks returns a log of one chain.
func logWithTwoBlocks(t *testing.T, rules safety.Rules) *savedLog {
	l, opening := &savedLog{T: t, state: new(safety.State)}, safety.NewRestarted(1, nil)
	opening.Rules = rules
	l.add(opening)
	l.add(&safety.Network{
		ExpiryWindowSeconds: 100,
		Settlement:          safety.ChainSpec{ID: message.ChainIDFromUint64(900), Anchor: api.Block{Hash: common.Hash{9}}},
		Chains:              []safety.ChainSpec{{ID: message.ChainIDFromUint64(1), Anchor: savedBlock(0)}},
	})
	headers := []safety.Header{{Hash: savedBlock(1).Hash, Time: 1}, {Hash: savedBlock(2).Hash, Time: 2}}
	l.add(&safety.Head{Base: savedBlock(0), Headers: headers})
	return l
}

// add appends a record, and returns the seal that it would need.
func (l *savedLog) add(record safety.Record) *safety.Seal {
	var err error
	if l.state, err = l.state.Apply(record); err != nil && !errors.Is(err, safety.ErrNoNews) {
		l.Fatalf("%T: %v", record, err)
	}
	l.Records = append(l.Records, safety.Encode(record))
	return &safety.Seal{Notice: l.state.LatestNotice(), Sum: l.state.Fingerprint()}
}

func (l *savedLog) keeps(notices, blocks uint64, halts int) {
	l.Helper()
	state, err := stateOf(l.Contents)
	if err != nil {
		l.Fatal(err)
	}
	live := state.Chain(0).Height(api.LocalUnsafe)
	if state.LatestNotice() != notices || live != blocks || len(state.HaltsInForce()) != halts {
		l.Errorf("there are %d notices, %d blocks and %d halts", state.LatestNotice(), live, len(state.HaltsInForce()))
	}
}

// The survivor need not have seen a sealed notice agreed, and no count vouches for an unsealed one.
func TestARecoveryKeepsJustTheSealedNotices(t *testing.T) {
	for _, saved := range []raftlog.Contents{{}, {Unsure: true}, {Unsure: true, Counted: []raftlog.Count{{Latest: 9}}}} {
		l := logWithTwoBlocks(t, safety.Rules2)
		l.Unsure, l.Counted = saved.Unsure, saved.Counted
		rollback := l.add(&safety.Fall{First: savedBlock(2), Newest: 2})
		l.keeps(0, 2, 0)
		void := l.add(&safety.Void{ChainID: message.ChainIDFromUint64(1), Hash: savedBlock(1).Hash})
		l.add(&safety.Halt{Key: "an incident"})
		l.keeps(0, 2, 1)
		l.add(&safety.Seal{Notice: rollback.Notice, Sum: rollback.Sum + 1})
		l.keeps(0, 2, 1)
		l.add(rollback)
		l.keeps(1, 1, 1)
		l.add(void)
		l.keeps(2, 0, 1)
	}
}

func TestASealThatComesAfterARestartBringsNoNoticeBack(t *testing.T) {
	l := logWithTwoBlocks(t, safety.Rules2)
	dropped := l.add(&safety.Fall{First: savedBlock(1), Newest: 2})
	l.add(safety.NewRestarted(2, nil))
	l.add(dropped)
	l.keeps(0, 2, 0)
}

func TestARecoveryGuessesNothingAboutALogFromBeforeSeals(t *testing.T) {
	l := logWithTwoBlocks(t, safety.Rules1)
	l.add(&safety.Fall{First: savedBlock(2), Newest: 2})
	l.keeps(1, 1, 0)
	l.Unsure = true
	if _, err := stateOf(l.Contents); !errors.Is(err, errNoSeals) {
		t.Errorf("a notice that may never have been agreed gives %v", err)
	}
	l.Counted = []raftlog.Count{{Latest: 1}}
	l.keeps(1, 1, 0)
}

// A copy that ends before a seal gives later acts and halts other numbers than they had.
func TestALogLacksNothingOfItsOwnStartThoughThatEndsBeforeASeal(t *testing.T) {
	l := logWithTwoBlocks(t, safety.Rules2)
	called := func(method string, record safety.Record) safety.Record {
		return &safety.Dated{Record: record, UnixMilli: 1, Call: &safety.Call{Method: method}}
	}
	seal := l.add(called("admin_void", &safety.Void{ChainID: message.ChainIDFromUint64(1), Hash: savedBlock(2).Hash}))
	beforeHalt := l.state
	l.add(called("admin_halt", &safety.Halt{Key: "an incident"}))
	start := &raftlog.Copy{Records: l.Records}
	l.add(seal)
	if lost, err := lacksOf(l.state, start); err != nil || len(lost) > 0 {
		t.Errorf("the log lacks %v (%v)", lost, err)
	}
	if lost, _ := lacksOf(beforeHalt, start); len(lost) != 2 {
		t.Errorf("without the halt and its act, the log lacks %v", lost)
	}
}

func TestASummaryShowsALostActHaltOrNoticeAndNothingElse(t *testing.T) {
	l := logWithTwoBlocks(t, safety.Rules2)
	for _, agree := range []func(){
		func() { l.add(&safety.Halt{Key: "an incident"}) },
		func() {
			resume := &safety.Resume{Halt: uint64(l.state.Halts()[0].Number)}
			l.add(&safety.Dated{Record: resume, UnixMilli: 1, Call: &safety.Call{Method: "admin_resume"}})
		},
		func() { l.add(&safety.NoteCall{Call: safety.Call{Method: "admin_removeMember"}}) },
		func() { l.add(l.add(&safety.Fall{First: savedBlock(2), Newest: 2})) },
	} {
		before := l.state
		if agree(); reflects(before, summaryOf(l.state)) || !reflects(l.state, summaryOf(before)) {
			t.Errorf("of %d records, the last is misjudged", len(l.Records))
		}
	}
}
