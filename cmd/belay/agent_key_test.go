package main

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"
)

func TestDoctorTestsAnAgentsKey(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	path := n.shortFile(t)
	n.serve(t, "serve", "--config", path)
	outcome{0, "NAME OF ISSUED REVOKED"}.eventuallyOf(t, "keys", "list", "--config", path)
	issue := func(name, chain string) string {
		p := launch(t, "keys", "issue", name, "--chain", chain, "--config", path)
		must(t, outcome{0, "belay_"}.mismatchOf(p))
		return regexp.MustCompile(`belay_\S+`).FindString(p.said.String())
	}
	agentFile := filepath.Join(t.TempDir(), "agent.yaml")
	doctorSays := func(key string, want outcome) {
		const text = "{chain: 901, node: %q, block_time: 2s, belay: {urls: [%q], key: %q}, filter: {listen: '127.0.0.1:0'}, " +
			"engine: {url: %q, jwt_secret_file: engine.jwt, listen: '127.0.0.1:0'}}"
		must(t, os.WriteFile(agentFile, fmt.Appendf(nil, text, n.a.endpoint.URL, "http://"+load(t, path).Listen.RPC, key, n.a.endpoint.URL), 0o600))
		want.eventuallyOf(t, "doctor", "agent", "--config", agentFile)
	}
	must(t, os.WriteFile(filepath.Join(filepath.Dir(agentFile), "engine.jwt"), fmt.Appendf(nil, "%064x", 1), 0o600))

	own, refused := issue("own", "901"), outcome{exitAttention, "belay keys issue NAME --chain 901"}
	doctorSays(own, outcome{0, "it is the key of chain 901"})
	doctorSays(issue("other", "902"), refused)
	doctorSays(own+"0", refused)
	outcome{0, "revoked on every validator"}.of(t, "keys", "revoke", "own", "--config", path)
	doctorSays(own, refused)
}
