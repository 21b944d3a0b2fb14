package transfers

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/base/intake"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

// idleRecord returns a record that does not run, and has no peers and no nodes. Chain 0 has the block that is returned.
func idleRecord(t testing.TB, chains int) (*Record, *safety.State, ethrpc.Header) {
	network := &safety.Network{Settlement: safety.ChainSpec{ID: message.ChainIDFromUint64(9000)}}
	for i := range uint64(chains) {
		network.Chains = append(network.Chains, safety.ChainSpec{ID: message.ChainIDFromUint64(i + 1)})
	}
	header := ethrpc.Header{Number: 1, Hash: common.Hash{1}, Time: 1}
	state, err := new(safety.State).Apply(network)
	must(t, err)
	state, err = state.Apply(&safety.Head{Headers: []safety.Header{{Hash: header.Hash, Time: header.Time}}})
	must(t, err)
	r := New(Options{
		Dir: t.TempDir(), BudgetBytes: 16 << 20, Agreed: func() (*safety.State, uint64) { return state, 1 },
		Nodes: func(int) Nodes { return nil }, Peers: func() []string { return nil }, Rank: func(uint64) int { return 0 },
	}, http.NewServeMux())
	return r, state, header
}

func TestARecordThatIsStuckNeitherDelaysTheDigesterNorGrows(t *testing.T) {
	r, _, header := idleRecord(t, 1)
	for _, count := range []int{1, 100_000} {
		logs := &ethrpc.Logs{Hashes: make([]common.Hash, count)}
		for range 2 * maxQueuedBlocks {
			r.Digested(0, header, logs)
		}
		if queued := r.queuedLogs.Load(); queued == 0 || queued > maxQueuedLogs+int64(count) {
			t.Errorf("%d logs wait, in blocks of %d", queued, count)
		}
		for len(r.digests) > 0 {
			r.take(t.Context(), <-r.digests)
		}
	}
}

func TestALargeBlockThatWaitsTooLongIsPassedOverWithAWarning(t *testing.T) {
	r, state, header := idleRecord(t, 1)
	logs := newTraffic(1).logs(0, 2*ethrpc.MaxPayloads)
	r.take(t.Context(), digested{0, header, logs})
	r.step(t.Context())
	if r.outlineBytes == 0 || len(r.Troubles()) > 0 {
		t.Fatalf("at first %d bytes wait, with the troubles %v", r.outlineBytes, r.Troubles())
	}
	later := time.Now().Add(maxLargeWait + time.Second)
	r.chainsOf(state)[0].follow(state.Chain(0), later)
	r.step(t.Context())
	if troubles := r.troublesAt(later); r.outlineBytes != 0 || len(troubles) != 1 || !strings.Contains(troubles[0].Text, "passing over") {
		t.Errorf("later %d bytes wait, with the troubles %v", r.outlineBytes, troubles)
	}
	found, unsearched := r.Deliveries(t.Context(), Moment{state, 1}, []message.Claim{logs.Consumed[0].Claim})
	if len(found) != 1 || unsearched[state.Chain(0).ID()] {
		t.Errorf("its deliveries are %v, and unsearched are %v", found, unsearched)
	}
}

func BenchmarkStepOf120IdleChains(b *testing.B) {
	r, _, _ := idleRecord(b, 120)
	for b.Loop() {
		r.step(context.Background())
	}
}

func TestPeersAreNotAskedForAStandingBlockWhileTheLogNeedsTheLinks(t *testing.T) {
	r, state, header := idleRecord(t, 1)
	r.Link = new(intake.Link)
	chains, now := r.chainsOf(state), time.Now()
	w := chains[0].want(state.Chain(0), header.Block(), now)
	w.digested = true
	for _, reserved := range []bool{true, false} {
		r.Link.Reserve(reserved)
		if r.askPeers(t.Context(), chains, now); (w.peers.failures == 0) != reserved {
			t.Errorf("with the links reserved: %v, they were asked %d times", reserved, w.peers.failures)
		}
	}
}
