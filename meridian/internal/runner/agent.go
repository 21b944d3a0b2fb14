package runner

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/meridian/internal/sleep"
	"github.com/meridian-network/belay/meridian/internal/workload"
)

// launchAgents configures and starts this machine's agents, and returns once they listen. It passes over those that
// run, and those that still lack their chain's key.
func (r *run) launchAgents(ctx context.Context) error {
	var agents []*node
	for _, n := range r.local(r.Workload.Agents()) {
		issued, errNoKey := os.ReadFile(filepath.Join(n.dir, KeyFile))
		seals := r.Workload.SealsThroughAgent(n.name.Index())
		if n.current() != nil || (seals && errNoKey != nil) {
			continue
		}
		agents = append(agents, n)
		file, c, key := filepath.Join(n.dir, "agent.yaml"), r.configureAgent(n), r.agentKey(n)
		if seals {
			r.addEngine(c, n, string(issued))
		}
		n.program.Path, n.program.Args = r.Belay, []string{"agent", "--config", file}
		text, err := c.Marshal()
		err = errors.Join(err, os.WriteFile(file, text, 0o644),
			os.WriteFile(c.KeyFile, hex.AppendEncode(nil, key[:]), 0o600))
		if err != nil {
			return err
		}
		if err := n.launch(); err != nil {
			return err
		}
	}
	for _, n := range agents {
		if err := awaitListener(ctx, n.addrs[validatorsService]); err != nil {
			return n.notReady(ctx, err)
		}
	}
	return nil
}

func awaitListener(ctx context.Context, addr string) error {
	for {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		if err == nil {
			return conn.Close()
		}
		if !sleep.For(ctx, 20*time.Millisecond) {
			return err
		}
	}
}

func (r *run) configureAgent(n *node) *config.Agent {
	chain := n.name.Index()
	return &config.Agent{
		Chain: r.plan.Chains[chain].ID, Node: r.nodes[workload.RoleChain.Node(chain)].socket(),
		DataDir: filepath.Join(n.dir, "data"), KeyFile: filepath.Join(n.dir, config.DefaultAgentKeyFile),
		Validators: &config.AgentValidators{Listen: n.addrs[validatorsService]}, Receipts: true,
		Sequencer: &config.AgentSequencer{Listen: n.addrs[sequencerService]},
		// The agent holds nothing back, so that a workload has the same batches with agents as without.
		Batcher: &config.AgentBatcher{Listen: n.addrs[batcherService], Hold: time.Millisecond},
	}
}

// addEngine puts an agent on its chain's Engine API. The simulated node asks for no token, so any secret will do.
func (r *run) addEngine(c *config.Agent, n *node, key string) {
	chain := n.name.Index()
	c.BlockTime, c.Belay = r.plan.Chains[chain].BlockTime, &config.AgentBelay{URLs: r.urls(r.Workload.Validators()), Key: key}
	c.Engine = &config.AgentEngine{
		URL: r.nodes[workload.RoleChain.Node(chain)].url(rpcService), JWTSecretFile: c.KeyFile,
		Listen: n.addrs[engineService], MinLevel: r.Workload.AcceptAt(chain),
	}
}

// sealingAgents lists the agents through which their chains seal.
func (r *run) sealingAgents() []workload.Node {
	return slices.DeleteFunc(r.Workload.Agents(), func(n workload.Node) bool { return !r.Workload.SealsThroughAgent(n.Index()) })
}

// agentURLs lists where each chain's agent has one of its listeners.
func (r *run) agentURLs(s service) string {
	var urls []string
	for _, name := range r.Workload.Agents() {
		urls = append(urls, r.nodes[name].url(s))
	}
	return strings.Join(urls, ",")
}

// agentKey follows from the run's secret, which every machine has.
func (r *run) agentKey(n *node) config.AgentKey {
	return sha256.Sum256(fmt.Append(nil, r.secret, n.name))
}
