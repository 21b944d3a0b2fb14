package digest

import (
	"context"
	"log/slog"
	"net/http"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/cluster"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/logindex/fill"
	"github.com/meridian-network/belay/internal/logindex/fill/filltest"
	"github.com/meridian-network/belay/internal/match"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

// slowSource never gives a block. It tells when it is asked for one of them.
type slowSource struct {
	fill.Source
	awaited uint64
	asked   context.CancelFunc
}

func (s slowSource) Header(ctx context.Context, _ common.Hash) (ethrpc.Header, error) {
	<-ctx.Done()
	return ethrpc.Header{}, ctx.Err()
}

func (s slowSource) FinalHeader(ctx context.Context, number uint64, _ api.Block) (ethrpc.Header, error) {
	if number == s.awaited {
		s.asked()
	}
	return s.Header(ctx, common.Hash{})
}

func TestABlocksManyOldMessagesDelayNoOtherChains(t *testing.T) {
	const source, greedy, modest, anchor, awaited = 0, 1, 2, 10_000, 5000
	network := new(safety.Network)
	for chain := range uint64(3) {
		spec := safety.ChainSpec{ID: message.ChainIDFromUint64(chain + 1), Anchor: api.Block{Number: anchor, Hash: common.Hash{1}}, AnchorTime: anchor}
		network.Chains = append(network.Chains, spec)
	}
	network.ExpiryWindowSeconds = message.DefaultExpiryWindowSeconds
	state, err := new(safety.State).Apply(network)
	for chain := uint32(greedy); chain <= modest && err == nil; chain++ {
		state, err = state.Apply(&safety.Head{Chain: chain, Base: network.Chains[chain].Anchor, Headers: []safety.Header{{Hash: common.Hash{2}, Time: anchor + 1}}})
	}
	replica := cluster.NewReplica(nil, slog.New(slog.DiscardHandler), nil)
	if err != nil {
		t.Fatal(err)
	}
	replica.Store(&cluster.Snapshot{State: state})
	index, filler := filltest.Start(t, fill.Options{})
	asked, tell := context.WithCancel(t.Context())
	defer tell()
	filler.AddChain(network.Chains[source].ID, slowSource{awaited: awaited, asked: tell}, nil)
	filler.SetFinal(network.Chains[source].ID, network.Chains[source].Anchor, anchor)
	d := New(Options{Replica: replica, Logs: match.Logs{Index: index, Filler: filler}, Chains: func() []Chain { return nil }}, http.NewServeMux())

	consume := func(chain int, first, last uint64) {
		logs, header := new(ethrpc.Logs), ethrpc.Header{Number: anchor + 1, Hash: common.Hash{2}, Parent: common.Hash{1}, Time: anchor + 1}
		for n := first; n <= last; n++ {
			at := message.Position{ChainID: network.Chains[source].ID, BlockNumber: n, Timestamp: n}
			logs.Consumed = append(logs.Consumed, ethrpc.Consumed{Claim: message.Claim{Position: at}})
		}
		d.newMatching(&task{chain: chain, block: header.Block()}, header, logs).advance(state)
	}
	consume(greedy, 1, 2000)
	consume(modest, awaited, awaited)
	select {
	case <-asked.Done():
	case <-time.After(20 * time.Second):
		t.Error("the other chain's message waits behind them")
	}
}
