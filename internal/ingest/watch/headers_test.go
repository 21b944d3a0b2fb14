package watch

import (
	"context"
	"math/big"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/internal/verdict"
	"github.com/meridian-network/belay/test/chaintest"
)

// haveRead makes up a block whose timestamp is its number, as if the chain's nodes had served its header.
func haveRead(source *ethrpc.Chain, number uint64, extraBytes int) common.Hash {
	header := &types.Header{Number: new(big.Int).SetUint64(number), Time: number, Extra: make([]byte, extraBytes)}
	raw, _ := rlp.EncodeToBytes(header)
	source.RawHeaders().Add(raw)
	return header.Hash()
}

// reportAll proposes what is left of a branch until all is agreed, and returns the length of each record.
func reportAll(t *testing.T, source *ethrpc.Chain, branch []safety.Header) (lengths []int) {
	shared := agreedOn(t)
	w, state := NewChain(0, source, NewSettlement(shared, source, quiet), quiet), shared.Replica.Load().State
	for top := uint64(0); top < uint64(len(branch)); top = state.Chain(0).Top() {
		record, err := w.withHeaders(t.Context(), state, &safety.Head{Base: state.Chain(0).At(top).Block, Headers: branch[top:]})
		if err == nil {
			state, err = state.Apply(&safety.Dated{Record: record})
		}
		if err != nil {
			t.Fatalf("above block %d: %v", top, err)
		}
		lengths = append(lengths, len(safety.Encode(record)))
	}
	return lengths
}

func TestHeadersThatAreLongTakeSeveralRecords(t *testing.T) {
	const extraBytes = 120 << 10
	source := uselessNodes(t)
	var branch []safety.Header
	for n := range uint64(30) {
		branch = append(branch, safety.Header{Hash: haveRead(source, n+1, extraBytes)})
	}
	for _, length := range reportAll(t, source, branch) {
		if length > maxRecordHeadersBytes+2*extraBytes {
			t.Errorf("a record has %d bytes", length)
		}
	}
}

func TestHeadersThatWereNotKeptAreReadAgain(t *testing.T) {
	chain := chaintest.New("A", 1, 0)
	branch := []safety.Header{{Hash: chain.Add().Hash}, {Hash: chain.Add().Hash}}
	source := ethrpc.New(config.Chain{ID: chain.ID, Nodes: []string{chain.Serve(t).URL}}, quiet)
	t.Cleanup(source.Close)
	if records := len(reportAll(t, source, branch)); records != 1 {
		t.Errorf("it took %d records", records)
	}
}

func TestRelayedHeadersAreReportedThoughNoNodeIsHeard(t *testing.T) {
	shared, heard, unheard := agreedOn(t), uselessNodes(t), uselessNodes(t)
	hash := haveRead(heard, 1, 0)
	shared.AskRelay = func(context.Context, string, int, bool) (verdict.Relayed, error) {
		replies := verdict.Relayed{Agree: 1, Replies: []verdict.RelayedReply{{Headers: []ethrpc.Header{{Number: 1, Hash: hash}}}}}
		return NewChain(0, heard, NewSettlement(shared, heard, quiet), quiet).withRawHeaders(replies), nil
	}
	NewChain(0, unheard, NewSettlement(shared, unheard, quiet), quiet).askRelay(t.Context(), relay{}, time.Now())
	if records := len(reportAll(t, unheard, []safety.Header{{Hash: hash}})); records != 1 {
		t.Errorf("it took %d records", records)
	}
}
