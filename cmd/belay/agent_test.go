package main

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/internal/agentlink"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/provision"
	"github.com/meridian-network/belay/test/chaintest"
	"github.com/meridian-network/belay/test/eventually"
	"github.com/meridian-network/belay/test/loopback"
)

func replaceIn(t *testing.T, path, old, with string) {
	t.Helper()
	text, err := os.ReadFile(path)
	if must(t, err); !strings.Contains(string(text), old) {
		t.Fatalf("%s has no %q:\n%s", path, old, text)
	}
	must(t, os.WriteFile(path, []byte(strings.Replace(string(text), old, with, 1)), 0o600))
}

func metricsText(t *testing.T, validatorFile string) string {
	reply, err := http.Get("http://" + load(t, validatorFile).Listen.RPC + "/metrics")
	must(t, err)
	defer reply.Body.Close()
	text, err := io.ReadAll(reply.Body)
	must(t, err)
	return string(text)
}

// awaitAgent returns a validator's client of the first chain's agent, once that has read its node.
func awaitAgent(t *testing.T, validatorFile string) *agentlink.Client {
	chain := load(t, validatorFile).Network.Chains[0]
	link := agentlink.NewClient(chain.ID, *chain.Agent)
	t.Cleanup(link.Close)
	eventually.Holds(t, "the agent has a head", func() bool {
		status, _ := link.Status(t.Context())
		return status.Head != nil
	})
	return link
}

func TestTheAgentThatInitWritesServesItsBatcherWithNoValidatorUp(t *testing.T) {
	n, dir := newNetwork(t), filepath.Join(t.TempDir(), "cluster")
	file := provision.AgentConfigPath(dir, n.a.ID)
	outcome{0, "belay agent --config " + file}.of(t, n.initArgs(dir, "--agent", "901="+loopback.Host(t))...)
	replaceIn(t, file, "batcher:", "batcher:\n  sole_source: true\n  hold: 1ms") // An earlier release's file still loads.
	background(t, "agent", "--config", file)
	awaitAgent(t, provision.ConfigPath(dir, "validator-0"))
	block := n.a.Add()
	agent, err := config.LoadAgent(file)
	must(t, err)
	eventually.Holds(t, "the batcher gets the block", func() bool {
		var got struct{ Hash common.Hash }
		err := provision.Call(t.Context(), "http://"+agent.Batcher.Listen, &got, "eth_getBlockByNumber", "latest", false)
		return err == nil && got.Hash == block.Hash
	})
}

func TestInitAgentPrintsWhatAValidatorNeeds(t *testing.T) {
	n, dir := newNetwork(t), filepath.Join(t.TempDir(), "cluster")
	outcome{exitUsage, "none of the nodes given serves it"}.of(t, n.initArgs(dir, "--agent", "7=localhost")...)
	outcome{exitUsage, "HOST or HOST:PORT"}.of(t, n.initArgs(dir, "--agent", "901=http://localhost")...)
	outcome{0, "is ready"}.of(t, n.initArgs(dir)...)
	args := []string{"init", "agent", dir, loopback.Host(t), "--node", n.a.endpoint.URL}
	command := launch(t, args...)
	must(t, outcome{0, "chain 901"}.mismatchOf(command))
	outcome{exitFailed, "exists"}.of(t, args...)
	_, entry, _ := strings.Cut(command.said.String(), "\nagent:")
	validatorFile := provision.ConfigPath(dir, "validator-0")
	replaceIn(t, validatorFile, "- id: 901\n", "- id: 901\n      agent:"+entry)
	background(t, "agent", "--config", provision.AgentConfigPath(dir, n.a.ID))
	awaitAgent(t, validatorFile)
}

