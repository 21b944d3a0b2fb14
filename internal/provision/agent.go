package provision

import (
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/meridian-network/belay/internal/base/durable"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/message"
)

// Agent is a chain's agent whose folder is yet to be written.
type Agent struct {
	Config config.Agent
	key    config.AgentKey
	// replicaHost is set for an agent beside a replica. No validator calls that one, so it has no key.
	replicaHost string
}

// AgentConfigPath returns where the configuration of a chain's agent is, in a cluster's folder.
func AgentConfigPath(dir string, chain message.ChainID) string {
	return filepath.Join(dir, "agent-"+chain.String(), "agent.yaml")
}

// ConfigPath returns where the agent's configuration is to be, in a cluster's folder.
func (a *Agent) ConfigPath(dir string) string {
	path := AgentConfigPath(dir, a.Config.Chain)
	if a.replicaHost != "" {
		return filepath.Join(filepath.Dir(path)+"-"+a.replicaHost, filepath.Base(path))
	}
	return path
}

// NewAgent makes a key for the agent of one of a network's chains, and notes the agent in that chain.
// It is to run beside the sequencer's node, or else the first. Its place is HOST, or HOST:PORT.
func NewAgent(network *config.Network, chain *config.Chain, place string) (*Agent, error) {
	host, port, err := agentAddress(network, place)
	if err != nil {
		return nil, err
	}
	batcherHost := "127.0.0.1"
	if net.ParseIP(host).IsLoopback() {
		batcherHost = host
	}
	a := &Agent{Config: config.Agent{
		Chain: chain.ID, Node: chain.URLs()[0], Receipts: true,
		Validators: &config.AgentValidators{Listen: joinAddress(host, port)},
		Batcher:    &config.AgentBatcher{Listen: joinAddress(batcherHost, port+config.AgentBatcherPort-config.AgentPort)},
	}}
	rand.Read(a.key[:])
	chain.Agent = a.key.ChainAgent(a.Config.Validators.Listen)
	return a, nil
}

// agentAddress gives a place with no port the first one that no other agent on its host has.
func agentAddress(network *config.Network, place string) (host string, port int, err error) {
	host, digits, noPort := net.SplitHostPort(place)
	if noPort != nil {
		host, digits = strings.Trim(place, "[]"), strconv.Itoa(config.AgentPort)
	}
	if port, err = strconv.Atoi(digits); err != nil || host == "" || strings.Contains(place, "/") {
		return "", 0, fmt.Errorf("an agent's place is HOST or HOST:PORT, not %q", config.HidePasswords(place))
	}
	hasIt := func(c config.Chain) bool { return c.Agent != nil && c.Agent.Address == joinAddress(host, port) }
	for noPort != nil && slices.ContainsFunc(network.Chains, hasIt) {
		port += portStride
	}
	return host, port, nil
}

func joinAddress(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }

// Write writes the agent's folder in a cluster's. It holds no secret of the cluster's. After an error it leaves nothing.
func (a *Agent) Write(clusterDir string) (err error) {
	path := a.ConfigPath(clusterDir)
	dir := filepath.Dir(path)
	text, err := a.Config.Marshal()
	if err != nil {
		return err
	}
	loaded, err := config.ParseAgent(text, dir)
	if err != nil {
		return err
	}
	if err := errors.Join(durable.MkdirAll(clusterDir), durable.Mkdir(dir)); err != nil {
		return err
	}
	defer removeAfterError(dir, &err)
	if loaded.Validators != nil {
		err = durable.Create(loaded.KeyFile, []byte(hex.EncodeToString(a.key[:])+"\n"))
	}
	if loaded.Belay != nil && loaded.Belay.CAFile != "" {
		err = errors.Join(err, copyFiles(clusterDir, dir, caFile))
	}
	return errors.Join(err, durable.Create(path, text))
}
