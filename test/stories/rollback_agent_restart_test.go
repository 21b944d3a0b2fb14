package stories

import (
	"context"
	"encoding/hex"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/meridian-network/belay/internal/agent"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/test/loopback"
)

// runAgent runs a real agent on an empty folder, until stop is called or the test ends.
func runAgent(t *testing.T, cfg config.Agent, key config.AgentKey) (stop func()) {
	cfg.DataDir, cfg.KeyFile = t.TempDir(), filepath.Join(t.TempDir(), "agent.key")
	must(t, os.WriteFile(cfg.KeyFile, hex.AppendEncode(nil, key[:]), 0o600))
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() {
		if err := agent.Run(ctx, &cfg, slog.New(slog.DiscardHandler)); err != nil {
			t.Error(err)
		}
	})
	stop = func() { cancel(); running.Wait() }
	t.Cleanup(stop)
	return stop
}

// The sequencer's machine goes back, with its node and its agent's file, just as A1's batch lands. A1 is dated ahead
// of every clock, as it is when they are slow.
func TestRollback_AnAgentThatHasLostItsFileFellsNoBlockFromBeforeItsStart(t *testing.T) {
	n := newNetwork(t)
	v, host, key := n.configure("validator-0"), loopback.Host(t), config.AgentKey{1}
	cfg := config.Agent{
		Chain: n.A.ID, Node: n.threeNodes(n.A, v)[0].URL, Validators: &config.AgentValidators{Listen: host + ":19655"},
		Batcher: &config.AgentBatcher{Listen: host + ":19656", Hold: time.Millisecond, SoleSource: true},
	}
	v.follows(n.A).Agent = key.ChainAgent(cfg.Validators.Listen)
	stop := runAgent(t, cfg, key)
	v.start().takesAgentsWord(true)

	ahead := uint64(time.Now().Add(time.Hour).Unix())
	a1 := n.A.Move(n.A.Head().ChildAt(ahead, hello))
	b1 := n.B.Move(n.B.Head().ChildAt(ahead, consume(a1.Message(0))))
	v.shows("cross-unsafe", b1)
	batcher, err := rpc.Dial("http://" + cfg.Batcher.Listen)
	must(t, err)
	defer batcher.Close()
	waitFor(t, "the batcher to get A1", func() bool {
		var got struct{ Hash common.Hash }
		return batcher.Call(&got, "eth_getBlockByNumber", "0x1", false) == nil && got.Hash == a1.Hash
	})

	stop()
	v.takesAgentsWord(false)
	saysSlowDown(v.endpoints[n.S])
	n.S.Add(post(a1))
	n.A.Move(a1.Parent)
	runAgent(t, cfg, key)
	v.takesAgentsWord(true)
	n.A.Move(a1.Parent.ChildAt(ahead))
	v.hears(n.A)
	waitFor(t, "the validator to have had its chance", v.hadItsChance())
	v.told()

	n.A.Move(a1)
	v.endpoints[n.S].Heal()
	v.shows("cross-safe", a1)
	v.shows("cross-unsafe", b1)
}
