package safety_test

import (
	"errors"
	"math"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

func TestASingleBlocksDigestIsAgreedCorrectedAndForgotten(t *testing.T) {
	wrong, right, chain := common.Hash{1}, common.Hash{2}, message.ChainIDFromUint64(1)
	old, later := api.Block{Number: 300, Hash: common.Hash{3}}, api.Block{Number: 1_000_001, Hash: common.Hash{4}}
	opened, err := new(safety.State).Apply(&safety.Restarted{Leap: 1 << 20, Rules: safety.Rules3})
	if err != nil {
		t.Fatal(err)
	}
	state := mustApply(t, opened, longChains(t, 1).Network())
	for i, step := range []struct {
		record safety.Record
		want   error
	}{
		{&safety.ArchivedBlock{Block: old, Digest: wrong}, safety.ErrInvalidRecord}, // under the earlier rules
		{&safety.Activate{Rules: safety.Rules4}, nil},
		{&safety.ArchivedBlock{Block: old}, safety.ErrInvalidRecord},
		{&safety.ArchivedBlock{Block: later, Digest: right, Final: true}, safety.ErrInvalidRecord},
		{&safety.ArchivedBlock{Block: later, Digest: right}, nil},
		{&safety.ArchivedBlock{Block: old, Digest: wrong}, nil},
		{&safety.ArchivedBlock{Block: old, Digest: wrong}, safety.ErrNoNews},
		{&safety.ArchivedBlock{Block: old, Digest: wrong, Final: true}, nil},
		{&safety.ArchivedBlock{Block: old, Digest: right, Replaces: wrong}, nil},
		{&safety.ArchivedBlock{Block: old, Digest: wrong}, safety.ErrStale},
		{&safety.ArchivedBlock{Block: api.Block{Number: 255}, Digest: right}, nil},
		{&safety.ForgetBlocks{End: 256}, nil},
		{&safety.ForgetBlocks{End: 256}, safety.ErrNoNews},
	} {
		record, err := safety.Decode(safety.Encode(step.record))
		if err == nil {
			state, err = state.Apply(record)
		}
		if !errors.Is(err, step.want) {
			t.Fatalf("step %d: got %v, want %v", i, err, step.want)
		}
	}
	restored, err := safety.Restore(state.Checkpoint())
	if err != nil || restored.Fingerprint() != state.Fingerprint() {
		t.Fatalf("the checkpoint leaves the digests out (%v)", err)
	}
	if got := restored.ArchivedBlocks(chain, 0, math.MaxUint64); len(got) != 2 || got[0] != old || got[1] != later {
		t.Errorf("the blocks are %v", got)
	}
	for b, wantFinal := range map[api.Block]bool{old: true, later: false} {
		if digest, final := restored.BlockDigest(chain, b); digest != right || final != wantFinal {
			t.Errorf("block %d has the digest %v, and that it is final is %v", b.Number, digest, final)
		}
	}
}
