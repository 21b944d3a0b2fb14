package safety_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

// longChains returns a state whose chains have the IDs from 1 up, and are final for a million blocks.
func longChains(t testing.TB, chains uint64) *safety.State {
	network := new(safety.Network)
	for i := range chains {
		network.Chains = append(network.Chains, safety.ChainSpec{ID: message.ChainIDFromUint64(1 + i), Anchor: api.Block{Number: 1_000_000}})
	}
	state, err := new(safety.State).Apply(network)
	if err != nil {
		t.Fatal(err)
	}
	return state
}

func TestTheArchivesDigestsAreAgreedCorrectedAndForgotten(t *testing.T) {
	wrong, right := common.Hash{1}, common.Hash{2}
	empty := longChains(t, 2)
	state := empty
	for i, step := range []struct {
		record safety.Archived
		want   error
	}{
		{safety.Archived{Chain: 2, Digest: right}, safety.ErrInvalidRecord},
		{safety.Archived{First: 1_000_001, Digest: right}, safety.ErrInvalidRecord},
		{safety.Archived{First: 256, Digest: wrong}, nil},
		{safety.Archived{First: 256, Digest: wrong}, safety.ErrNoNews},
		{safety.Archived{First: 256, Digest: right, Replaces: wrong}, nil},
		{safety.Archived{First: 256, Digest: wrong}, safety.ErrStale},
		{safety.Archived{First: 0, Digest: right}, nil},
		{safety.Archived{First: 512, Digest: right}, nil},
		{safety.Archived{Chain: 1, First: 768, Digest: right}, nil},
		{safety.Archived{First: 0, Replaces: right}, nil},
	} {
		record, err := safety.Decode(safety.Encode(&step.record))
		if err == nil {
			state, err = state.Apply(record)
		}
		if !errors.Is(err, step.want) {
			t.Fatalf("step %d: got %v, want %v", i, err, step.want)
		}
	}
	restored, err := safety.Restore(state.Checkpoint())
	if err != nil || restored.Fingerprint() != state.Fingerprint() || state.Fingerprint() == empty.Fingerprint() {
		t.Fatalf("the checkpoint or the fingerprint leaves the digests out (%v)", err)
	}
	for id, want := range map[uint64][]uint64{1: {256, 512}, 2: {768}, 3: nil} {
		if got := restored.ArchivedObjects(message.ChainIDFromUint64(id)); !slices.Equal(got, want) {
			t.Errorf("chain %d has the objects %v, want %v", id, got, want)
		}
	}
	chain := message.ChainIDFromUint64(1)
	if restored.ArchivedDigest(chain, 256) != right || restored.ArchivedDigest(chain, 0) != (common.Hash{}) || empty.ArchivedObjects(chain) != nil {
		t.Error("a digest is wrong, or has reached an earlier state")
	}
}

// BenchmarkAWeekOfArchivedDigests takes a checkpoint of 120 chains with a week of 2 s blocks.
func BenchmarkAWeekOfArchivedDigests(b *testing.B) {
	state := longChains(b, 120)
	for first := uint64(0); first < 7*24*3600/2; first += 256 {
		for chain := range uint32(120) {
			state, _ = state.Apply(&safety.Archived{Chain: chain, First: first, Digest: common.Hash{1}})
		}
	}
	for b.Loop() {
		b.ReportMetric(float64(len(state.Checkpoint()))/1e6, "MB")
	}
}

func TestAReceiptIsOfOneDigestAndOutlastsACheckpoint(t *testing.T) {
	wrong, right := common.Hash{1}, common.Hash{2}
	state := longChains(t, 1)
	for i, step := range []struct {
		record safety.Record
		want   error
		given  bool
	}{
		{&safety.Receipt{}, safety.ErrStale, false},
		{&safety.Archived{Digest: wrong}, nil, false},
		{&safety.Receipt{Digest: wrong}, nil, true},
		{&safety.Receipt{Digest: wrong}, safety.ErrNoNews, true},
		{&safety.Archived{Digest: right, Replaces: wrong}, nil, false},
		{&safety.Receipt{Digest: wrong}, safety.ErrStale, false},
		{&safety.Receipt{Digest: right}, nil, true},
		{&safety.Receipt{Digest: wrong, Withdrawn: true}, safety.ErrStale, true},
		{&safety.Receipt{Digest: right, Withdrawn: true}, nil, false},
	} {
		record, err := safety.Decode(safety.Encode(step.record))
		if err == nil {
			state, err = state.Apply(record)
		}
		if !errors.Is(err, step.want) {
			t.Fatalf("step %d: got %v, want %v", i, err, step.want)
		}
		state, err = safety.Restore(state.Checkpoint())
		if err != nil || state.HasReceipt(message.ChainIDFromUint64(1), 0) != step.given {
			t.Fatalf("step %d: that the object has a receipt is %v (%v)", i, !step.given, err)
		}
	}
}
