package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/test/eventually"
	"github.com/meridian-network/belay/test/loopback"
)

// foundAndServe runs the only voter of a cluster that init has laid out, on ports that are free.
func (n network) foundAndServe(t *testing.T, path string) {
	cfg, host := load(t, path), loopback.Host(t)
	cfg.Listen = config.Listen{RPC: freeAddress(t, host), Admin: freeAddress(t, host), Peer: freeAddress(t, host)}
	cfg.Voters[0].Peer = cfg.Listen.Peer
	save(t, path, cfg)
	n.serve(t, "serve", "--config", path)
	outcome{0, "version:"}.eventuallyOf(t, "config", "get", "--config", path)
}

func agreed(t *testing.T, path string) *config.Settings {
	t.Helper()
	s, err := config.ParseSettings([]byte(saying(t, "config", "get", "--config", path)))
	must(t, err)
	return s
}

func TestSettingsAreGotEditedAndAppliedAtAnyVoter(t *testing.T) {
	n := newNetwork(t)
	c := newCluster(t, load(t, n.shortFile(t)).Network, 3)
	c.start(c.voters...)
	for _, name := range c.voters {
		outcome{0, "All is well"}.eventuallyOf(t, c.at(name, "status")...)
	}
	dir, next := t.TempDir(), n.a.Serve(t).URL
	file, got := filepath.Join(dir, "settings.yaml"), saying(t, c.at("v0", "config", "get")...)
	edited := strings.NewReplacer(
		n.a.endpoint.URL, next+"/${file:key}", "abandon_after: 0s", "abandon_after: 7d",
		"admins:\n", "admins:\n  - {name: on-call, role: halt, secret_file: on-call.hex}\n",
	).Replace(got)
	for name, text := range map[string]string{"settings.yaml": edited, "key": "hunter2", "on-call.hex": strings.Repeat("0c", 32)} {
		must(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
	}
	outcome{0, "abandon_after: 0s -> 168h0m0s"}.of(t, c.at("v1", "config", "apply", file, "--dry-run")...)
	if now := saying(t, c.at("v2", "config", "get")...); now != got {
		t.Fatalf("after a dry run, the settings are\n%s", now)
	}
	outcome{0, "The cluster is changed"}.of(t, c.at("v1", "config", "apply", file, "--reason", "a new provider")...)
	outcome{0, "has that already"}.of(t, c.at("v2", "config", "apply", file)...)
	outcome{0, config.NodeName(next)}.eventuallyOf(t, c.at("v0", "nodes")...)
	outcome{0, "on-call halt"}.eventuallyOf(t, c.at("v2", "admins", "--jwt-secret", filepath.Join(dir, "on-call.hex"))...)
	for _, command := range [][]string{{"config", "get"}, {"acts"}, {"doctor"}} {
		if said := saying(t, c.at("v0", command...)...); strings.Contains(said, "hunter2") || !strings.Contains(said, config.NodeName(next)) {
			t.Errorf("%v says %s", command, said)
		}
	}

	outcome{0, "belay serve"}.of(t, "init", "member", c.dir, "reader", c.host)
	c.start("reader")
	outcome{0, config.NodeName(next)}.eventuallyOf(t, c.at("reader", "nodes")...)
	eventually.Succeeds(t, func() error {
		said := saying(t, c.at("reader", "doctor")...)
		testsTheAgreed := strings.Contains(said, "chain 901 at "+config.NodeName(next)) && !strings.Contains(said, "hunter2")
		return expect(strings.Contains(said, "settlement at") && testsTheAgreed, "its doctor says %s", said)
	})

	outcome{0, "has a new secret"}.of(t, c.at("v0", "admins", "rotate", "admin")...)
	outcome{exitFailed, "have changed since these were got"}.eventuallyOf(t, c.at("v2", "config", "apply", file)...)
	outcome{0, "The cluster is changed"}.of(t, c.at("v2", "nodes", "replace", "901", config.NodeName(next), n.a.endpoint.URL)...)

	for _, name := range c.voters {
		c.kill(name)
	}
	outcome{0, "no voter has given their key"}.of(t, c.at("reader", "doctor")...)
}
