package stories

import (
	"errors"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/cluster"
	"github.com/meridian-network/belay/internal/raftlog"
	"github.com/meridian-network/belay/internal/raftlog/protocol"
	"github.com/meridian-network/belay/internal/raftlog/store"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/test/chaintest"
)

func (v *node) abandon(c *chain) error {
	_, err := v.admin.AbandonChain(v.t.Context(), api.AbandonRequest{ChainID: c.ID, Reason: "a story"})
	return err
}

// abandoned begins a story in which A has been abandoned, with no operator, and its block A1 has fallen with B1.
func abandoned(t *testing.T) (n *network, v *node, a1 *block) {
	n = newNetwork(t)
	v = n.configure("validator-0")
	v.config.AbandonAfter = 5 * time.Second
	a1, b1 := n.pair()
	v.start().shows("cross-unsafe", b1)
	v.endpoints[n.A].Hold(chaintest.Everything)
	v.told("abandoned A1: B0")
	return n, v, a1
}

// waitsForAVoid fails unless a block stands for 10 s, and then falls by the void that the status advises.
func (v *node) waitsForAVoid(b *block) {
	v.t.Helper()
	v.outlasts(10*time.Second, b)
	if got := v.standing(b); !strings.HasPrefix(got, "needs ") {
		v.t.Errorf("%v should wait, and is %s", b, got)
	}
	v.voidsAsAdvised(b)
	v.shows("invalid", b)
}

// misplacedBatches each put a real block, of a greater height, in the place of a given one.
func misplacedBatches(b *block, count int) (batches []chaintest.Log) {
	for range count {
		batches = append(batches, misnumbered(b.Parent, b.Child()))
	}
	return batches
}

// fallsInTime demands that a block is invalid within the cascade's 10 s, and as long again for a busy machine.
func (v *node) fallsInTime(b *block) {
	v.t.Helper()
	build := v.awaitedSourceBuilds(b)
	for began := time.Now(); v.standing(b) != "invalid"; time.Sleep(lookPace) {
		if build(); time.Since(began) > 20*time.Second {
			v.t.Fatalf("20 s after its source was rolled back, %v is not invalid, but %s", b, v.standing(b))
		}
	}
}

func isRetry(err error) bool {
	failure, ok := errors.AsType[*api.Error](err)
	return ok && failure.Code == api.CodeRetry
}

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
	replica := cluster.NewReplica(nil, quiet, nil)
	must(v.t, (&raftlog.Cursor{Machine: replica}).Advance(first))
	checkpoint := &protocol.Checkpoint{Position: first.Last(), Roster: first.Roster(), Data: change(replica.Load().State).Checkpoint()}
	must(v.t, folder.Write(&protocol.Write{Replace: checkpoint, Entries: log.Entries[len(first.Entries):]}))
}

// wakeInto wakes a paused validator once a question is already waiting at its door.
func (v *node) wakeInto(ask func()) {
	v.t.Helper()
	var waking sync.WaitGroup
	defer waking.Wait()
	waking.Go(func() { time.Sleep(5 * lookPace); v.wake() })
	ask()
}

// keepDisks is keepFolders, but the counts beside the configurations are lost too. So nothing shows that notices or acts were.
func keepDisks(t *testing.T, nodes ...*node) (putBack func()) {
	putFoldersBack := keepFolders(t, nodes...)
	return func() {
		putFoldersBack()
		for _, v := range nodes {
			must(t, os.RemoveAll(v.configPath+".memory.counts"))
			v.hideItsReturn()
		}
	}
}

// keepFolders copies some stopped validators' data folders, and returns what puts the copies back.
func keepFolders(t *testing.T, nodes ...*node) (putBack func()) {
	copies := t.TempDir()
	for _, v := range nodes {
		must(t, os.CopyFS(filepath.Join(copies, v.config.Name), os.DirFS(v.config.DataDir)))
	}
	return func() {
		for _, v := range nodes {
			must(t, os.RemoveAll(v.config.DataDir))
			must(t, os.Rename(filepath.Join(copies, v.config.Name), v.config.DataDir))
		}
	}
}

func killAll(nodes ...*node) {
	for _, v := range nodes {
		v.kill()
	}
}

// addChain has the cluster follow a chain from its head, through a node.
func (v *node) addChain(c *chain, through *chaintest.Endpoint) error {
	anchor := c.Head()
	request := api.ChainRequest{ChainID: c.ID, Endpoints: []string{through.URL}, Anchor: anchor.Block, AnchorTimestamp: hexutil.Uint64(anchor.Time)}
	request.Sequencer, request.BlockTimeMS = through.URL, hexutil.Uint64(rollupBlockTime.Milliseconds())
	return v.admin.Call(v.t.Context(), nil, "admin_addChain", request)
}

// members returns the members as the validator sees them, or none.
func (v *node) members() []api.Member {
	node, _ := v.client.Node(v.t.Context())
	return node.Members
}

// mostVotersPaused leaves two voters paused, and the third stopped.
func mostVotersPaused(t *testing.T) (paused []*node, third *node, a1 *block) {
	n, voters := threeVoters(t)
	a1 = n.A.Add(hello)
	for _, v := range voters {
		v.says(a1.Message(0), "valid cross-unsafe")
	}
	for _, v := range voters[:2] {
		v.pause()
	}
	time.Sleep(2 * time.Second) // until their streams have been given up
	voters[2].kill()
	return voters[:2], voters[2], a1
}

// recoverAlone runs `belay recover` for the last of three voters, as the only one.
func (v *node) recoverAlone(env ...string) (said string, err error) {
	v.config.Voters = v.voters[2:]
	v.writeConfig()
	recovery := exec.Command(os.Args[0])
	recovery.Env = append(env, recoverVariable+"="+v.configPath)
	output, err := outputOf(recovery)
	return string(output), err
}
