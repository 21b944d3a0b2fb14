package stories

import (
	"context"
	"log/slog"
	"net/http"
	"path/filepath"
	"sync"
	"testing"

	"github.com/meridian-network/belay/internal/cluster"
	"github.com/meridian-network/belay/internal/peer"
	"github.com/meridian-network/belay/internal/raftlog"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/test/chaintest"
)

// checkpoint saves the agreed state, or what change makes of it, as a validator would.
func (n *network) checkpoint(change func(*safety.State) *safety.State) {
	cfg := n.configure("intruder").config
	transport, err := peer.New(cfg.Cluster, nil)
	must(n.t, err)
	quiet := slog.New(slog.DiscardHandler)
	log, err := raftlog.Open(raftlog.Config{
		Cluster: cfg.Cluster, Name: cfg.Name, Dir: filepath.Join(cfg.DataDir, "log"), Peer: cfg.Listen.Peer, Voters: cfg.Voters,
		Mux: http.NewServeMux(), Transport: transport, Logger: quiet,
	})
	must(n.t, err)
	defer log.Close()
	r := cluster.NewReplica(log, quiet, func(_, _ *safety.State) {})
	var following sync.WaitGroup
	defer following.Wait()
	ctx, stop := context.WithTimeout(n.t.Context(), patience)
	defer stop()
	following.Go(func() { _ = r.Follow(ctx) })
	snapshot, err := r.CatchUp(ctx)
	must(n.t, err)
	must(n.t, log.SaveCheckpoint(ctx, snapshot.Index, change(snapshot.State).Checkpoint()))
}

func TestADivergedReplicaFallsSilentAndTheOthersGoOn(t *testing.T) {
	n, voters := threeVoters(t)
	a1 := n.A.Add(hello)
	for _, v := range voters {
		v.says(a1.Message(0), "valid cross-unsafe")
	}

	// Only a validator that starts from this checkpoint believes in the halt.
	n.checkpoint(func(state *safety.State) *safety.State {
		halted, err := state.Apply(&safety.Halt{Key: "imagined", ChainID: n.C.ID})
		must(t, err)
		return halted
	})
	diverged := n.configure("reader")
	diverged.launch()
	diverged.logs("has diverged")
	diverged.says(a1.Message(0), "retry no-quorum")

	_, b1 := n.pair()
	for _, v := range voters {
		v.says(b1.Message(0), "valid cross-unsafe")
	}
	diverged.withholds(a1.Message(0), b1.Message(0))
	if node, err := diverged.client.Node(t.Context()); err != nil || node.Ready {
		t.Errorf("it describes itself as %+v, %v", node, err)
	}
}

func TestFinalityLearnedFromACheckpointCanBeChecked(t *testing.T) {
	n := newNetwork(t)
	voter := n.found(1)[0].start()
	sleeper := n.configure("reader").start()
	sleeper.endpoints[n.A].Hold(chaintest.Everything)
	sleeper.pause()
	// Or else the entries would wait for it in its connection.
	voter.kill()
	voter.start()

	a := grow(n.A, 3)
	n.S.Finalize(n.S.Add(post(a...)))
	voter.shows("finalized", a[2])
	n.checkpoint(func(state *safety.State) *safety.State { return state })

	sleeper.wake()
	sleeper.says(a[0].Message(0), "valid finalized")
}
