package safety_test

import (
	"errors"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

func TestDigestsAreKeptOnlyBeforeTheConfirmationAndReplaceNone(t *testing.T) {
	agreed, copied, single := common.Hash{1}, common.Hash{2}, api.Block{Number: 600, Hash: common.Hash{3}}
	keep := func(base, first uint64) *safety.KeepDigests {
		return &safety.KeepDigests{
			NoticeBase: base, Blocks: []safety.ArchivedBlock{{Block: single, Digest: copied}},
			Objects: []safety.Archived{{Digest: copied, Replaces: agreed}, {First: first, Digest: copied}},
		}
	}
	state := longChains(t, 1)
	for i, step := range []struct {
		record safety.Record
		want   error
	}{
		{&safety.Archived{Digest: agreed}, nil},
		{keep(0, 256), safety.ErrStale},
		{&safety.Restored{NoticeBase: 1000}, nil},
		{keep(999, 256), safety.ErrStale},
		{keep(1000, 1<<20), safety.ErrInvalidRecord},
		{keep(1000, 256), nil},
		{keep(1000, 256), safety.ErrNoNews},
		{&safety.ConfirmChains{NoticeBase: 1000}, nil},
		{keep(1000, 512), safety.ErrStale},
	} {
		record, err := safety.Decode(safety.Encode(step.record))
		if err == nil {
			state, err = state.Apply(record)
		}
		if !errors.Is(err, step.want) {
			t.Fatalf("step %d: got %v, want %v", i, err, step.want)
		}
	}
	chain := message.ChainIDFromUint64(1)
	digest, final := state.BlockDigest(chain, single)
	if state.ArchivedDigest(chain, 0) != agreed || state.ArchivedDigest(chain, 256) != copied || digest != copied || !final {
		t.Error("a digest was replaced, or was not kept")
	}
}