func TestTheAgentRefusesABadFile(t *testing.T) {
	start := "chain: 901\nnode: " + newChain(t, 901).endpoint.URL + "\n"
	for text, want := range map[string]string{
		start: "give at least one",
		start + "batcher: {listen: 127.0.0.1:0, hold: 1h}":  "batcher.hold",
		start + "batcher: {listen: 127.0.0.1:0, sole: yes}": "unknown field",
		start + "filter: {listen: 127.0.0.1:1}":             "Give engine.listen",
		start + "belay: {urls: ['http://10.0.0.1:9650']}":   "an impostor could order a rebuild",
		start + "obey:":                                 "dry_run: false",
		start + "obey: {inbox: true}":                   "Beside a replica, rollup_node will do",
		start + "obey: {batcher: 'http://127.0.0.1:1'}": "belay keys issue NAME --chain 901",
		start + "filter:":                               "give filter.listen",
		start + "obey: {dry_run: true}":                 "give engine.url",
		start + "filter: {listen: 127.0.0.1:0}":         "belay.urls",
		start + "engine: {listen: 127.0.0.1:0}":         "block_time",
		start + "validators: {listen: 127.0.0.1:0}":     "key_file",
	} {
		file := filepath.Join(t.TempDir(), "agent.yaml")
		must(t, os.WriteFile(file, []byte(text), 0o600))
		outcome{exitFailed, want}.of(t, "agent", "--config", file)
	}
}

func TestStatusDoctorAndMetricsShowAnAgent(t *testing.T) {
	t.Parallel()
	n, dir, host := newNetwork(t), filepath.Join(t.TempDir(), "cluster"), loopback.Host(t)
	outcome{0, "is ready"}.of(t, n.initArgs(dir, "--voter", host, "--agent", "901="+host, "--block-time", "901=1h,902=1h", "--sequencer", n.a.endpoint.URL)...)
	file, agentFile := provision.ConfigPath(dir, "validator-0"), provision.AgentConfigPath(dir, n.a.ID)
	n.serve(t, "serve", "-c", file)
	n.move()
	outcome{0, "warning agent of 901"}.of(t, "doctor", "-c", file)
	outcome{exitAttention, "of chain 901 needs attention: it cannot be reached"}.eventuallyOf(t, "status", "-c", file)

	background(t, "agent", "-c", agentFile)
	outcome{0, "Agents: 1 of 1 well"}.eventuallyOf(t, "status", "-c", file)
	outcome{0, "it has the right key"}.eventuallyOf(t, "doctor", "-c", file)
	eventually.Holds(t, "the metrics have the agent", func() bool {
		return strings.Contains(metricsText(t, file), `belay_agent_up{chain="901"} 1`)
	})
}

func TestAValidatorHashesAPushedBlockAhead(t *testing.T) {
	t.Parallel()
	n, dir, host := newNetwork(t), filepath.Join(t.TempDir(), "cluster"), loopback.Host(t)
	outcome{0, "is ready"}.of(t, n.initArgs(dir, "--voter", host, "--agent", "901="+host, "--block-time", "901=1h,902=1h")...)
	file, agentFile := provision.ConfigPath(dir, "validator-0"), provision.AgentConfigPath(dir, n.a.ID)
	replaceIn(t, agentFile, "receipts: true", "receipts: true\nsequencer:\n  listen: "+host+":9657")
	background(t, "agent", "-c", agentFile)
	n.serve(t, "serve", "-c", file)
	n.move()
	sequencer := client.NewAgent("http://" + host + ":9657")
	defer sequencer.Close()
	eventually.Holds(t, "a block is hashed ahead", func() bool {
		block := n.a.Head().Child(chaintest.Emit("hello"))
		var receipts []*types.Receipt
		must(t, provision.Call(t.Context(), n.a.endpoint.URL, &receipts, "eth_getBlockReceipts", block.Hash))
		receipt, err := receipts[0].MarshalBinary()
		must(t, err)
		push := sequencer.BeginBlock(block.Parent.Block, block.Time)
		push.Add(receipt)
		outcome{0, "901"}.eventuallyOf(t, "status", "-c", file) // This takes the place of executing.
		push.Seal(block.Hash)
		n.a.Move(block)
		outcome{0, "is cross-unsafe"}.eventuallyOf(t, "why", "901", fmt.Sprint(block.Number), "-c", file)
		return regexp.MustCompile(`belay_agent_blocks_ahead_total [1-9]`).MatchString(metricsText(t, file))
	})
}
