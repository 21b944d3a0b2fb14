package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/provision"
	"github.com/meridian-network/belay/test/eventually"
	"github.com/meridian-network/belay/test/loopback"
	"github.com/meridian-network/belay/test/optest"
)

func TestInitDoctorStatusAndMetricsKnowAStockSequencersAgent(t *testing.T) {
	t.Parallel()
	n, dir, host := newNetwork(t), filepath.Join(t.TempDir(), "cluster"), loopback.Host(t)
	engine := optest.NewExecution(t).URL
	outcome{exitUsage, "an --agent too"}.of(t, n.initArgs(dir, "--engine", "901="+engine)...)
	outcome{0, "obey.dry_run"}.of(t, n.initArgs(dir,
		"--voter", host, "--agent", "901="+host, "--engine", "901="+engine, "--block-time", "901=1h,902=1h")...)
	file, agentFile := provision.ConfigPath(dir, "validator-0"), provision.AgentConfigPath(dir, n.a.ID)
	refusing := optest.Serve(t, func(c optest.Call) (any, error) {
		if c.Method == "interop_checkAccessList" {
			return nil, &api.Error{Code: api.CodeInvalid}
		}
		return false, nil
	})
	replaceIn(t, agentFile, "filter:", "filter:\n  beside: "+refusing.URL)
	n.serve(t, "serve", "-c", file)
	n.move()
	outcome{exitAttention, "engine.jwt_secret_file"}.of(t, "doctor", "agent", "-c", agentFile)
	must(t, os.WriteFile(filepath.Join(filepath.Dir(agentFile), "engine.jwt"), []byte(common.Hash{1}.Hex()), 0o600))
	outcome{0, "it accepts the secret"}.eventuallyOf(t, "doctor", "agent", "-c", agentFile)

	background(t, "agent", "-c", agentFile)
	pool := optest.NewPool(t, "http://"+host+":9658")
	eventually.Holds(t, "the metrics count a disagreement", func() bool {
		if pool.Offer(nil, []common.Hash{}, 1) == nil {
			t.Fatal("the pool got Belay's answer")
		}
		_, count, found := strings.Cut(metricsText(t, file), `belay_agent_disagreements{belay="looser",chain="901"} `)
		return found && count[0] != '0'
	})
	outcome{0, "obeys as a dry run (0 rebuilds), compares with another filter"}.eventuallyOf(t, "status", "-c", file)

	written, err := config.LoadAgent(agentFile)
	if must(t, err); !slices.Equal(written.Belay.URLs, []string{"https://" + host + ":9653"}) {
		t.Errorf("the agent calls %v", written.Belay.URLs)
	}
	other := filepath.Join(t.TempDir(), "other")
	outcome{0, "is ready"}.of(t, n.initArgs(other)...)
	replaceIn(t, agentFile, "ca_file: ca.pem", "ca_file: "+filepath.Join(other, "ca.pem"))
	outcome{exitAttention, "unknown authority"}.of(t, "doctor", "agent", "-c", agentFile)

	args := []string{"init", "agent", dir, "replica", "--node", n.a.endpoint.URL, "--replica"}
	outcome{exitUsage, "needs --engine"}.of(t, args...)
	outcome{0, "agent-901-replica"}.of(t, append(args, "--engine", engine)...)
	replica, err := config.LoadAgent(filepath.Join(dir, "agent-901-replica", "agent.yaml"))
	if must(t, err); !replica.Obey.Inbox || replica.Filter != nil || replica.Batcher != nil || !replica.Seals() {
		t.Errorf("a replica's agent has %+v", replica)
	}
}

func TestInitWritesNoAgentThatWouldTakeOrdersOverPlainHTTP(t *testing.T) {
	n, dir := newNetwork(t), filepath.Join(t.TempDir(), "cluster")
	outcome{0, "is ready"}.of(t, n.initArgs(dir, "--voter", "validator.invalid")...)
	replaceIn(t, provision.ConfigPath(dir, "validator-0"), "agents: ", "# agents: ")
	outcome{exitFailed, "Give it listen.agents"}.of(t,
		"init", "agent", dir, "replica", "--node", n.a.endpoint.URL, "--replica", "--engine", "http://127.0.0.1:8551")
}
