package check

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/internal/logindex/indextest"
	"github.com/meridian-network/belay/message"
)

func TestNoUnfinalizedLogIsValidWhileMemoryMayNotKeepIt(t *testing.T) {
	s := newScene(t, 1)
	x := indextest.Manual(t, t.TempDir(), logindex.Options{CapacityBytes: 1, MemoryBytes: 20_000})
	s.logs.Index = x
	x.SetFinalHead(chainID(0), s.heads[0].Block())
	answer := func(b *testBlock) api.Answer {
		s.allShowHeads()
		q := Question{Claims: []message.Claim{claimOf(0, b, 0)}, Executing: api.Executing{Timestamp: hexutil.Uint64(b.Time)}}
		return s.evidence(new(Supports)).Check(&q)
	}
	var last *testBlock
	for !x.IsOutOfRoom() {
		if last != nil && answer(last).Verdict != api.Valid {
			t.Fatalf("with room in memory it says %+v", answer(last))
		}
		last = s.publish(0)
		s.apply(digestOf(0, last))
		b := logindex.Block{Chain: chainID(0), Number: last.Number, Hash: last.Hash, Parent: last.Parent, Time: last.Time}
		x.Add(x.Format.Pack(b, []common.Hash{logHash(last, 0)}))
		if err := x.Flush(); err == nil || last.Number > 100 {
			t.Fatalf("block %d has left room, and its write gave %v", last.Number, err)
		}
	}
	if got := answer(last); got.Verdict != api.Retry {
		t.Errorf("with no room it says %+v", got)
	}
	x.ReleaseUnsaved(func(logindex.BlockID) bool { return false })
	if got := answer(last); got.Verdict != api.Valid {
		t.Errorf("once another disk has the blocks it says %+v", got)
	}
}
