package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/provision"
	"github.com/meridian-network/belay/internal/validator"
	"github.com/meridian-network/belay/test/eventually"
	"github.com/meridian-network/belay/test/loopback"
)

// cluster is validators over TLS, as init lays them out, which a test starts and kills.
type cluster struct {
	t         *testing.T
	dir, host string
	voters    []string
	running   map[string]*process
}

func newCluster(t *testing.T, network config.Network, voters int) *cluster {
	c := &cluster{t: t, dir: filepath.Join(t.TempDir(), "cluster"), host: loopback.Host(t), running: map[string]*process{}}
	var members []provision.Member
	for i := range voters {
		c.voters = append(c.voters, fmt.Sprint("v", i))
		members = append(members, provision.Member{Name: c.voters[i], Host: c.host, Voter: true})
	}
	must(t, provision.Cluster(c.dir, config.Config{Cluster: "drill", Network: network}, members, validator.Found))
	t.Cleanup(func() {
		for name := range c.running {
			c.kill(name)
		}
	})
	return c
}

func (c *cluster) path(name string) string { return provision.ConfigPath(c.dir, name) }

func (c *cluster) at(name string, args ...string) []string {
	return append(args, "--config", c.path(name))
}

func (c *cluster) edit(name string, change func(*config.Config)) {
	cfg := load(c.t, c.path(name))
	cfg.Listen.Admin = freeAddress(c.t, c.host)
	change(cfg)
	save(c.t, c.path(name), cfg)
}

func (c *cluster) start(names ...string) {
	for _, name := range names {
		c.edit(name, func(*config.Config) {})
		c.running[name] = launch(c.t, c.at(name, "serve")...)
	}
}

func (c *cluster) kill(names ...string) {
	for _, name := range names {
		p := c.running[name]
		delete(c.running, name)
		_ = p.Process.Kill()
		if code := p.wait(); code >= 0 || strings.Contains(p.said.String(), "DATA RACE") || c.t.Failed() {
			c.t.Errorf("%s exited %d, having said:\n%s", name, code, p.said.String())
		}
	}
}

func (c *cluster) loseDisk(names ...string) {
	for _, name := range names {
		must(c.t, os.RemoveAll(load(c.t, c.path(name)).DataDir))
	}
}

func (c *cluster) awaitStatus(name string, wanted func(api.Status) bool) (status api.Status) {
	c.t.Helper()
	validator := clientOf(c.t, c.path(name))
	eventually.Succeeds(c.t, func() (err error) {
		status, err = validator.Status(c.t.Context())
		return expect(err == nil && wanted(status), "%s has the status %+v, %v", name, status, err)
	})
	return status
}

// awaitHalts waits until the halts in force are those whose reasons have these words.
func (c *cluster) awaitHalts(name string, words ...string) {
	c.t.Helper()
	c.awaitStatus(name, func(s api.Status) bool {
		return slices.EqualFunc(s.Halts, words, func(h api.Halt, word string) bool { return strings.Contains(h.Reason, word) })
	})
}

// awaitFinality waits until the finalized head of each of so many chains has risen.
func (c *cluster) awaitFinality(name string, chains int) {
	c.t.Helper()
	before := c.awaitStatus(name, func(s api.Status) bool {
		return len(s.Chains) == chains && !slices.ContainsFunc(s.Chains, func(c api.ChainStatus) bool { return c.Heads.Finalized == nil })
	})
	c.awaitStatus(name, func(s api.Status) bool {
		return slices.EqualFunc(before.Chains, s.Chains, func(then, now api.ChainStatus) bool {
			return now.Heads.Finalized != nil && now.Heads.Finalized.Number > then.Heads.Finalized.Number
		})
	})
}

func clientOf(t *testing.T, path string) *client.Client {
	c, err := client.New([]string{"http://" + load(t, path).Listen.RPC}, client.Options{})
	must(t, err)
	t.Cleanup(c.Close)
	return c
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
