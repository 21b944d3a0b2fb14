package stories

import (
	"compress/gzip"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/test/chaintest"
)

// sameNodes gives some validators' files the nodes that the first has.
func sameNodes(all ...*node) {
	for _, v := range all[1:] {
		v.config.Network = all[0].config.Network
		v.config.Network.Chains = slices.Clone(v.config.Network.Chains)
		for c, endpoint := range all[0].endpoints {
			v.endpoints[c] = endpoint
		}
	}
}

// settings is `belay config get`.
func (v *node) settings() (got *config.Settings) {
	v.t.Helper()
	waitFor(v.t, "the settings", func() bool {
		reply, err := v.admin.Settings(v.t.Context())
		if err == nil {
			got, err = config.ParseSettings([]byte(reply.YAML))
			must(v.t, err)
		}
		return err == nil
	})
	return got
}

// apply is `belay config apply`.
func (v *node) apply(s *config.Settings) error {
	_, err := v.admin.ApplySettings(v.t.Context(), api.SettingsChange{YAML: string(s.Marshal())})
	return err
}

// configures gets the settings, edits them, and applies them.
func (v *node) configures(edit func(*config.Settings)) {
	v.t.Helper()
	s := v.settings()
	edit(s)
	must(v.t, v.apply(s))
}

func through(c *chain, urls ...string) func(*config.Settings) {
	return func(s *config.Settings) { s.Find(c.ID).Nodes, s.Find(c.ID).Sequencer = urls, "" }
}

func withAdmin(name string, role api.AdminRole, secret config.Secret) func(*config.Settings) {
	return func(s *config.Settings) {
		withoutAdmin(name)(s)
		s.Admins = append(s.Admins, config.Admin{Name: name, Role: role, Secret: secret})
	}
}

func withoutAdmin(name string) func(*config.Settings) {
	return func(s *config.Settings) {
		s.Admins = slices.DeleteFunc(s.Admins, func(a config.Admin) bool { return a.Name == name })
	}
}

// readsThrough waits until a validator has just one node for a chain, and it is healthy.
func (v *node) readsThrough(c *chain, endpoint *chaintest.Endpoint) {
	v.t.Helper()
	waitFor(v.t, v.config.Name+" to read through "+endpoint.URL, func() bool {
		return slices.ContainsFunc(v.status().Chains, func(s api.ChainStatus) bool {
			return s.ChainID == c.ID && len(s.Nodes) == 1 && strings.HasSuffix(endpoint.URL, s.Nodes[0].Name) && s.Healthy() == 1
		})
	})
	v.endpoints[c] = endpoint
}

// staysUnasked returns a function that demands that a node has not been polled since.
func (v *node) staysUnasked(endpoint *chaintest.Endpoint) func() {
	time.Sleep(time.Second) // A poll may be on its way.
	polls := endpoint.Polls()
	return func() {
		v.t.Helper()
		if time.Sleep(2 * time.Second); endpoint.Polls() != polls {
			v.t.Errorf("the node that was removed has been polled %d more times", endpoint.Polls()-polls)
		}
	}
}

func (v *node) forgetsSettings() {
	_ = os.Remove(v.configPath + ".memory.settings") // It may have noted none.
	must(v.t, os.RemoveAll(filepath.Join(v.config.DataDir, "settings")))
}

func gunzipped(t *testing.T, path string) string {
	file, err := os.Open(path)
	must(t, err)
	defer file.Close()
	reader, err := gzip.NewReader(file)
	must(t, err)
	text, err := io.ReadAll(reader)
	must(t, err)
	return string(text)
}

// backUpWithoutLaterNodes is [node.backUp] for a voter that then knows no nodes of a later chain, and so cannot add it again.
func (v *node) backUpWithoutLaterNodes() func() {
	path := filepath.Join(v.t.TempDir(), "backup")
	v.saveBackup(path)
	return func() {
		v.stop()
		v.forgetsSettings()
		v.restoreFrom(path)
		v.start()
	}
}

// whileStopped is [whileDown] with clean stops, which the fake clock can play.
func whileStopped(nodes []*node, do func()) {
	stopEach(nodes...)
	do()
	start(nodes...)
}

func stopEach(nodes ...*node) {
	for _, v := range nodes {
		v.stop()
	}
}
