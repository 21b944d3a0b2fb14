package provision

import (
	"errors"
	"fmt"
	"net"
	"net/url"
	"slices"

	"github.com/meridian-network/belay/internal/config"
)

// EngineSecretFile is where an operator puts the node's secret for the Engine API, in an agent's folder.
const EngineSecretFile = "engine.jwt"

// NewReplicaAgent returns an agent that is to run beside a replica, on a host. All that it will do is obey.
func NewReplicaAgent(chain config.Chain, host string) (*Agent, error) {
	host, _, err := agentAddress(new(config.Network), host)
	return &Agent{Config: config.Agent{Chain: chain.ID, Node: chain.URLs()[0]}, replicaHost: host}, err
}

// ActForSequencer gives the agent its node's Engine API, and the parts for a stock sequencer. It takes the validators
// and the chain from a cluster's folder. None of those parts changes anything until an operator points a program at
// it, or ends the dry run.
func (a *Agent) ActForSequencer(clusterDir, engineURL string) error {
	members, err := loadMembers(clusterDir)
	if err != nil {
		return err
	}
	newest := members[len(members)-1]
	cfg, chains := &a.Config, newest.Network.Chains
	defer newest.References.Contract(&cfg.RollupNode) // Its URL may hold a secret.
	i := slices.IndexFunc(chains, func(c config.Chain) bool { return c.ID == cfg.Chain })
	if i < 0 {
		return fmt.Errorf("the newest validator's file in %s has no chain %v", clusterDir, cfg.Chain)
	}
	if cfg.Belay, err = belayOf(members); err != nil {
		return err
	}
	cfg.Engine = &config.AgentEngine{URL: engineURL, JWTSecretFile: EngineSecretFile}
	cfg.Obey = &config.AgentObey{DryRun: true, Inbox: !chains[i].Derived}
	if cfg.RollupNode == "" {
		if cfg.RollupNode, err = rollupNodeBeside(chains[i], cfg.Node); err != nil {
			return err
		}
	}
	if a.replicaHost != "" && cfg.RollupNode != "" {
		return nil
	}
	if cfg.BlockTime = chains[i].BlockTime; cfg.BlockTime == 0 {
		return fmt.Errorf("chain %v needs a block time: give it with --block-time, or in the validators' files", cfg.Chain)
	}
	if a.replicaHost != "" { // With no op-node to stop, the agent can only hold back the calls that pass through it.
		cfg.Engine.Listen = joinAddress("127.0.0.1", config.AgentEnginePort)
		return nil
	}
	batcher, err := net.ResolveTCPAddr("tcp", cfg.Batcher.Listen) // That is a loopback address, and no name.
	if err != nil {
		return err
	}
	host, offset := batcher.IP.String(), batcher.Port-config.AgentBatcherPort
	cfg.Filter = &config.AgentFilter{Listen: joinAddress(host, config.AgentFilterPort+offset)}
	cfg.Engine.Listen = joinAddress(host, config.AgentEnginePort+offset)
	cfg.Transactions = &config.AgentTransactions{Listen: joinAddress(host, config.AgentTransactionsPort+offset)}
	return nil
}

// belayOf says how an agent reaches some validators, and knows them from impostors.
func belayOf(members []*config.Config) (*config.AgentBelay, error) {
	belay := new(config.AgentBelay)
	for _, member := range members {
		address, ownAuthority := member.AgentsURL()
		if config.InTheClear(address) {
			return nil, fmt.Errorf("%s serves only plain HTTP, on which an impostor could order a rebuild. Give it "+
				"listen.agents, such as 0.0.0.0:%d, in its file both here and on its machine, and restart it",
				member.Name, config.AgentsPort)
		}
		if belay.URLs = append(belay.URLs, address); ownAuthority {
			belay.CAFile = caFile
		}
	}
	slices.Sort(belay.URLs)
	belay.URLs = slices.Compact(belay.URLs)
	return belay, nil
}

// rollupNodeBeside returns the op-node that drives a node, if the chain has any. Among several it goes by the host.
func rollupNodeBeside(chain config.Chain, node string) (string, error) {
	if len(chain.RollupNodes) == 0 {
		return "", nil
	}
	if len(chain.RollupNodes) == 1 && slices.Equal(chain.URLs(), []string{node}) {
		return chain.RollupNodes[0], nil
	}
	elsewhere := func(rollup string) bool { return hostOf(rollup) != hostOf(node) }
	if near := slices.DeleteFunc(slices.Clone(chain.RollupNodes), elsewhere); len(near) == 1 {
		return near[0], nil
	}
	return "", errors.New("it is not clear which op-node drives " + config.NodeName(node) +
		"; write that agent with `belay init agent --rollup-node`")
}

func hostOf(address string) string {
	parsed, err := url.Parse(address)
	if err != nil {
		return ""
	}
	return parsed.Hostname()
}
