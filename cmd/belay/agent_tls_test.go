package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/meridian-network/belay/internal/provision"
)

func TestInitAgentGivesHTTPSURLsForValidatorsWithTLS(t *testing.T) {
	t.Parallel()
	n, dir := newNetwork(t), filepath.Join(t.TempDir(), "cluster")
	outcome{0, "is ready"}.of(t, n.initArgs(dir, "--block-time", "901=2s")...)
	replaceIn(t, provision.ConfigPath(dir, "validator-0"), "agents: ", "# agents: ")
	replaceIn(t, provision.ConfigPath(dir, "validator-0"), "listen:", "listen:\n  tls: {cert_file: cert.pem, key_file: key.pem}")
	outcome{0, "chain 901"}.of(t, "init", "agent", dir, "127.0.0.1", "--node", n.a.endpoint.URL, "--engine", n.a.endpoint.URL)
	text, err := os.ReadFile(provision.AgentConfigPath(dir, n.a.ID))
	if must(t, err); !strings.Contains(string(text), "https://127.0.0.1:9650") {
		t.Errorf("the agent's file is\n%s", text)
	}
}
