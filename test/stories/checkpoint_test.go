package stories

import (
	"log/slog"
	"path/filepath"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/meridian-network/belay/internal/cluster"
	"github.com/meridian-network/belay/internal/raftlog"
	"github.com/meridian-network/belay/internal/raftlog/protocol"
	"github.com/meridian-network/belay/internal/raftlog/store"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/test/chaintest"
)

// checkpoint puts a checkpoint in place of the first entries of a stopped voter's log.
// upTo says how many, and the checkpoint holds what change makes of their state.
func (v *node) checkpoint(upTo func([]*raftpb.Entry) int, change func(*safety.State) *safety.State) {
	quiet := slog.New(slog.DiscardHandler)
	folder, err := store.Open(filepath.Join(v.config.DataDir, "log"), store.Owner{Cluster: v.config.Cluster, Name: v.config.Name}, quiet)
	must(v.t, err)
	defer folder.Close()
	log, err := folder.Load()
	must(v.t, err)
	first := protocol.Log{Checkpoint: log.Checkpoint, Entries: log.Entries[:upTo(log.Entries)]}
	replica := cluster.NewReplica(nil, quiet, func(_, _ *safety.State) {})
	must(v.t, (&raftlog.Cursor{Machine: replica}).Advance(first))
	checkpoint := &protocol.Checkpoint{Position: first.Last(), Roster: first.Roster(), Data: change(replica.Load().State).Checkpoint()}
	must(v.t, folder.Write(&protocol.Write{Replace: checkpoint, Entries: log.Entries[len(first.Entries):]}))
}

func TestADivergedReplicaFallsSilentAndTheOthersGoOn(t *testing.T) {
	n := newNetwork(t)
	diverged := n.found(1)[0].start()
	others := []*node{n.configure("reader-0").start(), n.configure("reader-1").start()}
	a1 := n.A.Add(hello)
	for _, v := range append(others, diverged) {
		v.says(a1.Message(0), "valid cross-unsafe")
	}

	// Only a validator that starts from this checkpoint believes in the halt. The others are past it.
	diverged.kill()
	diverged.checkpoint(func(entries []*raftpb.Entry) int {
		return 1 + slices.IndexFunc(entries, func(e *raftpb.Entry) bool {
			record, _ := safety.Decode(protocol.RecordIn(e)) // Some entries have none.
			if dated, is := record.(*safety.Dated); is {
				record = dated.Record
			}
			_, isNetwork := record.(*safety.Network)
			return isNetwork
		})
	}, func(state *safety.State) *safety.State {
		halted, err := state.Apply(&safety.Halt{Key: "imagined", ChainID: n.C.ID})
		must(t, err)
		return halted
	})
	diverged.launch()
	diverged.logs("has diverged")
	diverged.says(a1.Message(0), "retry no-quorum")

	_, b1 := n.pair()
	for _, v := range others {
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
	voter.kill()
	voter.checkpoint(func(entries []*raftpb.Entry) int { return len(entries) }, func(state *safety.State) *safety.State { return state })
	voter.start()

	sleeper.wake()
	sleeper.says(a[0].Message(0), "valid finalized")
}
